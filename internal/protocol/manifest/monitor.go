package manifest

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"path/filepath"

	"pollen/internal/platform/disk"
)

// Monitor finds the files of a Source that change after publishing, whether or not
// their pieces are requested. It hashes a file only when its timestamps change. It
// is not safe for concurrent use.
type Monitor struct {
	// IsUnneeded, unless it is nil, reports whether a file may be absent or different.
	IsUnneeded func(File) bool

	source *Source
	files  []monitoredFile
	buffer []byte
}

type monitoredFile struct {
	info disk.Info // as last seen; zero before the first scan
	// nextPiece is the first piece that has not been verified since info was seen.
	nextPiece int
	// isChanged lasts until the whole file is verified again.
	isChanged bool
}

// NewMonitor returns a Monitor that trusts the files that are older than the version.
func NewMonitor(source *Source) *Monitor {
	return &Monitor{source: source, files: make([]monitoredFile, len(source.table.Files)), buffer: make([]byte, source.header.PieceSize)}
}

// ScanFiles returns an error that names the files known to differ from the manifest.
// It checks every size and timestamp, then hashes about byteLimit bytes at most; the
// next call continues from there.
func (m *Monitor) ScanFiles(ctx context.Context, byteLimit int) error {
	var changedPaths []string
	for index, file := range m.source.table.Files {
		if m.IsUnneeded != nil && m.IsUnneeded(file) {
			continue
		}
		state := &m.files[index]
		_, end := m.source.header.PieceRange(file)
		isValid := m.refreshInfo(file, state)
		for isValid && state.nextPiece < end && byteLimit > 0 && ctx.Err() == nil {
			_, data, err := m.source.ReadPiece(state.nextPiece, m.buffer)
			if disk.IsOutOfDescriptors(err) {
				break
			}
			isValid = err == nil
			if isValid {
				state.nextPiece++
				byteLimit -= len(data)
			}
		}
		state.isChanged = !isValid || state.isChanged && state.nextPiece < end
		if state.isChanged {
			changedPaths = append(changedPaths, file.Path)
		}
	}
	if len(changedPaths) == 0 {
		return nil
	}
	return fmt.Errorf("%s in %s changed or became unreadable after publishing; restore them or publish again", formatPaths(changedPaths), m.source.directory)
}

// refreshInfo schedules file for hashing if it may have been written, and reports
// whether it is still a regular file of the published size.
func (m *Monitor) refreshInfo(file File, state *monitoredFile) bool {
	info, err := statFile(filepath.Join(m.source.directory, file.Path))
	if err != nil {
		info = disk.Info{Type: fs.ModeIrregular}
	}
	first, end := m.source.header.PieceRange(file)
	switch {
	case state.info == disk.Info{} && max(info.Modified, info.Changed) < cmp.Or(m.source.FirstPublished, m.source.header.Published).UnixNano():
		state.nextPiece = end
	case state.info != info:
		state.nextPiece = first
	}
	state.info = info
	return info.Type.IsRegular() && info.Size == file.Size
}

// statFile follows a symbolic link, as reading a piece does.
func statFile(path string) (disk.Info, error) {
	info, err := disk.OS{}.Lstat(path)
	if err != nil || info.Type != fs.ModeSymlink {
		return info, err
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return disk.Info{}, err
	}
	return disk.OS{}.Lstat(target)
}
