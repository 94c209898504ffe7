package systemsim

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"path"
	"time"

	"pollen/internal/peer/store/output"
	"pollen/internal/platform/disk"
	"pollen/internal/testbed/audit"
)

// listOutputDirectories returns the directories between which a member moves. It starts in the first.
func listOutputDirectories() []string {
	return []string{"/output", "/home/films", externalVolume + "films"}
}

func (m *member) getOutputDirectory() string { return listOutputDirectories()[m.locationIndex] }

func (m *member) getStateDirectory() string {
	if m.plan.HasSeparateState && m.plan.HasStateOnDrive {
		return path.Join(externalVolume, stateDirectory)
	} else if m.plan.HasSeparateState {
		return stateDirectory
	}
	return path.Join(m.getOutputDirectory(), ".pollen")
}

// changeLocation restarts the peer with another output directory.
func (m *member) changeLocation(random *rand.Rand, duration time.Duration) {
	m.stopForRelocation()
	count := len(listOutputDirectories())
	m.locationIndex = (m.locationIndex + 1 + random.IntN(count-1)) % count
	m.swarm.sleepThroughOutage(m.machine, duration)
	m.startProcess()
}

// stopForRelocation stops the process. After a copy by hand it first waits until the peer has
// adopted it, since no peer answers for the files in a directory that it has never used.
func (m *member) stopForRelocation() {
	for deadline := time.Now().Add(recoveryTimeout); m.hasCopiedOutput && !m.hasSettledOutput() && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	m.hasCopiedOutput = false
	m.stopProcess()
}

// hasSettledOutput reports whether all files of m are in its output directory.
func (m *member) hasSettledOutput() bool {
	bound, _ := disk.ReadFile(m.disk, path.Join(stateDirectory, "output"), math.MaxInt32) // none before the first start
	_, moveErr := m.disk.Lstat(path.Join(stateDirectory, "move"))
	return bytes.Contains(bound, []byte(m.getOutputDirectory())) && moveErr != nil && len(m.listFiles()) > 0
}

// unplugDrive disconnects externalVolume for duration: during a move to it or from it, or while m uses it.
func (m *member) unplugDrive(random *rand.Rand, duration time.Duration) {
	if m.plan.HasStateOnDrive {
		m.unplugState(random, duration)
		return
	}
	driveIndex := len(listOutputDirectories()) - 1
	m.stopForRelocation()
	if !m.hasSettledOutput() {
		m.startProcess()
		return
	}
	if m.locationIndex != driveIndex {
		m.locationIndex = driveIndex
	} else {
		m.locationIndex = random.IntN(driveIndex + 1)
	}
	// As the page does when the member chooses a location.
	err := errors.Join(disk.MakeDirectories(m.disk, mountPoint, 0o700), disk.MakeDirectories(m.disk, m.getOutputDirectory(), 0o700))
	if err := cmp.Or(err, output.PrepareMove(m.getFileSystem(), stateDirectory, m.getOutputDirectory())); err != nil {
		m.swarm.evidence.addViolation(Liveness, "%s could not choose %s: %v", m.name, m.getOutputDirectory(), err)
	}
	m.startProcess()
	time.Sleep(drawLogUniform(random, time.Millisecond, 3*time.Second))
	m.disconnectDrive(random, duration)
}

// disconnectDrive requires that the peer creates nothing in mountPoint meanwhile.
func (m *member) disconnectDrive(random *rand.Rand, duration time.Duration) {
	m.drive.isFailing.Store(true)
	time.Sleep(drawInstant(random, maxUnmountDelay))
	m.drive.unmount()
	m.swarm.sleepThroughOutage(m.machine, duration)
	m.drive.isUnplugged.Store(false)
	if names, _ := m.disk.ListDirectory(mountPoint); len(names) > 0 {
		m.swarm.evidence.addViolation(Ownership, "%s at %v has created %q in an empty mount point", m.name, time.Since(m.swarm.start), names)
	}
}

// copyOutput gives m a copy of its output directory with new timestamps. Either the original is
// deleted, or the copy has only the hidden files and is outdated by duration when m moves to it.
func (m *member) copyOutput(random *rand.Rand, duration time.Duration) {
	m.stopForRelocation()
	m.disk.OpenElsewhere("", false)
	count, original := len(listOutputDirectories()), m.getOutputDirectory()
	index := (m.locationIndex + 1 + random.IntN(count-1)) % count
	target, isOriginalKept := listOutputDirectories()[index], random.IntN(3) == 0
	if names, _ := m.disk.ListDirectory(target); len(names) > 0 || !m.hasSettledOutput() {
		m.startProcess()
		return
	}
	var err error
	if isOriginalKept {
		err = copyTree(m.disk, path.Join(original, ".pollen"), path.Join(target, ".pollen"), false)
		m.startProcess()
		time.Sleep(duration)
		m.stopProcess()
	} else {
		finishTracking := m.trackCopiedOwnFiles(original, target)
		err = copyTree(m.disk, original, target, true)
		finishTracking()
		m.swarm.sleepThroughOutage(m.machine, duration)
	}
	if err != nil {
		m.swarm.evidence.addViolation(audit.MissingEvidence, "copy the output of %s: %v", m.name, err)
	}
	m.locationIndex, m.hasCopiedOutput = index, true
	m.startProcess()
}

// copyTree durably copies the file or directory at source, if any, and then deletes it if shouldRemove is set.
func copyTree(fileSystem disk.FS, source, target string, shouldRemove bool) error {
	info, err := fileSystem.Lstat(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if info.Type.IsDir() {
		names, listErr := fileSystem.ListDirectory(source)
		err = errors.Join(listErr, disk.MakeDirectories(fileSystem, target, 0o700))
		for _, name := range names {
			err = errors.Join(err, copyTree(fileSystem, path.Join(source, name), path.Join(target, name), shouldRemove))
		}
	} else {
		data, readErr := disk.ReadFile(fileSystem, source, info.Size)
		err = errors.Join(err, readErr, disk.ReplaceFile(fileSystem, target, data, 0o600))
	}
	if err != nil || !shouldRemove {
		return err
	}
	return errors.Join(fileSystem.Remove(source), fileSystem.SyncDirectory(path.Dir(source)))
}
