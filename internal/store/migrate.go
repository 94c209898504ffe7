package store

import (
	"errors"
	"slices"
)

// migration moves the files of one version to the next, reading none of them.
// Its plan depends only on the two tables and the old record, which it does not
// change, so after a crash it is simply repeated. The new record marks its end.
type migration struct {
	from, to  *layout
	oldRecord record
	newRecord record
	matches   []int // old file index by new file index, or -1
}

// migrateOlderVersions hands what older versions stored to target and removes them.
func migrateOlderVersions(target *layout) error {
	versions, err := target.listVersions()
	if err != nil {
		return err
	}
	var previous *layout
	for _, version := range versions {
		next := target
		if version.header.Version < target.header.Version {
			next, err = version.readLayout()
		}
		switch {
		case errors.Is(err, errNoTable):
			next, err = previous, version.removeFiles()
		case err == nil && previous != nil:
			err = migrateVersion(previous, next)
		}
		if err != nil {
			return err
		}
		previous = next
	}
	return nil
}

func migrateVersion(from, to *layout) error {
	_, isDone, err := to.readRecord()
	if err == nil && !isDone {
		m := migration{from: from, to: to, newRecord: to.newRecord(), matches: to.table.MatchFiles(from.table)}
		err = m.moveFiles()
	}
	if err != nil {
		return err
	}
	return from.removeFiles()
}

func (m *migration) moveFiles() (err error) {
	if m.oldRecord, _, err = m.from.readRecord(); err != nil {
		return err
	}
	for piece := m.to.header.TablePieceCount(); piece < m.to.header.PieceCount(); piece++ {
		if m.isPieceKept(piece) {
			m.newRecord.held.Set(piece)
		}
	}
	if err := m.to.makePartialDirectory(); err != nil {
		return err
	}
	newIndexes := slices.Repeat([]int{-1}, len(m.from.table.Files))
	for newIndex, oldIndex := range m.matches {
		if oldIndex >= 0 {
			newIndexes[oldIndex] = newIndex
		}
	}
	for oldIndex, newIndex := range newIndexes {
		if err := m.moveFile(oldIndex, newIndex); err != nil {
			return err
		}
	}
	if err := errors.Join(m.to.SyncDirectory(m.to.partialDirectory), m.removeDirectories()); err != nil {
		return err
	}
	return m.to.createRecord(m.newRecord)
}

// isPieceKept reports whether a held piece of the old version has the same hash
// as a new piece and lies at the same offsets of the matched files.
func (m *migration) isPieceKept(piece int) bool {
	extents := slices.Collect(m.to.table.Extents(m.to.header, piece))
	for index := range extents {
		extents[index].FileIndex = m.matches[extents[index].FileIndex]
	}
	if len(extents) == 0 || extents[0].FileIndex < 0 {
		return false
	}
	oldOffset := m.from.table.Files[extents[0].FileIndex].Offset + extents[0].FileOffset
	oldPiece := int(oldOffset / int64(m.from.header.PieceSize))
	return m.oldRecord.held.Has(oldPiece) &&
		m.from.tree.PieceHash(oldPiece) == m.to.tree.PieceHash(piece) &&
		slices.Equal(extents, slices.Collect(m.from.table.Extents(m.from.header, oldPiece)))
}

// moveFile leaves a whole, unchanged file under its real name, makes any other
// matched file a partial file of the new version, and removes the rest.
func (m *migration) moveFile(oldIndex, newIndex int) error {
	oldPath := m.from.getPartialPath(oldIndex)
	exists, err := m.from.isRegularFile(oldPath)
	if err == nil && !exists && m.oldRecord.claimed.Has(oldIndex) {
		oldPath = m.from.getRealPath(oldIndex)
		exists, err = m.from.isRealFile(oldIndex)
	}
	if !exists {
		return err
	}
	if newIndex < 0 {
		return m.from.Remove(oldPath)
	}
	if executable := m.to.table.Files[newIndex].Executable; executable != m.from.table.Files[oldIndex].Executable {
		_ = m.from.SetExecutable(oldPath, executable) // FAT volumes have no such permission
	}
	pieces := m.to.appendPieces(nil, newIndex)
	switch missingCount := len(slices.DeleteFunc(pieces, m.newRecord.held.Has)); {
	case missingCount == 0 && oldPath == m.to.getRealPath(newIndex):
		m.newRecord.claimed.Set(newIndex)
		return nil
	case missingCount == len(pieces):
		return m.from.Remove(oldPath)
	}
	return m.to.moveToPartial(oldPath, newIndex)
}

// removeDirectories removes the old version's directories that have become
// empty, and makes the removal of its files durable.
func (m *migration) removeDirectories() error {
	required := m.to.listDirectories()
	remaining := []string{"."}
	for _, directory := range slices.Backward(m.from.listDirectories()) {
		if m.from.checkDirectory(directory) != nil {
			continue
		}
		// Remove fails on a directory that holds the member's own files.
		if _, isRequired := slices.BinarySearch(required, directory); isRequired || m.from.Remove(m.from.getOutputPath(directory)) != nil {
			remaining = append(remaining, directory)
		}
	}
	return m.from.syncDirectories(remaining, 1)
}
