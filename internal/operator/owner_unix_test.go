//go:build unix

package operator_test

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/platform/disk"
)

func TestOnlyTheOwnerSigns(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	err := directory.Apply()
	operatortest.RequireNoError(t, err)
	// Only root can give a directory away. For any other user, the root directory is that of another.
	if os.Chown(filepath.Join(directory.Path, operator.PrivateDirectoryName), os.Geteuid()+1, -1) == nil {
		err = directory.Apply()
	} else if os.Geteuid() != 0 {
		err = disk.CheckOwner("/")
	} else {
		t.Skip("this user namespace has only one user")
	}
	operatortest.AssertErrorContains(t, err, "belongs to user")
}
