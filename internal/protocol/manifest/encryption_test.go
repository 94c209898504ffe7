package manifest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"

	"pollen/internal/protocol/embargo"
)

var testEmbargoKey = embargo.Key{1}

// buildEncrypted returns a pack with one clear file between two encrypted ones.
func buildEncrypted(t testing.TB, subtitle string, previous *Source) *Source {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, fstest.MapFS{"Moth/en.srt": {Data: []byte(subtitle)}, "clear": {Data: []byte("1")}, "winner.txt": {Data: []byte("Moth")}}))
	source, err := Build(t.Context(), directory, BuildOptions{PieceSize: testPieceSize, Previous: previous, SelectEmbargo: func(file File) (*embargo.Key, error) {
		if file.Path == "clear" {
			return nil, nil
		}
		return &testEmbargoKey, nil
	}})
	requireNoError(t, err)
	return source
}

func TestCorrectionRevealsNothingAndReusesNoKeystream(t *testing.T) {
	const sharedText = "The winner of this year's festival is"
	first := buildEncrypted(t, sharedText+" Mouth", nil)
	second := buildEncrypted(t, sharedText+" Moth.", first)
	_, oldPiece, oldErr := first.ReadPiece(first.header.TablePieceCount(), nil)
	_, piece, readErr := second.ReadPiece(second.header.TablePieceCount(), nil)
	table, contents, err := first.table.ApplyPatch(second.header, second.BuildPatch(first.table))
	requireNoError(t, errors.Join(oldErr, readErr, err))
	if len(contents) != 1 || !bytes.HasPrefix(piece, contents[0]) {
		t.Errorf("the patch has %x, expected only the subtitle's part of %x", contents, piece)
	}
	digest := binary.LittleEndian.AppendUint64(nil, uint64(second.table.Files[2].Digest))
	for _, secret := range [][]byte{[]byte("Moth"), []byte("winner"), digest, oldPiece[:SampleSize]} {
		if bytes.Contains(slices.Concat(table, piece), secret) {
			t.Errorf("the second version has %q", secret)
		}
	}
}

func FuzzDecodeEncryptedTable(f *testing.F) {
	source := buildEncrypted(f, "text", nil)
	f.Add(source.table.encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		header := source.header
		header.TableSize = int64(len(encoded))
		for _, key := range []embargo.Key{testEmbargoKey, {}} {
			table, _ := DecodeTable(header, encoded, key) // nil after an error
			for expected, file := range cmp.Or(table, new(Table)).Files {
				if actual, _ := table.FindPath(file.Path); actual != expected || !filepath.IsLocal(file.Path) {
					t.Errorf("%q has index %d, expected a local path with index %d", file.Path, actual, expected)
				}
			}
		}
	})
}
