package operator

import (
	"os"
	"testing"
)

func TestBackupWithoutACheckpointRefusesToSign(t *testing.T) {
	_, backup := forkDirectory(t)
	requireNoError(t, os.Remove(backup.getPath(PrivateDirectoryName, checkpointFileName)))
	assertRefusesToSign(t, backup, ErrCopied)
	requireNoError(t, backup.ConfirmMove())
}

func TestBackupOfHardLinksRefusesToSign(t *testing.T) {
	original := initDirectory(t)
	backup := copyDirectory(t, original)
	path := backup.getPath(PrivateDirectoryName, checkpointFileName)
	requireNoError(t, os.Remove(path))
	requireNoError(t, os.Link(original.getPath(PrivateDirectoryName, checkpointFileName), path))
	_, err := original.AddMembers(1)
	requireNoError(t, err)
	_, err = backup.AddMembers(1)
	assertErrorContains(t, err, "pollen recover")
}
