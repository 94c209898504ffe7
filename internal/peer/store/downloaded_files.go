package store

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// Each pack lists the files that it has downloaded. The list is in the output directory, so that
// it tells them from the member's own files after a loss of a separate state directory.

const (
	downloadedListPrefix = "downloaded"
	fileListFormat       = 1
	maxFileListSize      = 256 << 20
)

// fileEntry names the contents that a path in the output directory has had. The member may have changed them since.
type fileEntry struct {
	Path         string          `json:"path"`
	Size         int64           `json:"bytes"`
	Digest       manifest.Digest `json:"digest"`
	PublicDigest manifest.Digest `json:"public_digest"`
}

func newFileEntry(file manifest.File) fileEntry {
	return fileEntry{file.Path, file.Size, file.Digest, file.PublicDigest()}
}

func (e fileEntry) isTakenDown(takedowns Takedowns) bool {
	return takedowns.Covers([]manifest.Digest{e.Digest}) || takedowns.Covers([]manifest.Digest{e.PublicDigest})
}

// hasSizeOf reports whether a regular file of entry.Size is at entry.Path.
func (l location) hasSizeOf(entry fileEntry) bool {
	exists, _ := l.isFileAt(entry.Path) // false after an error
	info, _ := l.Lstat(l.getOutputPath(entry.Path))
	return exists && info.Size == entry.Size
}

// hasContentsOf is hasSizeOf, and then compares the file's digest.
func (l location) hasContentsOf(entry fileEntry) (bool, error) {
	if !l.hasSizeOf(entry) {
		return false, nil
	}
	digest, err := l.computeDigest(l.getOutputPath(entry.Path), entry.Size)
	return err == nil && digest == entry.Digest, err
}

type downloadedList struct {
	Format int         `json:"format"`
	Files  []fileEntry `json:"files"`
}

func (l location) getDownloadedListPath() string {
	if l.packName == "" {
		return l.getReservedPath(downloadedListPrefix + ".json")
	}
	return l.getReservedPath(downloadedListPrefix + "-" + l.packName + ".json")
}

// listDownloadedLists returns the paths of the lists of all packs, and of their temporary files.
func (l location) listDownloadedLists() []string {
	return slices.DeleteFunc(l.listEntryPaths(l.getReservedPath(".")), func(path string) bool { return !strings.HasPrefix(filepath.Base(path), downloadedListPrefix) })
}

// readDownloadedFiles returns none if the list is absent or damaged.
func (l location) readDownloadedFiles() []fileEntry {
	var list downloadedList
	if !l.readJSON(l.getDownloadedListPath(), maxFileListSize, &list) || list.Format != fileListFormat {
		return nil
	}
	return slices.DeleteFunc(list.Files, func(entry fileEntry) bool { return !filepath.IsLocal(entry.Path) })
}

func (l location) writeDownloadedFiles(files []fileEntry) error {
	data, err := json.Marshal(downloadedList{fileListFormat, files})
	if err != nil {
		return err
	}
	return disk.ReplaceFile(l, l.getDownloadedListPath(), data, 0o666)
}

// deleteDownloadedFiles durably applies takedowns to the listed files, for a pack that has no file table.
func (l location) deleteDownloadedFiles(takedowns Takedowns) (err error) {
	files := l.readDownloadedFiles()
	var remaining []fileEntry
	for _, entry := range files {
		if !entry.isTakenDown(takedowns) {
			remaining = append(remaining, entry)
			continue
		}
		isCopy, readErr := l.hasContentsOf(entry)
		if err = errors.Join(err, readErr); isCopy {
			path := l.getOutputPath(entry.Path)
			err = errors.Join(err, l.removeFiles(filepath.Dir(path), []string{path}))
		}
	}
	if err == nil && len(remaining) < len(files) { // A later file at such a path is the member's own.
		_ = l.writeDownloadedFiles(remaining) // A full disk must not stop the purge.
	}
	return err
}

// saveDownloadedFiles updates the list if the set of finished files has changed. The next scan repeats it after an error.
func (p *pack) saveDownloadedFiles() {
	if !p.isDownloadedListStale {
		return
	}
	stored, imported := p.readDownloadedFiles(), p.readImportedFiles()
	listed := p.finished.Clone()
	for _, entry := range stored { // Such a file may await its import or its hashing.
		if index, exists := p.findFile(entry.Path); exists && p.table.Files[index].Digest == entry.Digest && p.files[index].metadata.Size != removedSize {
			listed.Set(index)
		}
	}
	files := make([]fileEntry, 0, listed.Count())
	for index := range listed.All() {
		if file := p.table.Files[index]; file.Digest != 0 && !file.IsListedIn(imported.Digests) {
			files = append(files, newFileEntry(file))
		}
	}
	p.isDownloadedListStale = !slices.Equal(files, stored) && p.writeDownloadedFiles(files) != nil
}
