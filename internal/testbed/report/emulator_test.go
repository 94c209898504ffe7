package report

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"pollen/internal/scenario"
)

func TestSummaryMergesEmulatorCountersAndRouterPeaks(t *testing.T) {
	s, err := scenario.Parse("test.toml", []byte("members = 4\ndeadline = '1h'\npack.size = '1MB'"),
		"nat.symmetric=0.25", `nat.routers=[{name="cone", share=0.75}]`)
	if err != nil {
		t.Fatal(err)
	}
	first := Measurements{Mode: ModeReal, Emulator: EmulatorCounters{Packets: 150, LostPackets: 2, OverloadDrops: 1}}
	second := Measurements{Emulator: EmulatorCounters{Packets: 50, OverloadDrops: 2}}
	for range 9 {
		first.Emulator.AddLateness(200 * time.Microsecond)
	}
	second.Emulator.AddLateness(5 * time.Millisecond)
	first.AddRouterEntries(map[int]int{1: 7, 2: 30, 3: 0, 4: 5})
	second.AddRouterEntries(map[int]int{1: 9, 2: 10})
	first.Merge(&second)
	summary := Summarize(s.Expand(), &first)
	expected := EmulatorFigures{Packets: 200, LossShare: 0.01, OverloadDrops: 3, LatenessMSP50: 0.256, LatenessMSP99: 8.192}
	if *summary.Emulator != expected {
		t.Errorf("actual %+v, expected %+v", *summary.Emulator, expected)
	}
	expectedRouters := []RouterFigures{{"symmetric", 9, 9, map[int]float64{1: 9}}, {"cone", 5, 30, map[int]float64{2: 30, 3: 0, 4: 5}}}
	if difference := cmp.Diff(expectedRouters, summary.Routers); difference != "" {
		t.Errorf("routers (-expected +actual):\n%s", difference)
	}
}
