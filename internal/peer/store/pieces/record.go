package pieces

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

// A record file is a sequence of blocks: blockWordCount words of a bitmap, the
// format number and a checksum.
const (
	recordFormat   = 2
	wordSize       = bitmap.WordBits / 8
	blockWordCount = 7
	// blockSize divides every sector size, so a torn write leaves each block with
	// its old or its new contents.
	blockSize = 64
	// pageSize is the unit in which a kernel writes a file back.
	pageSize = 4 << 10
)

// Record is the durable state of a pack: two bitmaps, overwritten in place.
// Each bit is valid with its old and its new value while a write is under way,
// so a torn write needs no log.
type Record struct {
	Held *bitmap.Bitmap // by piece
	// Owned marks the files whose final path belongs to the store, unless their
	// partial file exists.
	Owned *bitmap.Bitmap
	// checksumSeed makes the blocks of another pack invalid.
	checksumSeed uint32
}

// NewRecord returns the record of a member that has only the file table.
func NewRecord(v *layout.Version) Record {
	empty := Record{bitmap.New(v.Header.PieceCount()), bitmap.New(v.Header.FileCount), crc32.ChecksumIEEE(v.Header.Root[:])}
	for piece := range v.Header.TablePieceCount() {
		empty.Held.Set(piece)
	}
	return empty
}

// ReadRecord returns NewRecord and false if the file is absent. A file that is
// damaged is rebuilt from the pack's files and replaced.
func ReadRecord(v *layout.Version) (stored Record, found bool, err error) {
	stored, uncertainPieces, err := DecodeRecordFile(v)
	if err != nil {
		return stored, false, fileio.IgnoreNotExist(err)
	}
	if uncertainPieces != nil {
		err = rebuildRecord(v, stored, uncertainPieces)
	}
	return stored, err == nil, err
}

// DecodeRecordFile writes nothing. uncertainPieces is nil unless the file must be rebuilt.
// A retired version owns no file.
func DecodeRecordFile(v *layout.Version) (stored Record, uncertainPieces *bitmap.Bitmap, err error) {
	stored = NewRecord(v)
	var encoded []byte
	err = fileio.UseFile(v.FS, v.GetStatePath(layout.RecordFileName), os.O_RDONLY, 0, func(file disk.File) (err error) {
		encoded, err = io.ReadAll(io.NewSectionReader(file, 0, int64(len(stored.AppendEncoding(nil)))))
		return err
	})
	uncertainPieces = stored.decodeBlocks(encoded)
	if v.IsRetired() {
		stored.Owned = bitmap.New(stored.Owned.Len())
	}
	return stored, uncertainPieces, err
}

// CreateRecord atomically and durably replaces the record file of v.
func CreateRecord(v *layout.Version, initial Record) error {
	return disk.ReplaceFile(v, v.GetStatePath(layout.RecordFileName), initial.AppendEncoding(nil), 0o600)
}

// AppendEncoding appends the contents of the record file to encoded.
func (r Record) AppendEncoding(encoded []byte) []byte {
	blockIndex := 0
	for _, bits := range []*bitmap.Bitmap{r.Held, r.Owned} {
		for words := range slices.Chunk(bits.Words(), blockWordCount) {
			encoded = r.appendBlock(encoded, blockIndex, words)
			blockIndex++
		}
	}
	return encoded
}

// UpdateEncoding makes an earlier result of AppendEncoding current, and returns the start and the end of each run of changed pages.
func (r Record) UpdateEncoding(encoded []byte) (ranges [][2]int) {
	offset := 0
	for _, bits := range []*bitmap.Bitmap{r.Held, r.Owned} {
		for words := range slices.Chunk(bits.Words(), blockWordCount) {
			if !hasWords(encoded[offset:], words) {
				r.appendBlock(encoded[:offset], offset/blockSize, words)
				if last := len(ranges) - 1; last >= 0 && offset/pageSize <= (ranges[last][1]-1)/pageSize+1 {
					ranges[last][1] = offset + blockSize
				} else {
					ranges = append(ranges, [2]int{offset, offset + blockSize})
				}
			}
			offset += blockSize
		}
	}
	return ranges
}

func hasWords(block []byte, words []uint64) bool {
	for index, word := range words {
		if decodeWord(block, index) != word {
			return false
		}
	}
	return true
}

func (r Record) appendBlock(encoded []byte, blockIndex int, words []uint64) []byte {
	encoded = append(encoded, make([]byte, blockSize)...)
	block := encoded[len(encoded)-blockSize:]
	for index, word := range words {
		binary.LittleEndian.PutUint64(block[index*wordSize:], word)
	}
	binary.LittleEndian.PutUint64(block[blockWordCount*wordSize:], r.computeTrailer(blockIndex, block))
	return encoded
}

// computeTrailer returns the last word of block: the format, then the checksum.
func (r Record) computeTrailer(blockIndex int, block []byte) uint64 {
	checksum := crc32.Update(r.checksumSeed+uint32(blockIndex), crc32.IEEETable, block[:blockWordCount*wordSize])
	return uint64(checksum)<<32 | recordFormat
}

// decodeBlocks sets the bits of the valid blocks, and returns the pieces of the others,
// or nil if every block is valid.
func (r Record) decodeBlocks(encoded []byte) (uncertainPieces *bitmap.Bitmap) {
	uncertainPieces, isIntact := bitmap.New(r.Held.Len()), true
	blockIndex := 0
	for _, bits := range []*bitmap.Bitmap{r.Held, r.Owned} {
		for start := 0; start < len(bits.Words()); start += blockWordCount {
			block := encoded[min(blockIndex*blockSize, len(encoded)):]
			isValid := len(block) >= blockSize && decodeWord(block, blockWordCount) == r.computeTrailer(blockIndex, block)
			for index := range min(blockWordCount, len(bits.Words())-start) {
				if isValid {
					bits.SetWord(start+index, decodeWord(block, index))
				} else if bits == r.Held {
					uncertainPieces.SetWord(start+index, ^uint64(0))
				}
			}
			isIntact = isIntact && isValid
			blockIndex++
		}
	}
	if isIntact {
		return nil
	}
	return uncertainPieces
}

func decodeWord(encoded []byte, wordIndex int) uint64 {
	return binary.LittleEndian.Uint64(encoded[wordIndex*wordSize:])
}

// ClearHeldPieces durably removes pieces from the record of a version that is not loaded, so that no
// load or handover inherits them. It writes in place, which needs no free space.
func ClearHeldPieces(v *layout.Version, pieces []int) error {
	stored, isFound, err := ReadRecord(v)
	if !isFound || !slices.ContainsFunc(pieces, stored.Held.Has) {
		return err
	}
	for _, piece := range pieces {
		stored.Held.Clear(piece)
	}
	return fileio.UseFile(v.FS, v.GetStatePath(layout.RecordFileName), os.O_WRONLY, 0, func(file disk.File) error {
		return disk.WriteAndSync(file, stored.AppendEncoding(nil), 0)
	})
}

// CreateUnverifiedRecord durably replaces the record by one with owned, whose blocks of held pieces are invalid.
// The next ReadRecord therefore hashes the files.
func CreateUnverifiedRecord(v *layout.Version, owned *bitmap.Bitmap) error {
	unverified := NewRecord(v)
	unverified.Owned = owned
	encoded := unverified.AppendEncoding(nil)
	clear(encoded[:(len(unverified.Held.Words())+blockWordCount-1)/blockWordCount*blockSize])
	return disk.ReplaceFile(v, v.GetStatePath(layout.RecordFileName), encoded, 0o600)
}
