package manifest

import (
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"

	"pollen/internal/protocol/merkle"
)

const digestChunkSize = 1 << 20

// Digest identifies a file's contents across versions, which piece hashes cannot, since they
// depend on its offset and its neighbours. It is the start of the SHA-256 of the SHA-256 of
// each chunk, with the lowest bit set, or zero if unknown. It authenticates nothing.
type Digest uint64

// HasSameDigest reports whether the digests show that both files have the same contents.
func (f File) HasSameDigest(other File) bool {
	return f.Digest != 0 && f.Digest == other.Digest && f.Size == other.Size
}

// Differs reports whether the sizes or the digests show that the contents differ.
func (f File) Differs(other File) bool {
	return f.Size != other.Size || f.Digest != 0 && other.Digest != 0 && f.Digest != other.Digest
}

func newDigest(hash []byte) Digest { return Digest(binary.LittleEndian.Uint64(hash) | 1) }

// ComputeDigest returns the digest of the first size bytes of file.
func ComputeDigest(file io.ReaderAt, size int64) (Digest, error) {
	var hasher DigestHasher
	for hasher.Offset < size {
		if err := hasher.HashChunk(file, size); err != nil {
			return 0, err
		}
	}
	return hasher.Sum(), nil
}

// DigestHasher is ComputeDigest in steps. The zero value has hashed nothing.
type DigestHasher struct {
	Offset         int64 // of the next chunk
	hashes, buffer []byte
}

// HashChunk reads the chunk at Offset of a file of size bytes, and advances Offset.
func (h *DigestHasher) HashChunk(file io.ReaderAt, size int64) error {
	if h.buffer == nil {
		h.buffer = make([]byte, min(size, digestChunkSize))
	}
	chunk := h.buffer[:min(size-h.Offset, digestChunkSize)]
	if _, err := file.ReadAt(chunk, h.Offset); err != nil {
		return err
	}
	hash := sha256.Sum256(chunk)
	h.hashes, h.Offset = append(h.hashes, hash[:]...), h.Offset+int64(len(chunk))
	return nil
}

// Sum returns the digest of the bytes before Offset.
func (h *DigestHasher) Sum() Digest {
	hash := sha256.Sum256(h.hashes)
	return newDigest(hash[:])
}

// RemoveDigests returns the same pack with a table of format 1, which has no digests or encryption.
func (s *Source) RemoveDigests() (*Source, error) {
	data := &Source{directory: s.directory, header: s.header, table: &Table{Files: slices.Clone(s.table.Files), Directories: s.table.Directories}}
	data.header.TotalSize -= s.header.DataOffset()
	for index := range data.table.Files {
		data.table.Files[index].Digest, data.table.Files[index].Encryption = 0, nil
		data.table.Files[index].Offset -= s.header.DataOffset()
	}
	var hashes []merkle.Hash
	for hash := range slices.Chunk(s.table.dataHashes, merkle.HashSize) {
		hashes = append(hashes, merkle.Hash(hash))
	}
	return data.prependTable(hashes)
}

// keepVersion returns s as the version of previous if that has the same files, in either
// format of the table, and otherwise s. A new deadline that has not passed counts from the publication of s.
func (s *Source) keepVersion(previous Header) (*Source, error) {
	converted, err := s.RemoveDigests()
	if err != nil {
		return nil, err
	}
	for _, candidate := range []*Source{s, converted} {
		if candidate.header.Root == previous.Root {
			header := &candidate.header
			if header.Version = previous.Version; header.Deadline.Equal(previous.Deadline) || header.Published.After(header.Deadline) {
				header.Published = previous.Published
			}
			return candidate, nil
		}
	}
	return s, nil
}
