package lab

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/report"
)

const (
	originSampleInterval = 100 * time.Millisecond
	// routerSampleInterval is well below the 10 s for which the shortest entry lasts.
	routerSampleInterval = 2 * time.Second
	// minMemoryInterval separates the memory samples of one member.
	minMemoryInterval = 4 * time.Second
	// maxMemorySampleRate is per second and core. A sample costs about 1 ms.
	maxMemorySampleRate = 10
)

// serverSumName stands for all of a machine's origins and coordinators in the checkpoint and the audit.
const serverSumName = "all servers"

// sampleOrigins records the kernel's count of each local origin's egress, and of all local servers', for
// the audit of the budget. A resumed run continues from the last saved count.
func (m *machine) sampleOrigins(ctx context.Context) error {
	baseBytes := make(map[*node]int64)
	for _, n := range m.nodes {
		if n.id.Role == scenario.RoleOrigin {
			baseBytes[n] = getLastCount(m.checkpoint.getNode(n.name).Samples)
		}
	}
	servers := slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool { return n.id.Role != scenario.RoleOrigin && n.id.Role != scenario.RoleCoordinator })
	if len(servers) == 0 {
		return nil
	}
	sumBaseBytes := getLastCount(m.checkpoint.getNode(serverSumName).Samples)
	return repeatUntilDone(ctx, m.Start.Add(-serverLeadTime-originSampleInterval), originSampleInterval, func() error {
		before := time.Now()
		counters, err := m.network.ReadCounters()
		if err != nil {
			return err
		}
		sum := audit.CounterSample{Before: before, After: time.Now(), Bytes: sumBaseBytes}
		for _, n := range servers {
			sum.Bytes += counters[n.id]
		}
		m.checkpoint.updateNode(serverSumName, func(observed *nodeObservations) { observed.Samples = append(observed.Samples, sum) })
		for n, base := range baseBytes {
			sample := audit.CounterSample{Before: before, After: time.Now(), Bytes: base + counters[n.id]}
			m.checkpoint.updateNode(n.name, func(observed *nodeObservations) { observed.Samples = append(observed.Samples, sample) })
		}
		return nil
	})
}

// sampleRouters records the peak entry count of each router.
func (m *machine) sampleRouters(ctx context.Context) error {
	return repeatUntilDone(ctx, m.Start, routerSampleInterval, func() error {
		counts, err := m.network.CountEntries()
		m.checkpoint.updateObservations(func(state *observations) { state.Measurements.AddRouterEntries(counts) })
		return err
	})
}

func getLastCount(samples []audit.CounterSample) int64 {
	if len(samples) == 0 {
		return 0
	}
	return samples[len(samples)-1].Bytes
}

// loadSample holds the machine's cumulative counters at one instant.
type loadSample struct {
	instant                   time.Duration
	sentBytes                 map[scenario.Role]int64
	busySeconds, totalSeconds float64
}

// sampleLoad records throughput and CPU load once per interval of the report.
func (m *machine) sampleLoad(ctx context.Context) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	previous, err := m.readLoadSample(proc)
	if err != nil {
		return err
	}
	return repeatUntilDone(ctx, m.Start, m.Plan.Deadline()/report.ThroughputIntervalCount, func() error {
		current, err := m.readLoadSample(proc)
		if err != nil {
			return err
		}
		m.recordInterval(previous, current)
		previous = current
		return nil
	})
}

func (m *machine) readLoadSample(proc procfs.FS) (loadSample, error) {
	sample := loadSample{instant: time.Since(m.Start), sentBytes: make(map[scenario.Role]int64)}
	counters, err := m.network.ReadCounters()
	if err != nil {
		return sample, err
	}
	for id, byteCount := range counters {
		sample.sentBytes[id.Role] += byteCount
	}
	var affinity unix.CPUSet
	statistics, err := proc.Stat()
	if err := errors.Join(err, unix.SchedGetaffinity(0, &affinity)); err != nil {
		return sample, fmt.Errorf("read the CPU load: %w", err)
	}
	sample.busySeconds, sample.totalSeconds = sumCPUSeconds(statistics.CPU, &affinity)
	return sample, nil
}

// sumCPUSeconds covers the cores in affinity: an idle core on which no node may
// runTimeline is not spare capacity.
func sumCPUSeconds(cores map[int64]procfs.CPUStat, affinity *unix.CPUSet) (busySeconds, totalSeconds float64) {
	var idleSeconds float64
	// In a fixed order, unchanged counters give exactly the same sums.
	for _, index := range slices.Sorted(maps.Keys(cores)) {
		if core := cores[index]; affinity.IsSet(int(index)) {
			busySeconds += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
			idleSeconds += core.Idle + core.Iowait
		}
	}
	return busySeconds, busySeconds + idleSeconds
}

func (m *machine) recordInterval(previous, current loadSample) {
	getSentBytes := func(role scenario.Role) int64 { return current.sentBytes[role] - previous.sentBytes[role] }
	busySeconds, totalSeconds := current.busySeconds-previous.busySeconds, current.totalSeconds-previous.totalSeconds
	isMeasured := previous.instant >= 0 && totalSeconds > 0
	m.checkpoint.updateObservations(func(state *observations) {
		state.Measurements.AddUpload((previous.instant+current.instant)/2, m.Plan.Deadline(), getSentBytes(scenario.RoleMember))
		state.Measurements.CoordinatorBytes += getSentBytes(scenario.RoleCoordinator)
		state.Measurements.AddDetail("unshaped_bytes", float64(getSentBytes("")))
		if isMeasured {
			state.Load.AddInterval(busySeconds, totalSeconds)
		}
	})
	if isMeasured {
		rate := float64(getSentBytes(scenario.RoleMember)) / (current.instant - previous.instant).Seconds()
		fmt.Fprintf(m.Progress, "%6.1f s: %d members running, %.1f MB/s, CPU %.0f%%\n",
			current.instant.Seconds(), m.countRunningMembers(), rate/1e6, 100*busySeconds/totalSeconds)
	}
}

func (m *machine) countRunningMembers() (count int) {
	for _, n := range m.listMembers() {
		if n.process.Load() != nil {
			count++
		}
	}
	return count
}

// sampleMemory records each member's peak memory and its wait for a core. It reads the members in turn,
// because one pass over all of them would stall those on a crowded core.
func (m *machine) sampleMemory(ctx context.Context) error {
	members := m.listMembers()
	if len(members) == 0 {
		return nil
	}
	memberInterval := max(minMemoryInterval, m.Plan.Deadline()/report.ThroughputIntervalCount)
	interval := max(memberInterval/time.Duration(len(members)), time.Second/time.Duration(maxMemorySampleRate*runtime.NumCPU()))
	sampleCount := 0
	return repeatUntilDone(ctx, m.Start.Add(time.Second), interval, func() error {
		members[sampleCount%len(members)].recordMemory()
		sampleCount++
		return nil
	})
}

func (n *node) recordMemory() {
	process := n.process.Load()
	if process == nil {
		return
	}
	if n.sampledProcess != process {
		n.sampledProcess, n.runQueueTime = process, 0
	}
	memory, increase := readMemory(process.Pid), max(readRunQueueTime(process.Pid)-n.runQueueTime, 0)
	n.runQueueTime += increase
	n.machine.checkpoint.updateNode(n.name, func(observed *nodeObservations) {
		observed.Usage.RunQueueTime += increase
		observed.Usage.PSSBytes = max(observed.Usage.PSSBytes, int64(memory.Pss))
		observed.Usage.AnonymousBytes = max(observed.Usage.AnonymousBytes, int64(memory.Anonymous))
	})
}

// readMemory returns zeros for a process that has just exited.
func readMemory(processID int) (memory procfs.ProcSMapsRollup) {
	if process, err := procfs.NewProc(processID); err == nil {
		memory, _ = process.ProcSMapsRollup()
	}
	return memory
}
