package operator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/migrations/operatorfiles"
	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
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

// hasFormerFiles reports whether the directory is one of version 0.4.0 or earlier, or a copy of one, without a log of its own.
func (d *Directory) hasFormerFiles() bool {
	own := d.own.Load()
	return own.Chain == nil && own.Catalog != nil && own.Catalog.Entry == changelog.Stamp{}
}

// checkNoFormerServer refuses to migrate while a server of such a version runs, which would follow no later change.
func (d *Directory) checkNoFormerServer() error {
	const remedy = "and would ignore every change; restart it with this version, and repeat the command"
	if len(d.FormerServers) > 0 {
		return fmt.Errorf("a server still runs an earlier version (%s), %s", strings.Join(d.FormerServers, ", "), remedy)
	}
	lockedPaths := slices.DeleteFunc(d.ListStateDirectories(), func(path string) bool { return !disk.IsDirectoryLocked(disk.OS{}, path) })
	if len(lockedPaths) > 0 && !slices.ContainsFunc(lockedPaths, func(path string) bool { return catalogsync.HasSavedLog(disk.OS{}, path) }) {
		return fmt.Errorf("the server that uses %s still runs an earlier version, %s", lockedPaths[0], remedy)
	}
	return nil
}

// adoptMigratedLog prepares a backup from before the migration for the servers' log. Its pollen.toml counts as edited only if it differs from its catalog.
func (d *Directory) adoptMigratedLog() error {
	if d.CheckApplied() != nil {
		return d.writeBaseSettings(nil)
	}
	return d.writeBaseSettings(d.configText)
}

// migrateToLog writes a directory of version 0.4.0 or earlier as entry 0. It keeps the signed catalog, so members
// notice nothing. It does nothing in any other directory, or if a server's log already continues that catalog.
func (d *Directory) migrateToLog() error {
	if !d.hasFormerFiles() {
		return nil
	}
	if err := d.checkNoFormerServer(); err != nil {
		return err
	}
	former, highest := d.own.Load().Catalog, d.highest.Load()
	if highest.Chain != nil && (highest.Catalog.IsSame(former) || highest.Catalog.Supersedes(former)) {
		return d.adoptMigratedLog()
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
