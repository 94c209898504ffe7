package install

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
)

// Restart continues as the accepted build, with the same arguments and additional variables. It returns only after a failure.
func (i *Installer) Restart(environment ...string) error {
	accepted := i.getState().accepted
	err := executeProgram(accepted.path, slices.Concat(os.Environ(), environment, []string{startVariable + "=" + startRestart}), i.config.Program)
	return fmt.Errorf("restart as version %s from %s: %w", accepted.version, accepted.path, err)
}

// StartUpdatedCopy continues as another copy of the program, if that has updated itself with this profile and is newer.
// This build might not read what that one has converted. It returns if there is no such copy, or after a failure.
func (i *Installer) StartUpdatedCopy(ctx context.Context) error {
	recorded, err := disk.ReadFile(i.fileSystem, filepath.Join(i.config.ProfileDirectory, profileRecordsName, updatedProgramFileName), maxRecordSize)
	if err != nil || !i.canUpdate() || string(recorded) == i.programPath {
		return nil
	}
	newest := program{path: string(recorded)}
	newest.version, _ = i.queryVersion(ctx, newest.path) // The member may have deleted it.
	if i.locksRunningProgram {
		newest = findSideBySideBuild(i.fileSystem, newest.path, newest)
	}
	if !i.config.Program.Version.IsOlderThan(newest.version) {
		return nil
	}
	return fmt.Errorf("start the newer program %s: %w", newest.path, executeProgram(newest.path, os.Environ(), i.config.Program))
}
