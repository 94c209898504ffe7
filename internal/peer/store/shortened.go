package store

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/platform/disk"
)

// A repair cannot tell a shortened file from a stalled copy over it, whose writer follows the file to its edited name.
// That displacement is therefore recorded, and undone if the file later has the pack's contents.

const (
	shortenedFileName = "shortened.json"
	shortenedFormat   = 1
)

type shortenedFile struct {
	Format int `json:"format"`
	// Paths maps each edited path to the table path that the file has left.
	Paths map[string]string `json:"paths"`
}

func getShortenedPath(l layout.Location) string {
	return filepath.Join(l.GetPackDirectory(), shortenedFileName)
}

// readShortenedFiles returns none if the file is absent or damaged. Any such files are then ordinary edits.
func readShortenedFiles(l layout.Location) (map[string]string, error) {
	var file shortenedFile
	if isIntact, err := fileio.LoadJSON(l.FS, getShortenedPath(l), ownership.MaxOccupantsFileSize, &file); !isIntact || file.Format != shortenedFormat || file.Paths == nil {
		return map[string]string{}, err
	}
	return file.Paths, nil
}

func (p *pack) writeShortenedFiles() error {
	return p.WriteJSON(getShortenedPath(p.Location), shortenedFile{shortenedFormat, p.shortenedFiles})
}

// recordIfShortened must precede edits.KeepEdit for the file at tablePath, which has size bytes.
func (p *pack) recordIfShortened(tablePath string, size int64) error {
	if index, exists := p.FindFile(tablePath); !exists || size >= p.Table.Files[index].Size {
		return nil
	}
	for editedPath := range edits.ListEditedPaths(p.Layout, tablePath, edits.ComputeEditLimit(size)) {
		if _, err := p.Lstat(p.GetOutputPath(editedPath)); errors.Is(err, fs.ErrNotExist) {
			p.shortenedFiles[editedPath] = tablePath
			return p.writeShortenedFiles()
		}
	}
	return nil
}

// restoreShortenedFiles gives each shortened file that has become the pack's its path again, as the member's own
// file. The next call repeats whatever fails.
func (p *pack) restoreShortenedFiles() {
	count := len(p.shortenedFiles)
	for _, editedPath := range slices.Sorted(maps.Keys(p.shortenedFiles)) {
		index, isInTable := p.FindFile(p.shortenedFiles[editedPath])
		exists, err := p.IsFileAt(editedPath)
		if isGone := !exists && err == nil; !isInTable || isGone || p.restoreShortenedFile(index, editedPath) {
			delete(p.shortenedFiles, editedPath)
		}
	}
	if len(p.shortenedFiles) < count && p.FindOutput() == nil {
		_ = p.writeShortenedFiles()
	}
}

func (p *pack) restoreShortenedFile(fileIndex int, editedPath string) (isRestored bool) {
	file, path := p.Table.Files[fileIndex], p.GetOutputPath(editedPath)
	info, err := p.Lstat(path)
	isFinished := p.finished.Has(fileIndex) && p.isUnchanged(fileIndex)
	isFree := !p.files[fileIndex].isFinalized() && p.isFinalPathFree(fileIndex)
	hasNewFullSize := err == nil && info.Size == file.Size && info != p.editedInfos[editedPath]
	isComparable := isFinished || isFree && file.Digest != 0
	if !hasNewFullSize || !isComparable || p.files[fileIndex].preference.IsSkipped() {
		return false
	}
	differsFromFinishedFile := isFinished && !fileio.IsDurableCopy(p.FS, path, p.GetFinalPath(fileIndex))
	if differsFromFinishedFile || isFree && !p.hasDigest(path, info, fileIndex) {
		if fileio.CheckReadable(p.FS, path) == nil {
			p.editedInfos[editedPath] = info
		}
		return false
	}
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	if isFinished {
		err = p.replaceRepairedFile(fileIndex, path)
	} else {
		err = p.RenameExclusive(path, p.GetFinalPath(fileIndex))
	}
	if err != nil {
		return false
	}
	return p.SyncFinalPath(fileIndex) == nil
}

// replaceRepairedFile renames the identical file at path over a finished one. The entry of that one ends first, so
// that a crash never leaves the member's file listed. The caller holds renameLock.
func (p *pack) replaceRepairedFile(fileIndex int, path string) error {
	written, err := ownership.ReadWrittenList(p.Location)
	if err := errors.Join(err, p.handles.CloseFile(fileIndex), fileio.CheckUnlocked(p.FS, path), fileio.CheckRemovable(p.FS, p.GetFinalPath(fileIndex))); err != nil {
		return err
	}
	if entry, exists := written.FindEntry(p.Table.Files[fileIndex].Path); exists {
		if err := ownership.EndWrittenFiles(p.Location, entry); err != nil {
			return err
		}
	}
	_, err = fileio.CheckedFile{Path: p.GetFinalPath(fileIndex), Info: p.files[fileIndex].info}.ReplaceWith(p.FS, path)
	return err
}

func (p *pack) hasDigest(path string, info disk.Info, fileIndex int) bool {
	digest, err := fileio.ComputeDigest(p.FS, path, info.Size)
	return err == nil && digest == p.Table.Files[fileIndex].Digest
}
