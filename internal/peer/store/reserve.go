package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/trace"
)

// The reserve file occupies space in the state directory, so that the remedies for a full disk
// can be saved on one. It has 1/reserveFileRatio of the pack's size, and at most
// baseReserveFileSize more than the file table.
const (
	reserveFileName     = "reserve"
	reserveFileRatio    = 16
	baseReserveFileSize = 256 << 10
)

// createReserveFile does nothing if most of the file exists or space is short. The next scan
// repeats it after an error.
func (v *version) createReserveFile() {
	path, size := filepath.Join(v.stateDirectory, reserveFileName), min(v.header.TotalSize/reserveFileRatio, baseReserveFileSize+v.header.TableSize)
	if info, _ := v.Lstat(path); info.Size >= size*3/4 {
		return
	}
	if freeBytes, _ := v.FreeSpace(v.stateDirectory); freeBytes < minSpaceReserve+size {
		return
	}
	_ = v.useFileAt(path, os.O_WRONLY|os.O_CREATE, 0o600, func(file disk.File) error { return writeIncompressible(file, size) })
}

// WriteWithReserve calls write. While the disk is full, it frees half of the space that a store
// has reserved in stateDirectory and calls write again.
func WriteWithReserve(fileSystem disk.FS, stateDirectory string, write func() error) error {
	err := write()
	for disk.IsFull(err) && (location{FS: fileSystem, stateDirectory: stateDirectory}).halveReserveFile() {
		err = write()
	}
	return err
}

// halveReserveFile reports whether it made the file smaller.
func (l location) halveReserveFile() bool {
	path := filepath.Join(l.stateDirectory, reserveFileName)
	info, _ := l.Lstat(path) // zero after an error
	return info.Size > 0 && l.useFileAt(path, os.O_WRONLY, 0, func(file disk.File) error { return file.Truncate(info.Size / 2) }) == nil
}

// ReclaimSpace frees removed, retained and reserved space when a full disk keeps a store from
// opening. The caller must have locked stateDirectory. recorder may be nil. The stores
// of openPackNames delete their own removed files, and keep the pieces that they owe.
func ReclaimSpace(fileSystem disk.FS, stateDirectory string, recorder *trace.Recorder, openPackNames ...string) {
	if location, err := readLocation(fileSystem, stateDirectory); err == nil && location.findOtherState() == "" {
		packs, _ := location.listPacks()
		for _, pack := range packs {
			if !slices.Contains(openPackNames, pack.packName) {
				pack.deleteRemovedFiles(newRemovalTracer(recorder))
			}
		}
		location.halveReserveFile()
		_ = location.reclaimSpace(minSpaceReserve) // Open repeats it.
	}
}

// removeFilesWithoutPack calls deleteRemovedFiles once for each change of the preferences.
func (s *Store) removeFilesWithoutPack() {
	if inputs := s.readSelectionInputs(); inputs != s.removalInputs {
		s.removalInputs = inputs
		s.version.deleteRemovedFiles(s.traceRemoval)
	}
}

// deleteRemovedFiles is the removal for a disk that is too full to load the storage. The next
// load finds the files missing, and the pieces that they shared are fetched again.
func (l location) deleteRemovedFiles(traceRemoval removalTracer) {
	stored, _ := l.readRulesFile() // Any error recurs in that load.
	if len(l.readTakedowns().Digests) == 0 && !slices.ContainsFunc(stored.Rules, func(entry rule) bool { return entry.Preference == PreferRemove }) {
		return
	}
	layout, err := l.readActiveLayout()
	if err != nil {
		return
	}
	_ = layout.unlinkRemovedFiles(traceRemoval)
}

// unlinkRemovedFiles deletes the removed files that are not edited, and the partial ones that have more
// than shared pieces. The member's own files stay.
func (l *layout) unlinkRemovedFiles(traceRemoval removalTracer) error {
	record, _, recordErr := l.decodeRecordFile()
	written, listErr := l.readWrittenList()
	err := errors.Join(ignoreNotExist(recordErr), listErr)
	preferences := l.readPreferences()
	detector, occupants := newEditDetector([]*layout{l}, l), l.readOccupants()
	for index, file := range l.table.Files {
		if preferences[index] != PreferRemove {
			continue
		}
		path := l.getPartialPath(index)
		isDelivered := record.owned.Has(index) || occupants.isLocked(file.Path)
		if isDelivered && written.hasFile(l.getFile(index)) && !detector.isEdited(file.Path) {
			path = l.getFinalPath(index)
		} else if record.held.CountRange(l.header.PieceRange(l.table.Files[index])) <= edgePieceCount {
			continue
		}
		if exists, _ := l.isRegularFile(path); !exists {
			continue
		}
		l.traceDeletion(traceRemoval, index, record.held)
		err = errors.Join(err, l.Remove(path), l.SyncDirectory(filepath.Dir(path)))
	}
	return errors.Join(err, l.endAbsentFiles(func(entry writtenFile) bool { return entry.PackName == l.packName }))
}

// traceDeletion records the loss of all of a file's pieces in held.
func (l *layout) traceDeletion(traceRemoval removalTracer, fileIndex int, held *bitmap.Bitmap) {
	for _, piece := range l.appendPieces(nil, fileIndex) {
		if held.Has(piece) {
			traceRemoval(l.version, piece)
		}
	}
}
