package operator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// distantTime is a release time that no test reaches.
var distantTime = time.Unix(4_000_000_000, 0)

// conflict is a directory that has signed more since a backup, and that backup after a recovery that missed it.
type conflict struct {
	*testing.T
	original, recovered *Directory
}

// newConflict starts from two members in the group "jury", and the pack "day" with a film under a scheduled embargo.
// changeOriginal is followed by a correction, so the missed catalog has the higher version of that pack.
func newConflict(t *testing.T, clockOffset time.Duration, changeOriginal func(*Directory)) *conflict {
	original := initDirectory(t)
	_, err := original.AddMembers(2)
	requireNoError(t, err)
	for _, member := range []string{"#1", "#2"} {
		_, err := original.SetGroup("jury", Reference(member), true)
		requireNoError(t, err)
	}
	publishFiles(t, original, PackOptions{Name: "day", Embargoes: []string{"film"}, ReleaseTime: distantTime}, sourceFiles{"film": "A", "notes": "B", "poster": "C"})
	recovered := copyDirectory(t, original)
	changeOriginal(original)
	publishFiles(t, original, PackOptions{Name: "day"}, sourceFiles{"film": "A", "notes": "B", "poster": "C", "extra": "D"})
	requireNoError(t, recovered.recoverAt(time.Now().Add(clockOffset)))
	return &conflict{t, original, recovered}
}

// checkBothMerges passes to check what a second recovery signs if a member brings the missed catalog, and if a server brings the missed log.
func (c *conflict) checkBothMerges(check func(current *catalog.Catalog) error) {
	c.Helper()
	withOrphan := copyDirectory(c.T, c.recovered)
	recoverFrom(c.T, withOrphan, c.original)
	recoverWithLog(c.T, c.recovered, c.original)
	for name, directory := range map[string]*Directory{"catalog": withOrphan, "log": c.recovered} {
		if err := errors.Join(check(directory.Catalog()), directory.CheckCurrent()); err != nil {
			c.Errorf("after a recovery with the missed %s: %v", name, err)
		}
	}
}

func checkHeld(current *catalog.Catalog) error {
	if actual := current.Embargoes[0].Time; actual != 0 {
		return fmt.Errorf("actual release time %d, expected a hold", actual)
	}
	return nil
}

func TestMissedCatalogKeepsALaterHoldWhateverTheClock(t *testing.T) {
	for _, clockOffset := range []time.Duration{time.Hour, -time.Hour} {
		c := newConflict(t, clockOffset, func(original *Directory) { requireNoError(t, original.ScheduleRelease(1, distantTime.Add(time.Hour))) })
		requireNoError(t, c.recovered.ScheduleRelease(1, time.Time{}))
		c.checkBothMerges(checkHeld)
	}
}

func TestMissedCatalogKeepsLaterLimitsAndKeyRevocations(t *testing.T) {
	c := newConflict(t, time.Hour, func(*Directory) {})
	leakedKey := c.recovered.ServerKey()
	c.recovered = editConfig(t, editConfig(t, c.recovered, DefaultBudget, "10B/s"), "\nbudget", "\negress_limit = '1GB'\nbudget")
	requireNoError(t, c.recovered.RevokeServerKeys(""))
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if current.Budget != 10 || current.EgressLimit != 1e9 || !current.IsKeyRevoked(leakedKey.DeviceKey()) {
			return fmt.Errorf("actual budget %d, total %d and %d revoked keys, expected 10, 1e9 and the leaked key", current.Budget, current.EgressLimit, len(current.RevokedKeys))
		}
		return nil
	})
}

func TestMissedCatalogKeepsALaterAudience(t *testing.T) {
	c := newConflict(t, time.Hour, func(*Directory) {})
	publishFiles(t, c.recovered, PackOptions{Name: "day", Group: "jury"}, sourceFiles{"film": "A", "notes": "B", "poster": "C"})
	_, err := c.recovered.SetGroup("jury", Reference("#2"), false)
	requireNoError(t, err)
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if pack, _ := current.FindPack("day"); !current.IsInAudience(pack, 1) || current.IsInAudience(pack, 2) {
			return fmt.Errorf("actual group %q of %v, expected only member 1", pack.Group, current.Groups)
		}
		return nil
	})
}

func TestNumberOfTwoEmbargoesOrTakedownsIsRetired(t *testing.T) {
	addEmbargo := func(directory *Directory, name string, published time.Time) {
		source := filepath.Dir(writeTemporaryFile(t, name, name))
		_, err := directory.PublishPack(t.Context(), PackOptions{Name: name, Embargoes: []string{"*"}}, source, manifest.BuildOptions{Published: published})
		requireNoError(t, err)
	}
	c := newConflict(t, time.Hour, func(original *Directory) {
		addEmbargo(original, "early", time.Now())
		takeDown(t, original, "day/notes", time.Time{})
	})
	addEmbargo(c.recovered, "late", time.Now().Add(time.Hour))
	takeDown(t, c.recovered, "day/poster", time.Time{})
	c.checkBothMerges(func(*catalog.Catalog) error { return nil })
	assertErrorContains(t, c.recovered.ReleaseEmbargo(2), "different embargoes")
	assertErrorContains(t, c.recovered.CancelTakedown(1), "different takedowns")
}

func TestMissedCancellationKeepsARepeatedTakedown(t *testing.T) {
	original := initDirectory(t)
	publishFiles(t, original, PackOptions{}, sourceFiles{"film": "A", "notes": "B"})
	takeDown(t, original, "film", time.Time{})
	c := &conflict{t, original, copyDirectory(t, original)}
	requireNoError(t, errors.Join(original.CancelTakedown(1), c.recovered.recoverAt(time.Now())))
	takeDown(t, c.recovered, "film", time.Time{})
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if _, digests := catalog.FindDueTakedowns(current.Takedowns, time.Now()); len(digests) != 1 {
			return fmt.Errorf("actual due digests %v, expected one", digests)
		}
		return nil
	})
}

func TestSecondRecoveryKeepsAnEmptyMemberRange(t *testing.T) {
	directory := initDirectory(t)
	requireNoError(t, directory.recoverAt(time.Now()))
	backup := copyDirectory(t, directory)
	members, err := directory.AddMembers(1)
	requireNoError(t, errors.Join(err, backup.recoverAt(time.Now())))
	if _, err := backup.Revoke(fmt.Sprint("#", members[0])); err != nil || !backup.Catalog().IsRevoked(members[0]) {
		t.Errorf("actual error %v, expected member %d to be revoked", err, members[0])
	}
}

func TestRecoveryHoldsReleasesThatASilentServerMayHaveHeld(t *testing.T) {
	c := newConflict(t, time.Hour, func(original *Directory) {
		_, err := original.SetGroup("jury", Reference("#2"), false)
		requireNoError(t, err)
	})
	requireNoError(t, c.recovered.recoverAt(time.Now(), catalogsync.Server{Role: identity.RoleOrigin, Address: "b.example.org:7401"}))
	requireNoError(t, checkHeld(c.recovered.Catalog()))
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if current.Groups["jury"].Contains(2) {
			return errors.New("member 2 is in the jury, expected the missed removal")
		}
		return checkHeld(current)
	})
}

func TestRestoredDirectoryReplacesKeysThatWereRevokedSince(t *testing.T) {
	original := initDirectory(t)
	backup := copyDirectory(t, original)
	requireNoError(t, original.RevokeServerKeys(""))
	backup.Catalogs.Add(original.Catalog())
	if isReplaced, err := backup.ReplaceRevokedKeys(); !isReplaced || err != nil || backup.CheckKey(backup.ServerKey()) != nil {
		t.Errorf("actual %t, %v, expected valid new keys", isReplaced, err)
	}
}

func TestRevokingOwnKeysCoversThoseOfANamedServer(t *testing.T) {
	directory := initDirectory(t)
	requireNoError(t, directory.IssueServerKeys("b.example.org", listServerRoles(), directory.getPath(keyDirectoryName)))
	leakedKey, err := directory.LoadIdentity(identity.RoleCoordinator)
	requireNoError(t, errors.Join(err, directory.RevokeServerKeys("")))
	assertErrorContains(t, directory.CheckKey(leakedKey), ErrKeyRevoked.Error())
	requireNoError(t, directory.CheckKey(directory.ServerKey()))
}

func TestFirstTotalAfterARecoveryNeedsAConfirmedAccount(t *testing.T) {
	const account = "AAAAAAAAAA"
	directory := initDirectory(t)
	requireNoError(t, directory.recoverAt(time.Now()))
	directory = editConfig(t, directory, "\nbudget", "\negress_limit = '1GB'\nbudget")
	directory.FirstOriginAccount = account
	requireNoError(t, directory.Apply())
	if directory.Catalog().EgressAccount == account {
		t.Error("the total counts in an account that the operator has not confirmed")
	}
	assertErrorContains(t, errors.New(directory.DescribeTotal()), "--new-total "+account)
	if requireNoError(t, directory.StartNewTotal(account)); directory.Catalog().EgressAccount != account {
		t.Errorf("actual account %q, expected %q", directory.Catalog().EgressAccount, account)
	}
}

func TestMissedEmbargoOfTheSameFilmIsHeld(t *testing.T) {
	original := initDirectory(t)
	c, source := &conflict{t, original, copyDirectory(t, original)}, filepath.Dir(writeTemporaryFile(t, "film", "A"))
	_, err := original.PublishPack(t.Context(), PackOptions{Embargoes: []string{"film"}, ReleaseTime: distantTime}, source, manifest.BuildOptions{Published: time.Now()})
	requireNoError(t, errors.Join(err, c.recovered.recoverAt(time.Now())))
	_, err = c.recovered.PublishPack(t.Context(), PackOptions{Embargoes: []string{"film"}}, source, manifest.BuildOptions{Published: time.Now().Add(time.Hour)})
	requireNoError(t, err)
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if slices.ContainsFunc(current.Embargoes, func(entry catalog.Embargo) bool { return entry.Time != 0 }) {
			return fmt.Errorf("actual embargoes %+v, expected no release time", current.Embargoes)
		}
		return nil
	})
}

func TestMissedRestrictionDoesNotRestoreTheDigestsOfATakedown(t *testing.T) {
	original := initDirectory(t)
	_, err := original.AddMembers(1)
	requireNoError(t, err)
	_, err = original.SetGroup("jury", Reference("#1"), true)
	requireNoError(t, err)
	publishFiles(t, original, PackOptions{Name: "day"}, sourceFiles{"film": "A", "notes": "B"})
	takeDown(t, original, "day", distantTime)
	c := &conflict{t, original, copyDirectory(t, original)}
	_, err = original.SetGroup("jury", Reference("#1"), false)
	requireNoError(t, errors.Join(err, c.recovered.recoverAt(time.Now())))
	publishFiles(t, c.recovered, PackOptions{Name: "winners"}, sourceFiles{"film": "A"})
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if actual := current.Takedowns[0].Digests; len(actual) != 1 {
			return fmt.Errorf("actual digests %v, expected only that of the notes", actual)
		}
		return nil
	})
}

func TestMissedAdditionToAGroupDoesNotUndoARemoval(t *testing.T) {
	c := newConflict(t, time.Hour, func(original *Directory) {
		_, err := original.AddMembers(1)
		requireNoError(t, err)
		_, err = original.SetGroup("jury", Reference("#3"), true)
		requireNoError(t, err)
	})
	_, err := c.recovered.SetGroup("jury", Reference("#3"), false)
	requireNoError(t, err)
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if current.Groups["jury"].Contains(3) {
			return errors.New("member 3 is in the jury, expected its removal")
		}
		return nil
	})
}

func TestEmbargoThatWasOverdueAtARecoveryTakesNoNewFile(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Embargoes: []string{"film*"}, ReleaseTime: distantTime}, sourceFiles{"film": "A"})
	requireNoError(t, errors.Join(directory.recoverAt(distantTime), checkHeld(directory.Catalog())))
	publishFiles(t, directory, PackOptions{}, sourceFiles{"film": "A", "notes": "B"})
	files := sourceFiles{"film": "A", "notes": "B", "film 2": "C"}
	_, err := publishEmbargoed(t, directory, PackOptions{}, files)
	assertErrorContains(t, err, "members may have its key")
	expectEmbargoes(t, directory, PackOptions{Embargoes: []string{"film 2"}}, files, "film", "film 2")
}

func TestRecoveryOfCatalogsThatExceedTheSizeTogether(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	original := initDirectory(t)
	var digests []manifest.Digest
	for index := range catalog.MaxTakedownDigestCount {
		digests = append(digests, manifest.Digest(1<<63+uint64(index)))
	}
	fillCatalog := func(directory *Directory, group string) {
		requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error {
			next.Groups = map[string]catalog.MemberSet{group: drawSparseGroup(random, catalog.MaxSize/2)}
			next.Takedowns = []catalog.Takedown{{ID: random.Uint32(), Digests: digests}}
			return nil
		}))
	}
	c := &conflict{t, original, copyDirectory(t, original)}
	requireNoError(t, c.recovered.recoverAt(time.Now()))
	fillCatalog(original, "north")
	fillCatalog(c.recovered, "south")
	c.checkBothMerges(func(*catalog.Catalog) error { return nil })
	groups := c.recovered.Catalog().Groups
	if _, actual := catalog.FindDueTakedowns(c.recovered.Catalog().Takedowns, time.Now()); !slices.Equal(actual, digests) || len(groups["north"])+len(groups["south"]) == 0 {
		t.Errorf("actual %d digests and groups of %d and %d, expected each digest once and one group", len(actual), len(groups["north"]), len(groups["south"]))
	}
}

func TestMailedInvitationsRestoreTheMemberCount(t *testing.T) {
	original := initDirectory(t)
	backup := copyDirectory(t, original)
	var mailed strings.Builder
	list, err := loadList(t, "email\na@example.org\nb@example.org\n", "")
	requireNoError(t, err)
	_, err = original.InviteList(list, false, &mailed)
	requireNoError(t, errors.Join(err, backup.recoverAt(time.Now()), tryInvite(t, backup, mailed.String())))
	if actual := backup.Catalog(); actual.MemberCount != 2 || !actual.HasMember(2) || actual.NextMember() < MaxMemberCount {
		t.Errorf("actual %s with ranges %v, expected the members 1 and 2", actual.Describe(), actual.ListMemberRanges())
	}
}

func TestKeyRevocationAfterARecoveryCoversTheKeysOfAMissedOne(t *testing.T) {
	original := initDirectory(t)
	backup := copyDirectory(t, original)
	requireNoError(t, errors.Join(original.RevokeServerKeys(""), backup.recoverAt(time.Now()), backup.RevokeServerKeys("")))
	assertErrorContains(t, backup.CheckKey(original.ServerKey()), ErrKeyRevoked.Error())
}

func TestForkKeepsTwoPacksThatHaveTheSameVersionNumber(t *testing.T) {
	original := initWithTwoMembers(t)
	expectMembers(t, 1)(original.SetGroup("jury", Reference("#1"), true))
	image := copyDirectory(t, original)
	makeOriginal(t, image)
	publishFiles(t, original, PackOptions{Name: "screeners", Group: "jury"}, sourceFiles{"film": "A"})
	publishFiles(t, image, PackOptions{Name: "day"}, sourceFiles{"film": "B"})
	recoverWithLog(t, image, original)
	pack, _ := image.Catalog().FindPack("screeners")
	if _, err := image.OpenSource(&pack.Manifest); err != nil || pack.Group != "jury" || pack.Manifest.Version != 2 || !hasEveryPackRecord(image.State()) {
		t.Errorf("actual pack %+v and error %v, expected version 2 for the jury, and both records", pack, err)
	}
}
