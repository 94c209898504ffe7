package edits

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"sync"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
)

const (
	StampsFileName = "stamps"
	stampsMagic    = "pollen stamps 1\n"
	stampSize      = 28
	// RemovedSize is the Stamp.Size of a file that the member has removed.
	RemovedSize    = -1
	edgeBufferSize = 32 << 10
)

var edgeBuffers = sync.Pool{New: func() any { return new([edgeBufferSize]byte) }}

// Stamp describes a file as it was last verified at its final path, or is zero.
// It is synced only on completion: a lost or torn one matches no file, and the
// file is then judged by the piece hashes alone.
type Stamp struct {
	Size, Modified, Changed int64
	// EdgeChecksum covers the file's bytes in its first and last piece, whose hashes
	// can also fail because of another file.
	EdgeChecksum uint32
}

// NewStamp returns the stamp of a file that had info when it was verified.
func NewStamp(info disk.Info, edgeChecksum uint32) Stamp {
	return Stamp{info.Size, info.Modified, info.Changed, edgeChecksum}
}

// MatchesInfo reports whether info is that of a regular file with the size and both timestamps of s.
func (s Stamp) MatchesInfo(info disk.Info) bool {
	return disk.Info{Size: s.Size, Modified: s.Modified, Changed: s.Changed} == info
}

// WasFinished reports whether the file was given its final path, and has not been removed since.
func (s Stamp) WasFinished() bool { return s != Stamp{} && s.Size != RemovedSize }

// IsUnmodified reports whether the file at a final path has the size and the modification time
// of stamp. Unlike the change time, these outlast a rename or an unlink of another name.
func IsUnmodified(l *layout.Layout, fileIndex int, stamp Stamp) bool {
	info, err := l.Lstat(l.GetFinalPath(fileIndex))
	return err == nil && info.Size == stamp.Size && info.Modified == stamp.Modified
}

// HasVerifiedEdges reports whether the file at a final path has the size and the EdgeChecksum of stamp.
func HasVerifiedEdges(l *layout.Layout, fileIndex int, stamp Stamp) bool {
	if !stamp.WasFinished() || !l.HasExpectedSize(fileIndex) {
		return false
	}
	checksum, err := ComputeEdgeChecksum(l.GetFile(fileIndex))
	return err == nil && checksum == stamp.EdgeChecksum
}

// FindEdges returns the offsets in f at which its first piece ends and its last one starts.
func FindEdges(f layout.TableFile) [2]int64 {
	first, end := f.Layout.Header.PieceRange(f.File)
	if end-first <= layout.EdgePieceCount {
		return [2]int64{f.Size, f.Size}
	}
	return [2]int64{f.Layout.Header.PieceOffset(first+1) - f.Offset, f.Layout.Header.PieceOffset(end-1) - f.Offset}
}

// ComputeEdgeChecksum returns Stamp.EdgeChecksum for the file at f's final path.
func ComputeEdgeChecksum(f layout.TableFile) (uint32, error) {
	edges := FindEdges(f)
	checksum, buffer := uint32(0), edgeBuffers.Get().(*[edgeBufferSize]byte)
	defer edgeBuffers.Put(buffer)
	err := fileio.UseFile(f.Layout.FS, f.Layout.GetFinalPath(f.Index), os.O_RDONLY, 0, func(file disk.File) error {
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

// ComputeWholeChecksum is ComputeEdgeChecksum for the contents of a file that lies in one piece.
func ComputeWholeChecksum(contents []byte) uint32 { return crc32.ChecksumIEEE(contents) }

// ReadStamps returns the Stamp by file index. They are zero if the file is unreadable.
func ReadStamps(v *layout.Version) []Stamp {
	stamps := make([]Stamp, v.Header.FileCount)
	encoded, _ := disk.ReadFile(v, v.GetStatePath(StampsFileName), getStampOffset(len(stamps)))
	if encoded, hasMagic := bytes.CutPrefix(encoded, []byte(stampsMagic)); hasMagic {
		_, _ = binary.Decode(encoded, binary.LittleEndian, stamps[:len(encoded)/stampSize]) // the length fits
	}
	return stamps
}

func getStampOffset(fileIndex int) int64 {
	return int64(len(stampsMagic) + fileIndex*stampSize)
}

// WriteStamps stores the result of getStamp for each of the ascending files, with one write for each consecutive run.
func WriteStamps(v *layout.Version, files []int, getStamp func(fileIndex int) Stamp) error {
	return useStampsFile(v, func(stampsFile disk.File) error {
		_, err := stampsFile.WriteAt([]byte(stampsMagic), 0)
		for start, end := 0, 0; start < len(files) && err == nil; start = end {
			var run []Stamp
			for ; end < len(files) && files[end]-files[start] == end-start; end++ {
				run = append(run, getStamp(files[end]))
			}
			err = binary.Write(io.NewOffsetWriter(stampsFile, getStampOffset(files[start])), binary.LittleEndian, run)
		}
		return err
	})
}

// SyncStamps makes the written stamps durable.
func SyncStamps(v *layout.Version) error {
	return errors.Join(useStampsFile(v, disk.File.Sync), v.SyncDirectory(v.Directory))
}

func useStampsFile(v *layout.Version, use func(disk.File) error) error {
	return fileio.UseFile(v.FS, v.GetStatePath(StampsFileName), os.O_WRONLY|os.O_CREATE, 0o600, use)
}

// WriteStamp is WriteStamps for one file.
func WriteStamp(v *layout.Version, fileIndex int, stamp Stamp) error {
	return WriteStamps(v, []int{fileIndex}, func(int) Stamp { return stamp })
}

// HasUnverifiedFile reports whether an owned file may lack Stamp of this version.
func HasUnverifiedFile(v *layout.Version) bool {
	stored, _, err := pieces.DecodeRecordFile(v)
	for index, stamp := range ReadStamps(v) {
		if stored.Owned.Has(index) && stamp == (Stamp{}) {
			return true
		}
	}
	return err != nil
}
