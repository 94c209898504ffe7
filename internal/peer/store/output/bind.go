package output

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"pollen/internal/migrations"
	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/former"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/bitmap"
)

// PrepareLocation binds the state to the output directory, since Record.Owned
// would be wrong in any other. It creates that directory only until a file table is
// stored, and fails with layout.ErrOutputUnavailable afterwards.
func PrepareLocation(fileSystem disk.FS, stateDirectory, outputDirectory string) (layout.Location, error) {
	requested, err := layout.NewLocation(fileSystem, stateDirectory, outputDirectory)
	if err != nil {
		return layout.Location{}, err
	}
	if err := requested.CheckStatePresent(); err != nil {
		return layout.Location{}, err
	}
	if err := cmp.Or(checkOutputUsable(requested), checkOutputIsUnused(requested)); err != nil {
		return layout.Location{}, err
	}
	bound, err := layout.ReadLocation(fileSystem, requested.StateDirectory)
	if errors.Is(err, fs.ErrNotExist) || err == nil && bound.OutputDirectory != requested.OutputDirectory {
		err = bindDirectories(requested)
	}
	if err != nil {
		return layout.Location{}, err
	}
	return requested, writeMarkerIf(requested, func() error { return checkOutputUsable(requested) })
}

func checkOutputUsable(l layout.Location) error {
	presenceErr := l.FindOutput()
	if !errors.Is(presenceErr, layout.ErrOutputUnavailable) {
		return presenceErr
	}
	if layouts, err := l.ListLayouts(); len(layouts) > 0 || err != nil {
		return cmp.Or(err, presenceErr)
	}
	return nil
}

// bindDirectories adopts a directory that the member has moved or copied. A copy may be older than the record.
func bindDirectories(l layout.Location) error {
	if _, err := migrations.ConvertOutputDirectory(l); err != nil && !disk.IsFull(err) {
		return err
	}
	storedSizes, err := listStoredFileSizes(l)
	if err != nil {
		return err
	}
	if err := cmp.Or(RestrictOwnership(l, listMovedFiles), reconcilePartialFiles(l, nil)); err != nil {
		return err
	}
	if previous := layout.ReadOutputDirectory(l.FS, l.StateDirectory); previous != "" { // A takedown must search it if its drive is connected again.
		entry := former.Output{Directory: previous, IsCleared: true}                                    // The member has moved its files, and its known copies, to l.
		if l.ReadMarker().OutputDirectory != previous && l.SelectOutput(previous).FindOutput() != nil { // Nothing shows that they have left it.
			entry.FileSizes = storedSizes
		}
		if err := cmp.Or(former.ForgetKnownCopies(l, entry), former.SaveOutput(l, entry)); err != nil {
			return err
		}
	}
	return l.WriteOutputFile()
}

// listStoredFileSizes returns the ascending sizes of the files of which any version holds a piece.
func listStoredFileSizes(l layout.Location) (sizes []int64, err error) {
	layouts, err := l.ListLayouts()
	for _, packLayout := range layouts {
		stored, _, readErr := pieces.DecodeRecordFile(packLayout.Version)
		err = cmp.Or(err, fileio.IgnoreNotExist(readErr))
		for _, index := range packLayout.ListFiles(slices.Collect(stored.Held.All())) {
			sizes = append(sizes, packLayout.Table.Files[index].Size)
		}
	}
	return sorted.Unique(sizes), err
}

// RestrictOwnership durably clears Record.Owned for all but the files of listOwnFiles. The held
// pieces remain, so any other file with the right bytes is hashed and owned again.
func RestrictOwnership(l layout.Location, listOwnFiles func(*layout.Layout) ([]int, error)) error {
	versions, err := l.ListAllVersions()
	if err != nil {
		return err
	}
	for _, version := range versions {
		stored, found, err := pieces.ReadRecord(version)
		if found {
			if stored.Owned, err = filterOwned(version, stored.Owned, listOwnFiles); err == nil {
				err = pieces.CreateRecord(version, stored)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func filterOwned(v *layout.Version, owned *bitmap.Bitmap, listOwnFiles func(*layout.Layout) ([]int, error)) (*bitmap.Bitmap, error) {
	kept := bitmap.New(owned.Len())
	packLayout, err := v.ReadLayout()
	if err != nil {
		return kept, nil // HasDeliveredFile then decides by the contents.
	}
	files, err := listOwnFiles(packLayout)
	for _, index := range files {
		if owned.Has(index) {
			kept.Set(index)
		}
	}
	return kept, err
}

// listMovedFiles is listUnmodifiedFiles and the files in the directory's written list, which may have been edited.
func listMovedFiles(l *layout.Layout) ([]int, error) {
	files, err := listUnmodifiedFiles(l)
	written, listErr := ownership.ReadWrittenList(l.Location)
	for index := range l.Table.Files {
		if exists, _ := l.IsFileAtFinalPath(index); exists && !l.IsRetired() && written.HasFile(l.GetFile(index)) {
			files = append(files, index)
		}
	}
	return files, errors.Join(err, listErr)
}

// listUnmodifiedFiles recognizes the files after the member has moved the directory, by their
// timestamps or, since a copy may have new ones, by their first and last bytes. It hashes a file that
// a correction has left in place, if this version has yet to verify it.
func listUnmodifiedFiles(l *layout.Layout) (files []int, err error) {
	if l.IsRetired() {
		return nil, nil
	}
	detector := edits.NewDetector([]*layout.Layout{l}, l)
	for index, stamp := range edits.ReadStamps(l.Version) {
		isUnverified := !stamp.WasFinished() && l.HasExpectedSize(index)
		isPartial, _ := fileio.IsRegularFile(l.FS, l.GetPartialPath(index)) // A power loss may have undone its rename.
		_, statErr := l.Lstat(l.GetFinalPath(index))
		awaitsRename := isPartial && errors.Is(statErr, fs.ErrNotExist)
		matchesStamp := func() bool { return edits.IsUnmodified(l, index, stamp) || edits.HasVerifiedEdges(l, index, stamp) }
		matchesTable := func() bool { return isUnverified && detector.HasContents(l.GetFile(index)) }
		if awaitsRename || matchesStamp() || matchesTable() {
			files = append(files, index)
		}
	}
	return files, l.FindOutput()
}

// Reset gives up the data in every unavailable directory, and lets the download
// continue in outputDirectory. A paused store then resumes.
func Reset(fileSystem disk.FS, stateDirectory, outputDirectory string) error {
	requested, err := layout.NewLocation(fileSystem, stateDirectory, outputDirectory)
	if err != nil {
		return err
	}
	if err := writeMarker(requested); err != nil {
		return err
	}
	isUnavailable := func(l layout.Location) bool { return errors.Is(l.FindOutput(), layout.ErrOutputUnavailable) }
	involved, err := ReadMoveFile(requested)
	if err == nil {
		return writeMoveFile(requested, append(slices.DeleteFunc(involved, isUnavailable), requested))
	}
	if previous, readErr := layout.ReadLocation(fileSystem, requested.StateDirectory); readErr == nil && errors.Is(err, fs.ErrNotExist) && isUnavailable(previous) {
		return bindDirectories(requested)
	}
	return fileio.IgnoreNotExist(err)
}
