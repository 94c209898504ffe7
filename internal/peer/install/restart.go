package install

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
)

// Restart continues as the accepted build, with the same arguments and additional variables, until ctx is done. The build
// is on probation, except where this process must exit so that the program can be replaced. It returns only after a failure.
func (i *Installer) Restart(ctx context.Context, variables ...string) error {
	accepted := i.getState().accepted
	err := i.checkProgram(accepted.path)
	if err == nil && isDetached(i.config.Program) {
		err = i.executeProgram(accepted.path, buildRestartEnvironment(variables...))
	} else if err == nil {
		err = i.runOnProbation(ctx, accepted, append(variables, startVariable+"="+startRestart))
	}
	return fmt.Errorf("restart as version %s from %s: %w", accepted.version, accepted.path, err)
}

func buildRestartEnvironment(variables ...string) []string {
	return slices.Concat(os.Environ(), variables, []string{startVariable + "=" + startRestart})
}

// StartUpdatedCopy continues as another copy of the program, if that has updated itself with this profile and is newer.
// This build might not read what that one has converted. It returns if there is no such copy, or after a failure.
func (i *Installer) StartUpdatedCopy(ctx context.Context) error {
	recorded, err := disk.ReadFile(i.fileSystem, filepath.Join(i.config.ProfileDirectory, profileRecordsName, updatedProgramFileName), maxRecordSize)
	if err != nil || !i.canUpdate() || string(recorded) == i.programPath {
		return nil
	}
	newest := program{path: string(recorded)}
	if i.checkProgram(newest.path) != nil { // The member may have deleted it, and another user may have taken its path.
		return nil
	}
	newest.version, _ = i.queryVersion(ctx, newest.path) // After an error it is not newer than any.
	if i.locksRunningProgram {
		newest = findSideBySideBuild(i.fileSystem, newest.path, newest)
	}
	if !i.config.Program.Version.IsOlderThan(newest.version) {
		return nil
	}
	return fmt.Errorf("start the newer program %s: %w", newest.path, i.executeProgram(newest.path, os.Environ()))
}

func (i *Installer) executeProgram(path string, environment []string) error {
	if err := i.checkProgram(path); err != nil {
		return err
	}
	return executeProgram(path, environment, i.config.Program)
}
