package operator

import (
	"testing"
	"time"
)

func generateFilm(seed byte) string { return generateContents(seed, 1000) }

// withdrawHeldFilm returns a directory whose default pack has files, and had generateFilm(1) as "Moth" under the pattern "Moth*".
func withdrawHeldFilm(t *testing.T) (directory *Directory, files sourceFiles) {
	t.Helper()
	directory, files = initDirectory(t), sourceFiles{"Moth": generateFilm(1), "Moth.srt": "text", "Dune": generateFilm(2), "Surprise": "placeholder"}
	publishFiles(t, directory, PackOptions{Embargoes: []string{"Moth*"}}, files)
	delete(files, "Moth")
	delete(files, "Moth.srt")
	expectEscapes(t, directory, PackOptions{}, files)
	return directory, files
}

func TestRenamedNewCutAfterAWithdrawalIsAnEscape(t *testing.T) {
	directory, files := withdrawHeldFilm(t)
	files["programme"], files["Dune"], files["Moth.txt"] = "added", generateFilm(3), "postponed"
	expectEscapes(t, directory, PackOptions{}, files)
	files["Closing"] = generateFilm(4)
	expectEscapes(t, directory, PackOptions{}, files, "Closing")
	files["Surprise"] = generateFilm(5)
	expectEscapes(t, directory, PackOptions{}, files, "Surprise")
}

func TestSuccessorOfAWithdrawnFilmEndsTheSuspicion(t *testing.T) {
	for name, seed := range map[string]byte{"Moth": 3, "Moth 2": 3, "Restored": 1} {
		directory, files := withdrawHeldFilm(t)
		files[name], files["Public"] = generateFilm(seed), generateFilm(4)
		expectEscapes(t, directory, PackOptions{}, files)
		files["Public 2"] = generateFilm(5)
		expectEscapes(t, directory, PackOptions{}, files)
	}
}

func TestWithdrawnFilmThatMovesOrIsReleasedBlocksNothing(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		directory, files := withdrawHeldFilm(t)
		files["Tide"] = generateFilm(3)
		if expectEscapes(t, directory, PackOptions{Embargoes: []string{"Tide"}}, files); isReleased {
			requireNoError(t, directory.ReleaseEmbargo(1))
		} else {
			publishFiles(t, directory, PackOptions{Name: "Day 6"}, sourceFiles{"Moth": generateFilm(1)})
		}
		files["Public"] = generateFilm(4)
		expectEscapes(t, directory, PackOptions{}, files)
	}
}

func TestCancelledPremiereNeedsOneConfirmation(t *testing.T) {
	directory, files := withdrawHeldFilm(t)
	takeDown(t, directory, "Moth", time.Time{})
	files["Public"] = generateFilm(3)
	expectEscapes(t, directory, PackOptions{}, files, "Public")
	files["Public 2"] = generateFilm(4)
	expectEscapes(t, directory, PackOptions{}, files)
}

// This is an expected failure: journal/bug-new-cut-after-withdrawal-is-clear.md.
func TestKnownIssueRenamedNewCutBesideTheFormerIsClear(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Embargoes: []string{"Moth*"}}, sourceFiles{"Moth": "film"})
	if report := expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"Closing": "new cut", "Moth": "film"}, "Moth"); len(report.Escapes) > 0 {
		t.Errorf("actual escapes %v, expected none", report.Escapes)
	}
}
