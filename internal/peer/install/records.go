package install

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
)

// Each record is a file, so that processes need no lock to add one. They are in the update directory and in
// profileRecordsName, and either copy counts.
const (
	profileRecordsName = "update-1"
	offFileName        = "off"
	// failurePrefix, a version and failureSuffix name the file with the cause of a failure.
	failurePrefix, failureSuffix = "failed-", ".txt"
	// updatedProgramFileName, in profileRecordsName only, has the path of the program that was updated last.
	updatedProgramFileName = "program"
	// contactFileName, in the update directory only, has the last version that has reached a coordinator on probation.
	contactFileName = "contact"
	maxRecordSize   = 32 << 10
)

type records struct {
	isOff bool
	// failures has the cause for each version that has failed its first start. It is replaced, never modified.
	failures map[buildversion.Version]string
}

// isRejected covers no other version, because a mistyped high one may be followed by a lower one.
func (r records) isRejected(version buildversion.Version) bool {
	_, hasFailed := r.failures[version]
	return hasFailed
}

// findHighestFailure returns empty strings if there is none.
func (r records) findHighestFailure() (highest buildversion.Version, cause string) {
	for version := range r.failures {
		if highest == "" || highest.IsOlderThan(version) {
			highest = version
		}
	}
	return highest, r.failures[highest]
}

// mergeRecords keeps a failure that could not be written.
func (r *records) mergeRecords(stored records) {
	maps.Copy(stored.failures, r.failures)
	*r = stored
}

func (i *Installer) listRecordDirectories() []string {
	directories := []string{getUpdateDirectory(i.programPath)}
	if i.config.ProfileDirectory != "" {
		directories = append(directories, filepath.Join(i.config.ProfileDirectory, profileRecordsName))
	}
	return directories
}

func (i *Installer) readRecords() (found records) {
	found.failures = map[buildversion.Version]string{}
	for _, directory := range i.listRecordDirectories() {
		names, _ := i.fileSystem.ListDirectory(directory) // It is absent before the first record.
		for _, name := range names {
			found.isOff = found.isOff || name == offFileName
			version := buildversion.Version(strings.TrimSuffix(strings.TrimPrefix(name, failurePrefix), failureSuffix))
			if name == getFailureFileName(version) && version.IsValid() && !found.isRejected(version) {
				cause, _ := disk.ReadFile(i.fileSystem, filepath.Join(directory, name), maxRecordSize) // The name alone is the record.
				found.failures[version] = sanitizeCause(string(cause))
			}
		}
	}
	return found
}

func getFailureFileName(version buildversion.Version) string {
	return failurePrefix + string(version) + failureSuffix
}

func (i *Installer) writeRecord(directory, name, contents string) error {
	if err := disk.MakeDirectories(i.fileSystem, directory, 0o755); err != nil {
		return err
	}
	return disk.ReplaceFile(i.fileSystem, filepath.Join(directory, name), []byte(contents), 0o644)
}

// recordFailure rejects version in this process even if it returns an error.
func (i *Installer) recordFailure(version buildversion.Version, cause string) (err error) {
	for _, directory := range i.listRecordDirectories() {
		err = errors.Join(err, i.writeRecord(directory, getFailureFileName(version), cause))
	}
	i.changeState(func(s *state) { s.mergeRecords(records{s.isOff, map[buildversion.Version]string{version: cause}}) })
	return err
}

// recordContact tells the other members of this program that the running build works, so that their outages do not roll it back.
func (i *Installer) recordContact() {
	if err := i.writeRecord(getUpdateDirectory(i.programPath), contactFileName, string(i.config.Program.Version)); err != nil {
		i.config.Logger.Warn("another member of this program may roll this build back", "error", err)
	}
}

// hasReachedCoordinator reports whether any member of this program has called recordContact with the running build.
func (i *Installer) hasReachedCoordinator() bool {
	version, err := disk.ReadFile(i.fileSystem, filepath.Join(getUpdateDirectory(i.programPath), contactFileName), maxRecordSize)
	return err == nil && buildversion.Version(version) == i.config.Program.Version
}

// FindFailure returns the cause if version has failed its first start. It does no I/O.
func (i *Installer) FindFailure(version buildversion.Version) (cause string, hasFailed bool) {
	cause, hasFailed = i.getState().failures[version]
	return cause, hasFailed
}

// SetEnabled turns updates on or off for every member that uses this program, and for the profile.
func (i *Installer) SetEnabled(isEnabled bool) (err error) {
	if mode := i.getMode(i.getState()); mode != ModeAutomatic && mode != ModeOff {
		return fmt.Errorf("there is nothing to turn on or off: %s", i.Status().Description)
	}
	i.refreshMutex.Lock()
	defer i.refreshMutex.Unlock()
	for _, directory := range i.listRecordDirectories() {
		if !isEnabled {
			err = errors.Join(err, i.writeRecord(directory, offFileName, ""))
		} else if removeErr := i.fileSystem.Remove(filepath.Join(directory, offFileName)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr, i.fileSystem.SyncDirectory(directory))
		}
	}
	stored := i.readRecords()
	i.changeState(func(s *state) { s.mergeRecords(stored) })
	return err
}
