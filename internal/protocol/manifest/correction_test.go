package manifest

import (
	"fmt"
	"slices"
	"testing"

	"pollen/internal/protocol/merkle"
)

func generateFestivalFiles() map[string][]byte {
	files := map[string][]byte{
		"a.srt": generateBytes(1, 300),
		"b.mp4": generateBytes(2, 50*testPieceSize+17),
		"c.srt": generateBytes(3, 411),
		"d.mp4": generateBytes(4, 80*testPieceSize+901),
	}
	for index := range byte(100) {
		files[fmt.Sprintf("stills/%03d.jpg", index)] = generateBytes(100+index, 333)
	}
	return files
}

func TestCorrectionChangesFewPieces(t *testing.T) {
	for name, test := range map[string]struct {
		modify        func(files map[string][]byte)
		maxPieceCount int // the new bytes, and two pieces at each edit
	}{
		"longer subtitle": {func(files map[string][]byte) { files["a.srt"] = generateBytes(9, 377) }, 2},
		"same size":       {func(files map[string][]byte) { files["d.mp4"][5000] ^= 1 }, 1},
		"film added":      {func(files map[string][]byte) { files["c.mp4"] = generateBytes(9, 20*testPieceSize-5) }, 22},
		"film withdrawn":  {func(files map[string][]byte) { delete(files, "b.mp4") }, 2},
		"still withdrawn": {func(files map[string][]byte) { delete(files, "stills/050.jpg") }, 2},
		"film renamed":    {func(files map[string][]byte) { files["z.mp4"] = files["b.mp4"]; delete(files, "b.mp4") }, 5},
	} {
		t.Run(name, func(t *testing.T) {
			files := generateFestivalFiles()
			first := buildSource(t, writeFiles(t, files), nil)
			test.modify(files)
			second := buildSource(t, writeFiles(t, files), first)
			readStream(t, second)
			header := second.Header()
			if header.Version != 2 || header.ContentID() == first.Header().ContentID() {
				t.Errorf("actual %+v, expected version 2 with a new content ID", header)
			}
			if actual := countChangedDataPieces(first, second); actual < 1 || actual > test.maxPieceCount {
				t.Errorf("changed data pieces: actual %d, expected 1 to %d", actual, test.maxPieceCount)
			}
			if actual := buildSource(t, second.Directory(), second).Header(); actual != header {
				t.Errorf("unchanged source: actual %+v, expected %+v", actual, header)
			}
		})
	}
}

// countChangedDataPieces counts the data pieces of next whose hash no data piece of previous has.
func countChangedDataPieces(previous, next *Source) (changedCount int) {
	isKnown := map[merkle.Hash]bool{}
	for index := previous.header.TablePieceCount(); index < previous.header.PieceCount(); index++ {
		isKnown[previous.PieceHash(index)] = true
	}
	for index := next.header.TablePieceCount(); index < next.header.PieceCount(); index++ {
		if !isKnown[next.PieceHash(index)] {
			changedCount++
		}
	}
	return changedCount
}

func TestMatchFiles(t *testing.T) {
	previous := &Table{Files: []File{{Path: "kept", Size: 5}, {Path: "old", Size: 5}, {Path: "resized", Size: 1}}}
	next := &Table{Files: []File{{Path: "a", Size: 5}, {Path: "b", Size: 5}, {Path: "kept", Size: 5}, {Path: "resized", Size: 2}}}
	if actual, expected := next.MatchFiles(previous), []int{1, -1, 0, 2}; !slices.Equal(actual, expected) {
		t.Errorf("actual %v, expected %v", actual, expected)
	}
}

func TestMatchFilesPrefersTheSameName(t *testing.T) {
	previous := &Table{Files: []File{{Path: "a/1", Size: 5}, {Path: "b/2", Size: 5}}}
	if actual := (&Table{Files: []File{{Path: "2", Size: 5}}}).MatchFiles(previous); actual[0] != 1 {
		t.Errorf("actual %v, expected [1]", actual)
	}
}

// buildVersion publishes files after history, which is newest first, and prepends the result.
func buildVersion(t *testing.T, history []*Source, files map[string][]byte, pieceSize int) []*Source {
	t.Helper()
	source, err := Build(t.Context(), writeFiles(t, files), BuildOptions{Previous: history[0], Earlier: history[1:], PieceSize: pieceSize})
	requireNoError(t, err)
	return append([]*Source{source}, history...)
}

func TestRestoredVersionKeepsItsLayout(t *testing.T) {
	files := generateFestivalFiles()
	history := []*Source{buildSource(t, writeFiles(t, files), nil)}
	files["a.srt"] = generateBytes(9, 377) // The version to restore has padding, unlike a first one.
	history = buildVersion(t, history, files, 0)
	original := history[0]
	history = buildVersion(t, history, map[string][]byte{"000.jpg": files["stills/000.jpg"]}, 0)
	history = buildVersion(t, history, map[string][]byte{"c.srt": files["c.srt"]}, 4*testPieceSize)

	if actual := buildVersion(t, history, files, 0)[0].Header(); actual.Root != original.Header().Root || actual.Version != 5 {
		t.Errorf("actual %+v, expected version 5 with the root of %+v", actual, original.Header())
	}
	files["c.srt"] = generateBytes(10, 500)
	if actual := countChangedDataPieces(original, buildVersion(t, history, files, 0)[0]); actual > 2 {
		t.Errorf("changed data pieces with one edit: actual %d, expected at most 2", actual)
	}
}

func TestFilesOfTwoVersionsKeepTheirLayouts(t *testing.T) {
	files := generateFestivalFiles()
	history, film := []*Source{buildSource(t, writeFiles(t, files), nil)}, files["d.mp4"]
	delete(files, "d.mp4")
	files["e.mp4"] = generateBytes(9, 90*testPieceSize+5)
	history = buildVersion(t, history, files, 0)
	files["d.mp4"] = film
	merged := buildVersion(t, history, files, 0)[0]
	for index, expected := range []int{80 + 3, 90 + 3} { // the film that the version lacks, and its ends
		if actual := countChangedDataPieces(history[index], merged); actual > expected {
			t.Errorf("pieces that version %d lacks: actual %d, expected at most %d", history[index].Header().Version, actual, expected)
		}
	}
}
