package store

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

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

func (l location) getShortenedPath() string {
	return filepath.Join(l.getPackDirectory(), shortenedFileName)
}

// readShortenedFiles returns none if the file is absent or damaged. Any such files are then ordinary edits.
func (l location) readShortenedFiles() map[string]string {
	var file shortenedFile
	if !l.readJSON(l.getShortenedPath(), maxOccupantsFileSize, &file) || file.Format != shortenedFormat || file.Paths == nil {
		return map[string]string{}
	}
	return file.Paths
}

func (p *pack) writeShortenedFiles() error {
	return p.writeJSON(p.getShortenedPath(), shortenedFile{shortenedFormat, p.shortenedFiles})
}

// recordIfShortened must precede keepEdit for the file at tablePath, which has size bytes.
func (p *pack) recordIfShortened(tablePath string, size int64) error {
	if index, exists := p.findFile(tablePath); !exists || size >= p.table.Files[index].Size {
		return nil
	}
	for editedPath := range p.listEditedPaths(tablePath, computeEditLimit(size)) {
		if _, err := p.Lstat(p.getOutputPath(editedPath)); errors.Is(err, fs.ErrNotExist) {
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
		index, isInTable := p.findFile(p.shortenedFiles[editedPath])
		exists, err := p.isFileAt(editedPath)
		if !isInTable || !exists && err == nil || p.restoreShortenedFile(index, editedPath) {
			delete(p.shortenedFiles, editedPath)
		}
	}
	if len(p.shortenedFiles) < count && p.findOutput() == nil {
		_ = p.writeShortenedFiles()
	}
}

func (p *pack) restoreShortenedFile(fileIndex int, editedPath string) (isRestored bool) {
	file, path := p.table.Files[fileIndex], p.getOutputPath(editedPath)
	info, err := p.Lstat(path)
	isFinished := p.finished.Has(fileIndex) && p.isUnchanged(fileIndex)
	isFree := !p.files[fileIndex].isFinalized() && p.isFinalPathFree(fileIndex)
	if err != nil || info.Size != file.Size || info == p.editedInfos[editedPath] || p.files[fileIndex].preference.IsSkipped() || !isFinished && (!isFree || file.Digest == 0) {
		return false
	}
	if isFinished && !p.isDurableCopy(path, p.getFinalPath(fileIndex)) || isFree && !p.hasDigest(path, info, fileIndex) {
		if p.checkReadable(path) == nil {
			p.editedInfos[editedPath] = info
		}
		return false
	}
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	if isFinished && p.replaceRepairedFile(fileIndex, path) != nil || isFree && p.RenameExclusive(path, p.getFinalPath(fileIndex)) != nil {
		return false
	}
	return p.syncFinalPath(fileIndex) == nil
}

// replaceRepairedFile renames the identical file at path over a finished one. The entry of that one ends first, so
// that a crash never leaves the member's file listed. The caller holds renameLock.
func (p *pack) replaceRepairedFile(fileIndex int, path string) error {
	written, err := p.readWrittenList()
	if err := errors.Join(err, p.handles.closeFile(fileIndex), p.checkUnlocked(path), p.checkRemovable(p.getFinalPath(fileIndex))); err != nil {
		return err
	}
	if entry, exists := written.findEntry(p.table.Files[fileIndex].Path); exists {
		if err := p.endWrittenFiles(entry); err != nil {
			return err
		}
	}
	return p.Rename(path, p.getFinalPath(fileIndex))
}

func (p *pack) hasDigest(path string, info disk.Info, fileIndex int) bool {
	digest, err := p.computeDigest(path, info.Size)
	return err == nil && digest == p.table.Files[fileIndex].Digest
}
