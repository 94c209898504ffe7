package operator

import (
	"fmt"
	"testing"
	"time"
)

func TestAddressSelectsInvitationsIssuedSinceTheBackup(t *testing.T) {
	const address = Reference("a@example.org")
	original := initWithTwoMembers(t)
	expectMembers(t, 1)(original.SetGroup("jury", address, true))
	backup := copyDirectory(t, original)
	expectMembers(t, 3)(original.AddDevices(address))
	expectMembers(t, 4, 5)(original.ReplaceMembers(address, false))
	recoverFrom(t, backup, original)
	expectMembers(t, 4, 5)(backup.FindMembers(address))
	expectMembers(t, 1, 4, 3, 5)(backup.SetGroup("jury", address, false))
	expectMembers(t, 1, 4, 3, 5)(backup.RevokeMembers(address))
}

func TestInviteRestoresTheReplacementOfAnAddressThatTheBackupLacks(t *testing.T) {
	const address = Reference("c@example.org")
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	requireNoError(t, tryInvite(t, original, string(address)))
	mailed := writeMailMerge(t, original, string(address), original.FindMembers)
	expectMembers(t, 4)(original.ReplaceMembers(address, false))
	recoverFrom(t, backup, original)
	requireNoError(t, tryInvite(t, backup, mailed))
	expectMembers(t, 3, 4)(backup.RevokeMembers(address))
}

func TestSecondRecoveryRevokesTheReplacementOfARevokedAddress(t *testing.T) {
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	expectMembers(t, 3)(original.ReplaceMembers(Reference("a@example.org"), false))
	expectMembers(t, 4)(original.ReplaceMembers(Reference("#2"), false))
	requireNoError(t, backup.Recover(time.Now()))
	expectMembers(t, 1)(backup.Revoke("a@example.org"))
	recoverFrom(t, backup, original)
	if current := backup.Catalog(); !current.IsRevoked(3) || current.IsRevoked(4) {
		t.Errorf("actual revoked members %v, expected 1, 2 and 3", current.Revoked)
	}
}

func TestRecoveryGivesNoReplacementToAFormerAddress(t *testing.T) {
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	expectMembers(t, 3)(original.ReplaceMembers(Reference("#1"), false))
	backup.Catalogs.Add(original.Catalog())
	for reference, address := range map[Reference]string{"#2": "c@example.org", "#3": "d@example.org"} {
		_, err := original.ChangeAddress(reference, address)
		requireNoError(t, err)
	}
	expectMembers(t, 4)(original.ReplaceMembers(Reference("#2"), false))
	recoverFrom(t, backup, original)
	expectUnlabelledCount(t, backup, 2)
}

// This is an expected failure: it passes only while the known issue of the README shows.
func TestKnownIssueAddressMissesAReplacementBeyondTheRecordLimit(t *testing.T) {
	text := []byte("email\n")
	for index := range maxLabelRecordCount + 1 {
		text = fmt.Appendf(text, "m%d@example.org\n", index)
	}
	original := initDirectory(t)
	list, err := loadList(t, string(text), "")
	requireNoError(t, err)
	_, err = original.RegisterLabels(list.Labels())
	requireNoError(t, err)
	backup := copyDirectory(t, original)
	_, err = original.ReplaceMembers(list, false)
	requireNoError(t, err)
	recoverFrom(t, backup, original)
	_, err = backup.RevokeMembers(list)
	requireNoError(t, err)
	expectUnlabelledCount(t, backup, 1)
}

func expectUnlabelledCount(t *testing.T, directory *Directory, expected int) {
	t.Helper()
	if count, err := directory.CountUnlabelledMembers(); count != expected || err != nil {
		t.Errorf("actual count of valid unlabelled members %d, %v, expected %d", count, err, expected)
	}
}
