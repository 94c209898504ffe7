package builds

import (
	"bytes"
	"debug/buildinfo"
	"fmt"
	"strings"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/release"
)

// CheckProgram returns an error unless the file at path is Pollen for platform, and contains publicKey, which is hexadecimal.
// A program without that key would pass its first start, and then accept no further update.
func CheckProgram(path, platform, publicKey string) error {
	program, err := disk.ReadFile(disk.OS{}, path, release.MaxProgramSize)
	if err != nil {
		return fmt.Errorf("read the program: %w", err)
	}
	info, err := buildinfo.Read(bytes.NewReader(program))
	if err != nil || info.Main.Path != release.Product {
		return fmt.Errorf("%s is no executable file of Pollen", path)
	}
	settings := map[string]string{}
	for _, setting := range info.Settings {
		settings[setting.Key] = setting.Value
	}
	if actual := settings["GOOS"] + "-" + settings["GOARCH"]; !strings.HasPrefix(platform+"-", actual+"-") {
		return fmt.Errorf("%s is built for %s, not for %.40q", path, actual, platform)
	}
	if !bytes.Contains(program, []byte(publicKey)) {
		return fmt.Errorf("%s lacks the release key %.70s, so it would accept no later update; build it with RELEASE_KEY_FILE", path, publicKey)
	}
	return nil
}
