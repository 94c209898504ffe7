//go:build unix

package install

import (
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"syscall"

	"pollen/internal/protocol/release"
)

// StartSideBySideBuild does nothing, because a rename replaces even a running program.
func StartSideBySideBuild(release.Program) {}

func isDetached(release.Program) bool { return false }

// executeProgram keeps the process ID, so a terminal, a desktop session or systemd sees no exit. It returns only after a failure.
func executeProgram(path string, environment []string, _ release.Program) error {
	return syscall.Exec(path, os.Args, environment)
}

// checkOwner refuses a directory in which another user could exchange the staged file, such as one that was prepared in /tmp.
func checkOwner(directory string) error {
	info, err := os.Lstat(directory)
	if err == nil && (!info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()) {
		return fmt.Errorf("%s is not a directory of user %d: %w", directory, os.Geteuid(), fs.ErrPermission)
	}
	return err
}

func listOwnAndSystemUsers() []string { return []string{strconv.Itoa(os.Geteuid()), "0"} }

// readOwner does not follow a symbolic link.
func readOwner(path string) (string, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return "", err
	}
	return fmt.Sprint(info.Sys().(*syscall.Stat_t).Uid), nil
}
