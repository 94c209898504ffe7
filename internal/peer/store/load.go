package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/trace"
)

func (s *Store) loadInitialState() (err error) {
	if err := s.config.Header.Validate(); err != nil {
		return err
	}
	location, err := prepareLocation(s.config.FS(), s.config.StateDirectory, s.config.OutputDirectory)
	if err != nil {
		return err
	}
	if err := location.reclaimSpace(minSpaceReserve); err != nil {
		return err
	}
	location.cache, location.member, location.growthTimeout = s.config.Cache, s.config.Member, s.config.GrowthTimeout
	if s.version, err = location.selectPack(s.config.PackName).addVersion(s.config.Header); err != nil {
		return err
	}
	if err := s.loadSuperseded(); err != nil {
		return err
	}
	directories := []string{s.version.directory, location.stateDirectory, location.outputDirectory}
	if packDirectory := s.version.getPackDirectory(); s.config.PackName != "" {
		directories = append(directories, packDirectory, filepath.Dir(packDirectory))
	}
	// A migration trusts the records and the retirements that a killed process may not have synced.
	for _, stored := range append(slices.Clone(s.superseded), s.version) {
		directories = append(directories, stored.getStatePath(recordFileName))
	}
	// A marker that returned after a power loss would let a takedown purge the pieces that arrive from now on.
	if err := cmp.Or(location.removeFile(s.version.getInactiveMarkerPath()), location.syncParents(directories...)); err != nil {
		return err
	}
	names, _ := location.ListDirectory(location.getOutputPath(s.config.PackName)) // none until it is created
	s.mayReuseFiles = len(s.superseded) > 0 || slices.ContainsFunc(names, func(name string) bool { return name != DefaultStateName })
	storage, held, err := s.loadStorage()
	if err != nil {
		return err
	}
	s.setStorage(storage)
	s.held, s.accepted = held.Clone(), held.Clone()
	if err := s.loadSelection(); err != nil {
		return err
	}
	s.leftoverPaths, s.awaitsLeftover = location.removeLeftovers()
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
	s.superseded, err = s.version.listSuperseded()
	if err != nil {
		return err
	}
	isListed := map[uint64]bool{s.config.Header.ContentID(): true}
	for _, version := range s.superseded {
		if !isListed[version.header.ContentID()] {
			isListed[version.header.ContentID()] = true
			s.supersededHeaders = append(s.supersededHeaders, version.header)
		}
	}
	if !s.version.hasMarker(recordFileName) {
		previous, _ := s.version.readActiveLayout() // nil before the first file table
		s.listedLayout.Store(previous)
		s.inherited = previous.estimateProgress(s.config.Header)
		return nil
	}
	for _, previous := range slices.Backward(s.superseded) { // A restart may have interrupted the import.
		if stored, _, err := previous.decodeRecordFile(); err == nil {
			s.inherited.HeldBytes = min(previous.header.PieceOffset(stored.held.Count()), previous.getMaxCarriedBytes(s.config.Header))
			break
		}
	}
	return nil
}

// loadStorage reads the durable state and returns it with its held pieces.
func (s *Store) loadStorage() (pieceStorage, *bitmap.Bitmap, error) {
	s.appliedKeys = s.embargoKeys.Load()
	if err := s.version.addEmbargoKeys(*s.appliedKeys); err != nil {
		return nil, nil, err
	}
	layout, err := s.version.readLayout()
	if errors.Is(err, errNoTable) {
		var spool *spool
		if spool, err = openSpool(s.version); err != nil {
			return nil, nil, err
		}
		if layout, err = s.createLayout(spool); errors.Is(err, errNoTable) {
			return spool, spool.held, nil
		}
		err = errors.Join(err, spool.close())
	}
	if err == nil {
		err = layout.saveInheritedRules()
	}
	if err == nil {
		err = migrateVersions(s.superseded, layout, s.patchContents, s.config.WallTime())
	}
	if err != nil {
		return nil, nil, err
	}
	pack, err := openPack(layout, &s.ioMutex, s.config.WorkerCount)
	if err != nil {
		return nil, nil, err
	}
	pack.changes = layout.readChanges()
	if s.version.cache.findLayout(s.version) == nil {
		s.version.cache.addLayout(layout)
	}
	s.listedLayout.Store(layout)
	return pack, pack.record.held, nil
}

// createLayout writes the table file from spool, or from a superseded version with the
// same root. Without either it returns errNoTable.
func (s *Store) createLayout(spool *spool) (*layout, error) {
	if spool.hasTable() {
		return spool.extractLayout()
	}
	for _, version := range s.superseded {
		if version.header.Root != s.config.Header.Root {
			continue
		}
		if earlier, err := version.readLayout(); err == nil {
			return s.version.writeLayout(earlier.table.Encode())
		}
	}
	return nil, errNoTable
}

// reloadStorage replaces the state in memory by the durable state, and announces the
// difference.
func (s *Store) reloadStorage() error {
	if err := s.version.checkPresent(); err != nil {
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
	gained, lost = subtractPieces(held, s.held), subtractPieces(s.accepted, held)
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
	return errors.Join(storage.close(), s.archive.unload())
}

func (s *Store) setStorage(storage pieceStorage) {
	s.storage = storage
	s.pack, _ = storage.(*pack)
	s.deltaBase.Store(nil)
	if _, isSpool := storage.(*spool); isSpool {
		s.deltaBase.Store(s.version.newTableBase(s.listedLayout.Load()))
	}
}

func subtractPieces(minuend, subtrahend *bitmap.Bitmap) []int {
	return slices.Collect(minuend.Difference(subtrahend).All())
}

func ignoreInaccessible(err error) error {
	if disk.IsInaccessible(err) {
		return nil
	}
	return err
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
