package publish_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

func publishFile(t *testing.T, directory *operator.Directory, target publish.PackOptions, fileName string, deadlineDay int) error {
	options := manifest.BuildOptions{Published: time.Unix(0, 0), Deadline: time.Unix(0, 0).AddDate(0, 0, deadlineDay)}
	target.OutsidePaths = []string{publish.AllPaths}
	_, err := publish.Pack(t.Context(), directory, target, filepath.Dir(operatortest.WriteTemporaryFile(t, fileName, "film")), options)
	return err
}

func checkPacks(t *testing.T, directory *operator.Directory, member identity.MemberID, expected ...string) {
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
	directory := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectMembers(t, 1)(roster.SetGroup(directory, "Jury", roster.Reference("a@example.org"), true))
	operatortest.RequireNoError(t, publishFile(t, directory, publish.PackOptions{}, "a.mkv", 2))
	operatortest.RequireNoError(t, publishFile(t, directory, publish.PackOptions{Name: "Day 3"}, "a.mkv", 3))
	operatortest.RequireNoError(t, publishFile(t, directory, publish.PackOptions{Name: "Screeners", Group: "jury"}, "a.mkv", 1))
	operatortest.RequireNoError(t, publishFile(t, directory, publish.PackOptions{Name: " SCREENERS"}, "b.mkv", 1))
	operatortest.AssertErrorContains(t, publishFile(t, directory, publish.PackOptions{Name: "Screners"}, "b.mkv", 1), `only for group "jury"`)
	operatortest.ExpectMembers(t, 3)(operatortest.ReplaceMembers(directory, roster.Reference("#1"), false))
	operatortest.ExpectMembers(t, 4)(operatortest.AddDevices(directory, roster.Reference("#3")))
	checkPacks(t, directory, 2, "", "Day 3")
	checkPacks(t, directory, 4, "Screeners", "", "Day 3")
	for _, pack := range directory.Catalog().ListPacks() {
		if actual, _ := directory.Catalog().FindContent(pack.Manifest.ContentID()); actual.Name != pack.Name {
			t.Errorf("packs %q and %q have one content ID", actual.Name, pack.Name)
		}
	}
	operatortest.ExpectMembers(t, 4)(roster.SetGroup(directory, "jury", roster.Reference("#4"), false))
	checkPacks(t, directory, 4, "", "Day 3")
}

func TestPublishRefusesAnUnusablePack(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	operatortest.RequireNoError(t, publishFile(t, directory, publish.PackOptions{}, "Shorts", 1))
	operatortest.RequireNoError(t, publishFile(t, directory, publish.PackOptions{Name: "Day 1"}, "a.mkv", 1))
	expected := directory.Catalog()
	for target, expected := range map[*publish.PackOptions]string{
		{}: "both a pack and an entry", {Name: "shorts"}: "both a pack and an entry", {Name: "Day 2", Group: "jurry"}: `no group "jurry"`,
		{Group: "jury"}: "--pack", {Name: "../up"}: "pack name", {Name: ".pollen"}: "pack name", {Name: "Why?"}: "pack name", {Name: " "}: "pack name",
	} {
		operatortest.AssertErrorContains(t, publishFile(t, directory, *target, "day 1", 1), expected)
	}
	if !directory.Catalog().IsSame(expected) {
		t.Error("a refused publication changed the catalog")
	}
}

func TestRecoveryKeepsEveryPackAndGroup(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.ExpectMembers(t, 1)(roster.SetGroup(original, "jury", roster.Reference("#1"), true))
	operatortest.RequireNoError(t, publishFile(t, original, publish.PackOptions{Name: "Screeners", Group: "jury"}, "a.mkv", 1))
	backup.Catalogs.Add(original.Catalog())
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	checkPacks(t, backup, 1, "Screeners")
	checkPacks(t, backup, 2)
}

func TestSecondRecoveryKeepsAGroupThatTheFirstMissed(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.ExpectMembers(t, 1)(roster.SetGroup(original, "jury", roster.Reference("#1"), true))
	operatortest.RequireNoError(t, publishFile(t, original, publish.PackOptions{Name: "Screeners", Group: "jury"}, "a.mkv", 1))
	for backup.Catalog().Sequence <= original.Catalog().Sequence {
		operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	}
	backup.Catalogs.Add(original.Catalog())
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	checkPacks(t, backup, 1, "Screeners")
	checkPacks(t, backup, 2)
}
