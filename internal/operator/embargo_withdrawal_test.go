package operator

import (
	"strings"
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

func TestAnotherPremiereIsNoConfirmationOfACancelledOne(t *testing.T) {
	directory, files := withdrawHeldFilm(t)
	takeDown(t, directory, "Moth", time.Time{})
	files["Tide"] = generateFilm(3)
	expectEscapes(t, directory, PackOptions{Embargoes: []string{"Tide"}}, files)
	files["Closing"] = generateFilm(4)
	expectEscapes(t, directory, PackOptions{}, files, "Closing")
}

func TestOverdueEmbargoGuardsAWithdrawnFilm(t *testing.T) {
	directory, files := withdrawHeldFilm(t)
	requireNoError(t, directory.ScheduleRelease(1, time.Now().Add(-time.Hour)))
	directory.AreServersSilent, files["Closing"] = true, generateFilm(3)
	expectEscapes(t, directory, PackOptions{}, files, "Closing")
}

// publishHeldVersions publishes a version for each element of versions, whose letters are its films under one embargo. It returns the last one's files.
func publishHeldVersions(t *testing.T, directory *Directory, versions ...string) (files sourceFiles) {
	t.Helper()
	for _, letters := range versions {
		files = sourceFiles{"programme": "text"}
		for _, letter := range []byte(letters) {
			files["Held "+string(letter)] = generateFilm(letter)
		}
		publishFiles(t, directory, PackOptions{Embargoes: []string{"Held*"}}, files)
	}
	return files
}

func TestSuccessorMayPrecedeTheWithdrawal(t *testing.T) {
	for versions, expected := range map[string][]string{
		"A AB B": nil, "A AB ABC C": nil, "C BC ABC AB A": nil,
		"AB B": {"Public"}, "AB AC C": {"Public"}, "AB ABC AC C": {"Public"}, "A AB B ": {"Public"},
	} {
		t.Run(versions, func(t *testing.T) {
			directory := initDirectory(t)
			files := publishHeldVersions(t, directory, strings.Split(versions, " ")...)
			files["Public"] = generateFilm(1)
			expectEscapes(t, directory, PackOptions{}, files, expected...)
		})
	}
}

func TestWithdrawnDocumentBlocksNoFilm(t *testing.T) {
	for _, name := range []string{"winners.txt", "Dune.srt"} {
		directory := initDirectory(t)
		publishFiles(t, directory, PackOptions{Embargoes: []string{name}}, sourceFiles{name: "text", "logo": "logo"})
		publishFiles(t, directory, PackOptions{}, sourceFiles{"logo": "logo"})
		expectEscapes(t, directory, PackOptions{}, sourceFiles{"logo": "logo", "Public.mkv": generateFilm(1)})
	}
}

func TestWithdrawnShortFilmIsGuarded(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Embargoes: []string{"Short*"}}, sourceFiles{"Short.mkv": "film", "Dune": generateFilm(1)})
	publishFiles(t, directory, PackOptions{}, sourceFiles{"Dune": generateFilm(1)})
	expectEscapes(t, directory, PackOptions{}, sourceFiles{"Closing.mkv": "new cut", "Dune": generateFilm(1)}, "Closing.mkv")
}

// This is an expected failure: journal/bug-new-cut-after-withdrawal-is-clear.md.
func TestKnownIssueAnotherHeldFilmCountsAsASuccessor(t *testing.T) {
	directory := initDirectory(t)
	files := publishHeldVersions(t, directory, "A", "AB", "B")
	files["New cut of A"] = generateFilm(1)
	if report := expectEmbargoes(t, directory, PackOptions{}, files, "Held B"); len(report.Escapes) > 0 {
		t.Errorf("actual escapes %v, expected none", report.Escapes)
	}
}

// This is an expected failure: journal/bug-new-cut-after-withdrawal-is-clear.md.
func TestKnownIssueWithdrawnPremiereBlocksEachPublicFilm(t *testing.T) {
	directory, files := withdrawHeldFilm(t)
	for index, name := range []string{"Public 1", "Public 2"} {
		files[name] = generateFilm(byte(3 + index))
		expectEscapes(t, directory, PackOptions{}, files, name)
	}
}
