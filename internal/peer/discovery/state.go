package discovery

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/wire"
)

const (
	stateFileName       = "mesh"
	stateFormatVersion  = 1
	maxStateFileSize    = 64 << 20
	firstSaveDelay      = 3 * time.Second
	maximumSaveInterval = 5 * time.Minute
)

// savedState lets a restarted member trade before, or without, reaching a coordinator.
type savedState struct {
	FormatVersion int             `cbor:"1,keyasint"`
	Documents     []wire.Document `cbor:"2,keyasint"`
	Self          wire.Contact    `cbor:"3,keyasint"`
	Contacts      []savedContact  `cbor:"4,keyasint"`
}

type savedContact struct {
	_        struct{} `cbor:",toarray"`
	Contact  wire.Contact
	Contents [2]wire.ContentID
}

// saveState logs a failure and continues: all of the state can be fetched again.
func (m *Service) saveState() {
	state := savedState{FormatVersion: stateFormatVersion, Documents: m.documents.Snapshot().Documents()}
	if m.config.StateDirectory == "" || len(state.Documents) == 0 {
		return
	}
	m.mutex.Lock()
	state.Self = m.self
	for _, entry := range m.book.entries {
		state.Contacts = append(state.Contacts, savedContact{Contact: entry.contact, Contents: entry.contents})
	}
	m.mutex.Unlock()
	data, err := cbor.Marshal(state)
	if err == nil {
		err = disk.ReplaceFile(m.config.Host.FS(), filepath.Join(m.config.StateDirectory, stateFileName), data, 0o600)
	}
	if err != nil {
		m.config.Logger.Warn("could not save the addresses and catalog", "error", err)
	}
}

func (m *Service) loadState() error {
	if m.config.StateDirectory == "" {
		return nil
	}
	path := filepath.Join(m.config.StateDirectory, stateFileName)
	data, err := disk.ReadFile(m.config.Host.FS(), path, maxStateFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = m.restoreState(data)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", path, err)
	}
	return nil
}

func (m *Service) restoreState(data []byte) error {
	var state savedState
	if err := cbor.Unmarshal(data, &state); err != nil {
		return err
	}
	if state.FormatVersion != stateFormatVersion {
		return fmt.Errorf("format version is %d, expected %d", state.FormatVersion, stateFormatVersion)
	}
	for _, document := range state.Documents {
		if err := m.documents.Accept(&document); err != nil {
			return err
		}
	}
	m.self.UploadRate, m.self.Route = max(state.Self.UploadRate, 0), state.Self.Route
	for _, saved := range state.Contacts {
		m.book.addContact(saved.Contact, 0, time.Now()).contents = saved.Contents
	}
	return nil
}
