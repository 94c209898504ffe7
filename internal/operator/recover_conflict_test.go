package operator_test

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
	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// conflict is a directory that has signed more since a backup, and that backup after a recovery that missed it.
type conflict struct {
	*testing.T
	original, recovered *operator.Directory
}

// newConflict starts from two members in the group "jury", and the pack "day" with a film under a scheduled embargo.
// changeOriginal is followed by a correction, so the missed catalog has the higher version of that pack.
func newConflict(t *testing.T, clockOffset time.Duration, changeOriginal func(*operator.Directory)) *conflict {
	original := operatortest.InitDirectory(t)
	_, err := roster.AddMembers(original, 2)
	operatortest.RequireNoError(t, err)
	for _, member := range []string{"#1", "#2"} {
		_, err := roster.SetGroup(original, "jury", roster.Reference(member), true)
		operatortest.RequireNoError(t, err)
	}
	operatortest.PublishFiles(t, original, publish.PackOptions{Name: "day", Embargoes: []string{"film"}, ReleaseTime: operatortest.DistantTime}, operatortest.SourceFiles{"film": "A", "notes": "B", "poster": "C"})
	recovered := operatortest.CopyDirectory(t, original)
	changeOriginal(original)
	operatortest.PublishFiles(t, original, publish.PackOptions{Name: "day"}, operatortest.SourceFiles{"film": "A", "notes": "B", "poster": "C", "extra": "D"})
	operatortest.RequireNoError(t, operatortest.RecoverAt(recovered, time.Now().Add(clockOffset)))
	return &conflict{t, original, recovered}
}

// checkBothMerges passes to check what a second recovery signs if a member brings the missed catalog, and if a server brings the missed log.
func (c *conflict) checkBothMerges(check func(current *catalog.Catalog) error) {
	c.Helper()
	withOrphan := operatortest.CopyDirectory(c.T, c.recovered)
	operatortest.RecoverFrom(c.T, withOrphan, c.original)
	operatortest.RecoverWithLog(c.T, c.recovered, c.original)
	for name, directory := range map[string]*operator.Directory{"catalog": withOrphan, "log": c.recovered} {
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
		c := newConflict(t, clockOffset, func(original *operator.Directory) {
			operatortest.RequireNoError(t, keyrelease.ScheduleRelease(original, 1, operatortest.DistantTime.Add(time.Hour)))
		})
		operatortest.RequireNoError(t, keyrelease.ScheduleRelease(c.recovered, 1, time.Time{}))
		c.checkBothMerges(checkHeld)
	}
}

func TestMissedCatalogKeepsLaterLimitsAndKeyRevocations(t *testing.T) {
	c := newConflict(t, time.Hour, func(*operator.Directory) {})
	leakedKey := c.recovered.ServerKey()
	c.recovered = editConfig(t, editConfig(t, c.recovered, operator.DefaultBudget, "10B/s"), "\nbudget", "\negress_limit = '1GB'\nbudget")
	operatortest.RequireNoError(t, c.recovered.RevokeServerKeys(""))
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if current.Budget != 10 || current.EgressLimit != 1e9 || !current.IsKeyRevoked(leakedKey.DeviceKey()) {
			return fmt.Errorf("actual budget %d, total %d and %d revoked keys, expected 10, 1e9 and the leaked key", current.Budget, current.EgressLimit, len(current.RevokedKeys))
		}
		return nil
	})
}

func TestMissedCatalogKeepsALaterAudience(t *testing.T) {
	c := newConflict(t, time.Hour, func(*operator.Directory) {})
	operatortest.PublishFiles(t, c.recovered, publish.PackOptions{Name: "day", Group: "jury"}, operatortest.SourceFiles{"film": "A", "notes": "B", "poster": "C"})
	_, err := roster.SetGroup(c.recovered, "jury", roster.Reference("#2"), false)
	operatortest.RequireNoError(t, err)
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if pack, _ := current.FindPack("day"); !current.IsInAudience(pack, 1) || current.IsInAudience(pack, 2) {
			return fmt.Errorf("actual group %q of %v, expected only member 1", pack.Group, current.Groups)
		}
		return nil
	})
}

func TestNumberOfTwoEmbargoesOrTakedownsIsRetired(t *testing.T) {
	addEmbargo := func(directory *operator.Directory, name string, published time.Time) {
		source := filepath.Dir(operatortest.WriteTemporaryFile(t, name, name))
		_, err := publish.Pack(t.Context(), directory, publish.PackOptions{Name: name, Embargoes: []string{"*"}}, source, manifest.BuildOptions{Published: published})
		operatortest.RequireNoError(t, err)
	}
	c := newConflict(t, time.Hour, func(original *operator.Directory) {
		addEmbargo(original, "early", time.Now())
		operatortest.TakeDown(t, original, "day/notes", time.Time{})
	})
	addEmbargo(c.recovered, "late", time.Now().Add(time.Hour))
	operatortest.TakeDown(t, c.recovered, "day/poster", time.Time{})
	c.checkBothMerges(func(*catalog.Catalog) error { return nil })
	operatortest.AssertErrorContains(t, keyrelease.EndEmbargo(c.recovered, 2), "different embargoes")
	operatortest.AssertErrorContains(t, takedown.Cancel(c.recovered, 1), "different takedowns")
}

func TestMissedCancellationKeepsARepeatedTakedown(t *testing.T) {
	original := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, original, publish.PackOptions{}, operatortest.SourceFiles{"film": "A", "notes": "B"})
	operatortest.TakeDown(t, original, "film", time.Time{})
	c := &conflict{t, original, operatortest.CopyDirectory(t, original)}
	operatortest.RequireNoError(t, errors.Join(takedown.Cancel(original, 1), operatortest.RecoverAt(c.recovered, time.Now())))
	operatortest.TakeDown(t, c.recovered, "film", time.Time{})
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if _, digests := catalog.FindDueTakedowns(current.Takedowns, time.Now()); len(digests) != 1 {
			return fmt.Errorf("actual due digests %v, expected one", digests)
		}
		return nil
	})
}

func TestSecondRecoveryKeepsAnEmptyMemberRange(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.RequireNoError(t, operatortest.RecoverAt(directory, time.Now()))
	backup := operatortest.CopyDirectory(t, directory)
	members, err := roster.AddMembers(directory, 1)
	operatortest.RequireNoError(t, errors.Join(err, operatortest.RecoverAt(backup, time.Now())))
	if _, err := roster.Revoke(backup, fmt.Sprint("#", members[0])); err != nil || !backup.Catalog().IsRevoked(members[0]) {
		t.Errorf("actual error %v, expected member %d to be revoked", err, members[0])
	}
}

func TestRecoveryHoldsReleasesThatASilentServerMayHaveHeld(t *testing.T) {
	c := newConflict(t, time.Hour, func(original *operator.Directory) {
		_, err := roster.SetGroup(original, "jury", roster.Reference("#2"), false)
		operatortest.RequireNoError(t, err)
	})
	operatortest.RequireNoError(t, operatortest.RecoverAt(c.recovered, time.Now(), catalogsync.Server{Role: identity.RoleOrigin, Address: "b.example.org:7401"}))
	operatortest.RequireNoError(t, checkHeld(c.recovered.Catalog()))
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if current.Groups["jury"].Contains(2) {
			return errors.New("member 2 is in the jury, expected the missed removal")
		}
		return checkHeld(current)
	})
}

func TestRestoredDirectoryReplacesKeysThatWereRevokedSince(t *testing.T) {
	original := operatortest.InitDirectory(t)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.RequireNoError(t, original.RevokeServerKeys(""))
	backup.Catalogs.Add(original.Catalog())
	if isReplaced, err := backup.ReplaceRevokedKeys(); !isReplaced || err != nil || backup.CheckKey(backup.ServerKey()) != nil {
		t.Errorf("actual %t, %v, expected valid new keys", isReplaced, err)
	}
}

func TestRevokingOwnKeysCoversThoseOfANamedServer(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.RequireNoError(t, directory.IssueServerKeys("b.example.org", operator.ListServerRoles(), filepath.Join(directory.Path, operator.KeyDirectoryName)))
	leakedKey, err := directory.LoadIdentity(identity.RoleCoordinator)
	operatortest.RequireNoError(t, errors.Join(err, directory.RevokeServerKeys("")))
	operatortest.AssertErrorContains(t, directory.CheckKey(leakedKey), operator.ErrKeyRevoked.Error())
	operatortest.RequireNoError(t, directory.CheckKey(directory.ServerKey()))
}

func TestFirstTotalAfterARecoveryNeedsAConfirmedAccount(t *testing.T) {
	const account = "AAAAAAAAAA"
	directory := operatortest.InitDirectory(t)
	operatortest.RequireNoError(t, operatortest.RecoverAt(directory, time.Now()))
	directory = editConfig(t, directory, "\nbudget", "\negress_limit = '1GB'\nbudget")
	directory.FirstOriginAccount = account
	operatortest.RequireNoError(t, directory.Apply())
	if directory.Catalog().EgressAccount == account {
		t.Error("the total counts in an account that the operator has not confirmed")
	}
	operatortest.AssertErrorContains(t, errors.New(directory.DescribeTotal()), "--new-total "+account)
	if operatortest.RequireNoError(t, directory.StartNewTotal(account)); directory.Catalog().EgressAccount != account {
		t.Errorf("actual account %q, expected %q", directory.Catalog().EgressAccount, account)
	}
}

func TestMissedEmbargoOfTheSameFilmIsHeld(t *testing.T) {
	original := operatortest.InitDirectory(t)
	c, source := &conflict{t, original, operatortest.CopyDirectory(t, original)}, filepath.Dir(operatortest.WriteTemporaryFile(t, "film", "A"))
	_, err := publish.Pack(t.Context(), original, publish.PackOptions{Embargoes: []string{"film"}, ReleaseTime: operatortest.DistantTime}, source, manifest.BuildOptions{Published: time.Now()})
	operatortest.RequireNoError(t, errors.Join(err, operatortest.RecoverAt(c.recovered, time.Now())))
	_, err = publish.Pack(t.Context(), c.recovered, publish.PackOptions{Embargoes: []string{"film"}}, source, manifest.BuildOptions{Published: time.Now().Add(time.Hour)})
	operatortest.RequireNoError(t, err)
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if slices.ContainsFunc(current.Embargoes, func(entry catalog.Embargo) bool { return entry.Time != 0 }) {
			return fmt.Errorf("actual embargoes %+v, expected no release time", current.Embargoes)
		}
		return nil
	})
}

func TestMissedRestrictionDoesNotRestoreTheDigestsOfATakedown(t *testing.T) {
	original := operatortest.InitDirectory(t)
	_, err := roster.AddMembers(original, 1)
	operatortest.RequireNoError(t, err)
	_, err = roster.SetGroup(original, "jury", roster.Reference("#1"), true)
	operatortest.RequireNoError(t, err)
	operatortest.PublishFiles(t, original, publish.PackOptions{Name: "day"}, operatortest.SourceFiles{"film": "A", "notes": "B"})
	operatortest.TakeDown(t, original, "day", operatortest.DistantTime)
	c := &conflict{t, original, operatortest.CopyDirectory(t, original)}
	_, err = roster.SetGroup(original, "jury", roster.Reference("#1"), false)
	operatortest.RequireNoError(t, errors.Join(err, operatortest.RecoverAt(c.recovered, time.Now())))
	operatortest.PublishFiles(t, c.recovered, publish.PackOptions{Name: "winners"}, operatortest.SourceFiles{"film": "A"})
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if actual := current.Takedowns[0].Digests; len(actual) != 1 {
			return fmt.Errorf("actual digests %v, expected only that of the notes", actual)
		}
		return nil
	})
}

func TestMissedAdditionToAGroupDoesNotUndoARemoval(t *testing.T) {
	c := newConflict(t, time.Hour, func(original *operator.Directory) {
		_, err := roster.AddMembers(original, 1)
		operatortest.RequireNoError(t, err)
		_, err = roster.SetGroup(original, "jury", roster.Reference("#3"), true)
		operatortest.RequireNoError(t, err)
	})
	_, err := roster.SetGroup(c.recovered, "jury", roster.Reference("#3"), false)
	operatortest.RequireNoError(t, err)
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if current.Groups["jury"].Contains(3) {
			return errors.New("member 3 is in the jury, expected its removal")
		}
		return nil
	})
}

func TestEmbargoThatWasOverdueAtARecoveryTakesNoNewFile(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{Embargoes: []string{"film*"}, ReleaseTime: operatortest.DistantTime}, operatortest.SourceFiles{"film": "A"})
	operatortest.RequireNoError(t, errors.Join(operatortest.RecoverAt(directory, operatortest.DistantTime), checkHeld(directory.Catalog())))
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"film": "A", "notes": "B"})
	files := operatortest.SourceFiles{"film": "A", "notes": "B", "film 2": "C"}
	_, err := operatortest.PublishEmbargoed(t, directory, publish.PackOptions{}, files)
	operatortest.AssertErrorContains(t, err, "members may have its key")
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Embargoes: []string{"film 2"}}, files, "film", "film 2")
}

func TestRecoveryOfCatalogsThatExceedTheSizeTogether(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	original := operatortest.InitDirectory(t)
	var digests []manifest.Digest
	for index := range catalog.MaxTakedownDigestCount {
		digests = append(digests, manifest.Digest(1<<63+uint64(index)))
	}
	fillCatalog := func(directory *operator.Directory, group string) {
		operatortest.RequireNoError(t, directory.UpdateCatalog(func(next *catalog.Catalog) error {
			next.Groups = map[string]catalog.MemberSet{group: operatortest.DrawSparseGroup(random, catalog.MaxSize/2)}
			next.Takedowns = []catalog.Takedown{{ID: random.Uint32(), Digests: digests}}
			return nil
		}))
	}
	c := &conflict{t, original, operatortest.CopyDirectory(t, original)}
	operatortest.RequireNoError(t, operatortest.RecoverAt(c.recovered, time.Now()))
	fillCatalog(original, "north")
	fillCatalog(c.recovered, "south")
	c.checkBothMerges(func(*catalog.Catalog) error { return nil })
	groups := c.recovered.Catalog().Groups
	if _, actual := catalog.FindDueTakedowns(c.recovered.Catalog().Takedowns, time.Now()); !slices.Equal(actual, digests) || len(groups["north"])+len(groups["south"]) == 0 {
		t.Errorf("actual %d digests and groups of %d and %d, expected each digest once and one group", len(actual), len(groups["north"]), len(groups["south"]))
	}
}

func TestMailedInvitationsRestoreTheMemberCount(t *testing.T) {
	original := operatortest.InitDirectory(t)
	backup := operatortest.CopyDirectory(t, original)
	var mailed strings.Builder
	list, err := operatortest.LoadList(t, "email\na@example.org\nb@example.org\n", "")
	operatortest.RequireNoError(t, err)
	_, err = roster.InviteList(original, list, false, &mailed)
	operatortest.RequireNoError(t, errors.Join(err, operatortest.RecoverAt(backup, time.Now()), operatortest.TryInvite(t, backup, mailed.String())))
	if actual := backup.Catalog(); actual.MemberCount != 2 || !actual.HasMember(2) || actual.NextMember() < state.MaxMemberCount {
		t.Errorf("actual %s with ranges %v, expected the members 1 and 2", actual.Describe(), actual.ListMemberRanges())
	}
}

func TestKeyRevocationAfterARecoveryCoversTheKeysOfAMissedOne(t *testing.T) {
	original := operatortest.InitDirectory(t)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.RequireNoError(t, errors.Join(original.RevokeServerKeys(""), operatortest.RecoverAt(backup, time.Now()), backup.RevokeServerKeys("")))
	operatortest.AssertErrorContains(t, backup.CheckKey(original.ServerKey()), operator.ErrKeyRevoked.Error())
}

func TestForkKeepsTwoPacksThatHaveTheSameVersionNumber(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectMembers(t, 1)(roster.SetGroup(original, "jury", roster.Reference("#1"), true))
	image := operatortest.CopyDirectory(t, original)
	makeOriginal(t, image)
	operatortest.PublishFiles(t, original, publish.PackOptions{Name: "screeners", Group: "jury"}, operatortest.SourceFiles{"film": "A"})
	operatortest.PublishFiles(t, image, publish.PackOptions{Name: "day"}, operatortest.SourceFiles{"film": "B"})
	operatortest.RecoverWithLog(t, image, original)
	pack, _ := image.Catalog().FindPack("screeners")
	if _, err := image.OpenSource(&pack.Manifest); err != nil || pack.Group != "jury" || pack.Manifest.Version != 2 || !hasEveryPackRecord(image.State()) {
		t.Errorf("actual pack %+v and error %v, expected version 2 for the jury, and both records", pack, err)
	}
}
