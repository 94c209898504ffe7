// Package migrations converts the files that earlier releases of a member stored to the current formats, so that
// no other package reads an old one. Its subpackages do the same for the files of the operator and the servers.
//
// Each conversion recognizes its input by that file's own format, and does nothing for any other. It makes its output
// durable before it deletes its input, so a call after a crash at any write completes it. Damaged or unreadable input
// is left for the file's owner to handle.
//
// Signed data cannot be converted. Old file tables, catalogs and live announcements are read by their own packages.
package migrations

import (
	"errors"
	"fmt"
	"path/filepath"

	"pollen/internal/migrations/ledgerfile"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/ledger"
)

// ConvertState converts a member's state directory, which the caller has locked. It needs no output directory.
func ConvertState(machine host.Host, stateDirectory string) error {
	root := layout.Location{FS: machine.FS(), StateDirectory: stateDirectory}
	err := space.WriteWithReserve(root.FS, stateDirectory, func() error {
		return errors.Join(
			convertPack(root),
			convertLedger(root.FS, filepath.Join(stateDirectory, "ledger")),
			convertCompletions(machine, stateDirectory),
			convertPlaybackCounts(root.FS, stateDirectory),
		)
	})
	if err != nil {
		return fmt.Errorf("convert the files of an earlier release in %s: %w", stateDirectory, err)
	}
	return nil
}

// ConvertPackUnlessCurrent prepares stateDirectory for a command that reads its packs and may run beside a member.
// It locks and writes the directory only if a pack has a format of 0.1.0 or 0.2.0.
func ConvertPackUnlessCurrent(fileSystem disk.FS, stateDirectory string) error {
	root := layout.Location{FS: fileSystem, StateDirectory: stateDirectory}
	if len(listOldVersions(root)) == 0 && readOldRules(root) == nil {
		return nil
	}
	if err := disk.CheckOwner(stateDirectory); err != nil {
		return err
	}
	lock, err := disk.LockDirectory(fileSystem, stateDirectory)
	if err == nil {
		err = errors.Join(space.WriteWithReserve(fileSystem, stateDirectory, func() error { return convertPack(root) }), lock.Close())
	}
	if err != nil {
		return fmt.Errorf("convert the files of an earlier release in %s, whose member must be stopped: %w", stateDirectory, err)
	}
	return nil
}

// readInput returns nil if the file at path is absent, unreadable or larger than maxSize. A fault of one file must not
// keep the member from starting, and its owner meets it again.
func readInput(fileSystem disk.FS, path string, maxSize int64) []byte {
	data, err := disk.ReadFile(fileSystem, path, maxSize)
	if err != nil {
		return nil
	}
	return data
}

// convertLedger leaves a damaged file to ledger.OpenMember, which counts it as lost.
func convertLedger(fileSystem disk.FS, path string) error {
	if err := ledgerfile.Convert(fileSystem, path); !errors.Is(err, ledger.ErrCorrupt) {
		return err
	}
	return nil
}
