package disktest

import (
	"fmt"
	"math/rand/v2"
)

// CrashAtEveryWrite runs operation on copies of initial, with a crash at its first write, its second, and so on until
// it finishes without one. It passes each resulting disk to check three times: after a kill, after a power loss that
// drops all unsynced changes, and after one that drops a random part of them. fault describes which.
func CrashAtEveryWrite(initial *FS, operation func(*FS), check func(restarted *FS, fault string)) {
	for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
		for _, fault := range []struct {
			name    string
			restart func(*FS)
		}{
			{"kill", (*FS).Restart},
			{"power loss", func(f *FS) { f.LosePower(nil) }},
			{"partial power loss", func(f *FS) { f.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0))) }},
		} {
			fileSystem := initial.Clone()
			fileSystem.CrashAt(writeNumber)
			operation(fileSystem)
			hasCrashed = fileSystem.crashed
			fault.restart(fileSystem)
			check(fileSystem, fmt.Sprintf("%s at write %d", fault.name, writeNumber))
		}
	}
}
