package discovery

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/wire"
)

const (
	stateFileName       = "mesh"
	stateFormatVersion  = 1
	maxStateFileSize    = 64 << 20
	firstSaveDelay      = 3 * time.Second
	maximumSaveInterval = 5 * time.Minute
	// A failed save of a new catalog is repeated after 1/saveRetryDivisor of the time since the first failure, and at least minSaveRetryDelay.
	minSaveRetryDelay, saveRetryDivisor = time.Second, 4
)

// savedState lets a restarted member trade before, or without, reaching a coordinator.
type savedState struct {
	FormatVersion int               `cbor:"1,keyasint"`
	Documents     []wire.Document   `cbor:"2,keyasint"`
	Self          wire.Contact      `cbor:"3,keyasint"`
	Contacts      []savedContact    `cbor:"4,keyasint"`
	AddressProof  wire.AddressProof `cbor:"5,keyasint,omitempty"`
	// FormerCatalogs may have the only record of a hold or of a removal from a group.
	FormerCatalogs [][]byte `cbor:"180,keyasint,omitempty"`
	ListeningPort  uint16   `cbor:"170,keyasint,omitempty"`
}

type savedContact struct {
	_        struct{} `cbor:",toarray"`
	Contact  wire.Contact
	Contents [2]wire.ContentID
}

// saveState logs a failure and continues: all of the state can be fetched again.
func (s *Service) saveState() {
	snapshot := s.documents.Snapshot()
	state := savedState{FormatVersion: stateFormatVersion, Documents: snapshot.Documents(), ListeningPort: s.listeningPort}
	if s.config.StateDirectory == "" || len(state.Documents) == 0 {
		return
	}
	for _, former := range snapshot.FormerCatalogs {
		state.FormerCatalogs = append(state.FormerCatalogs, former.Signed())
	}
	s.mutex.Lock()
	state.Self, state.AddressProof = s.self, s.addressProof
	for _, entry := range s.book.entries {
		state.Contacts = append(state.Contacts, savedContact{Contact: entry.contact, Contents: entry.contents})
	}
	s.mutex.Unlock()
	data, err := cbor.Marshal(state)
	if err == nil {
		err = s.writeState(data, snapshot.Versions)
	}
	if err != nil {
		s.config.Logger.Warn("could not save the addresses and catalog", "error", err)
	}
}

// writeState uses the reserved space only for a new catalog, whose scheduled takedowns must apply offline.
func (s *Service) writeState(data []byte, versions wire.Versions) (err error) {
	fileSystem, directory := s.config.Host.FS(), s.config.StateDirectory
	write := func() error {
		return disk.ReplaceFile(fileSystem, filepath.Join(directory, stateFileName), data, 0o600)
	}
	if versions[wire.CatalogDocument] == s.savedVersions[wire.CatalogDocument] {
		return write()
	}
	if err = space.WriteWithReserve(fileSystem, directory, write); err == nil {
		s.savedVersions, s.unsavedTime = versions, time.Time{}
	} else if s.unsavedTime.IsZero() {
		s.unsavedTime = time.Now()
	}
	return err
}

// computeSaveDelay returns the time until the next call of saveState, unless a document arrives.
func (s *Service) computeSaveDelay() time.Duration {
	if !s.unsavedTime.IsZero() {
		return min(max(time.Since(s.unsavedTime)/saveRetryDivisor, minSaveRetryDelay), maximumSaveInterval)
	}
	return min(max(2*time.Since(s.started), firstSaveDelay), maximumSaveInterval)
}

// ReadListeningPort returns the port of the last process that used stateDirectory, or 0 if its record is absent or damaged.
func ReadListeningPort(fileSystem disk.FS, stateDirectory string) (uint16, error) {
	state, err := readState(fileSystem, stateDirectory)
	return state.ListeningPort, fileio.FilterTransientError(err)
}

// readState returns the zero value if the file is absent, and with an error.
func readState(fileSystem disk.FS, stateDirectory string) (state savedState, err error) {
	path := filepath.Join(stateDirectory, stateFileName)
	data, err := disk.ReadFile(fileSystem, path, maxStateFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return savedState{}, nil
	}
	if err == nil {
		state, err = decodeState(data)
	}
	if err != nil {
		return savedState{}, fmt.Errorf("load %s: %w", path, err)
	}
	return state, nil
}

func decodeState(data []byte) (state savedState, err error) {
	if err = cbor.Unmarshal(data, &state); err == nil && state.FormatVersion != stateFormatVersion {
		err = fmt.Errorf("format version is %d, expected %d", state.FormatVersion, stateFormatVersion)
	}
	return state, err
}

// LoadError returns the error of New's read of the saved state, if a later read may succeed. Such a
// Service must not run: it would miss scheduled takedowns, and overwrite the intact file.
func (s *Service) LoadError() error { return s.loadError }

func (s *Service) loadState() error {
	if s.config.StateDirectory == "" {
		return nil
	}
	state, err := readState(s.config.Host.FS(), s.config.StateDirectory)
	if s.loadError = fileio.FilterTransientError(err); err != nil {
		return err
	}
	return s.restoreState(state)
}

func (s *Service) restoreState(state savedState) error {
	for _, document := range state.Documents {
		if err := s.documents.Accept(&document); err != nil {
			return err
		}
	}
	s.self.UploadRate, s.self.Route = max(state.Self.UploadRate, 0), state.Self.Route
	s.addressProof = state.AddressProof
	for _, saved := range state.Contacts {
		s.book.addContact(saved.Contact, 0, time.Now()).contents = saved.Contents
	}
	for _, signed := range state.FormerCatalogs {
		if err := s.documents.RestoreFormerCatalog(signed); err != nil {
			return err
		}
	}
	return nil
}
