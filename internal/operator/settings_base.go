package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/changelog"
)

// Files in the private subdirectory.
const (
	// baseSettingsFileName has the text that pollen.toml had when it last equalled the log's.
	// It tells an edit of the file from a change that another writer has signed.
	baseSettingsFileName = "settings.base"
	// pendingSettingsFileName has a pendingSettings from before an entry that signs an edit, until the base text follows that entry.
	pendingSettingsFileName      = "settings.pending"
	pendingSettingsFormatVersion = 1
)

// pendingSettings states that Text is the base text if the log has Entry.
type pendingSettings struct {
	FormatVersion int             `cbor:"1,keyasint"`
	Entry         changelog.Stamp `cbor:"2,keyasint"`
	Text          []byte          `cbor:"3,keyasint"`
}

// readPendingSettings returns the zero value if there is none.
func (d *Directory) readPendingSettings() (pending pendingSettings, err error) {
	path := d.getPath(PrivateDirectoryName, pendingSettingsFileName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return pending, nil
	}
	if err == nil {
		err = cbor.Unmarshal(encoded, &pending)
	}
	if err == nil && pending.FormatVersion != pendingSettingsFormatVersion {
		err = fmt.Errorf("format version is %d, expected %d", pending.FormatVersion, pendingSettingsFormatVersion)
	}
	if err != nil {
		return pendingSettings{}, fmt.Errorf("%s is damaged; delete it, and check %s: %w", path, ConfigFileName, err)
	}
	return pending, nil
}

// readBaseSettings returns the base text, or fs.ErrNotExist.
func (d *Directory) readBaseSettings() ([]byte, error) {
	pending, err := d.readPendingSettings()
	if err != nil || pending.Text != nil && d.Log.IncludesEntry(pending.Entry) {
		return pending.Text, err
	}
	return os.ReadFile(d.getPath(PrivateDirectoryName, baseSettingsFileName))
}

// writePendingSettings precedes entry, which signs settings. It does nothing unless pollen.toml has been edited.
func (d *Directory) writePendingSettings(settings settingsFile, entry changelog.Stamp) error {
	base, err := d.readBaseSettings()
	if !bytes.Equal(settings.text, settings.found) || bytes.Equal(settings.text, base) {
		return nil
	}
	if err == nil { // It may be that of the file that is about to be replaced.
		err = d.writeBaseSettings(base)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	encoded, err := cbor.Marshal(pendingSettings{pendingSettingsFormatVersion, entry, settings.text})
	if err != nil {
		return fmt.Errorf("encode %s: %w", pendingSettingsFileName, err)
	}
	return disk.WriteFile(d.getPath(PrivateDirectoryName, pendingSettingsFileName), encoded, 0o600)
}

// writeBaseSettings also deletes the pending text, unless its entry can still arrive in the storage.
func (d *Directory) writeBaseSettings(text []byte) error {
	path := d.getPath(PrivateDirectoryName, baseSettingsFileName)
	if base, err := os.ReadFile(path); err != nil || !bytes.Equal(base, text) {
		if err := disk.WriteFile(path, text, 0o600); err != nil {
			return err
		}
	}
	pending, err := d.readPendingSettings()
	if pending.Text == nil || pending.Entry.Position.Index > d.own.Load().Chain.Head().Position.Index {
		return err
	}
	return errors.Join(os.Remove(d.getPath(PrivateDirectoryName, pendingSettingsFileName)), disk.OS{}.SyncDirectory(d.getPath(PrivateDirectoryName)))
}
