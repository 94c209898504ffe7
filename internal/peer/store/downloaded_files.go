package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// Each pack lists the files that it has downloaded. The list is in the output directory, so that
// it tells them from the member's own files after a loss of a separate state directory.
// An entry lasts as long as its file. It is untracked if no stored file table has it.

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
	return hasDigest(takedowns.Digests, e.Digest) || e.PublicDigest != 0 && hasDigest(takedowns.Digests, e.PublicDigest)
}

func listTablePaths(entries []fileEntry) (paths []string) {
	for _, entry := range entries {
		paths = append(paths, entry.Path)
	}
	return paths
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

// mergeEntries returns those of entries that added lacks, and then added. It overwrites entries.
func mergeEntries(entries, added []fileEntry) []fileEntry {
	isAdded := map[fileEntry]bool{}
	for _, entry := range added {
		isAdded[entry] = true
	}
	return append(slices.DeleteFunc(entries, func(entry fileEntry) bool { return isAdded[entry] }), added...)
}

// fileList is the format of the lists of downloaded and of kept files.
type fileList struct {
	Format int               `json:"format"`
	Member identity.MemberID `json:"member,omitempty"` // that has downloaded Files; 0 if unknown
	Files  []fileEntry       `json:"files"`

	readErr error // of loadJSON; the other fields are then unknown
}

// readListPath fails like readOperatorSuffix.
func (l location) readListPath(prefix string) (string, error) {
	suffix, err := l.readOperatorSuffix()
	if l.packName != "" {
		suffix += "-" + l.packName
	}
	return l.getReservedPath(prefix + suffix + ".json"), err
}

func (l location) getDownloadedListPath() string {
	path, _ := l.readListPath(downloadedListPrefix) // that of no file after an error
	return path
}

// listFileLists returns the paths of the lists of all of the operator's packs, and of their temporary files.
func (l location) listFileLists() []string {
	suffix, err := l.readOperatorSuffix()
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(l.listEntryPaths(l.getReservedPath(".")), func(path string) bool {
		return !strings.HasPrefix(filepath.Base(path), downloadedListPrefix+suffix) && !strings.HasPrefix(filepath.Base(path), keptListPrefix+suffix)
	})
}

// readFileList returns an empty list if its file is absent or damaged.
func (l location) readFileList(prefix string) (list fileList) {
	path, pathErr := l.readListPath(prefix)
	if isIntact, err := l.loadJSON(path, maxFileListSize, &list); pathErr != nil || !isIntact || list.Format != fileListFormat {
		return fileList{Format: fileListFormat, readErr: cmp.Or(pathErr, err)}
	}
	list.Files = slices.DeleteFunc(list.Files, func(entry fileEntry) bool { return !filepath.IsLocal(entry.Path) })
	return list
}

func (l location) readDownloadedFiles() []fileEntry {
	return l.readFileList(downloadedListPrefix).Files
}

func (l location) readDownloadedSet() map[fileEntry]bool {
	isListed := map[fileEntry]bool{}
	for _, entry := range l.readDownloadedFiles() {
		isListed[entry] = true
	}
	return isListed
}

func (l location) writeFileList(prefix string, list fileList) error {
	path, pathErr := l.readListPath(prefix)
	data, err := json.Marshal(list)
	if err := cmp.Or(list.readErr, pathErr, err); err != nil {
		return err
	}
	return disk.ReplaceFile(l, path, data, 0o666)
}

// extendFileList durably adds added.Files. It omits them on a full disk, which must not stop a correction or a move.
func (l location) extendFileList(prefix string, added fileList) error {
	if len(added.Files) == 0 {
		return nil
	}
	list := l.readFileList(prefix)
	list.Member, list.Files = cmp.Or(added.Member, list.Member), mergeEntries(list.Files, added.Files)
	if err := l.writeFileList(prefix, list); !disk.IsFull(err) {
		return err
	}
	return nil
}

func (l *layout) hasEntry(entry fileEntry) bool {
	index, exists := l.findFile(entry.Path)
	return exists && l.table.Files[index].PublicDigest() == entry.PublicDigest
}

// listUntrackedFiles returns the downloaded files that none of layouts has, as after a loss of the state.
func (l location) listUntrackedFiles(layouts ...*layout) []fileEntry {
	return l.readFileList(downloadedListPrefix).selectUntracked(layouts)
}

func (f fileList) selectUntracked(layouts []*layout) []fileEntry {
	return slices.DeleteFunc(f.Files, func(entry fileEntry) bool {
		return slices.ContainsFunc(layouts, func(stored *layout) bool { return stored.hasEntry(entry) })
	})
}

// deleteDownloadedFiles durably deletes those of entries whose files are unchanged, and then unlists all of them.
func (l location) deleteDownloadedFiles(entries []fileEntry) (err error) {
	isDeleted := map[fileEntry]bool{}
	for _, entry := range entries {
		isCopy, readErr := l.hasContentsOf(entry)
		if err = errors.Join(err, readErr); isCopy {
			path := l.getOutputPath(entry.Path)
			err = errors.Join(err, l.removeFiles(filepath.Dir(path), []string{path}))
		}
		isDeleted[entry] = true
	}
	if err != nil || len(entries) == 0 {
		return err
	}
	if err := l.findOutput(); err != nil { // The files of an unplugged drive are missing, but not deleted.
		return err
	}
	list := l.readFileList(downloadedListPrefix) // A later file at such a path is the member's own.
	list.Files = slices.DeleteFunc(list.Files, func(entry fileEntry) bool { return isDeleted[entry] })
	_ = l.writeFileList(downloadedListPrefix, list) // A full disk must not stop the takedown.
	return nil
}

// saveDownloadedFiles updates the list if the set of finished files has changed. The next scan repeats it after an error.
func (p *pack) saveDownloadedFiles() {
	if !p.isDownloadedListStale {
		return
	}
	stored, imported := p.readFileList(downloadedListPrefix), p.readImportedFiles()
	if stored.readErr != nil || imported.readErr != nil {
		return
	}
	listed, files := p.finished.Clone(), make([]fileEntry, 0, p.finished.Count())
	var absentPaths []string
	for _, entry := range stored.Files {
		switch index, exists := p.findFile(entry.Path); {
		case exists && p.finished.Has(index):
		case exists && p.table.Files[index].Digest == entry.Digest:
			if p.files[index].metadata.Size != removedSize { // It may await its import or its hashing.
				listed.Set(index)
			}
		case p.hasSizeOf(entry):
			files = append(files, entry)
		default:
			absentPaths = append(absentPaths, entry.Path)
		}
	}
	if p.syncDeletions(absentPaths...) != nil {
		return
	}
	for index := range listed.All() {
		if file := p.table.Files[index]; file.Digest != 0 && !file.IsListedIn(imported.Digests) {
			files = append(files, newFileEntry(file))
		}
	}
	list := fileList{Format: fileListFormat, Member: cmp.Or(p.member, stored.Member), Files: files}
	isChanged := !slices.Equal(files, stored.Files) || len(files) > 0 && list.Member != stored.Member
	p.isDownloadedListStale = isChanged && p.writeFileList(downloadedListPrefix, list) != nil
}

// earlierOutputFileName is a file in the state directory. It exists if that directory, while new, has
// claimed the output directory of an earlier release, which wrote an empty marker and no list.
const earlierOutputFileName = "earlier-output.json"

type earlierOutput struct {
	Format     int   `json:"format"`
	MarkerTime int64 `json:"marker_time"` // disk.Info.Modified of the empty marker
}

// recordEarlierOutput must precede the write of the marker.
func (l location) recordEarlierOutput() {
	info, err := l.Lstat(l.getReservedPath(markerFileName))
	if err != nil || info.Size > 0 {
		return
	}
	if layouts, err := l.listLayouts(); err == nil && len(layouts) == 0 {
		// After an error searchLostPacks omits that release's files.
		_ = l.writeJSON(filepath.Join(l.stateDirectory, earlierOutputFileName), earlierOutput{fileListFormat, info.Modified})
	}
}

// readEarlierOutput also returns the disk.Info.Modified of its file.
func (l location) readEarlierOutput() (earlier earlierOutput, recordTime int64, exists bool) {
	recordPath := filepath.Join(l.stateDirectory, earlierOutputFileName)
	info, err := l.Lstat(recordPath)
	exists = err == nil && l.readJSON(recordPath, maxFileListSize, &earlier) && earlier.Format == fileListFormat
	return earlier, info.Modified, exists
}
