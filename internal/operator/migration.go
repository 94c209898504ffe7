package operator

import (
	"cmp"
	"context"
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

// isMigratedElsewhere reports whether the directory is a backup from before its migration, and a server's log continues its catalog.
func (d *Directory) isMigratedElsewhere() bool {
	highest := d.highest.Load()
	return d.hasFormerFiles() && highest.Chain != nil && highest.Catalog.CoversFormerCatalog(highest.Chain, d.own.Load().Catalog)
}

// removeSupersededFiles deletes the former pack records, embargo keys and addresses from a server's copy of the directory, once Log replaces
// them. After a loss of the server's state, or under the earlier version, they would release an embargo that has been held since.
func (d *Directory) removeSupersededFiles() error {
	if !d.isMigratedElsewhere() {
		return nil
	}
	if _, err := os.Lstat(d.getPath(PrivateDirectoryName, authorityFileName)); !errors.Is(err, fs.ErrNotExist) { // A restored backup waits for its recovery.
		return nil
	}
	return operatorfiles.Remove(d.Path)
}

// adoptMigratedLog prepares a backup that isMigratedElsewhere for the servers' log. Its pollen.toml counts as edited only if it differs from its catalog.
func (d *Directory) adoptMigratedLog() error {
	if err := d.checkNoFormerServer(); err != nil {
		return err
	}
	if d.CheckApplied() != nil {
		return d.writeBaseSettings(nil)
	}
	return d.writeBaseSettings(d.configText)
}

// planMigration returns a directory of version 0.4.0 or earlier as entry 0, and stores nothing. That entry keeps the
// signed catalog, so members notice nothing. It returns nil for any other directory, or if isMigratedElsewhere.
func (d *Directory) planMigration() (migration *state.View, err error) {
	if !d.hasFormerFiles() || d.isMigratedElsewhere() {
		return migration, nil
	}
	draft := (*changelog.Chain)(nil).NewDraft()
	d.migrationID = cmp.Or(d.migrationID, draft.ID)
	draft.ID = d.migrationID
	if migration, err = d.readFilesWithoutLog(draft.ID); err == nil && migration.Catalog == nil {
		err = errNoLog
	}
	if err != nil {
		return nil, err
	}
	draft.Former.MigratedSequence = migration.Catalog.Sequence
	if draft.Payload, err = migration.EncodeSnapshot(d.Catalogs.OperatorKey()); err == nil {
		migration.Chain, err = draft.Sign(d.keys)
	}
	return migration, err
}

// storeMigration stores a result of planMigration, which may be nil.
func (d *Directory) storeMigration(migration *state.View) error {
	if migration == nil {
		return nil
	}
	err := d.checkNoFormerServer()
	if _, statErr := os.Stat(d.getPath(PrivateDirectoryName, checkpointFileName)); err == nil && statErr != nil && d.checkOriginal() == nil {
		err = d.writeCheckpoint(changelog.Stamp{})
	}
	if err == nil {
		_, err = changelog.FastForward(context.Background(), d.storage, nil, migration.Chain)
	}
	if err == nil {
		err = d.setStoredView(migration)
	}
	if err != nil {
		return err
	}
	return d.completeEarlierCommands()
}

// migrateToLog is planMigration and storeMigration, for a command that needs a stored log before it begins its transaction.
func (d *Directory) migrateToLog() error {
	migration, err := d.planMigration()
	if err != nil {
		return err
	}
	return d.storeMigration(migration)
}
