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

func TestRestoredDiskImageReusesNoMemberNumber(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		original := initDirectory(t)
		image := copyDirectory(t, original)
		expectMembers(t, 1)(original.AddMembers(1))
		if isRebooted {
			original.getRangeMarker(original.State()).claim()
		}
		makeOriginal(t, image)
		members, err := image.AddMembers(1)
		if requireNoError(t, err); members[0] <= MaxMemberCount {
			t.Errorf("actual member %d, expected one that the original cannot have issued", members[0])
		}
		if expectMembers(t, members[0]+1)(image.AddMembers(1)); image.Catalog().RecoveryCount != 0 || image.Catalog().IsRecovered() {
			t.Error("the new range counts as a recovery")
		}
	}
}

func TestRefusedInvitationKeepsTheRange(t *testing.T) {
	directory := initDirectory(t)
	_, err := directory.AddMembers(MaxMemberCount + 1)
	assertErrorContains(t, err, "count is")
	expectMembers(t, 1)(directory.AddMembers(1))
	requireNoError(t, directory.Apply())
	expectMembers(t, 1)(directory.Revoke("#1"))
	expectMembers(t, 2)(directory.AddMembers(1))
}

func TestLogWithoutItsLastEntryRefusesToSign(t *testing.T) {
	original, backup := forkDirectory(t)
	requireNoError(t, os.RemoveAll(original.getPath(logDirectoryName)))
	requireNoError(t, os.CopyFS(original.getPath(logDirectoryName), os.DirFS(backup.getPath(logDirectoryName))))
	reopened, err := Open(original.Path)
	requireNoError(t, err)
	assertRefusesToSign(t, reopened, ErrCopied)
}
