package manifest

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/protocol/merkle"
)

// encodeUnchecked returns any table with a matching header, valid or not.
func encodeUnchecked(pieceSize int, files []File, directories ...string) (Header, []byte) {
	dataSize := files[len(files)-1].End()
	encoded := encodeTable(files, directories, make([]merkle.Hash, countPieces(dataSize, pieceSize)))
	header := Header{Version: 1, PieceSize: pieceSize, TableSize: int64(len(encoded)), FileCount: len(files)}
	header.TotalSize = header.DataOffset() + dataSize
	return header, encoded
}

func decodePaths(paths ...string) error {
	var files []File
	for _, path := range paths {
		files = append(files, File{Path: path})
	}
	_, err := DecodeTable(encodeUnchecked(testPieceSize, files))
	return err
}

func TestDecodeTableRejectsUnsafePaths(t *testing.T) {
	for _, paths := range [][]string{
		{""}, {"."}, {".."}, {"../a"}, {"a/../../b"}, {"a/./b"}, {"/a"}, {"a/"}, {"a//b"}, {".. /a"},
		{`..\a`}, {`C:\a`}, {"C:a"}, {"a:stream"}, {"a\x00b"}, {"a\nb"}, {"\xff"},
		{"NUL"}, {"a/aux.txt"}, {"com1"}, {"LPT².x"}, {"con .txt"}, {"conout$"},
		{".pollen"}, {".POLLEN/ledger"}, {"POLLEN~1/ledger"}, {".pollen./ledger"}, {".pol\u200clen/ledger"},
		{strings.Repeat("a", MaxNameSize+1)}, {strings.Repeat("a/", MaxPathSize/2) + "a"},
		{"a", "a"}, {"b", "a"}, {"A", "a"}, {"a", "a/b"}, {"A", "a/b"}, {"ς", "σ"}, {"k", "\u212a"}, {"I", "ı"},
	} {
		if err := decodePaths(paths...); err == nil {
			t.Errorf("accepted %q", paths)
		}
	}
	for _, directory := range []string{"../a", "file", "file/a", "FILE", ".pollen"} {
		if _, err := DecodeTable(encodeUnchecked(testPieceSize, []File{{Path: "file"}}, directory)); err == nil {
			t.Errorf("accepted the directory %q", directory)
		}
	}
}

func TestDecodeTableAcceptsUnusualPortablePaths(t *testing.T) {
	for _, path := range []string{".hidden", "..a", " a", "a/.pollen", "Contact.mp4", "com10", "a.con", "8½ (1963) [#1] & 'more'!.mkv", "🎬"} {
		if err := decodePaths(path); err != nil {
			t.Errorf("%q: %v", path, err)
		}
	}
}

func TestDecodeTableRejectsInconsistentSizes(t *testing.T) {
	for expected, modify := range map[string]func(*Header){
		"files end at":      func(h *Header) { h.TotalSize++ },
		"piece hashes have": func(h *Header) { h.TableSize-- },
		"file table has":    func(h *Header) { h.TableSize++ },
		"file count":        func(h *Header) { h.FileCount = MaxFileCount + 1 },
		"piece size":        func(h *Header) { h.PieceSize = 0 },
		"exceeds the limit": func(h *Header) { h.TotalSize = 1 << 62 },
	} {
		header, encoded := encodeUnchecked(testPieceSize, []File{{Path: "a", Size: 5}})
		modify(&header)
		_, err := DecodeTable(header, encoded)
		assertErrorContains(t, err, expected)
	}
}

func TestExtentsBeyondFourGiB(t *testing.T) {
	const size = 5<<30 + 10
	header, encoded := encodeUnchecked(MaxPieceSize, []File{{Path: "a", Size: size}, {Path: "b", Offset: size}, {Path: "c", Offset: size + 5, Size: 7}})
	table, err := DecodeTable(header, encoded)
	requireNoError(t, err)
	last := header.PieceCount() - 1
	expected := []Extent{{FileIndex: 0, FileOffset: 5 << 30, Length: 10}, {FileIndex: 2, PieceOffset: 15, Length: 7}}
	if actual := slices.Collect(table.Extents(header, last)); !slices.Equal(actual, expected) {
		t.Errorf("actual %+v, expected %+v", actual, expected)
	}
	if first, end := header.PieceRange(table.Files[2]); first != last || end != last+1 {
		t.Errorf("piece range: actual %d to %d, expected only %d", first, end, last)
	}
}

func FuzzDecodeTable(f *testing.F) {
	header, encoded := encodeUnchecked(testPieceSize, []File{{Path: "a/b", Size: 3}, {Path: "a/c", Offset: 9, Size: 20}}, "d")
	f.Add(encoded, header.FileCount, header.TotalSize)
	f.Fuzz(func(t *testing.T, encoded []byte, fileCount int, totalSize int64) {
		header := Header{PieceSize: testPieceSize, TableSize: int64(len(encoded)), FileCount: fileCount, TotalSize: totalSize}
		table, err := DecodeTable(header, encoded)
		if err != nil {
			return
		}
		end := header.DataOffset()
		for _, file := range table.Files {
			if !fs.ValidPath(file.Path) || !filepath.IsLocal(file.Path) || file.Offset < end || file.Size < 0 || file.End() > totalSize {
				t.Errorf("accepted %+v after offset %d", file, end)
			}
			end = file.End()
		}
	})
}

func FuzzSuggestName(f *testing.F) {
	for _, name := range []string{"con .", "a?", "...", "nul .txt", "\xff"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if suggestion := suggestName(name); len(name) < MaxNameSize && findNameProblem(suggestion) != "" {
			t.Errorf("suggestion %q for %q %s", suggestion, name, findNameProblem(suggestion))
		}
	})
}

// BenchmarkDecodeTable uses the festival's table and one ten times as large.
func BenchmarkDecodeTable(b *testing.B) {
	for _, fileCount := range []int{6_000, 60_000} {
		files := make([]File, fileCount)
		for index := range files {
			files[index] = File{Path: fmt.Sprintf("film-%05d/reel-%02d.mp4", index/20, index%20), Size: 8e6, Offset: int64(index) * 8e6}
		}
		header, encoded := encodeUnchecked(256<<10, files)
		b.Run(fmt.Sprintf("files=%d", fileCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				table, err := DecodeTable(header, encoded)
				requireNoError(b, err)
				table.buildUnverifiedTree(header)
			}
			b.ReportMetric(float64(len(encoded)), "table-bytes")
		})
	}
}
