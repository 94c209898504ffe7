package systemsim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/platform/disk"
)

// DrawDriveStatePlan returns the choice plan of seed with members whose state directories are on a drive that is unplugged
// while they run. The last member has its output directory elsewhere, and moves it.
func DrawDriveStatePlan(seed uint64) Plan {
	const period = 20 * time.Second
	plan, random := DrawChoicePlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint64-81))
	lastMachine := formatName(memberRole, len(plan.Members))
	plan.Faults = slices.DeleteFunc(plan.Faults, func(fault Fault) bool { return fault.Kind == Move && fault.Machine != lastMachine })
	for index := range plan.Members {
		plan.Members[index].HasStateOnDrive, plan.Members[index].HasSeparateState = true, index == len(plan.Members)-1
	}
	for range 2 + random.IntN(5) {
		start := drawLogUniform(random, 100*time.Millisecond, period) // Many hit the download.
		plan.addAction(random, Unplug, formatName(memberRole, 1+random.IntN(len(plan.Members))), start)
		if random.IntN(2) == 0 {
			plan.addAction(random, drawElement(random, []FaultKind{Correction, Correction, Takedown}), "", start)
		}
	}
	plan.sortFaults()
	return plan
}

// unplugState disconnects externalVolume for duration, once the peer runs. A first start may create any directory.
func (m *member) unplugState(random *rand.Rand, duration time.Duration) {
	for deadline := time.Now().Add(recoveryTimeout); m.node.Load() == nil && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	if err := disk.MakeDirectories(m.disk, mountPoint, 0o700); err != nil {
		m.swarm.evidence.addViolation(Liveness, "%s has no mount point: %v", m.name, err)
	}
	m.disconnectDrive(random, duration)
}
