package lab

import (
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestCPULoadOmitsCoresOutsideTheAffinityMask(t *testing.T) {
	var affinity unix.CPUSet
	affinity.Set(1)
	busySeconds, totalSeconds := sumCPUSeconds(map[int64]procfs.CPUStat{0: {Idle: 10}, 1: {Nice: 6, System: 3, Idle: 1}}, &affinity)
	if busySeconds != 9 || totalSeconds != 10 {
		t.Errorf("actual %v of %v s busy, expected 9 of 10", busySeconds, totalSeconds)
	}
}
