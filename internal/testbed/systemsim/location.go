package systemsim

import (
	"math/rand/v2"
	"path"
	"time"
)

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
