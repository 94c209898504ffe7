package operator

import (
	"fmt"
	"os"
	"testing"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
)

func TestAddressSelectsInvitationsIssuedSinceTheBackup(t *testing.T) {
	const address = Reference("a@example.org")
	original := initWithTwoMembers(t)
	expectMembers(t, 1)(original.SetGroup("jury", address, true))
	backup := copyDirectory(t, original)
	expectMembers(t, 3)(original.AddDevices(address))
	expectMembers(t, 4, 5)(original.ReplaceMembers(address, false))
	recoverWithLog(t, backup, original)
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
	recoverWithLog(t, backup, original)
	requireNoError(t, tryInvite(t, backup, mailed))
	expectMembers(t, 3, 4)(backup.RevokeMembers(address))
}

func TestSecondRecoveryRevokesTheReplacementOfARevokedAddress(t *testing.T) {
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	expectMembers(t, 3)(original.ReplaceMembers(Reference("a@example.org"), false))
	expectMembers(t, 4)(original.ReplaceMembers(Reference("#2"), false))
	requireNoError(t, backup.recoverAt(time.Now()))
	expectMembers(t, 1)(backup.Revoke("a@example.org"))
	recoverWithLog(t, backup, original)
	if current := backup.Catalog(); !current.IsRevoked(3) || current.IsRevoked(4) {
		t.Errorf("actual revoked members %v, expected 1, 2 and 3", current.Revoked)
	}
}

func TestRecoveryGivesNoReplacementToAFormerAddress(t *testing.T) {
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	expectMembers(t, 3)(original.ReplaceMembers(Reference("#1"), false))
	for reference, address := range map[Reference]string{"#2": "c@example.org", "#3": "d@example.org"} {
		_, err := original.ChangeAddress(reference, address)
		requireNoError(t, err)
	}
	expectMembers(t, 4)(original.ReplaceMembers(Reference("#2"), false))
	recoverWithLog(t, backup, original)
	expectMembers(t, 4)(backup.FindMembers(Reference("c@example.org")))
	expectMembers(t, 3)(backup.FindMembers(Reference("d@example.org")))
}

func TestAddressesSelectEveryReplacementSinceTheBackup(t *testing.T) {
	text := []byte("email\n")
	for index := range 501 {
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
	recoverWithLog(t, backup, original)
	_, err = backup.RevokeMembers(list)
	requireNoError(t, err)
	if current := backup.Catalog(); len(current.Revoked) != current.MemberCount || current.MemberCount != 1002 {
		t.Errorf("actual %s, expected 1002 revoked members", current.Describe())
	}
}

func expectUnlabelledCount(t *testing.T, directory *Directory, expected int) {
	t.Helper()
	if count := roster.CountUnlabelledMembers(directory.State()); count != expected {
		t.Errorf("actual count of valid unlabelled members %d, expected %d", count, expected)
	}
}

func TestMembersThatOnlyAnOrphanKnowsAreCounted(t *testing.T) {
	original := initWithTwoMembers(t)
	expectMembers(t, 3)(original.AddMembers(1)) // The log shows that it never had a label.
	backup := copyDirectory(t, original)
	mailed := writeMailMerge(t, original, "a@example.org", original.AddDevices)
	recoverFrom(t, backup, original)
	expectUnlabelledCount(t, backup, 1)
	requireNoError(t, tryInvite(t, backup, mailed))
	expectUnlabelledCount(t, backup, 0)
	expectMembers(t, 1, 4)(backup.Revoke("a@example.org"))
}

func TestAddressThatBothBranchesInvitedHasTwoDevices(t *testing.T) {
	original := initWithTwoMembers(t)
	recovered := recoverCopy(t, original, 0)
	first := recovered.Catalog().NextMember()
	expectMembers(t, 3)(original.RegisterLabels([]string{"c@example.org"}))
	expectMembers(t, first)(recovered.RegisterLabels([]string{"C@example.org"}))
	recoverWithLog(t, recovered, original)
	expectMembers(t, first, 3)(recovered.FindMembers(Reference("c@example.org")))
}

func TestMailedInvitationOfAnUnknownRangeIsRecorded(t *testing.T) {
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	requireNoError(t, original.recoverAt(time.Now()))
	member := original.Catalog().NextMember()
	mailed := writeMailMerge(t, original, "a@example.org", original.AddDevices)
	requireNoError(t, backup.recoverAt(time.Now()))
	requireNoError(t, tryInvite(t, backup, mailed))
	recoverWithLog(t, backup, original)
	if expectMembers(t, 1, member)(backup.FindMembers(Reference("a@example.org"))); backup.Catalog().MemberCount != 3 {
		t.Errorf("actual %s, expected 3 members", backup.Catalog().Describe())
	}
}

// This is an expected failure: journal/limits-audit.md. No copy of the log has the replacement, so nothing links its number to the address.
func TestKnownIssueAddressMissesAnInvitationThatNoCopyOfTheLogHas(t *testing.T) {
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	mailed := writeMailMerge(t, original, "a@example.org", func(list Selection) ([]identity.MemberID, error) { return original.ReplaceMembers(list, false) })
	requireNoError(t, backup.recoverAt(time.Now()))
	expectMembers(t, 1)(backup.Revoke("a@example.org"))
	if requireNoError(t, tryInvite(t, backup, mailed)); !backup.Catalog().IsRevoked(3) {
		t.Error("the mailed replacement is valid, expected the revocation of its address to cover it")
	}
}

func TestRecoveryReplacesALostLogByAServersCopy(t *testing.T) {
	for _, hasSnapshot := range []bool{false, true} {
		original := initWithTwoMembers(t)
		if hasSnapshot {
			_, err := original.ChangeAddress("b@example.org", "")
			requireNoError(t, err)
		}
		requireNoError(t, os.RemoveAll(original.getPath(logDirectoryName)))
		damaged, err := Open(original.Path)
		requireNoError(t, err)
		assertErrorContains(t, damaged.recoverAt(time.Now()), "has no entry")
		recoverWithLog(t, damaged, original)
		reopened, err := Open(original.Path)
		requireNoError(t, err)
		expectMembers(t, 1)(reopened.Revoke("a@example.org"))
	}
}
