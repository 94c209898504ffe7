package manifest

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/merkle"
)

const (
	// MaxPatchSize keeps a patch, which the origin sends to every member, below one usual piece.
	MaxPatchSize = 90_000
	// maxPatchContentsSize limits the files in a patch, and maxDecodedPatchSize all of it, before compression.
	maxPatchContentsSize = 512 << 10
	maxDecodedPatchSize  = 4 << 20
	// matchSize is the shortest run of a table that is copied.
	matchSize = merkle.HashSize
)

// patch turns the table of one version into that of a later one. It is stored as CBOR,
// compressed with DEFLATE.
type patch struct {
	Edits []tableEdit `cbor:"1,keyasint"`
	// Contents has small new files by their index in the later table.
	Contents map[int][]byte `cbor:"2,keyasint"`
}

// tableEdit appends Literal, and then Length bytes from Offset of the earlier table.
type tableEdit struct {
	_              struct{} `cbor:",toarray"`
	Literal        []byte
	Offset, Length uint32
}

// BuildPatch returns what a member with the version base needs for the table of s, and the new
// files if they fit. It returns nil if even the former exceeds MaxPatchSize.
func (s *Source) BuildPatch(base *Table) []byte {
	edits := compareTables(base.encoded, s.table.encoded)
	for _, contents := range []map[int][]byte{s.readNewFiles(base), nil} {
		if encoded := (patch{edits, contents}).encode(MaxPatchSize); encoded != nil {
			return encoded
		}
	}
	return nil
}

// ComputeTablePatchLimit returns the size of the largest patch that a coordinator sends to each of memberCount
// members. That costs at most one copy of the pack, as much as their first pieces can.
func (h Header) ComputeTablePatchLimit(memberCount int) int {
	return int(max(min(h.TotalSize/int64(max(memberCount, 1)), maxDecodedPatchSize), MaxPatchSize))
}

// BuildTablePatch is Source.BuildPatch without files, from two encoded tables. It returns nil if the patch exceeds maxSize.
func BuildTablePatch(base, next []byte, maxSize int) []byte {
	return patch{Edits: compareTables(base, next)}.encode(maxSize)
}

// encode returns nil if p exceeds maxSize.
func (p patch) encode(maxSize int) []byte {
	decoded, err := cbor.Marshal(p)
	if err != nil || len(decoded) > maxDecodedPatchSize {
		return nil
	}
	var encoded bytes.Buffer
	writer, _ := flate.NewWriter(&encoded, flate.BestCompression) // The level is valid.
	if _, err = writer.Write(decoded); errors.Join(err, writer.Close()) != nil || encoded.Len() > maxSize {
		return nil
	}
	return encoded.Bytes()
}

func compareTables(base, next []byte) (edits []tableEdit) {
	offsets := make(map[[matchSize]byte]int, len(base)/matchSize)
	for offset := len(base) - matchSize; offset >= 0; offset -= matchSize { // The piece hashes end the table.
		offsets[[matchSize]byte(base[offset:])] = offset
	}
	literalStart := 0
	for position := 0; position+matchSize <= len(next); {
		offset, exists := offsets[[matchSize]byte(next[position:])]
		if !exists {
			position++
			continue
		}
		length := matchSize
		for length < min(len(base)-offset, len(next)-position) && base[offset+length] == next[position+length] {
			length++
		}
		edits = append(edits, tableEdit{Literal: next[literalStart:position], Offset: uint32(offset), Length: uint32(length)})
		position += length
		literalStart = position
	}
	return append(edits, tableEdit{Literal: next[literalStart:]})
}

// readNewFiles returns the verified contents of files that base lacks, up to maxPatchContentsSize.
func (s *Source) readNewFiles(base *Table) map[int][]byte {
	contents, remainingSize := map[int][]byte{}, int64(maxPatchContentsSize)
	for index, oldIndex := range s.table.MatchFiles(base) {
		file := s.table.Files[index]
		if file.Size == 0 || file.Size > remainingSize || oldIndex >= 0 && !file.Differs(base.Files[oldIndex]) {
			continue
		}
		var pieces []byte
		first, end := s.header.PieceRange(file)
		for piece := first; piece < end; piece++ {
			_, data, err := s.ReadPiece(piece, nil)
			if err != nil {
				return nil // Serving the piece reports the error.
			}
			pieces = append(pieces, data...)
		}
		contents[index], remainingSize = bytes.Clone(pieces[file.Offset-s.header.PieceOffset(first):][:file.Size]), remainingSize-file.Size
	}
	return contents
}

// ApplyPatch returns the encoded table of the version with header, and the contents of some of
// its files by index. Neither is verified.
func (t *Table) ApplyPatch(header Header, encoded []byte) (table []byte, contents map[int][]byte, err error) {
	var p patch
	if err := cbor.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(encoded)), maxDecodedPatchSize)).Decode(&p); err != nil {
		return nil, nil, fmt.Errorf("decode patch: %w", err)
	}
	table = make([]byte, 0, header.TableSize)
	for _, edit := range p.Edits {
		end := int64(edit.Offset) + int64(edit.Length)
		if end > int64(len(t.encoded)) || int64(len(table)+len(edit.Literal))+int64(edit.Length) > header.TableSize {
			return nil, nil, fmt.Errorf("patch copies %d bytes from offset %d, beyond a table", edit.Length, edit.Offset)
		}
		table = append(append(table, edit.Literal...), t.encoded[edit.Offset:end]...)
	}
	return table, p.Contents, nil
}

// estimateTransfer returns the size of the patch from previous, and that of the pieces which a
// member with all of previous must fetch besides.
func (s *Source) estimateTransfer(previous *Source) (patchSize int, tradedSize int64) {
	encoded, fetched := s.BuildPatch(previous.table), bitmap.New(s.header.PieceCount())
	_, contents, err := previous.table.ApplyPatch(s.header, encoded)
	if err != nil { // There is no patch.
		fetched.SetRange(0, s.header.TablePieceCount())
	}
	isKnown := map[merkle.Hash]bool{}
	for piece := range previous.header.PieceCount() {
		isKnown[previous.PieceHash(piece)] = true
	}
	for index, oldIndex := range s.table.MatchFiles(previous.table) {
		file := s.table.Files[index]
		if contents[index] != nil || oldIndex >= 0 && !file.Differs(previous.table.Files[oldIndex]) {
			continue
		}
		for piece, end := s.header.PieceRange(file); piece < end; piece++ {
			if !isKnown[s.PieceHash(piece)] {
				fetched.Set(piece)
			}
		}
	}
	return len(encoded), s.header.SumPieceLengths(fetched)
}
