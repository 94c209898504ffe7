package systemsim

import (
	"errors"
	"math/rand/v2"
	"path"
	"strings"
	"time"

	"pollen/internal/platform/disk"
)

// externalVolume is the mount point of a second drive.
const externalVolume = "/drive/"

var errCrossVolume = errors.New("the paths of a rename are on different volumes")

// listOutputDirectories returns the directories between which a member moves. It starts in the first.
func listOutputDirectories() []string {
	return []string{"/output", "/home/films", externalVolume + "films"}
}

func (m *member) getOutputDirectory() string { return listOutputDirectories()[m.locationIndex] }

func (m *member) getStateDirectory() string {
	if m.plan.HasSeparateState {
		return stateDirectory
	}
	return path.Join(m.getOutputDirectory(), ".pollen")
}

// changeLocation restarts the peer with another output directory.
func (m *member) changeLocation(random *rand.Rand, duration time.Duration) {
	m.stopProcess()
	count := len(listOutputDirectories())
	m.locationIndex = (m.locationIndex + 1 + random.IntN(count-1)) % count
	m.swarm.sleepThroughOutage(m.machine, duration)
	m.startProcess()
}

// twoVolumeFS refuses a rename from or to externalVolume, so that a move must copy.
type twoVolumeFS struct{ disk.FS }

func (f twoVolumeFS) Rename(oldPath, newPath string) error {
	return renameWithinVolume(f.FS.Rename, oldPath, newPath)
}

func (f twoVolumeFS) RenameExclusive(oldPath, newPath string) error {
	return renameWithinVolume(f.FS.RenameExclusive, oldPath, newPath)
}

func renameWithinVolume(rename func(oldPath, newPath string) error, oldPath, newPath string) error {
	if strings.HasPrefix(oldPath, externalVolume) != strings.HasPrefix(newPath, externalVolume) {
		return errCrossVolume
	}
	return rename(oldPath, newPath)
}
