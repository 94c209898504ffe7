package peer

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"pollen/internal/peer/store"
	"pollen/internal/platform/wait"
)

const (
	// The rate is checked at doubling intervals, so a fast link gets its cores early.
	minTuningInterval = 50 * time.Millisecond
	maxTuningInterval = time.Second
	// parallelRate is the rate in bytes per second above which one core may
	// become the limit.
	parallelRate = 40e6
)

// runtimeSettings holds the values of GOMAXPROCS and GOGC.
type runtimeSettings struct{ coreCount, gcPercent int }

// chooseRuntimeSettings takes a rate in bytes per second. On a slow link, handing
// each block between cores costs more CPU than hashing and encrypting it, and
// collections are rare even with little headroom. On a fast one they would keep
// emptying the buffer pools (journal/peer-cost.md).
func chooseRuntimeSettings(rate float64) runtimeSettings {
	if rate > parallelRate {
		return runtimeSettings{coreCount: min(runtime.NumCPU(), 8), gcPercent: 100}
	}
	return runtimeSettings{coreCount: 1, gcPercent: 25}
}

// applyToProcess skips the settings that the user has made in the environment.
func (s runtimeSettings) applyToProcess() (previous runtimeSettings) {
	if os.Getenv("GOMAXPROCS") == "" {
		previous.coreCount = runtime.GOMAXPROCS(s.coreCount)
	}
	if os.Getenv("GOGC") == "" {
		previous.gcPercent = debug.SetGCPercent(s.gcPercent)
	}
	return previous
}

// TuneRuntime adapts the Go runtime to the link's rate and the stores' work until ctx is done. It changes
// process-wide settings, so only a command whose process runs nothing but this
// peer should call it.
func (p *Peer) TuneRuntime(ctx context.Context) {
	current := chooseRuntimeSettings(0)
	original := current.applyToProcess()
	defer original.applyToProcess()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var fileRate fileRateMeter
	for interval := minTuningInterval; ; interval = min(2*interval, maxTuningInterval) {
		timer.Reset(wait.UntilTick(interval))
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-p.loadChanged:
		}
		status := p.CachedStatus()
		rate := max(status.DownloadRate, status.UploadRate) + fileRate.measure(status.FinishedFileCount)*store.FileCost
		if p.isStorageBusy() {
			rate = math.Inf(1)
		}
		if next := chooseRuntimeSettings(rate); next != current {
			current = next
			if current.coreCount > 1 {
				prepareThreads(2 * current.coreCount) // Half may be blocked in file operations.
			}
			current.applyToProcess()
		}
	}
}

func (p *Peer) isStorageBusy() bool {
	_, states := p.getPackStates()
	return slices.ContainsFunc(states, func(state packState) bool { return state.download != nil && state.download.Store().Status().IsBusy })
}

// fileRateMeter measures the files that are finished in a second. The zero value is ready for use.
type fileRateMeter struct {
	start     time.Time
	fileCount int
	rate      float64
}

// measure takes the number of finished files. The first that is not zero may be of an earlier process.
func (m *fileRateMeter) measure(fileCount int) float64 {
	if elapsed := time.Since(m.start); m.fileCount == 0 {
		m.start, m.fileCount = time.Now(), fileCount
	} else if elapsed >= maxTuningInterval/2 {
		m.start, m.fileCount, m.rate = time.Now(), fileCount, float64(max(fileCount-m.fileCount, 0))/elapsed.Seconds()
	}
	return m.rate
}

// prepareThreads restores the default timer slack on threadCount of the scheduler's
// threads. With several cores, a thread sleeps 3 µs before it steals a goroutine,
// and a larger slack would leave a session's sender and receiver on one core.
func prepareThreads(threadCount int) {
	var started sync.WaitGroup
	started.Add(threadCount)
	for range threadCount {
		go RunWithDefaultTimers(func() {
			started.Done()
			started.Wait() // Each goroutine must get a different thread.
		})
	}
	started.Wait()
}
