package operator

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

func publishFile(t *testing.T, directory *Directory, target PackOptions, fileName string, deadlineDay int) error {
	options := manifest.BuildOptions{Published: time.Unix(0, 0), Deadline: time.Unix(0, 0).AddDate(0, 0, deadlineDay)}
	target.OutsidePaths = []string{AllPaths}
	_, err := directory.PublishPack(t.Context(), target, filepath.Dir(writeTemporaryFile(t, fileName, "film")), options)
	return err
}

func checkPacks(t *testing.T, directory *Directory, member identity.MemberID, expected ...string) {
	t.Helper()
	var actual []string
	for _, pack := range directory.Catalog().ListPacksOf(member) {
		actual = append(actual, pack.Name)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("member %d: actual packs %q, expected %q", member, actual, expected)
	}
}

func TestPacksKeepTheirAudienceAndComeInDeadlineOrder(t *testing.T) {
	directory := initWithTwoMembers(t)
	expectMembers(t, 1)(directory.SetGroup("Jury", Reference("a@example.org"), true))
	requireNoError(t, publishFile(t, directory, PackOptions{}, "a.mkv", 2))
	requireNoError(t, publishFile(t, directory, PackOptions{Name: "Day 3"}, "a.mkv", 3))
	requireNoError(t, publishFile(t, directory, PackOptions{Name: "Screeners", Group: "jury"}, "a.mkv", 1))
	requireNoError(t, publishFile(t, directory, PackOptions{Name: " SCREENERS"}, "b.mkv", 1))
	assertErrorContains(t, publishFile(t, directory, PackOptions{Name: "Screners"}, "b.mkv", 1), `only for group "jury"`)
	expectMembers(t, 3)(directory.ReplaceMembers(Reference("#1"), false))
	expectMembers(t, 4)(directory.AddDevices(Reference("#3")))
	checkPacks(t, directory, 2, "", "Day 3")
	checkPacks(t, directory, 4, "Screeners", "", "Day 3")
	for _, pack := range directory.Catalog().ListPacks() {
		if actual, _ := directory.Catalog().FindContent(pack.Manifest.ContentID()); actual.Name != pack.Name {
			t.Errorf("packs %q and %q have one content ID", actual.Name, pack.Name)
		}
	}
	expectMembers(t, 4)(directory.SetGroup("jury", Reference("#4"), false))
	checkPacks(t, directory, 4, "", "Day 3")
}

func TestPublishRefusesAnUnusablePack(t *testing.T) {
	directory := initWithTwoMembers(t)
	requireNoError(t, publishFile(t, directory, PackOptions{}, "Shorts", 1))
	requireNoError(t, publishFile(t, directory, PackOptions{Name: "Day 1"}, "a.mkv", 1))
	expected := directory.Catalog()
	for target, expected := range map[*PackOptions]string{
		{}: "both a pack and an entry", {Name: "shorts"}: "both a pack and an entry", {Name: "Day 2", Group: "jurry"}: `no group "jurry"`,
		{Group: "jury"}: "--pack", {Name: "../up"}: "pack name", {Name: ".pollen"}: "pack name", {Name: "Why?"}: "pack name", {Name: " "}: "pack name",
	} {
		assertErrorContains(t, publishFile(t, directory, *target, "day 1", 1), expected)
	}
	if !directory.Catalog().IsSame(expected) {
		t.Error("a refused publication changed the catalog")
	}
}

func TestRecoveryKeepsEveryPackAndGroup(t *testing.T) {
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	expectMembers(t, 1)(original.SetGroup("jury", Reference("#1"), true))
	requireNoError(t, publishFile(t, original, PackOptions{Name: "Screeners", Group: "jury"}, "a.mkv", 1))
	backup.Catalogs.Add(original.Catalog())
	requireNoError(t, backup.recoverAt(time.Now()))
	checkPacks(t, backup, 1, "Screeners")
	checkPacks(t, backup, 2)
}

func TestSecondRecoveryKeepsAGroupThatTheFirstMissed(t *testing.T) {
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	expectMembers(t, 1)(original.SetGroup("jury", Reference("#1"), true))
	requireNoError(t, publishFile(t, original, PackOptions{Name: "Screeners", Group: "jury"}, "a.mkv", 1))
	for backup.Catalog().Sequence <= original.Catalog().Sequence {
		requireNoError(t, backup.recoverAt(time.Now()))
	}
	backup.Catalogs.Add(original.Catalog())
	requireNoError(t, backup.recoverAt(time.Now()))
	checkPacks(t, backup, 1, "Screeners")
	checkPacks(t, backup, 2)
}
