package publish_test

import (
	"slices"
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
)

func TestCopyDoesNotOpenWithAnotherPacksEmbargoUndeclared(t *testing.T) {
	for _, group := range []string{"jury", roster.Everybody} {
		directory, files := operatortest.InitWithTwoMembers(t), operatortest.SourceFiles{"Short": generateFilm(2)}
		operatortest.ExpectMembers(t, 1)(roster.SetGroup(directory, "jury", roster.Reference("a@example.org"), true))
		operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Screeners", Group: group, Embargoes: []string{"*"}}, operatortest.SourceFiles{"Premiere": generateFilm(1)})
		operatortest.PublishFiles(t, directory, newHeldPack("Day 3"), files)
		files["Premiere"] = generateFilm(1)
		expectRefusal := func(target publish.PackOptions) {
			_, _, err := operatortest.PublishDeclared(t, directory, target, files)
			operatortest.AssertErrorContains(t, err, `embargo 1 of pack "Screeners", and would open with that`)
		}
		if expectRefusal(publish.PackOptions{Name: "Day 3", JoinedPaths: []publish.EmbargoPath{{Number: 2, Path: publish.AllPaths}}}); group == "jury" {
			expectRefusal(publish.PackOptions{Name: "Day 3"})
			expectRefusal(publish.PackOptions{Name: "Day 3", OutsidePaths: []string{publish.AllPaths}})
		}
		operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Name: "Day 3", JoinedPaths: []publish.EmbargoPath{{Number: 2, Path: "Premiere"}}}, files,
			"Screeners/Premiere", "Day 3/Premiere Day 3/Short")
	}
}

func TestMovedFileDoesNotRevealTheDirectoryOfAHiddenOne(t *testing.T) {
	for _, target := range []publish.PackOptions{
		{JoinedPaths: []publish.EmbargoPath{{Number: 1, Path: "Surprise"}}},
		{JoinedPaths: []publish.EmbargoPath{{Number: 1, Path: "Surprise/Film"}}},
		{Embargoes: []string{"Surprise/Film"}},
	} {
		directory := operatortest.InitDirectory(t)
		operatortest.PublishFiles(t, directory, publish.PackOptions{Embargoes: []string{"Premiere"}}, operatortest.SourceFiles{"Premiere": generateFilm(1), "Old/Ident": "ident"})
		_, _, err := operatortest.PublishDeclared(t, directory, target, operatortest.SourceFiles{"Premiere": generateFilm(1), "Surprise/Ident": "ident", "Surprise/Film": generateFilm(2)})
		operatortest.AssertErrorContains(t, err, `"Surprise/Ident" has a new name`)
	}
}

func TestEmbargosKeyDoesNotOpenItsPattern(t *testing.T) {
	directory, files := operatortest.InitDirectory(t), operatortest.SourceFiles{"Winner": generateFilm(1)}
	operatortest.PublishFiles(t, directory, publish.PackOptions{Embargoes: []string{"Winner*"}}, files)
	key := directory.LoadEmbargoKeys().Keys()[0]
	if pattern, err := key.Open(directory.Catalog().Embargoes[0].SealedPattern); err == nil {
		t.Errorf("the key opens the pattern %q", pattern)
	}
	operatortest.RequireNoError(t, directory.UpdateCatalog(func(next *catalog.Catalog) error { // as 0.5.0 sealed it
		next.Embargoes = slices.Clone(next.Embargoes)
		next.Embargoes[0].SealedPattern = key.Seal(embargo.PadText("Winner*"))
		return nil
	}))
	files["Winner.srt"] = "text"
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{}, files, "Winner Winner.srt")
}
