package publish_test

import (
	"errors"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
)

// expectPublicCopy publishes files, of which only the one at expectedPath must be reported as readable in the pack "Screeners".
func expectPublicCopy(t *testing.T, directory *operator.Directory, target publish.PackOptions, files operatortest.SourceFiles, expectedPath string) {
	t.Helper()
	report, err := operatortest.PublishEmbargoed(t, directory, target, files)
	operatortest.RequireNoError(t, err)
	if actual := report.PublicCopies; len(actual) != 1 || actual[0].Path != expectedPath || !strings.Contains(actual[0].Reason, "Screeners/") {
		t.Errorf("actual PublicCopies %v, expected %q in Screeners", actual, expectedPath)
	}
}

func TestEmbargoOfAPublicFilmIsRefusedUntilTheCopyIsWithdrawn(t *testing.T) {
	for _, pattern := range []string{"*", "Moth*"} {
		directory, target := operatortest.InitDirectory(t), publish.PackOptions{Name: "Premiere", Embargoes: []string{pattern}}
		operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Screeners"}, operatortest.SourceFiles{"Preview": generateFilm(1), "x": "1"})
		files := operatortest.SourceFiles{"Moth.mkv": generateFilm(1), "Moth.srt": "text"}
		if _, _, err := operatortest.PublishDeclared(t, directory, target, files); !errors.Is(err, publish.ErrAlreadyPublic) || len(directory.Catalog().Embargoes) > 0 {
			t.Fatalf("pattern %q: actual error %v, expected ErrAlreadyPublic and no embargo", pattern, err)
		}
		operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Screeners"}, operatortest.SourceFiles{"x": "1"})
		expectPublicCopy(t, directory, target, files, "Moth.mkv")
	}
}

func TestEmbargoHidesAGroupsFilmOnlyFromOtherMembers(t *testing.T) {
	directory, files := operatortest.InitWithTwoMembers(t), operatortest.SourceFiles{"Moth.mkv": generateFilm(1)}
	operatortest.ExpectMembers(t, 1)(roster.SetGroup(directory, "jury", roster.Reference("#1"), true))
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Screeners", Group: "jury"}, files)
	target := publish.PackOptions{Name: "Premiere", Group: "jury", Embargoes: []string{"*"}}
	_, _, err := operatortest.PublishDeclared(t, directory, target, files)
	operatortest.AssertErrorContains(t, err, "Screeners/Moth.mkv")
	target.Group = roster.Everybody
	expectPublicCopy(t, directory, target, files, "Moth.mkv")
}

func TestEmbargoAcceptsASharedLogoAndTrailer(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Screeners"}, operatortest.SourceFiles{"logo": "image", "trailer.mp4": generateFilm(1), "empty": ""})
	expectPublicCopy(t, directory, newHeldPack("Day 1"), operatortest.SourceFiles{"Moth.mkv": generateFilm(2), "trailer.mp4": generateFilm(1)}, "trailer.mp4")
	expectPublicCopy(t, directory, newHeldPack("Day 2"), operatortest.SourceFiles{"logo": "image", "empty": ""}, "logo")
	expectPublicCopy(t, directory, newHeldPack("Day 2"), operatortest.SourceFiles{"logo": "image", "trailer.mp4": generateFilm(1)}, "trailer.mp4")
}

func TestEmbargoAcceptsAReleasedFilmOfAnotherPack(t *testing.T) {
	directory, files := operatortest.InitDirectory(t), operatortest.SourceFiles{"Moth.mkv": generateFilm(1)}
	operatortest.PublishFiles(t, directory, newHeldPack("Screeners"), files)
	operatortest.RequireNoError(t, keyrelease.EndEmbargo(directory, 1))
	expectPublicCopy(t, directory, newHeldPack("Encore"), files, "Moth.mkv")
}
