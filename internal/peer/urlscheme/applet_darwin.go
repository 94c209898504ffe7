package urlscheme

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

const (
	lsregisterPath = "/System/Library/Frameworks/CoreServices.framework/Frameworks/LaunchServices.framework/Support/lsregister"
	scriptTemplate = `on open location link
do shell script "%s " & quoted form of link & " >/dev/null 2>&1 &"
end open location`
)

// writeHandler compiles an AppleScript application. macOS delivers a link as an Apple event,
// which a program without cgo cannot receive.
func writeHandler(ctx context.Context, command []string) error {
	home, err := os.UserHomeDir()
	if err != nil {
		return err
	}
	applet := filepath.Join(home, "Applications", "Pollen Link.app")
	if err := os.MkdirAll(filepath.Dir(applet), 0o700); err != nil {
		return err
	}
	var words []string
	for _, argument := range command {
		words = append(words, "'"+strings.ReplaceAll(argument, "'", `'\''`)+"'")
	}
	script := fmt.Sprintf(scriptTemplate, strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(strings.Join(words, " ")))
	properties := filepath.Join(applet, "Contents", "Info.plist")
	for _, step := range [][]string{
		{"/usr/bin/osacompile", "-o", applet, "-e", script},
		{"/usr/bin/plutil", "-replace", "CFBundleIdentifier", "-string", "pollen.link", properties},
		{"/usr/bin/plutil", "-replace", "LSUIElement", "-bool", "YES", properties},
		{"/usr/bin/plutil", "-replace", "CFBundleURLTypes", "-json", `[{"CFBundleURLName": "Pollen invitation", "CFBundleURLSchemes": ["` + scheme + `"]}]`, properties},
		{"/usr/bin/codesign", "--force", "--sign", "-", applet}, // The edits have invalidated the signature.
		{lsregisterPath, "-f", applet},
	} {
		if err := runTool(ctx, step[0], step[1:]...); err != nil {
			return err
		}
	}
	return nil
}
