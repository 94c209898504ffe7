package entries

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
)

func TestEachPurposeLeavesAReserve(t *testing.T) {
	for _, scale := range []float64{1, 3} {
		table, admittedCount := Table{Scale: scale}, 0
		for _, purpose := range []Purpose{Search, Answer, Dial, Server} {
			for range 4 * Limit {
				if _, isAdmitted := table.AdmitFlow(0, purpose, UniqueFlow); isAdmitted {
					admittedCount++
				}
			}
			if expected := int(purpose) * int(scale); admittedCount != expected {
				t.Errorf("scale %v: actual flows %d, expected %d", scale, admittedCount, expected)
			}
		}
	}
}

func TestRepeatedFlowKeepsOneEntry(t *testing.T) {
	var table Table
	for second := range 1000 {
		table.AdmitFlow(time.Duration(second)*time.Second, Server, 7)
	}
	for delay, expected := range map[time.Duration]int{Lifetime: Limit - 1, Lifetime + 1: Limit} {
		if actual := table.CountFree(999*time.Second+delay, Server); actual != expected {
			t.Errorf("after %s: actual free entries %d, expected %d", delay, actual, expected)
		}
	}
}

func TestLimitHoldsAcrossCrashesAndReboots(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, fileSystem, bootTime := rand.New(rand.NewPCG(seed, 0)), disktest.New(), time.Now().Add(-time.Hour)
			machine := host.Host{FileSystem: fileSystem, Clock: hosttest.LocalClock(func() time.Duration { return time.Since(bootTime) })}
			var flowTimes []time.Time
			for range 60 {
				limiter := OpenLimiter(machine, "/", 1)
				for range random.IntN(Limit) {
					if limiter.AdmitFlow(Server, UniqueFlow) == nil {
						flowTimes = append(flowTimes, time.Now())
					}
				}
				flowTimes = slices.DeleteFunc(flowTimes, func(start time.Time) bool { return time.Since(start) > Lifetime })
				if len(flowTimes) > Limit {
					t.Fatalf("seed %d: actual flows %d, expected at most %d", seed, len(flowTimes), Limit)
				}
				time.Sleep(time.Duration(random.IntN(30)) * time.Second)
				fileSystem.Crash()
				if random.IntN(2) == 0 {
					fileSystem.LosePower(random)
					bootTime = time.Now()
				}
				fileSystem.Restart()
				time.Sleep(time.Duration(5+random.IntN(30)) * time.Second)
			}
			limiter := OpenLimiter(machine, "/", 1)
			time.Sleep(Lifetime + 1)
			if actual := limiter.CountFree(Server); actual != Limit {
				t.Errorf("seed %d: actual free entries %d after a pause, expected %d", seed, actual, Limit)
			}
		})
	}
}

func TestFullDiskStopsOnlySearches(t *testing.T) {
	fileSystem := disktest.New()
	fileSystem.SetFull(true)
	limiter := OpenLimiter(host.Host{FileSystem: fileSystem}, "/", 1)
	defer limiter.Close()
	for _, isFull := range []bool{true, false} {
		fileSystem.SetFull(isFull)
		if err := limiter.AdmitFlow(Dial, UniqueFlow); err != nil || (limiter.CountFree(Search) == 0) != isFull {
			t.Errorf("full disk %t: error %v and %d entries for searches", isFull, err, limiter.CountFree(Search))
		}
	}
}

func TestSearchIsCountedAfterAFullDiskAndARestart(t *testing.T) {
	for _, isFullFromStart := range []bool{true, false} {
		fileSystem := disktest.New()
		machine, admittedCount := host.Host{FileSystem: fileSystem}, 0
		fileSystem.SetFull(isFullFromStart)
		for _, fillsUp := range []bool{true, false} {
			limiter := OpenLimiter(machine, "/", 1)
			for range Limit {
				if limiter.AdmitFlow(Search, UniqueFlow) == nil {
					admittedCount++
				}
				fileSystem.SetFull(fillsUp)
			}
			limiter.Close()
			fileSystem.SetFull(false)
		}
		if admittedCount != int(Search) {
			t.Errorf("full from the start %t: actual flows %d, expected %d", isFullFromStart, admittedCount, Search)
		}
	}
}
