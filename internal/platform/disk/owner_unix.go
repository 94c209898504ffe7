//go:build unix

package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// CheckOwner refuses a user, such as root, whose new files in directory its owner could not read.
func CheckOwner(directory string) error {
	info, err := os.Stat(directory)
	if err != nil {
		return err
	}
	owner := getOwner(info)
	if owner == os.Geteuid() {
		return nil
	}
	// A file system without owners, such as exFAT, gives every file the same one.
	if probe, err := os.CreateTemp(directory, "owner-*.tmp"); err == nil {
		info, err := probe.Stat()
		if err := errors.Join(err, probe.Close(), os.Remove(probe.Name())); err != nil || getOwner(info) == owner {
			return err
		}
	}
	name := "#" + strconv.Itoa(owner)
	if account, err := user.LookupId(strconv.Itoa(owner)); err == nil {
		name = account.Username
	}
	return fmt.Errorf("%s belongs to user %s, whose processes could not read what another user writes; run this command with \"sudo -u '%s'\"", directory, name, name)
}

func getOwner(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }
