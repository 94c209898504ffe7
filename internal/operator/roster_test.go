package operator

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"

	"pollen/internal/operator/roster"
)

// writeMailMerge returns what a command with --file prints for the list in text.
func writeMailMerge(t *testing.T, directory *Directory, text string, command func(Selection) ([]identity.MemberID, error)) string {
	t.Helper()
	list, err := loadList(t, text, "")
	requireNoError(t, err)
	members, err := command(list)
	requireNoError(t, err)
	var mailed strings.Builder
	requireNoError(t, directory.WriteMailMerge(list, members, &mailed))
	return mailed.String()
}

func TestInviteRefusesTheInvitationOfAnotherAddress(t *testing.T) {
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	_, err := original.ChangeAddress("a@example.org", "new@example.org")
	requireNoError(t, err)
	mailed := writeMailMerge(t, original, "new@example.org", original.FindMembers)
	recoverFrom(t, backup, original)
	assertErrorContains(t, tryInvite(t, backup, mailed), `has the invitation of member 1 ("a@example.org")`)
	_, err = backup.ChangeAddress("a@example.org", "new@example.org")
	requireNoError(t, err)
	inviteText(t, backup, mailed, InviteResult{ExistingCount: 1})
	expectMembers(t, 1)(backup.Revoke("new@example.org"))
}

func TestCopiedRowOfAMailMergeInvitesAnotherPerson(t *testing.T) {
	directory := initWithTwoMembers(t)
	mailed := writeMailMerge(t, directory, "a@example.org", directory.FindMembers)
	_, row, _ := strings.Cut(mailed, "\n")
	assertErrorContains(t, tryInvite(t, directory, mailed+row), "duplicates line 2")
	inviteText(t, directory, mailed+strings.Replace(row, "a@", "c@", 1), InviteResult{ExistingCount: 1, NewCount: 1})
}

func TestEveryDeviceSurvivesRecovery(t *testing.T) {
	const address = "a@example.org"
	original := initWithTwoMembers(t)
	expectMembers(t, 3)(original.AddDevices(Reference(address)))
	backup := copyDirectory(t, original)
	replacements := writeMailMerge(t, original, address, func(list Selection) ([]identity.MemberID, error) { return original.ReplaceMembers(list, false) })
	added := writeMailMerge(t, original, address, original.AddDevices)
	recoverFrom(t, backup, original)
	requireNoError(t, tryInvite(t, backup, replacements))
	requireNoError(t, tryInvite(t, backup, added))
	expectMembers(t, 4, 5, 6)(backup.FindMembers(Reference(address)))
	expectMembers(t, 1, 4, 3, 5, 6)(backup.Revoke(address))
}

func TestReplacedNumberChangesNobody(t *testing.T) {
	withoutLabels := initDirectory(t)
	expectMembers(t, 1, 2)(withoutLabels.AddMembers(2))
	for _, directory := range []*Directory{initWithTwoMembers(t), withoutLabels} {
		expectMembers(t, 1)(directory.SetGroup("jury", Reference("#1"), true))
		expectMembers(t, 3)(directory.ReplaceMembers(Reference("#1"), false))
		expectMembers(t, 4)(directory.ReplaceMembers(Reference("#3"), false))
		_, err := directory.Revoke("#1")
		assertErrorContains(t, err, "replaced by member 4")
		_, err = directory.SetGroup("jury", Reference("#1"), false)
		assertErrorContains(t, err, "replaced by member 4")
		expectMembers(t, 4)(directory.ReplaceMembers(Reference("#1"), false))
		expectMembers(t, 4)(directory.Revoke("#4"))
		expectMembers(t, 1)(directory.Revoke("#1"))
	}
}

func TestAddressWithARevokedFirstDeviceGetsAnother(t *testing.T) {
	directory, address := initWithTwoMembers(t), Reference("a@example.org")
	expectMembers(t, 3)(directory.AddDevices(address))
	expectMembers(t, 1)(directory.Revoke("#1"))
	expectMembers(t, 4)(directory.AddDevices(address))
}

// drawSparseGroup returns a set of about byteCount bytes, in few members.
func drawSparseGroup(random *rand.Rand, byteCount int) (members catalog.MemberSet) {
	const bytesPerMember, blockLength = 4, 1024
	for block := range byteCount / bytesPerMember {
		members = append(members, identity.MemberID((block+1)*blockLength+random.IntN(blockLength)))
	}
	return members
}

func TestGroupsLeaveRoomForRevocationsAndTakedowns(t *testing.T) {
	if testing.Short() {
		t.Skip("it has one goroutine, and is slow under the race detector")
	}
	t.Parallel()
	const memberCount = 120_000
	directory, random := initDirectory(t), rand.New(rand.NewPCG(1, 1))
	_, err := directory.AddMembers(memberCount)
	requireNoError(t, err)
	drawHalf := func() *roster.MemberList {
		text := []byte(memberColumn + "\n")
		for _, index := range random.Perm(memberCount)[:memberCount/2] {
			text = fmt.Appendf(text, "%d\n", index+1)
		}
		list, err := loadList(t, string(text), memberColumn)
		requireNoError(t, err)
		return list
	}
	requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error {
		next.Groups = map[string]catalog.MemberSet{"filler": drawSparseGroup(random, 5<<19-20_000)}
		return nil
	}))
	_, err = directory.SetGroup("drama", drawHalf(), true)
	requireNoError(t, err)
	_, err = directory.SetGroup("animation", drawHalf(), true)
	assertErrorContains(t, err, "reserved for revocations")
	requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error {
		next.Takedowns = make([]catalog.Takedown, catalog.MaxTakedownCount)
		for index := range catalog.MaxTakedownDigestCount {
			takedown := &next.Takedowns[index%catalog.MaxTakedownCount]
			takedown.ID, takedown.Digests, takedown.Sizes = random.Uint32(), append(takedown.Digests, manifest.Digest(random.Uint64())), append(takedown.Sizes, 1<<40)
		}
		return nil
	}))
	_, err = directory.RevokeMembers(drawHalf())
	requireNoError(t, err)
	if actual, needed := catalog.MaxSize-len(directory.Catalog().Signed()), 2*MaxMemberCount/8*104/100; actual < needed {
		t.Errorf("actual %d free bytes, expected %d for the revocations of the largest audience", actual, needed)
	}
}

func TestRevokedAddressLosesAReplacementThatIsRestoredLater(t *testing.T) {
	const address = "a@example.org"
	for name, test := range map[string]struct {
		command   func(*Directory) ([]identity.MemberID, error)
		isRevoked bool
	}{
		"revoke":           {func(d *Directory) ([]identity.MemberID, error) { return d.Revoke(address) }, true},
		"replace":          {func(d *Directory) ([]identity.MemberID, error) { return d.ReplaceMembers(Reference(address), true) }, true},
		"revoke by number": {func(d *Directory) ([]identity.MemberID, error) { return d.Revoke("#1") }, false},
	} {
		for _, isReplacementKnown := range []bool{false, true} {
			original := initWithTwoMembers(t)
			backup := copyDirectory(t, original)
			mailed := writeMailMerge(t, original, address, func(list Selection) ([]identity.MemberID, error) { return original.ReplaceMembers(list, false) })
			if isReplacementKnown {
				backup.Catalogs.Add(original.Catalog())
			}
			requireNoError(t, backup.recoverAt(time.Now()))
			_, err := test.command(backup)
			requireNoError(t, err)
			requireNoError(t, tryInvite(t, backup, mailed))
			if actual := backup.Catalog().IsRevoked(3); actual != test.isRevoked {
				t.Errorf("%s, isReplacementKnown %t: actual IsRevoked(3) %t, expected %t", name, isReplacementKnown, actual, test.isRevoked)
			}
		}
	}
}

func TestUnknownReplacementIsNoDeviceAfterLaterMembers(t *testing.T) {
	const address = "a@example.org"
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	replacements := writeMailMerge(t, original, address, func(list Selection) ([]identity.MemberID, error) { return original.ReplaceMembers(list, false) })
	requireNoError(t, tryInvite(t, original, "c@example.org"))
	later := writeMailMerge(t, original, "c@example.org", original.FindMembers)
	requireNoError(t, backup.recoverAt(time.Now()))
	requireNoError(t, tryInvite(t, backup, later))
	requireNoError(t, tryInvite(t, backup, replacements))
	expectMembers(t, backup.Catalog().NextMember())(backup.ReplaceMembers(Reference(address), false))
}

func TestMailMergeHasNoFormulaUnderAnySeparator(t *testing.T) {
	directory := initWithTwoMembers(t)
	for _, name := range []string{"x;=A1;", "x,+A1,", "x\t@A1", "x|-A1", "x\n=A1", `x;"=A1";`, "=A1;=A1"} {
		mailed := writeMailMerge(t, directory, "email,name\na@example.org,\""+strings.ReplaceAll(name, `"`, `""`)+"\"", directory.FindMembers)
		for _, separator := range listSeparators {
			reader := csv.NewReader(strings.NewReader(mailed))
			reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = separator, -1, true
			records, err := reader.ReadAll()
			requireNoError(t, err)
			for _, cell := range slices.Concat(records...) {
				if strings.IndexAny(strings.TrimLeft(cell, `"`), "=+-@") == 0 {
					t.Errorf("separator %q: the name %q gives the cell %q", separator, name, cell)
				}
			}
		}
	}
}
