package operator

import (
	"errors"
	"strings"
	"testing"
)

// expectPublicCopy publishes files, of which only the one at expectedPath must be reported as readable in the pack "Screeners".
func expectPublicCopy(t *testing.T, directory *Directory, target PackOptions, files sourceFiles, expectedPath string) {
	t.Helper()
	report, err := publishEmbargoed(t, directory, target, files)
	requireNoError(t, err)
	if actual := report.PublicCopies; len(actual) != 1 || actual[0].Path != expectedPath || !strings.Contains(actual[0].Reason, "Screeners/") {
		t.Errorf("actual PublicCopies %v, expected %q in Screeners", actual, expectedPath)
	}
}

func TestEmbargoOfAPublicFilmIsRefusedUntilTheCopyIsWithdrawn(t *testing.T) {
	for _, pattern := range []string{"*", "Moth*"} {
		directory, target := initDirectory(t), PackOptions{Name: "Premiere", Embargoes: []string{pattern}}
		publishFiles(t, directory, PackOptions{Name: "Screeners"}, sourceFiles{"Preview": generateFilm(1), "x": "1"})
		files := sourceFiles{"Moth.mkv": generateFilm(1), "Moth.srt": "text"}
		if _, _, err := publishDeclared(t, directory, target, files); !errors.Is(err, ErrAlreadyPublic) || len(directory.Catalog().Embargoes) > 0 {
			t.Fatalf("pattern %q: actual error %v, expected ErrAlreadyPublic and no embargo", pattern, err)
		}
		publishFiles(t, directory, PackOptions{Name: "Screeners"}, sourceFiles{"x": "1"})
		expectPublicCopy(t, directory, target, files, "Moth.mkv")
	}
}

func TestEmbargoHidesAGroupsFilmOnlyFromOtherMembers(t *testing.T) {
	directory, files := initWithTwoMembers(t), sourceFiles{"Moth.mkv": generateFilm(1)}
	expectMembers(t, 1)(directory.SetGroup("jury", Reference("#1"), true))
	publishFiles(t, directory, PackOptions{Name: "Screeners", Group: "jury"}, files)
	target := PackOptions{Name: "Premiere", Group: "jury", Embargoes: []string{"*"}}
	_, _, err := publishDeclared(t, directory, target, files)
	assertErrorContains(t, err, "Screeners/Moth.mkv")
	target.Group = Everybody
	expectPublicCopy(t, directory, target, files, "Moth.mkv")
}

func TestEmbargoAcceptsASharedLogoAndTrailer(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Screeners"}, sourceFiles{"logo": "image", "trailer.mp4": generateFilm(1), "empty": ""})
	expectPublicCopy(t, directory, newHeldPack("Day 1"), sourceFiles{"Moth.mkv": generateFilm(2), "trailer.mp4": generateFilm(1)}, "trailer.mp4")
	expectPublicCopy(t, directory, newHeldPack("Day 2"), sourceFiles{"logo": "image", "empty": ""}, "logo")
	expectPublicCopy(t, directory, newHeldPack("Day 2"), sourceFiles{"logo": "image", "trailer.mp4": generateFilm(1)}, "trailer.mp4")
}

func TestEmbargoAcceptsAReleasedFilmOfAnotherPack(t *testing.T) {
	directory, files := initDirectory(t), sourceFiles{"Moth.mkv": generateFilm(1)}
	publishFiles(t, directory, newHeldPack("Screeners"), files)
	requireNoError(t, directory.ReleaseEmbargo(1))
	expectPublicCopy(t, directory, newHeldPack("Encore"), files, "Moth.mkv")
}
