package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/audit"
	"pollen/internal/transport/transporttest"
)

// copyFormerDirectory copies the directory of extractOperatorDirectory, and leaves out omittedNames.
func copyFormerDirectory(t *testing.T, omittedNames ...string) (path string) {
	path = t.TempDir()
	requireNoError(t, os.CopyFS(path, os.DirFS("operator")))
	for _, name := range omittedNames {
		requireNoError(t, os.RemoveAll(filepath.Join(path, name)))
	}
	return path
}

// migrateAndEdit migrates the directory of extractOperatorDirectory, and signs its pollen.toml between prefix and suffix.
func migrateAndEdit(t *testing.T, prefix, suffix string) *operator.Directory {
	path := filepath.Join("operator", operator.ConfigFileName)
	requireNoError(t, os.WriteFile(path, []byte(prefix+"\n"+readText(t, path)+"\n"+suffix), 0o644))
	directory, err := operator.Open("operator")
	requireNoError(t, err)
	requireNoError(t, errors.Join(directory.ConfirmMove(), directory.Apply()))
	return directory
}

func TestNoCommandMigratesUnderAFormerServer(t *testing.T) {
	if !enterNamespace(t) { // The stored catalog has fixed ports.
		return
	}
	extractOperatorDirectory(t, "0.4.0")
	directory, err := operator.Open("operator")
	requireNoError(t, err)
	authority, err := directory.LoadAuthority()
	requireNoError(t, err)
	expectRefusal := func(t *testing.T) {
		assertContains(t, runCommand(t, exitFailure, "recover", "operator", "--moved"), "still runs an earlier version")
		_, err := os.Stat(filepath.Join("operator", "packs", "embargo.keys"))
		requireNoError(t, err)
	}
	t.Run("answering", func(t *testing.T) {
		transporttest.ServeVersion(t, directory.Catalog().Coordinators[0], identitytest.NewServer(t, authority, identity.RoleCoordinator), wire.Version-1)
		expectRefusal(t)
	})
	stateDirectory := directory.IndexedStateDirectory(identity.RoleOrigin, 0)
	lock, err := disk.LockDirectory(disk.OS{}, stateDirectory)
	requireNoError(t, err)
	defer lock.Close()
	t.Run("unreachable", expectRefusal)
	current := catalogsync.Replica{Catalogs: directory.Catalogs, Log: directory.Log, StateDirectory: stateDirectory}
	requireNoError(t, current.SaveState())
	runCommand(t, exitSuccess, "recover", "operator", "--moved")
}

func TestBackupFromBeforeTheMigrationTakesTheServersLog(t *testing.T) {
	extractOperatorDirectory(t, "0.4.0")
	backup, err := operator.Open(copyFormerDirectory(t))
	requireNoError(t, err)
	migrated := migrateAndEdit(t, `message = "Welcome"`, "")
	requireNoError(t, keyrelease.ScheduleRelease(migrated, 1, operatortest.DistantTime))
	notes := operatortest.RecoverWithLog(t, backup, migrated)
	if current := backup.Catalog(); len(notes) > 0 || current.Embargoes[0].Time != operatortest.DistantTime.Unix() || current.Notice.Message != "Welcome" {
		t.Errorf("actual embargo %+v, message %q and notes %q, expected those of the log and no note", current.Embargoes[0], current.Notice.Message, notes)
	}
}

func TestFormerCopyOnAnotherMachineNeverOverridesTheLog(t *testing.T) {
	extractOperatorDirectory(t, "0.4.0")
	path := copyFormerDirectory(t, operator.PrivateDirectoryName)
	configPath := filepath.Join(path, operator.ConfigFileName)
	requireNoError(t, os.WriteFile(configPath, []byte("source_directory = '.'\n"+readText(t, configPath)), 0o644))
	migrated := migrateAndEdit(t, "message = 'Welcome'\ncurrency = 'EUR'\nsource_directory = 'absent'", "[packs.Day]\nsource_directory = '../day'\n")
	requireNoError(t, migrated.IssueServerKeys("b", []identity.Role{identity.RoleOrigin}, filepath.Join(path, "keys")))
	server, err := openForServing(path)
	if requireNoError(t, err); server.Catalog().Notice.Message != "Welcome" {
		t.Errorf("actual %s, expected the catalog beside the keys", server.Catalog().Describe())
	}
	operatortest.AddServerCopy(t, server, migrated)
	config, err := server.LoadConfig()
	if requireNoError(t, err); config.Currency != "EUR" || config.FindPack("Day").SourceDirectory != "../day" || config.SourceDirectory != "." {
		t.Errorf("actual settings %+v, expected those of the log, and the local source_directory in place of an absent one", config)
	}
}

func TestRefusalAndDryRunMigrateNothing(t *testing.T) {
	extractOperatorDirectory(t, "0.1.0") // That release cannot tell an extracted copy from its original.
	readFiles := func() []audit.File {
		files, err := audit.HashDirectory("operator")
		requireNoError(t, err)
		return slices.DeleteFunc(files, func(file audit.File) bool { return filepath.Base(file.Path) == "lock" })
	}
	directory, err := operator.Open("operator")
	requireNoError(t, err)
	before, errDryRun, actionCount := readFiles(), errors.New("dry run"), 0
	if _, err := roster.Revoke(directory, "nobody@example.org"); err == nil || !errors.Is(directory.UpdateSlowly(func(*operator.Transaction) error { return errDryRun }), errDryRun) {
		t.Fatal("a refused command has succeeded")
	}
	if actual := readFiles(); !reflect.DeepEqual(actual, before) {
		t.Errorf("actual files %v, expected %v", actual, before)
	}
	requireNoError(t, directory.UpdateSlowly(func(*operator.Transaction) error { actionCount++; return nil }))
	if _, err := os.Stat(filepath.Join("operator", "packs")); err == nil || actionCount != 1 || directory.Log.Highest() == nil {
		t.Errorf("after %d calls of the action, packs has the error %v; expected one call and a migration", actionCount, err)
	}
}

// The lost catalogs follow the backup's. One has a later release time, which Supersedes cannot see. The other has cancelled a takedown.
func TestLaterCatalogFromBeforeTheLogIsJoinedOnce(t *testing.T) {
	extractOperatorDirectory(t, "0.4.0")
	directory, err := operator.Open("operator")
	requireNoError(t, err)
	authority, err := directory.LoadAuthority()
	requireNoError(t, err)
	migrated := directory.Catalog()
	requireNoError(t, errors.Join(operatortest.RecoverAt(directory, time.Now()), keyrelease.ScheduleRelease(directory, 1, operatortest.DistantTime)))
	directory.Catalogs.Add(migrated)
	requireNoError(t, directory.CheckCurrent())
	for index, change := range []func(*catalog.Catalog){
		func(lost *catalog.Catalog) { keyrelease.SetTime(lost, 0, time.Time{}) },
		func(lost *catalog.Catalog) { lost.Takedowns = []catalog.Takedown{{ID: lost.Takedowns[0].ID}} },
	} {
		unsigned := *migrated
		unsigned.Sequence += uint64(index + 1)
		change(&unsigned)
		lost, err := catalog.Sign(authority, unsigned)
		requireNoError(t, err)
		if directory.Catalogs.Add(lost); !errors.Is(directory.CheckCurrent(), operator.ErrOutdated) {
			t.Errorf("catalog %d counts as covered before its join", index)
		}
		requireNoError(t, operatortest.RecoverAt(directory, time.Now()))
		directory.Catalogs.Add(lost)
		requireNoError(t, directory.Apply())
	}
	if actual := directory.Catalog().Embargoes[0].Time; actual != 0 {
		t.Errorf("actual release time %d, expected the hold", actual)
	}
}

func TestUpgradedServerDeletesTheEmbargoKeysAndAddressesThatTheLogReplaces(t *testing.T) {
	extractOperatorDirectory(t, "0.4.0")
	keyPath := filepath.Join(operator.PrivateDirectoryName, "operator.key")
	paths := map[string]bool{copyFormerDirectory(t, keyPath): true, copyFormerDirectory(t): false}
	migrated := migrateAndEdit(t, "", "")
	synctest.Test(t, func(t *testing.T) {
		for path, isServerCopy := range paths {
			server, err := openForServing(path)
			requireNoError(t, err)
			operatortest.AddServerCopy(t, server, migrated)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			server.WatchCatalog(ctx, slog.New(slog.DiscardHandler))
			cancel()
			restarted, err := openForServing(path)
			requireNoError(t, err)
			_, err = os.Stat(filepath.Join(path, operator.PrivateDirectoryName, "members.csv"))
			if keyCount := restarted.LoadEmbargoKeys().Len(); (keyCount == 0) != isServerCopy || (err != nil) != isServerCopy {
				t.Errorf("isServerCopy %t: actual %d embargo keys without the log, and members.csv has the error %v", isServerCopy, keyCount, err)
			}
		}
	})
}

func TestLimitLogThatVersion0_5HasMigratedMissesALateHold(t *testing.T) {
	extractOperatorDirectory(t, "0.4.0")
	directory, err := operator.Open("operator")
	requireNoError(t, err)
	lost := *directory.Catalog()
	requireNoError(t, errors.Join(operatortest.RecoverAt(directory, time.Now()), keyrelease.ScheduleRelease(directory, 1, operatortest.DistantTime)))
	authority, err := directory.LoadAuthority()
	requireNoError(t, err)
	lost.Sequence++
	keyrelease.SetTime(&lost, 0, time.Time{})
	held, err := catalog.Sign(authority, lost)
	requireNoError(t, err)
	draft := directory.Log.Highest().NewDraft()
	draft.IsSnapshot, draft.Former = true, changelog.FormerDocuments{}
	unrecorded, err := draft.Sign(changelog.NewOperatorKeys(authority))
	if requireNoError(t, err); directory.Catalog().CoversFormerCatalog(directory.Log.Highest(), held) || !directory.Catalog().CoversFormerCatalog(unrecorded, held) {
		t.Error("expected only a log without the migrated catalog's number to take the hold for covered")
	}
}
