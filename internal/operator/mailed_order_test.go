package operator_test

import (
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
)

// startRange issues a member in a range of its own, as after a reboot.
func startRange(t *testing.T, directory *operator.Directory) {
	directory.GetRangeMarker(directory.State()).Claim()
	_, err := roster.AddMembers(directory, 1)
	operatortest.RequireNoError(t, err)
}

// loseReadmission revokes an address before a backup of original, and readmits it afterwards. It recovers the backup with the
// mailed list, and reports whether that has revoked the readmission.
func loseReadmission(t *testing.T, original *operator.Directory) (isRevoked bool) {
	startRange(t, original)
	operatortest.ExpectMembers(t, 1)(roster.Revoke(original, "a@example.org"))
	backup := operatortest.CopyDirectory(t, original)
	startRange(t, original)
	var readmitted []identity.MemberID
	mailed := operatortest.WriteMailMerge(t, original, "a@example.org", func(editor *roster.Editor, list roster.Selection) (_ []identity.MemberID, err error) {
		readmitted, err = editor.ReplaceMembers(list, true)
		return readmitted, err
	})
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	operatortest.RequireNoError(t, operatortest.TryInvite(t, backup, mailed))
	return backup.Catalog().IsRevoked(readmitted[0])
}

func TestRevocationInTheBackupSparesALaterMailedReadmission(t *testing.T) {
	t.Parallel()
	if loseReadmission(t, operatortest.InitWithTwoMembers(t)) {
		t.Error("the mailed readmission is revoked, expected it to be valid")
	}
}

func TestKnownIssueRevocationBetweenTwoRecoveriesCoversALaterMailedInvitation(t *testing.T) {
	t.Parallel()
	original := operatortest.InitWithTwoMembers(t)
	if operatortest.RequireNoError(t, operatortest.RecoverAt(original, time.Now())); !loseReadmission(t, original) {
		t.Error("the mailed readmission is valid, so the issue is fixed")
	}
}

func TestKnownIssueRepeatedExportInALostBranchRevokesAReadmission(t *testing.T) {
	t.Parallel()
	const byExport = 1
	h, original := &joinHistory{t: t}, operatortest.InitWithTwoMembers(t)
	h.refund(original, "a@example.org", byExport)
	recovered := operatortest.RecoverCopy(t, original, 0)
	h.refund(original, "a@example.org", byExport)
	readmitted, err := operatortest.ReplaceMembers(recovered, roster.Reference("a@example.org"), true)
	operatortest.RequireNoError(t, err)
	if operatortest.RecoverWithLog(t, recovered, original); !recovered.Catalog().IsRevoked(readmitted[0]) {
		t.Error("the readmission is valid, so the issue is fixed")
	}
}
