package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"sync"

	"pollen/internal/platform/disk"
)

const (
	stampsFileName = "stamps"
	stampsMagic    = "pollen stamps 1\n"
	stampSize      = 28
	edgeBufferSize = 32 << 10
)

var edgeBuffers = sync.Pool{New: func() any { return new([edgeBufferSize]byte) }}

// stamp describes a file as it was last verified at its final path, or is zero.
// Stamps are synced only on completion: a lost or torn one matches no file, and the
// file is then judged by the piece hashes alone.
type stamp struct {
	Size, Modified, Changed int64
	// EdgeChecksum covers the file's bytes in its first and last piece, whose hashes
	// can also fail because of another file.
	EdgeChecksum uint32
}

func (s stamp) matchesInfo(info disk.Info) bool {
	return disk.Info{Size: s.Size, Modified: s.Modified, Changed: s.Changed} == info
}

// computeEdgeChecksum returns stamp.EdgeChecksum for the file at f's final path.
func (f tableFile) computeEdgeChecksum() (uint32, error) {
	first, end := f.layout.header.PieceRange(f.File)
	headSize := min(f.Size, f.layout.header.PieceOffset(first+1)-f.Offset)
	tailOffset := max(headSize, f.layout.header.PieceOffset(end-1)-f.Offset)
	checksum, buffer := uint32(0), edgeBuffers.Get().(*[edgeBufferSize]byte)
	defer edgeBuffers.Put(buffer)
	err := f.layout.useFileAt(f.layout.getFinalPath(f.index), os.O_RDONLY, 0, func(file disk.File) error {
		for _, edge := range [][2]int64{{0, headSize}, {tailOffset, f.Size}} {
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

// readStamps returns the stamps by file index. They are zero if the file is unreadable.
func (v *version) readStamps() []stamp {
	stamps := make([]stamp, v.header.FileCount)
	encoded, _ := disk.ReadFile(v, v.getStatePath(stampsFileName), getStampOffset(len(stamps)))
	if encoded, hasMagic := bytes.CutPrefix(encoded, []byte(stampsMagic)); hasMagic {
		_, _ = binary.Decode(encoded, binary.LittleEndian, stamps[:len(encoded)/stampSize]) // the length fits
	}
	return stamps
}

func getStampOffset(fileIndex int) int64 { return int64(len(stampsMagic) + fileIndex*stampSize) }

// saveStamp stores the stamp of a finished file, if it has changed.
func (p *pack) saveStamp(fileIndex int) error {
	file := &p.files[fileIndex]
	if file.stamp.matchesInfo(file.info) {
		return nil
	}
	checksum, err := p.getFile(fileIndex).computeEdgeChecksum()
	switch {
	case isDamage(err) || !p.isUnchanged(fileIndex):
		return nil // The next scan or scrub finds the change.
	case err != nil:
		return err
	}
	file.stamp = stamp{file.info.Size, file.info.Modified, file.info.Changed, checksum}
	return p.useStampsFile(func(stampsFile disk.File) error {
		_, err := stampsFile.WriteAt([]byte(stampsMagic), 0)
		writer := io.NewOffsetWriter(stampsFile, getStampOffset(fileIndex))
		return errors.Join(err, binary.Write(writer, binary.LittleEndian, file.stamp))
	})
}

func (v *version) syncStamps() error {
	return errors.Join(v.useStampsFile(disk.File.Sync), v.SyncDirectory(v.directory))
}

func (v *version) useStampsFile(use func(disk.File) error) error {
	return v.useFileAt(v.getStatePath(stampsFileName), os.O_WRONLY|os.O_CREATE, 0o600, use)
}
