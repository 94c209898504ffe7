package operator_test

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
)

func TestBackupWithoutACheckpointRefusesToSign(t *testing.T) {
	_, backup := forkDirectory(t)
	operatortest.RequireNoError(t, os.Remove(filepath.Join(backup.Path, operator.PrivateDirectoryName, operator.CheckpointFileName)))
	assertRefusesToSign(t, backup, operator.ErrCopied)
	operatortest.RequireNoError(t, backup.ConfirmMove())
}

func TestBackupOfHardLinksRefusesToSign(t *testing.T) {
	original := operatortest.InitDirectory(t)
	backup := operatortest.CopyDirectory(t, original)
	path := filepath.Join(backup.Path, operator.PrivateDirectoryName, operator.CheckpointFileName)
	operatortest.RequireNoError(t, os.Remove(path))
	operatortest.RequireNoError(t, os.Link(filepath.Join(original.Path, operator.PrivateDirectoryName, operator.CheckpointFileName), path))
	_, err := roster.AddMembers(original, 1)
	operatortest.RequireNoError(t, err)
	_, err = roster.AddMembers(backup, 1)
	operatortest.AssertErrorContains(t, err, "pollen recover")
}

func TestRestoredDiskImageReusesNoMemberNumber(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		original := operatortest.InitDirectory(t)
		image := operatortest.CopyDirectory(t, original)
		operatortest.ExpectMembers(t, 1)(roster.AddMembers(original, 1))
		if isRebooted {
			original.GetRangeMarker(original.State()).Claim()
		}
		makeOriginal(t, image)
		members, err := roster.AddMembers(image, 1)
		if operatortest.RequireNoError(t, err); members[0] <= state.MaxMemberCount {
			t.Errorf("actual member %d, expected one that the original cannot have issued", members[0])
		}
		if operatortest.ExpectMembers(t, members[0]+1)(roster.AddMembers(image, 1)); image.Catalog().RecoveryCount != 0 || image.Catalog().IsRecovered() {
			t.Error("the new range counts as a recovery")
		}
	}
}

func TestRefusedInvitationKeepsTheRange(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	_, err := roster.AddMembers(directory, state.MaxMemberCount+1)
	operatortest.AssertErrorContains(t, err, "count is")
	operatortest.ExpectMembers(t, 1)(roster.AddMembers(directory, 1))
	operatortest.RequireNoError(t, directory.Apply())
	operatortest.ExpectMembers(t, 1)(roster.Revoke(directory, "#1"))
	operatortest.ExpectMembers(t, 2)(roster.AddMembers(directory, 1))
}

func TestLogWithoutItsLastEntryRefusesToSign(t *testing.T) {
	original, backup := forkDirectory(t)
	operatortest.RequireNoError(t, os.RemoveAll(filepath.Join(original.Path, operator.LogDirectoryName)))
	operatortest.RequireNoError(t, os.CopyFS(filepath.Join(original.Path, operator.LogDirectoryName), os.DirFS(filepath.Join(backup.Path, operator.LogDirectoryName))))
	reopened, err := operator.Open(original.Path)
	operatortest.RequireNoError(t, err)
	assertRefusesToSign(t, reopened, operator.ErrCopied)
}

// makeOriginal gives a copy the file ID of its checkpoint, as the restore of a disk image does.
func makeOriginal(t *testing.T, copied *operator.Directory) {
	t.Helper()
	operatortest.RequireNoError(t, copied.WriteCheckpoint(copied.OwnChain().Head().Stamp()))
}
