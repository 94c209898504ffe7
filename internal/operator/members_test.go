package operator

import (
	"testing"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
)

const (
	memberColumn   = "pollen_member"
	listSeparators = ",;\t|"
)

type (
	Reference = roster.Reference
	Selection = roster.Selection
)

func (d *Directory) RegisterLabels(labels []string) ([]identity.MemberID, error) {
	return EditRoster(d, func(e *roster.Editor) ([]identity.MemberID, error) { return e.RegisterLabels(labels) })
}

func (d *Directory) RevokeMembers(selection Selection) ([]identity.MemberID, error) {
	return EditRoster(d, func(e *roster.Editor) ([]identity.MemberID, error) { return e.RevokeMembers(selection) })
}

func (d *Directory) ReplaceMembers(selection Selection, mayReadmit bool) ([]identity.MemberID, error) {
	return EditRoster(d, func(e *roster.Editor) ([]identity.MemberID, error) { return e.ReplaceMembers(selection, mayReadmit) })
}

func (d *Directory) AddDevices(selection Selection) ([]identity.MemberID, error) {
	return EditRoster(d, func(e *roster.Editor) ([]identity.MemberID, error) { return e.AddDevices(selection) })
}

func (d *Directory) ChangeAddress(reference Reference, address string) (string, error) {
	return EditRoster(d, func(e *roster.Editor) (string, error) { return e.ChangeAddress(reference, address) })
}

func (d *Directory) recoverAt(now time.Time, silentServers ...catalogsync.Server) error {
	_, err := d.Recover(now, silentServers...)
	return err
}

// addServerCopy gives directory what a server has that has followed source.
func addServerCopy(t *testing.T, directory, source *Directory) {
	t.Helper()
	directory.Log.Add(source.Log.Highest())
	requireNoError(t, directory.ApplyLog())
}

// recoverWithLog recovers backup while a server has the log of original, and returns the notes.
func recoverWithLog(t *testing.T, backup, original *Directory) []string {
	t.Helper()
	addServerCopy(t, backup, original)
	notes, err := backup.Recover(time.Now())
	requireNoError(t, err)
	return notes
}

// putLabels stores labels without any check, as a released program may have left them.
func putLabels(t *testing.T, directory *Directory, labels Roster) {
	t.Helper()
	requireNoError(t, directory.update(func(next *transaction) error {
		for member, text := range labels {
			next.SetLabel(state.Label{Member: member, Text: text})
		}
		return nil
	}))
}

// makeOriginal gives a copy the file ID of its checkpoint, as the restore of a disk image does.
func makeOriginal(t *testing.T, copied *Directory) {
	t.Helper()
	requireNoError(t, copied.writeCheckpoint(copied.own.Load().Chain.Head().Stamp()))
}

func (d *Directory) storePackRecord(record packRecord) error {
	return d.update(func(next *transaction) error { return next.putPackRecord(record) })
}
