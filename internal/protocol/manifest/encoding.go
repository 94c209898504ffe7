package manifest

import (
	"encoding/binary"
	"fmt"
	"slices"

	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/merkle"
)

const (
	tableFormatVersion = 2
	// tableFormatWithoutDigests is also read.
	tableFormatWithoutDigests = 1
	// tableFormatWithEncryption is written only for a table that has an encrypted file.
	tableFormatWithEncryption = 3
	// maxTotalPathSize bounds the memory that prefix compression can expand to.
	maxTotalPathSize = 128 << 20
)

// encodeTable returns the stored form of a table. File offsets are relative to
// the first data piece, because that piece's position depends on the result.
func encodeTable(files []File, directories []string, dataHashes []merkle.Hash) []byte {
	encoded := []byte{tableFormatVersion}
	hasDigests := slices.ContainsFunc(files, func(file File) bool { return file.Digest != 0 })
	if !hasDigests {
		encoded[0] = tableFormatWithoutDigests
	}
	var previous File
	previousPath := "" // of the last file that is not encrypted
	for _, file := range files {
		if file.Encryption != nil {
			encoded = file.Encryption.appendEntry(encoded)
			encoded[0] = tableFormatWithEncryption
		} else {
			encoded, previousPath = appendPath(encoded, previousPath, file.Path), file.Path
		}
		encoded = binary.AppendUvarint(encoded, uint64(file.Size))
		attributes := uint64(file.Offset-previous.End()) << 1
		if file.Executable {
			attributes |= 1
		}
		encoded = binary.AppendUvarint(encoded, attributes)
		if hasDigests {
			encoded = binary.LittleEndian.AppendUint64(encoded, uint64(file.PublicDigest()))
		}
		previous = file
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(directories)))
	previousPath = ""
	for _, path := range directories {
		encoded = appendPath(encoded, previousPath, path)
		previousPath = path
	}
	encoded = slices.Grow(encoded, len(dataHashes)*merkle.HashSize)
	for _, hash := range dataHashes {
		encoded = append(encoded, hash[:]...)
	}
	return encoded
}

// appendPath stores path as the length it shares with previous and the rest.
func appendPath(encoded []byte, previous, path string) []byte {
	shared := 0
	for shared < min(len(previous), len(path)) && previous[shared] == path[shared] {
		shared++
	}
	encoded = binary.AppendUvarint(encoded, uint64(shared))
	encoded = binary.AppendUvarint(encoded, uint64(len(path)-shared))
	return append(encoded, path[shared:]...)
}

// DecodeTable parses the start of a pack's stream, which must hold at least
// header.TableSize bytes, and keeps a reference to it. It rejects every unsafe
// path and inconsistent offset, even if the operator signed it. An encrypted file
// is embargoed unless keys has its key.
func DecodeTable(header Header, stream []byte, keys ...embargo.Key) (*Table, error) {
	if err := header.Validate(); err != nil {
		return nil, err
	}
	if int64(len(stream)) < header.TableSize {
		return nil, fmt.Errorf("file table has %d bytes, expected %d", len(stream), header.TableSize)
	}
	if stream[0] < tableFormatWithoutDigests || stream[0] > tableFormatWithEncryption {
		return nil, fmt.Errorf("file table has format version %d, expected at most %d; update Pollen", stream[0], tableFormatWithEncryption)
	}
	table := &Table{encoded: stream[:header.TableSize]}
	decoder := tableDecoder{format: stream[0], remaining: table.encoded[1:], keys: map[embargo.ID]*embargo.Key{}}
	for _, key := range keys {
		decoder.keys[key.ID()] = &key
	}
	table.Files = decoder.readFiles(header)
	table.Directories = decoder.readDirectories(MaxFileCount - header.FileCount)
	table.dataHashes = decoder.readHashes(header)
	if decoder.err == nil {
		decoder.err = newPathError(table.findPathProblems())
	}
	if decoder.err != nil {
		return nil, fmt.Errorf("decode file table: %w", decoder.err)
	}
	table.indexPaths()
	return table, nil
}

// tableDecoder consumes an encoded table. After its first error it returns
// zero values.
type tableDecoder struct {
	format        byte
	keys          map[embargo.ID]*embargo.Key
	remaining     []byte
	totalPathSize int
	err           error
}

func (d *tableDecoder) setError(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf(format, arguments...)
	}
}

func (d *tableDecoder) readFiles(header Header) []File {
	const minEntrySize = 5
	files := make([]File, 0, min(header.FileCount, len(d.remaining)/minEntrySize))
	previous, previousPath := File{Offset: header.DataOffset()}, ""
	for len(files) < header.FileCount && d.err == nil {
		var file File
		if file.Path, file.Encryption = d.readEncryptedEntry(); file.Encryption == nil {
			file.Path = d.readPath(previousPath)
			previousPath = file.Path
		}
		file.Size = d.readInteger("file size", header.TotalSize)
		attributes := d.readInteger("file attributes", 2*int64(header.PieceSize)-1)
		file.Offset, file.Executable = previous.End()+attributes>>1, attributes&1 == 1
		if d.format != tableFormatWithoutDigests {
			file.Digest = Digest(d.readUint64("file digest"))
		}
		if file.IsUnlocked() {
			file.Encryption.publicDigest, file.Digest = file.Digest, file.Encryption.secrets.Digest
		}
		files, previous = append(files, file), file
	}
	if previous.End() != header.TotalSize {
		d.setError("files end at offset %d, expected %d", previous.End(), header.TotalSize)
	}
	return files
}

func (d *tableDecoder) readUint64(name string) uint64 {
	return binary.LittleEndian.Uint64(d.readBytes(name, 8))
}

func (d *tableDecoder) readBytes(name string, length int) []byte {
	if len(d.remaining) < length {
		d.setError("%s has %d bytes, expected %d", name, len(d.remaining), length)
		return make([]byte, length)
	}
	data := d.remaining[:length]
	d.remaining = d.remaining[length:]
	return data
}

func (d *tableDecoder) readDirectories(limit int) []string {
	var directories []string
	path := ""
	for count := d.readInteger("directory count", int64(limit)); count > 0 && d.err == nil; count-- {
		path = d.readPath(path)
		directories = append(directories, path)
	}
	return directories
}

func (d *tableDecoder) readHashes(header Header) []byte {
	expected := (header.PieceCount() - header.TablePieceCount()) * merkle.HashSize
	if len(d.remaining) != expected {
		d.setError("piece hashes have %d bytes, expected %d", len(d.remaining), expected)
	}
	return d.remaining
}

func (d *tableDecoder) readPath(previous string) string {
	shared := d.readInteger("shared path length", int64(len(previous)))
	length := d.readInteger("path suffix length", MaxPathSize-shared)
	if length > int64(len(d.remaining)) {
		d.setError("path after %q is truncated", previous)
		return ""
	}
	path := previous[:shared] + string(d.remaining[:length])
	d.remaining = d.remaining[length:]
	if path <= previous {
		d.setError("path %q does not sort after %q", path, previous)
	}
	d.totalPathSize += len(path)
	if d.totalPathSize > maxTotalPathSize {
		d.setError("paths exceed %d bytes in total", maxTotalPathSize)
	}
	return path
}

func (d *tableDecoder) readInteger(name string, limit int64) int64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		d.setError("%s is truncated or overflows", name)
	} else if value > uint64(limit) {
		d.setError("%s %d exceeds %d", name, value, limit)
	}
	if d.err != nil {
		return 0
	}
	d.remaining = d.remaining[size:]
	return int64(value)
}
