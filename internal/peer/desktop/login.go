package desktop

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/peer/autostart"
	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
)

// In the profile directory, programDirectoryName has the copy that starts at login, and
// versionFileName in it that copy's version.
const (
	programDirectoryName = "program"
	versionFileName      = "version"
)

// stableDirectories hold programs that an upgrade replaces in place.
var stableDirectories = []string{"/usr/", "/Applications/"}

// StartsAtLogin reports whether any build starts at login with this profile.
func (p Program) StartsAtLogin() bool {
	argument, err := p.formatProfileArgument()
	return err == nil && autostart.HasArgument(argument)
}

// SetStartAtLogin registers a copy of the program, since members delete what they unpacked.
func (p Program) SetStartAtLogin(isEnabled bool) error {
	if !isEnabled {
		return autostart.Disable()
	}
	argument, argumentErr := p.formatProfileArgument()
	executable, err := p.installProgram()
	if err := errors.Join(argumentErr, err); err != nil {
		return fmt.Errorf("copy the program for start at login: %w", err)
	}
	return autostart.Enable(slices.Concat([]string{executable}, p.LoginArguments, []string{argument}))
}

func (p Program) formatProfileArgument() (string, error) {
	directory, err := filepath.Abs(p.ProfileDirectory)
	return "--profile=" + directory, err
}

// installProgram returns the executable in a stable location. It keeps a copy that is newer. During a probation it keeps
// any, because a copy of this build could not be rolled back, whereas an older one starts the updated program.
func (p Program) installProgram() (executable string, err error) {
	if slices.ContainsFunc(stableDirectories, func(prefix string) bool { return strings.HasPrefix(p.Executable, prefix) }) {
		return p.Executable, nil
	}
	directory, err := filepath.Abs(filepath.Join(p.ProfileDirectory, programDirectoryName))
	if err != nil {
		return "", err
	}
	root, _, _ := strings.Cut(p.Executable, "/Contents/MacOS/") // A macOS bundle is signed as a whole.
	getTarget := func(path string) string {
		return filepath.Join(directory, strings.TrimPrefix(path, filepath.Dir(root)))
	}
	executable, versionPath := getTarget(p.Executable), filepath.Join(directory, versionFileName)
	if strings.HasPrefix(p.Executable, directory+string(filepath.Separator)) { // The copy runs, or a build with which it has updated itself.
		return executable, disk.WriteFile(versionPath, []byte(p.Version), 0o644)
	}
	installedVersion, _ := os.ReadFile(versionPath) // It is absent before the first copy.
	isDistrusted := p.IsDistrusted != nil && p.IsDistrusted(buildversion.Version(installedVersion))
	keepsCopy := p.Version.IsOlderThan(buildversion.Version(installedVersion)) || p.isOnProbation()
	if _, err := os.Stat(executable); err == nil && keepsCopy && !isDistrusted {
		return executable, nil
	}
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return updateFile(getTarget(path), path)
	})
	if err != nil {
		return "", err
	}
	return executable, disk.WriteFile(versionPath, []byte(p.Version), 0o644)
}

// updateFile leaves an identical target alone, because Windows cannot replace a running program.
func updateFile(target, source string) error {
	content, err := os.ReadFile(source)
	if existing, _ := os.ReadFile(target); err != nil || existing != nil && bytes.Equal(existing, content) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(target), 0o755); err != nil {
		return err
	}
	return disk.WriteFile(target, content, 0o755)
}
