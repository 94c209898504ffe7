package store

import (
	"errors"
	"os"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// A volume without sparse files writes zeros from the end of a file to the offset of a write.
const (
	// maxGapPieceCount bounds those zeros for a piece. One that is further away is spooled.
	maxGapPieceCount = 8
	// extensionSize is the bytes of zeros that one step of Run writes and syncs.
	extensionSize = 4 << 20
)

var errNeedsExtension = errors.New("the extent is far beyond the end of its partial file")

func (l *layout) getMaxGap() int64 { return maxGapPieceCount * int64(l.header.PieceSize) }

func (l *layout) needsGradualExtension() bool {
	return slices.ContainsFunc(l.table.Files, func(file manifest.File) bool { return file.Size > l.getMaxGap() }) && !l.supportsHoles()
}

// supportsHoles reports whether the volume of the partial files is known to allocate no unwritten bytes.
func (l *layout) supportsHoles() bool { return l.supportsHolesAt(l.getCopyPath()) }

// supportsHolesAt overwrites and removes the file at probePath.
func (l location) supportsHolesAt(probePath string) bool {
	const probeSize = 1 << 20
	err := l.useFileAt(probePath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600, func(file disk.File) error { return file.Truncate(probeSize) })
	allocatedSize, sizeErr := l.AllocatedSize(probePath)
	return errors.Join(err, sizeErr, l.Remove(probePath)) == nil && allocatedSize < probeSize
}

func (p *pack) getPartialSize(fileIndex int) int64 {
	info, _ := p.Lstat(p.getPartialPath(fileIndex)) // zero until the file is created
	return info.Size
}

// measureGap returns the bytes of zeros that the volume would write before extent.
func (p *pack) measureGap(extent manifest.Extent) int64 {
	if !p.needsExtension || p.files[extent.FileIndex].isFinalized() {
		return 0
	}
	return max(0, extent.FileOffset-p.getPartialSize(extent.FileIndex))
}

// extendFile writes and syncs up to extensionSize of the zeros before extent. Without the sync,
// they would accumulate in the page cache, and delay a sync that a partner awaits.
func (p *pack) extendFile(extent manifest.Extent) error {
	err := p.useFile(extent.FileIndex, os.O_CREATE, func(file disk.File) error {
		p.extensionMutex.Lock()
		defer p.extensionMutex.Unlock()
		info, err := p.Lstat(p.getPartialPath(extent.FileIndex))
		if err == nil && info.Size < extent.FileOffset {
			// Truncate can postpone the zeros until the next write.
			_, err = file.WriteAt([]byte{0}, min(info.Size+extensionSize, extent.FileOffset)-1)
		}
		return err
	})
	if err != nil {
		return err
	}
	return p.syncFiles([]int{extent.FileIndex})
}
