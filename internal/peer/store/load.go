package store

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"pollen/internal/peer/store/correction"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/reclaim"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/trace"
)

func (s *Store) loadInitialState() (err error) {
	if err := s.config.Header.Validate(); err != nil {
		return err
	}
	location, err := output.PrepareLocation(s.config.FS(), s.config.StateDirectory, s.config.OutputDirectory)
	if err != nil {
		return err
	}
	if err := reclaim.FreeSpace(location, space.MinFreeBytes); err != nil {
		return err
	}
	location.Cache, location.Member = &s.config.Cache.layouts, s.config.Member
	if s.version, err = location.SelectPack(s.config.PackName).AddVersion(s.config.Header); err != nil {
		return err
	}
	if err := s.loadSuperseded(); err != nil {
		return err
	}
	directories := []string{s.version.Directory, location.StateDirectory, location.OutputDirectory}
	if packDirectory := s.version.GetPackDirectory(); s.config.PackName != "" {
		directories = append(directories, packDirectory, filepath.Dir(packDirectory))
	}
	// A handover trusts the records and the retirements that a killed process may not have synced.
	for _, stored := range append(slices.Clone(s.superseded), s.version) {
		directories = append(directories, stored.GetStatePath(layout.RecordFileName))
	}
	// The inactive marker's removal must be durable. If a power loss restored it, a takedown would purge this open pack.
	if err := cmp.Or(fileio.RemoveFile(location.FS, s.version.GetInactiveMarkerPath()), fileio.SyncParents(location.FS, directories...)); err != nil {
		return err
	}
	names, _ := location.ListDirectory(location.GetOutputPath(s.config.PackName)) // none until it is created
	s.mayReuseFiles = len(s.superseded) > 0 || slices.ContainsFunc(names, func(name string) bool { return name != layout.DefaultStateName })
	storage, held, err := s.loadStorage()
	if err != nil {
		return err
	}
	s.setStorage(storage)
	s.held, s.accepted = held.Clone(), held.Clone()
	if err := s.loadSelection(); err != nil {
		return err
	}
	s.leftoverPaths, s.awaitsLeftover = output.RemoveLeftovers(location)
	// A download in progress pauses instead of failing, at the first step of Run.
	s.failure = s.checkOutput()
	if s.failure != nil && held.Count() == 0 {
		return s.failure
	}
	s.status = s.computeStatus(nil)
	s.recordOpening()
	return nil
}

func (s *Store) loadSuperseded() (err error) {
	s.superseded, err = s.version.ListSuperseded()
	if err != nil {
		return err
	}
	isListed := map[uint64]bool{s.config.Header.ContentID(): true}
	for _, version := range s.superseded {
		if !isListed[version.Header.ContentID()] {
			isListed[version.Header.ContentID()] = true
			s.supersededHeaders = append(s.supersededHeaders, version.Header)
		}
	}
	if !s.version.HasMarker(layout.RecordFileName) {
		previous, _ := s.version.ReadActiveLayout() // nil before the first file table
		s.listedLayout.Store(previous)
		s.inherited = inventory.EstimateCarriedProgress(previous, s.config.Header)
		return nil
	}
	for _, previous := range slices.Backward(s.superseded) { // A restart may have interrupted the import.
		if stored, _, err := pieces.DecodeRecordFile(previous); err == nil {
			s.inherited.HeldBytes = min(previous.Header.PieceOffset(stored.Held.Count()), inventory.GetMaxCarriedBytes(previous, s.config.Header))
			break
		}
	}
	return nil
}

// loadStorage reads the durable state and returns it with its held pieces.
func (s *Store) loadStorage() (pieceStorage, *bitmap.Bitmap, error) {
	s.appliedKeys = s.embargoKeys.Load()
	if err := addEmbargoKeys(s.version.Location, *s.appliedKeys); err != nil {
		return nil, nil, err
	}
	packLayout, err := s.version.ReadLayout()
	if errors.Is(err, layout.ErrNoTable) {
		var spool *pieces.Spool
		if spool, err = pieces.OpenSpool(s.version); err != nil {
			return nil, nil, err
		}
		if packLayout, err = s.createLayout(spool); errors.Is(err, layout.ErrNoTable) {
			return spool, spool.Held, nil
		}
		err = errors.Join(err, spool.Close())
	}
	if err == nil {
		err = selection.SaveInheritedRules(packLayout)
	}
	if err == nil {
		err = correction.HandOverVersions(s.superseded, packLayout, s.patchContents, s.config.WallTime(), s.recoverVersion)
	}
	if err != nil {
		return nil, nil, err
	}
	pack, err := openPack(packLayout, &s.ioMutex, s.config.WorkerCount, &s.config)
	if err != nil {
		return nil, nil, err
	}
	pack.changes, pack.hashedFiles = lineage.ReadChanges(packLayout.Version), s.config.Cache.hashedFiles
	if s.version.Cache.FindLayout(s.version) == nil {
		s.version.Cache.AddLayout(packLayout)
	}
	s.listedLayout.Store(packLayout)
	return pack, pack.record.Held, nil
}

// createLayout writes the table file from spool, or from a superseded version with the
// same root. Without either it returns layout.ErrNoTable.
func (s *Store) createLayout(spool *pieces.Spool) (*layout.Layout, error) {
	if spool.HasTable() {
		return spool.ExtractLayout()
	}
	for _, version := range s.superseded {
		if version.Header.Root != s.config.Header.Root {
			continue
		}
		if earlier, err := version.ReadLayout(); err == nil {
			return s.version.WriteLayout(earlier.Table.Encode())
		}
	}
	return nil, layout.ErrNoTable
}

// reloadStorage replaces the state in memory by the durable state, and announces the
// difference.
func (s *Store) reloadStorage() error {
	if err := output.CheckVersionPresent(s.version); err != nil {
		return err
	}
	s.ioMutex.Lock()
	gained, lost, err := s.replaceStorage()
	s.ioMutex.Unlock()
	if err != nil {
		return err
	}
	s.announceWithdrawn(lost)
	s.traceRemainingPieces()
	s.announceHeld(trace.PieceRestored, gained)
	_, err = s.releaseOccupants()
	if err := errors.Join(err, s.reloadSelection()); err != nil {
		return err
	}
	return s.checkOutput()
}

func (s *Store) replaceStorage() (gained, lost []int, err error) {
	if err := s.closeStorage(); err != nil {
		return nil, nil, err
	}
	storage, held, err := s.loadStorage()
	if err != nil {
		return nil, nil, err
	}
	s.setStorage(storage)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gained, lost = pieces.Subtract(held, s.held), pieces.Subtract(s.accepted, held)
	for _, piece := range gained {
		s.accepted.Set(piece) // before ioMutex lets a write reach a finished file
	}
	return gained, lost, nil
}

// unloadStorage closes the storage, after which piece I/O fails with ErrPaused.
func (s *Store) unloadStorage() error {
	s.ioMutex.Lock()
	defer s.ioMutex.Unlock()
	return s.closeStorage()
}

func (s *Store) closeStorage() error {
	storage := s.storage
	if storage == nil {
		return nil
	}
	s.setStorage(nil)
	s.mutex.Lock()
	s.pending, s.deferred, s.failedReadPieces, s.failure, s.drainableCount = nil, nil, nil, nil, 0
	s.backlogTaken.Broadcast()
	s.mutex.Unlock()
	return errors.Join(storage.Close(), s.archive.Unload())
}

func (s *Store) setStorage(storage pieceStorage) {
	s.storage = storage
	s.pack, _ = storage.(*pack)
	s.deltaBase.Store(nil)
	if _, isSpool := storage.(*pieces.Spool); isSpool {
		s.deltaBase.Store(newTableBase(s.version, s.listedLayout.Load()))
	}
}

// recoverVersion completes what a crash interrupted in a superseded version that is not retired.
func (s *Store) recoverVersion(older *layout.Layout) error {
	opened, err := openPack(older, new(sync.Mutex), 1, &s.config)
	if err != nil {
		return err
	}
	return opened.Close()
}
