package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"

	"pollen/internal/platform/disk"
)

const (
	metadataFileName = "stamps"
	metadataMagic    = "pollen stamps 1\n"
	metadataSize     = 28
	// removedSize is the verifiedMetadata.Size of a file that the member has removed.
	removedSize    = -1
	edgeBufferSize = 32 << 10
)

var edgeBuffers = sync.Pool{New: func() any { return new([edgeBufferSize]byte) }}

// verifiedMetadata describes a file as it was last verified at its final path, or is zero.
// It is synced only on completion: a lost or torn one matches no file, and the
// file is then judged by the piece hashes alone.
type verifiedMetadata struct {
	Size, Modified, Changed int64
	// EdgeChecksum covers the file's bytes in its first and last piece, whose hashes
	// can also fail because of another file.
	EdgeChecksum uint32
}

func (s verifiedMetadata) matchesInfo(info disk.Info) bool {
	return disk.Info{Size: s.Size, Modified: s.Modified, Changed: s.Changed} == info
}

// wasFinished reports whether the file was given its final path, and has not been removed since.
func (s verifiedMetadata) wasFinished() bool { return s != verifiedMetadata{} && s.Size != removedSize }

// isUnmodified reports whether the file at a final path has the size and the modification time
// of metadata. Unlike the change time, these outlast a rename or an unlink of another name.
func (l *layout) isUnmodified(fileIndex int, metadata verifiedMetadata) bool {
	info, err := l.Lstat(l.getFinalPath(fileIndex))
	return err == nil && info.Size == metadata.Size && info.Modified == metadata.Modified
}

// hasVerifiedEdges reports whether the file at a final path has the size and the EdgeChecksum of metadata.
func (l *layout) hasVerifiedEdges(fileIndex int, metadata verifiedMetadata) bool {
	if !metadata.wasFinished() || !l.hasExpectedSize(fileIndex) {
		return false
	}
	checksum, err := l.getFile(fileIndex).computeEdgeChecksum()
	return err == nil && checksum == metadata.EdgeChecksum
}

// findEdges returns the offsets in f at which its first piece ends and its last one starts.
func (f tableFile) findEdges() [2]int64 {
	first, end := f.layout.header.PieceRange(f.File)
	if end-first <= edgePieceCount {
		return [2]int64{f.Size, f.Size}
	}
	return [2]int64{f.layout.header.PieceOffset(first+1) - f.Offset, f.layout.header.PieceOffset(end-1) - f.Offset}
}

// computeEdgeChecksum returns verifiedMetadata.EdgeChecksum for the file at f's final path.
func (f tableFile) computeEdgeChecksum() (uint32, error) {
	edges := f.findEdges()
	checksum, buffer := uint32(0), edgeBuffers.Get().(*[edgeBufferSize]byte)
	defer edgeBuffers.Put(buffer)
	err := f.layout.useFileAt(f.layout.getFinalPath(f.index), os.O_RDONLY, 0, func(file disk.File) error {
		for _, edge := range [][2]int64{{0, edges[0]}, {edges[1], f.Size}} {
			for offset, end := edge[0], edge[1]; offset < end; offset += edgeBufferSize {
				chunk := buffer[:min(edgeBufferSize, end-offset)]
				if _, err := file.ReadAt(chunk, offset); err != nil {
					return err
				}
				checksum = crc32.Update(checksum, crc32.IEEETable, chunk)
			}
		}
		return nil
	})
	return checksum, err
}

// readMetadata returns the verifiedMetadata by file index. They are zero if the file is unreadable.
func (v *version) readMetadata() []verifiedMetadata {
	metadata := make([]verifiedMetadata, v.header.FileCount)
	encoded, _ := disk.ReadFile(v, v.getStatePath(metadataFileName), getMetadataOffset(len(metadata)))
	if encoded, hasMagic := bytes.CutPrefix(encoded, []byte(metadataMagic)); hasMagic {
		_, _ = binary.Decode(encoded, binary.LittleEndian, metadata[:len(encoded)/metadataSize]) // the length fits
	}
	return metadata
}

func getMetadataOffset(fileIndex int) int64 {
	return int64(len(metadataMagic) + fileIndex*metadataSize)
}

// saveMetadata stores the verifiedMetadata of ascending finished files, if it has changed.
func (p *pack) saveMetadata(files []int) error {
	files = slices.DeleteFunc(slices.Clone(files), func(index int) bool { return p.files[index].metadata.matchesInfo(p.files[index].info) })
	if len(files) == 0 {
		return nil
	}
	readErr := cmp.Or(mapFiles(p, files, p.updateMetadata)...)
	return cmp.Or(p.useMetadataFile(func(metadataFile disk.File) error {
		_, err := metadataFile.WriteAt([]byte(metadataMagic), 0)
		for start, end := 0, 0; start < len(files) && err == nil; start = end {
			var run []verifiedMetadata // of consecutive files
			for ; end < len(files) && files[end]-files[start] == end-start; end++ {
				run = append(run, p.files[files[end]].metadata)
			}
			err = binary.Write(io.NewOffsetWriter(metadataFile, getMetadataOffset(files[start])), binary.LittleEndian, run)
		}
		return err
	}), readErr)
}

// updateMetadata sets the verifiedMetadata of a finished file from its info. Calls for different files may be concurrent.
func (p *pack) updateMetadata(fileIndex int) (err error) {
	file, hashed := &p.files[fileIndex], p.cache.hashedFiles[p.table.Files[fileIndex].Path]
	checksum := hashed.EdgeChecksum
	if !hashed.matchesInfo(file.info) || hashed.edges != p.getFile(fileIndex).findEdges() {
		checksum, err = p.getFile(fileIndex).computeEdgeChecksum()
	}
	switch {
	case isDamage(err) || !p.isUnchanged(fileIndex):
		return nil // The next scan or scrub finds the change.
	case err != nil && !disk.IsInaccessible(err): // A wrong checksum only makes piece hashes decide.
		return err
	}
	file.metadata = verifiedMetadata{file.info.Size, file.info.Modified, file.info.Changed, checksum}
	return nil
}

func (p *pack) writeMetadata(fileIndex int, metadata verifiedMetadata) error {
	p.files[fileIndex].metadata = metadata
	return p.storeMetadata(fileIndex, metadata)
}

func (v *version) storeMetadata(fileIndex int, metadata verifiedMetadata) error {
	return v.useMetadataFile(func(metadataFile disk.File) error {
		_, err := metadataFile.WriteAt([]byte(metadataMagic), 0)
		writer := io.NewOffsetWriter(metadataFile, getMetadataOffset(fileIndex))
		return errors.Join(err, binary.Write(writer, binary.LittleEndian, metadata))
	})
}

func (v *version) syncMetadata() error {
	return errors.Join(v.useMetadataFile(disk.File.Sync), v.SyncDirectory(v.directory))
}

func (v *version) useMetadataFile(use func(disk.File) error) error {
	return v.useFileAt(v.getStatePath(metadataFileName), os.O_WRONLY|os.O_CREATE, 0o600, use)
}
