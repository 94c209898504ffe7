package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// maxExtensionSize is the longest suffix, in bytes, that counts as a file name extension.
const maxExtensionSize = 16

// A program that tags a film after each repair would otherwise fill the disk with edited copies.
// Those of one file may take editedCopiesSize bytes, within these bounds on their number.
const (
	editedCopiesSize = 4 << 20
	minEditLimit     = 2
	maxEditLimit     = 10
)

var errNoEditedName = errors.New("the file has reached its limit of edited copies")

// errMediumFailure makes a file count as locked while an I/O error hides whether it is an edit.
var errMediumFailure = fmt.Errorf("an I/O error prevents reading the file: %w", fs.ErrPermission)

// editDetector tells a file that a superseded version delivered from a member's edit of it.
type editDetector struct {
	superseded []*layout // oldest first
	current    *layout
	metadata   map[*layout][]verifiedMetadata
	finders    map[*layout]*finder
}

func newEditDetector(superseded []*layout, current *layout) *editDetector {
	d := &editDetector{superseded: superseded, current: current, metadata: map[*layout][]verifiedMetadata{}, finders: map[*layout]*finder{}}
	for _, layout := range superseded {
		d.metadata[layout] = layout.readMetadata()
	}
	return d
}

// findDeliveredFile returns the newest file of a superseded version that is at tablePath, or
// nil if the file there may be an edit. It reads that file unless verifiedMetadata proves it unchanged.
// Its only error is errMediumFailure.
func (d *editDetector) findDeliveredFile(tablePath string) (*tableFile, error) {
	info, err := d.current.Lstat(d.current.getOutputPath(tablePath))
	if err != nil {
		return nil, filterMediumError(err)
	}
	candidates := slices.DeleteFunc(d.listFiles(tablePath), func(file tableFile) bool { return file.Size != info.Size })
	hasMetadata := func(file tableFile) bool {
		return info.HasChangeTime() && d.metadata[file.layout][file.index].matchesInfo(info)
	}
	if index := slices.IndexFunc(candidates, hasMetadata); index >= 0 {
		return &candidates[index], nil
	}
	for _, file := range candidates {
		isEqual, readErr := d.compareContents(file)
		if isEqual {
			return &file, nil
		}
		err = cmp.Or(err, readErr)
	}
	return nil, err
}

// filterMediumError returns errMediumFailure if err is an I/O error, and otherwise nil.
func filterMediumError(err error) error {
	if disk.IsMediumError(err) {
		return errMediumFailure
	}
	return nil
}

// isEdited is also true for an unreadable file.
func (d *editDetector) isEdited(tablePath string) bool {
	file, _ := d.findDeliveredFile(tablePath)
	return file == nil
}

// listFiles returns the files of the superseded versions at tablePath, newest first.
func (d *editDetector) listFiles(tablePath string) (files []tableFile) {
	for _, layout := range slices.Backward(d.superseded) {
		if index, exists := layout.findFile(tablePath); exists {
			files = append(files, layout.getFile(index))
		}
	}
	return files
}

// hasContents reports whether the bytes at the final path of file are right for it.
func (d *editDetector) hasContents(file tableFile) bool {
	isEqual, _ := d.compareContents(file)
	return isEqual
}

// compareContents is hasContents, and also returns errMediumFailure if the result is unknown.
func (d *editDetector) compareContents(file tableFile) (isEqual bool, err error) {
	if file.Digest != 0 {
		actual, err := file.layout.computeDigest(file.layout.getFinalPath(file.index), file.Size)
		return err == nil && actual == file.Digest, filterMediumError(err)
	}
	if d.finders[file.layout] == nil {
		d.finders[file.layout] = file.layout.newFinder(append(slices.Clone(d.superseded), d.current))
	}
	reader, buffer := d.finders[file.layout], make([]byte, file.layout.header.PieceSize)
	reader.paths = map[int][]string{file.index: {reader.getFinalPath(file.index)}}
	checksum, err := file.computeEdgeChecksum()
	hasEdges := err == nil && checksum == d.metadata[file.layout][file.index].EdgeChecksum
	isEqual = !file.hasPiece(func(piece int) bool {
		if hasEdges && file.isEdge(piece) {
			return false
		}
		_, readErr := reader.readPiece(piece, buffer[:reader.header.PieceLength(piece)])
		err = cmp.Or(err, readErr)
		return readErr != nil
	})
	if isEqual {
		return true, nil
	}
	return false, filterMediumError(err)
}

// computeEditLimit returns the number of edited copies that repairs may make of a file with size bytes.
func computeEditLimit(size int64) int {
	return int(min(max(editedCopiesSize/max(size, 1), minEditLimit), maxEditLimit))
}

// listEditedPaths yields the first count edited paths that no file of the table has.
func (l *layout) listEditedPaths(tablePath string, count int) iter.Seq[string] {
	return func(yield func(string) bool) {
		for number, yieldCount := 1, 0; yieldCount < count; number++ {
			editedPath := getEditedPath(tablePath, number)
			if _, isReserved := l.findFile(editedPath); isReserved {
				continue
			}
			if yieldCount++; !yield(editedPath) {
				return
			}
		}
	}
}

func (l *layout) hasFreeEditedName(tablePath string, size int64) bool {
	for editedPath := range l.listEditedPaths(tablePath, computeEditLimit(size)) {
		if _, err := l.Lstat(l.getOutputPath(editedPath)); err != nil {
			return true
		}
	}
	return false
}

// keepEdit durably renames the file at tablePath to the first free one of limit edited names, or
// deletes it if it is in the written list and an earlier one has the same bytes.
func (l *layout) keepEdit(tablePath string, limit int) error {
	if isFile, _ := l.isRegularFile(l.getOutputPath(tablePath)); isFile {
		if err := l.checkReadable(l.getOutputPath(tablePath)); err != nil {
			return err // Only its contents can show that it is an edit.
		}
	}
	written, err := l.readWrittenList()
	if err != nil {
		return err
	}
	_, isWritten := written.findEntry(tablePath)
	for editedPath := range l.listEditedPaths(tablePath, limit) {
		err := l.RenameExclusive(l.getOutputPath(tablePath), l.getOutputPath(editedPath))
		if errors.Is(err, fs.ErrExist) && isWritten && l.isDurableCopy(l.getOutputPath(editedPath), l.getOutputPath(tablePath)) {
			err = l.Remove(l.getOutputPath(tablePath))
		}
		if err == nil {
			return l.SyncDirectory(l.getOutputPath(path.Dir(tablePath)))
		}
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return errNoEditedName
}

// getEditedPath turns "a/b.srt" into "a/b (edited).srt", or "a/b (edited 2).srt" for
// number 2. It shortens a name that would become too long.
func getEditedPath(tablePath string, number int) string {
	directory, name := path.Split(tablePath)
	extension := path.Ext(name)
	if len(extension) > maxExtensionSize || extension == name {
		extension = ""
	}
	suffix := " (edited)" + extension
	if number > 1 {
		suffix = fmt.Sprintf(" (edited %d)%s", number, extension)
	}
	stem := strings.TrimSuffix(name, extension)
	return directory + strings.ToValidUTF8(stem[:min(len(stem), manifest.MaxNameSize-len(suffix))], "") + suffix
}
