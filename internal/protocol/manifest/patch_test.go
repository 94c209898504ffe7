package manifest

import (
	"bytes"
	"testing"
)

func TestPatchHasTheTableAndTheFilesThatFit(t *testing.T) {
	files := generateFestivalFiles()
	first := buildSource(t, writeFiles(t, files), nil)
	for size, expected := range map[int]struct{ maxSize, fileCount int }{377: {700, 1}, 2 * MaxPatchSize: {7000, 0}, 4 << 20: {0, 0}} {
		files["a.srt"] = generateBytes(9, size)
		second := buildSource(t, writeFiles(t, files), first)
		patch := second.BuildPatch(first.Table())
		if len(patch) > expected.maxSize {
			t.Errorf("file of %d bytes: the patch has %d, expected at most %d", size, len(patch), expected.maxSize)
		}
		if expected.maxSize == 0 {
			continue
		}
		table, contents, err := first.Table().ApplyPatch(second.Header(), patch)
		if err != nil || !bytes.Equal(table, second.Table().Encode()) || len(contents) != expected.fileCount || len(contents) > 0 && !bytes.Equal(contents[0], files["a.srt"]) {
			t.Errorf("file of %d bytes: %d files and error %v, expected the new table and %d files", size, len(contents), err, expected.fileCount)
		}
	}
}

func FuzzApplyPatch(f *testing.F) {
	base, header := &Table{encoded: make([]byte, 100)}, Header{TableSize: 150}
	f.Add(uint32(0), uint32(100), []byte{})
	f.Add(uint32(1<<32-1), uint32(2), []byte("literal"))
	f.Fuzz(func(t *testing.T, offset, length uint32, data []byte) {
		edit := tableEdit{Literal: data, Offset: offset, Length: length}
		for _, encoded := range [][]byte{data, patch{Edits: []tableEdit{edit, edit}}.encode(MaxPatchSize)} {
			if table, _, _ := base.ApplyPatch(header, encoded); int64(len(table)) > header.TableSize {
				t.Errorf("the table has %d bytes, expected at most %d", len(table), header.TableSize)
			}
		}
	})
}
