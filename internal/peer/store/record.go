package store

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

// A record file is a sequence of blocks: blockWordCount words of a bitmap, the
// format number and a checksum. Format 1 is the words alone.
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

// record is the durable state of a pack: two bitmaps, overwritten in place.
// Each bit is valid with its old and its new value while a write is under way,
// so a torn write needs no log.
type record struct {
	held *bitmap.Bitmap // by piece
	// owned marks the files whose final path belongs to the store, unless their
	// partial file exists.
	owned *bitmap.Bitmap
	// checksumSeed makes the blocks of another pack invalid.
	checksumSeed uint32
}

// newRecord returns the record of a member that has only the file table.
func (v *version) newRecord() record {
	empty := record{bitmap.New(v.header.PieceCount()), bitmap.New(v.header.FileCount), crc32.ChecksumIEEE(v.header.Root[:])}
	for piece := range v.header.TablePieceCount() {
		empty.held.Set(piece)
	}
	return empty
}

// readRecord returns newRecord and false if the file is absent. A file that is
// damaged or has format 1 is rebuilt from the pack's files and replaced.
func (v *version) readRecord() (stored record, found bool, err error) {
	stored, uncertainPieces, err := v.decodeRecordFile()
	if err != nil {
		return stored, false, ignoreNotExist(err)
	}
	if uncertainPieces != nil {
		err = v.rebuildRecord(stored, uncertainPieces)
	}
	return stored, err == nil, err
}

// decodeRecordFile writes nothing. uncertainPieces is nil unless the file must be rebuilt.
// A retired version owns no file.
func (v *version) decodeRecordFile() (stored record, uncertainPieces *bitmap.Bitmap, err error) {
	stored = v.newRecord()
	var encoded []byte
	err = v.useFileAt(v.getStatePath(recordFileName), os.O_RDONLY, 0, func(file disk.File) (err error) {
		encoded, err = io.ReadAll(io.NewSectionReader(file, 0, int64(len(stored.appendEncoding(nil)))))
		return err
	})
	if len(encoded) == wordSize*(len(stored.held.Words())+len(stored.owned.Words())) {
		uncertainPieces = stored.decodeFormat1(encoded)
	} else {
		uncertainPieces = stored.decodeBlocks(encoded)
	}
	if v.isRetired() {
		stored.owned = bitmap.New(stored.owned.Len())
	}
	return stored, uncertainPieces, err
}

func (v *version) createRecord(initial record) error {
	return disk.ReplaceFile(v, v.getStatePath(recordFileName), initial.appendEncoding(nil), 0o600)
}

func (r record) appendEncoding(encoded []byte) []byte {
	blockIndex := 0
	for _, bits := range []*bitmap.Bitmap{r.held, r.owned} {
		for words := range slices.Chunk(bits.Words(), blockWordCount) {
			encoded = r.appendBlock(encoded, blockIndex, words)
			blockIndex++
		}
	}
	return encoded
}

// updateEncoding makes an earlier result of appendEncoding current, and returns the start and the end of each run of changed pages.
func (r record) updateEncoding(encoded []byte) (ranges [][2]int) {
	offset := 0
	for _, bits := range []*bitmap.Bitmap{r.held, r.owned} {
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

func (r record) appendBlock(encoded []byte, blockIndex int, words []uint64) []byte {
	encoded = append(encoded, make([]byte, blockSize)...)
	block := encoded[len(encoded)-blockSize:]
	for index, word := range words {
		binary.LittleEndian.PutUint64(block[index*wordSize:], word)
	}
	binary.LittleEndian.PutUint64(block[blockWordCount*wordSize:], r.computeTrailer(blockIndex, block))
	return encoded
}

// computeTrailer returns the last word of block: the format, then the checksum.
func (r record) computeTrailer(blockIndex int, block []byte) uint64 {
	checksum := crc32.Update(r.checksumSeed+uint32(blockIndex), crc32.IEEETable, block[:blockWordCount*wordSize])
	return uint64(checksum)<<32 | recordFormat
}

// decodeBlocks sets the bits of the valid blocks, and returns the pieces of the others,
// or nil if every block is valid.
func (r record) decodeBlocks(encoded []byte) (uncertainPieces *bitmap.Bitmap) {
	uncertainPieces, isIntact := bitmap.New(r.held.Len()), true
	blockIndex := 0
	for _, bits := range []*bitmap.Bitmap{r.held, r.owned} {
		for start := 0; start < len(bits.Words()); start += blockWordCount {
			block := encoded[min(blockIndex*blockSize, len(encoded)):]
			isValid := len(block) >= blockSize && decodeWord(block, blockWordCount) == r.computeTrailer(blockIndex, block)
			for index := range min(blockWordCount, len(bits.Words())-start) {
				if isValid {
					bits.SetWord(start+index, decodeWord(block, index))
				} else if bits == r.held {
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

// decodeFormat1 sets both bitmaps. Without a checksum, every piece is uncertain.
func (r record) decodeFormat1(encoded []byte) (uncertainPieces *bitmap.Bitmap) {
	for index := range r.held.Words() {
		r.held.SetWord(index, decodeWord(encoded, index))
	}
	for index := range r.owned.Words() {
		r.owned.SetWord(index, decodeWord(encoded, len(r.held.Words())+index))
	}
	return bitmap.NewFull(r.held.Len())
}

func decodeWord(encoded []byte, wordIndex int) uint64 {
	return binary.LittleEndian.Uint64(encoded[wordIndex*wordSize:])
}
