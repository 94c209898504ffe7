package manifest

import (
	"slices"
	"testing"
)

func TestRenamedFilesOfEqualSizeAreMatchedByContent(t *testing.T) {
	const size = digestChunkSize + 77
	english := generateBytes(1, size)
	german := slices.Concat(english[:size-1], []byte{^english[size-1]})
	first := buildSource(t, writeFiles(t, map[string][]byte{"English": english, "German": german}), nil)
	for _, files := range []map[string][]byte{{"de": german, "en": english}, {"English": german, "German": english}} {
		second := buildSource(t, writeFiles(t, files), first)
		if actual := second.Table().MatchFiles(first.Table()); !slices.Equal(actual, []int{1, 0}) {
			t.Errorf("matches of %v: actual %v, expected [1 0]", second.Table().Files, actual)
		}
	}
}

func TestUnchangedPackKeepsATableWithoutDigests(t *testing.T) {
	files := generateFestivalFiles()
	first, err := buildSource(t, writeFiles(t, files), nil).RemoveDigests()
	requireNoError(t, err)
	readStream(t, first)
	if actual := buildSource(t, first.Directory(), first); actual.Header() != first.Header() || actual.Table().Encode()[0] != tableFormatWithoutDigests {
		t.Errorf("unchanged source: actual %+v, expected %+v in format 1", actual.Header(), first.Header())
	}
	files["a.srt"] = generateBytes(9, 377)
	second := buildSource(t, writeFiles(t, files), first)
	if actual := countChangedDataPieces(first, second); actual > 2 || second.Table().Files[0].Digest == 0 {
		t.Errorf("correction: %d changed pieces and first file %+v, expected at most 2 and a digest", actual, second.Table().Files[0])
	}
}
