package sim

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/testbed/report"
	"pollen/internal/testbed/scenario"
)

var audiences = map[string]string{
	"40": `members=40
deadline="130s"
pack={size="40MB",files=20,films=19}
origin={budget="4MB/s"}
links=[{upload="4Mbit/s",share=0.5},{upload="8Mbit/s",share=0.35},{upload="20Mbit/s",share=0.15}]`,
	"160": `members=160
deadline="130s"
pack={size="12MB",files=20,films=19}
origin={budget="1200kB/s"}
links=[{upload="1200kbit/s",share=0.5},{upload="2400kbit/s",share=0.35},{upload="6Mbit/s",share=0.15}]`,
	"spread": `members=100
deadline="400s"
pack={size="96MB",files=200,films=14}
origin={budget="20MB/s"}
network={round_trip="40ms"}
links=[{upload="5Mbit/s",share=0.15,spread=0.3},{upload="10Mbit/s",share=0.25,spread=0.3},{upload="20Mbit/s",share=0.35,spread=0.3},{upload="50Mbit/s",share=0.17,spread=0.3},{upload="200Mbit/s",share=0.08,spread=0.3}]`,
}

func TestExperiment(t *testing.T) {
	seedCount := max(int(readKnob("SEEDS")), 1)
	for _, name := range strings.Fields(os.Getenv("CASES")) {
		audience, trigger, _ := strings.Cut(name, ":")
		text := []byte(audiences[audience])
		if len(text) == 0 {
			text, _ = os.ReadFile("../../../scenarios/" + audience + ".toml")
		}
		var complete, stretch, copies, whole, extinct, last float64
		var stranded []int
		var group sync.WaitGroup
		var mutex sync.Mutex
		for seed := 1; seed <= seedCount; seed++ {
			group.Go(func() {
				overrides := append(strings.Fields(os.Getenv("SET")), fmt.Sprint("seed=", seed))
				parsed, err := scenario.Parse("x.toml", text, overrides...)
				if err != nil {
					t.Error(err)
					return
				}
				size := parsed.Pack.Size
				parsed.Pack.Size = scale(size, 1+knobParity)
				plan := parsed.Expand()
				s := newSwarm(plan, chooseStep(plan.Deadline()), superseed.DefaultMaxSessions)
				killAt := time.Duration(-1)
				for s.now+s.step <= plan.Deadline() && s.hasIncompleteHonestMember() {
					s.runStep()
					hasComplete := s.measureProgress().CompleteCount > 0
					switch {
					case killAt >= 0:
					case trigger == "first" && hasComplete:
						killAt = s.now
					case trigger == "later" && hasComplete:
						killAt = s.now + 10*time.Second
					case trigger == "copy" && !s.origins[0].superSeeder.IsSeeding():
						killAt = s.now + time.Second
					}
					if killAt >= 0 && s.now >= killAt && s.origins[0].isRunning {
						s.origins[0].stop()
					}
				}
				union := bitmap.New(s.pieceCount)
				for _, m := range s.active {
					union = union.Union(m.held)
				}
				measurements := s.collectMeasurements()
				summary := report.Summarize(plan, measurements)
				mutex.Lock()
				defer mutex.Unlock()
				n := float64(seedCount)
				if len(s.active) > 3 {
					extinct += float64(s.pieceCount-union.Count()) / n
				}
				var end time.Duration
				for _, o := range measurements.Outcomes {
					end = max(end, o.Completion)
				}
				last += end.Seconds() / n
				stranded = append(stranded, len(s.active))
				complete += float64(summary.CompleteShare) / n
				stretch += float64(summary.StretchP90) * (1 + knobParity) / n
				copies += float64(summary.OriginCopies) * (1 + knobParity) / n
				whole += float64(summary.WholeFileShareAt50) / n
			})
		}
		group.Wait()
		fmt.Printf("  %-14s complete %.4f p90 %.3f copies %.3f whole %.2f extinct %5.1f last %.0f stranded %v\n", name, complete, stretch, copies, whole, extinct, last, stranded)
	}
}

func scale[T ~int64](value T, factor float64) T { return T(float64(value) * factor) }
