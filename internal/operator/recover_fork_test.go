package operator_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// decodeAsMember returns the catalog that members have from directory.
func decodeAsMember(t *testing.T, directory *operator.Directory) *catalog.Catalog {
	decoded, err := catalog.Decode(directory.Catalogs.OperatorKey(), directory.Catalog().Signed())
	operatortest.RequireNoError(t, err)
	return decoded
}

// recoverFromMember recovers backup with only the catalog of original, and requires that the members which have that follow the result.
func recoverFromMember(t *testing.T, backup, original *operator.Directory) {
	t.Helper()
	backup.Catalogs.Add(decodeAsMember(t, original))
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	if !decodeAsMember(t, backup).Supersedes(decodeAsMember(t, original)) {
		t.Errorf("a member with %s refuses %s", original.Catalog().Describe(), backup.Catalog().Describe())
	}
}

func TestMembersFollowARecoveryThatReinstatesATakedown(t *testing.T) {
	original := operatortest.InitDirectory(t)
	operatortest.RunTakedownStep(t, original, "publish one film=A x=B")
	operatortest.RunTakedownStep(t, original, "now one/film")
	backup := operatortest.CopyDirectory(t, original)
	operatortest.RunTakedownStep(t, original, "cancel")
	recoverFromMember(t, backup, original)
	operatortest.RecoverWithLog(t, backup, original)
	paths, err := takedown.LoadPaths(backup)
	if actual := backup.Catalog().Takedowns; err != nil || len(actual) != 2 || operatortest.ListDeletedContents(backup) != "A" || !slices.Equal(paths[actual[1].ID], []string{"one/film"}) {
		t.Errorf("actual takedowns %+v with the paths %v, %v, expected the cancellation and one repetition", actual, paths, err)
	}
}

func TestMembersFollowARecoveryThatLacksAnUnlistedRange(t *testing.T) {
	original := operatortest.InitDirectory(t)
	addRanges := func(count int) {
		operatortest.RequireNoError(t, original.UpdateCatalog(func(next *catalog.Catalog) error {
			for range count {
				_, err := roster.StartRange(next, false)
				operatortest.RequireNoError(t, err)
				next.AddMember()
			}
			return nil
		}))
	}
	addRanges(70)
	removed := original.Catalog().NextMember() - 1
	changeJury := func(change catalog.SetChange) {
		operatortest.RequireNoError(t, original.UpdateCatalog(func(next *catalog.Catalog) error { next.ChangeSet("jury", change); return nil }))
	}
	changeJury(catalog.SetChange{Added: catalog.MemberSet{removed}})
	backup := operatortest.CopyDirectory(t, original)
	addRanges(1)
	changeJury(catalog.SetChange{Removed: catalog.MemberSet{removed}})
	if recoverFromMember(t, backup, original); len(backup.Catalog().Groups["jury"]) > 0 || backup.Catalog().IsRevoked(removed) {
		t.Errorf("actual jury %v and revoked members %v, expected member %d in neither", backup.Catalog().Groups["jury"], backup.Catalog().Revoked, removed)
	}
}

func TestJoinDropsAnOrderThatItsAudienceRulesOut(t *testing.T) {
	original, files := operatortest.InitWithTwoMembers(t), operatortest.SourceFiles{"film": "A"}
	operatortest.ExpectMembers(t, 1)(roster.SetGroup(original, "jury", roster.Reference("a@example.org"), true))
	operatortest.PublishFiles(t, original, publish.PackOptions{Name: "Screeners", Group: "jury"}, files)
	recovered := operatortest.RecoverCopy(t, original, 0)
	operatortest.PublishFiles(t, original, publish.PackOptions{Name: "Screeners", Group: roster.Everybody}, files)
	text := slices.Concat(original.ConfigText(), []byte("\n[packs.Screeners]\norder = ['film']\n"))
	operatortest.RequireNoError(t, os.WriteFile(filepath.Join(original.Path, operator.ConfigFileName), text, 0o644))
	operatortest.RequireNoError(t, original.Apply())
	notes := operatortest.RecoverWithLog(t, recovered, original)
	if pack, _ := recovered.Catalog().FindPack("Screeners"); pack.Group != "jury" || !strings.Contains(strings.Join(notes, "\n"), "had the order") {
		t.Errorf("actual group %q and notes %q, expected the jury and a note about the order", pack.Group, notes)
	}
}

func TestLateCatalogRemovesAMemberWhoWasReplacedMeanwhile(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	for _, address := range []roster.Reference{"a@example.org", "b@example.org"} {
		_, err := roster.SetGroup(original, "jury", address, true)
		operatortest.RequireNoError(t, err)
	}
	recovered := operatortest.RecoverCopy(t, original, 0)
	operatortest.ExpectMembers(t, 1)(roster.SetGroup(original, "jury", roster.Reference("a@example.org"), false))
	_, removedErr := operatortest.ReplaceMembers(recovered, roster.Reference("a@example.org"), false)
	kept, err := operatortest.ReplaceMembers(recovered, roster.Reference("b@example.org"), false)
	operatortest.RequireNoError(t, errors.Join(removedErr, err))
	if recoverFromMember(t, recovered, original); !slices.Equal(recovered.Catalog().Groups["jury"], kept) {
		t.Errorf("actual jury %v, expected %v", recovered.Catalog().Groups["jury"], kept)
	}
}

func TestShorterCopyOfABranchDoesNotHideItsLaterChanges(t *testing.T) {
	original, source := operatortest.InitDirectory(t), operatortest.WriteSourceFiles(t, operatortest.SourceFiles{"film": "A"})
	recovered := operatortest.RecoverCopy(t, original, 0)
	message := "# message"
	for _, hourCount := range []int{2, 50} {
		deadline, next := operatortest.DistantTime.Add(time.Duration(hourCount)*time.Hour), fmt.Sprintf("message = '%d' # message", hourCount)
		original, message = applyEdit(t, original, message, next), next
		_, err := publish.DefaultPack(t.Context(), original, source, manifest.BuildOptions{Published: time.Now(), Deadline: deadline})
		operatortest.RequireNoError(t, err)
		notes := operatortest.RecoverWithLog(t, recovered, original)
		if actual := recovered.Catalog().Manifest.Deadline; !actual.Equal(deadline) || len(notes) > 0 {
			t.Errorf("actual deadline %v and notes %q, expected %v and none", actual, notes, deadline)
		}
		expectSameConfigFile(t, recovered, original)
	}
}
