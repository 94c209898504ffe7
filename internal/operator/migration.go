package operator

import (
	"errors"
	"io/fs"
	"os"

	"pollen/internal/migrations/operatorfiles"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/changelog"
)

// readFilesWithoutLog returns the view, without a chain, that the catalog file and the side files of operatorfiles give as an entry with id.
func (d *Directory) readFilesWithoutLog(id changelog.ID) (*state.View, error) {
	authority, _ := d.LoadAuthority() // A server has none.
	change, err := operatorfiles.Read(d.Path, d.Catalogs.OperatorKey(), authority)
	if errors.Is(err, fs.ErrNotExist) {
		return &state.View{}, nil
	}
	if err != nil {
		return nil, err
	}
	converted, err := new(state.State).Apply(d.Catalogs.OperatorKey(), state.Entry{Stamp: changelog.Stamp{ID: id}, Change: change})
	if err != nil {
		return nil, err
	}
	return &state.View{State: *converted}, nil
}

// migrateToLog writes a directory of version 0.4.0 or earlier as entry 0. It keeps the signed catalog, so members
// notice nothing. It does nothing in any other directory.
func (d *Directory) migrateToLog() error {
	if own := d.own.Load(); own.Chain != nil || own.Catalog == nil || own.Catalog.Entry != (changelog.Stamp{}) {
		return nil
	}
	draft := (*changelog.Chain)(nil).NewDraft()
	converted, err := d.readFilesWithoutLog(draft.ID)
	if err != nil {
		return err
	}
	if _, statErr := os.Stat(d.getPath(PrivateDirectoryName, checkpointFileName)); statErr != nil && d.checkOriginal() == nil {
		err = d.writeCheckpoint(changelog.Stamp{})
	}
	if err == nil {
		draft.Payload, err = converted.EncodeSnapshot(d.Catalogs.OperatorKey())
	}
	if err != nil {
		return err
	}
	return d.appendEntry(draft, &converted.State)
}
