package operator

import (
	"errors"
	"os"
	"slices"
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

// This test shows a known issue, and fails once that is fixed. A disk image restores the files with their IDs.
func TestKnownIssueRestoredDiskImageReusesAMemberNumber(t *testing.T) {
	directory := initDirectory(t)
	imaged := directory.Catalog()
	lostMembers, err := directory.AddMembers(1)
	requireNoError(t, errors.Join(err, directory.storeCatalog(imaged)))
	restored, err := Open(directory.Path)
	requireNoError(t, err)
	if members, err := restored.AddMembers(1); !slices.Equal(members, lostMembers) {
		t.Errorf("actual %v, %v, expected the known reuse of %v; remove this issue from the README", members, err, lostMembers)
	}
}
