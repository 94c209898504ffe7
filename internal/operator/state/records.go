package state

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// Names of public records.
const (
	// SettingsRecord has the text of pollen.toml.
	SettingsRecord = "pollen.toml"
	// EmbargoKeysRecord has the signed key of every embargo. Origins encrypt with them, and a server releases one at its time.
	EmbargoKeysRecord = "embargo-keys"
	// ReleaseRecordPrefix, followed by the ID of a released embargo, has its signed key.
	ReleaseRecordPrefix = "release/"
)

// ServerRecordPrefix and a server's name name an empty private record, once keys have been issued for that server.
const ServerRecordPrefix = "server/"

// FormatCreationRecord returns the name of an empty public record, whose revision is the entry that created the pack called packName.
func FormatCreationRecord(packName string) string { return "created/" + packName }

// FormatTakedownRecord returns the name of the private record with the TakedownTarget of the takedown with id.
func FormatTakedownRecord(id uint32) string { return fmt.Sprint("takedown/", id) }

// TakedownTarget is what the operator named in a takedown, and the newest pack version at that time.
type TakedownTarget struct {
	Paths   []string `cbor:"1,keyasint"`
	Version uint64   `cbor:"2,keyasint"`
}

// PutTakedownTarget records target for the takedown with id.
func (t *Transaction) PutTakedownTarget(id uint32, target TakedownTarget) {
	encoded, _ := cbor.Marshal(target) // The type can be encoded.
	t.PutPrivateRecord(FormatTakedownRecord(id), encoded)
}

// FindTakedownTarget is State.FindTakedownTarget with the changes of t.
func (t *Transaction) FindTakedownTarget(id uint32) (TakedownTarget, error) {
	if _, isAdded := t.change.Private.Records[FormatTakedownRecord(id)]; isAdded {
		return (&State{PrivateRecords: t.change.Private.Records}).FindTakedownTarget(id)
	}
	return t.Base.FindTakedownTarget(id)
}

// FindTakedownTarget returns the zero value if s lacks the record.
func (s *State) FindTakedownTarget(id uint32) (target TakedownTarget, err error) {
	if err := decodePart(s.PrivateRecords[FormatTakedownRecord(id)], &target); err != nil {
		return target, fmt.Errorf("decode the paths of takedown %x: %w", id, err)
	}
	return target, nil
}
