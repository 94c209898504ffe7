package edits

import (
	"cmp"
	"errors"
	"io/fs"
	"iter"
	"path"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
)

// A program that tags a film after each repair would otherwise fill the disk with edited copies.
// Those of one file may take EditedCopiesSize bytes, within these bounds on their number.
const (
	EditedCopiesSize = 4 << 20
	minEditLimit     = 2
	maxEditLimit     = 10
)

// ErrNoEditedName reports that every edited name within the limit is taken by a file with other bytes.
var ErrNoEditedName = errors.New("the file has reached its limit of edited copies")

// Detector tells a file that a superseded version delivered from a member's edit of it.
type Detector struct {
	Superseded []*layout.Layout // oldest first
	current    *layout.Layout
	stamps     map[*layout.Layout][]Stamp
	finders    map[*layout.Layout]*pieces.Finder
}

// NewDetector takes superseded oldest first. It may include current.
func NewDetector(superseded []*layout.Layout, current *layout.Layout) *Detector {
	d := &Detector{Superseded: superseded, current: current, stamps: map[*layout.Layout][]Stamp{}, finders: map[*layout.Layout]*pieces.Finder{}}
	for _, packLayout := range superseded {
		d.stamps[packLayout] = ReadStamps(packLayout.Version)
	}
	return d
}

// DeliveredFile is a file of some version that was found unedited at its final path.
type DeliveredFile struct {
	layout.TableFile
	Checked fileio.CheckedFile
}

// FindDeliveredFile returns the newest file of a superseded version that is at tablePath, or
// nil if the file there may be an edit. It reads that file unless Stamp proves it unchanged.
// Its only error is fileio.ErrMediumFailure.
func (d *Detector) FindDeliveredFile(tablePath string) (*DeliveredFile, error) {
	checked, err := fileio.InspectFile(d.current.FS, d.current.GetOutputPath(tablePath))
	if err != nil {
		return nil, fileio.FilterMediumError(err)
	}
	candidates := slices.DeleteFunc(d.ListFiles(tablePath), func(file layout.TableFile) bool { return file.Size != checked.Info.Size })
	matchesStamp := func(file layout.TableFile) bool {
		return checked.Info.HasChangeTime() && d.stamps[file.Layout][file.Index].MatchesInfo(checked.Info)
	}
	if index := slices.IndexFunc(candidates, matchesStamp); index >= 0 {
		return &DeliveredFile{candidates[index], checked}, nil
	}
	for _, file := range candidates {
		isEqual, readErr := d.compareContents(file)
		if isEqual {
			return &DeliveredFile{file, checked}, nil
		}
		err = cmp.Or(err, readErr)
	}
	return nil, err
}

// IsEdited is also true for an unreadable file.
func (d *Detector) IsEdited(tablePath string) bool {
	file, _ := d.FindDeliveredFile(tablePath)
	return file == nil
}

// ListFiles returns the files of the superseded versions at tablePath, newest first.
func (d *Detector) ListFiles(tablePath string) (files []layout.TableFile) {
	for _, packLayout := range slices.Backward(d.Superseded) {
		if index, exists := packLayout.FindFile(tablePath); exists {
			files = append(files, packLayout.GetFile(index))
		}
	}
	return files
}

// HasContents reports whether the bytes at the final path of file are right for it.
func (d *Detector) HasContents(file layout.TableFile) bool {
	isEqual, _ := d.compareContents(file)
	return isEqual
}

// compareContents is HasContents, and also returns fileio.ErrMediumFailure if the result is unknown.
func (d *Detector) compareContents(file layout.TableFile) (isEqual bool, err error) {
	if file.Digest != 0 {
		actual, err := fileio.ComputeDigest(file.Layout.FS, file.Layout.GetFinalPath(file.Index), file.Size)
		return err == nil && actual == file.Digest, fileio.FilterMediumError(err)
	}
	if d.finders[file.Layout] == nil {
		d.finders[file.Layout] = pieces.NewFinder(file.Layout, append(slices.Clone(d.Superseded), d.current))
	}
	reader, buffer := d.finders[file.Layout], make([]byte, file.Layout.Header.PieceSize)
	reader.Paths = map[int][]string{file.Index: {reader.GetFinalPath(file.Index)}}
	checksum, err := ComputeEdgeChecksum(file)
	hasEdges := err == nil && checksum == d.stamps[file.Layout][file.Index].EdgeChecksum
	isEqual = !file.HasPiece(func(piece int) bool {
		if hasEdges && file.IsEdge(piece) {
			return false
		}
		_, readErr := reader.ReadPiece(piece, buffer[:reader.Header.PieceLength(piece)])
		err = cmp.Or(err, readErr)
		return readErr != nil
	})
	if isEqual {
		return true, nil
	}
	return false, fileio.FilterMediumError(err)
}

// ComputeEditLimit returns the number of edited copies that repairs may make of a file with size bytes.
func ComputeEditLimit(size int64) int {
	return int(min(max(EditedCopiesSize/max(size, 1), minEditLimit), maxEditLimit))
}

// ListEditedPaths yields the first count edited paths that no file of the table has.
func ListEditedPaths(l *layout.Layout, tablePath string, count int) iter.Seq[string] {
	return func(yield func(string) bool) {
		for number, yieldCount := 1, 0; yieldCount < count; number++ {
			editedPath := layout.GetEditedPath(tablePath, number)
			if _, isReserved := l.FindFile(editedPath); isReserved {
				continue
			}
			if yieldCount++; !yield(editedPath) {
				return
			}
		}
	}
}

// HasFreeEditedName reports whether a repair may make another edited copy of a file with size bytes.
func HasFreeEditedName(l *layout.Layout, tablePath string, size int64) bool {
	for editedPath := range ListEditedPaths(l, tablePath, ComputeEditLimit(size)) {
		if _, err := l.Lstat(l.GetOutputPath(editedPath)); err != nil {
			return true
		}
	}
	return false
}

// KeepEdit durably renames the file at tablePath to the first free one of limit edited names, or
// deletes it if it is in the written list and an earlier one has the same bytes.
func KeepEdit(l *layout.Layout, tablePath string, limit int) error {
	if isFile, _ := fileio.IsRegularFile(l.FS, l.GetOutputPath(tablePath)); isFile {
		if err := fileio.CheckReadable(l.FS, l.GetOutputPath(tablePath)); err != nil {
			return err // An unreadable file may be unedited, so it counts as locked until it can be compared.
		}
	}
	written, err := ownership.ReadWrittenList(l.Location)
	if err != nil {
		return err
	}
	_, isWritten := written.FindEntry(tablePath)
	for editedPath := range ListEditedPaths(l, tablePath, limit) {
		err := l.RenameExclusive(l.GetOutputPath(tablePath), l.GetOutputPath(editedPath))
		if errors.Is(err, fs.ErrExist) && isWritten {
			if edit, statErr := fileio.InspectFile(l.FS, l.GetOutputPath(tablePath)); statErr == nil && fileio.IsDurableCopy(l.FS, l.GetOutputPath(editedPath), edit.Path) {
				err = edit.Remove(l.FS)
			}
		}
		if err == nil {
			return l.SyncDirectory(l.GetOutputPath(path.Dir(tablePath)))
		}
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return ErrNoEditedName
}
