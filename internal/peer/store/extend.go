package store

import (
	"errors"
	"os"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// A volume without sparse files writes zeros from the end of a file to the offset of a write.

// extensionSize is the bytes of zeros that one step of Run writes and syncs.
const extensionSize = 4 << 20

var errNeedsExtension = errors.New("the extent is far beyond the end of its partial file")

func needsGradualExtension(l *layout.Layout) bool {
	return slices.ContainsFunc(l.Table.Files, func(file manifest.File) bool { return file.Size > pieces.GetMaxGap(l) }) && !supportsHoles(l)
}

// supportsHoles reports whether the volume of the partial files is known to allocate no unwritten bytes.
func supportsHoles(l *layout.Layout) bool { return fileio.SupportsHoles(l.FS, l.GetCopyPath()) }

func (p *pack) getPartialSize(fileIndex int) int64 {
	info, _ := p.Lstat(p.GetPartialPath(fileIndex)) // zero until the file is created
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
		info, err := p.Lstat(p.GetPartialPath(extent.FileIndex))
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
