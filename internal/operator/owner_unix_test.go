//go:build unix

package operator

import (
	"os"
	"testing"

	"pollen/internal/platform/disk"
)

func TestOnlyTheOwnerSigns(t *testing.T) {
	directory := initDirectory(t)
	err := directory.Apply()
	requireNoError(t, err)
	// Only root can give a directory away. For any other user, the root directory is that of another.
	if os.Chown(directory.getPath(PrivateDirectoryName), os.Geteuid()+1, -1) == nil {
		err = directory.Apply()
	} else if os.Geteuid() != 0 {
		err = disk.CheckOwner("/")
	} else {
		t.Skip("this user namespace has only one user")
	}
	assertErrorContains(t, err, "belongs to user")
}
