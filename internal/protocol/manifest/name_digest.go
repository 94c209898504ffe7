package manifest

import (
	"crypto/sha256"
	"encoding/binary"
)

// ComputeNameDigest identifies a file of a table without digests by its path and size. Its lowest
// bit is clear, so it equals no digest of contents.
func ComputeNameDigest(path string, size int64) Digest {
	hash := sha256.Sum256(append(binary.LittleEndian.AppendUint64(nil, uint64(size)), FoldPath(path)...))
	return newDigest(hash[:])&^1 | 2
}
