package presence

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/completion"
)

var midnight = time.Date(2030, 5, 1, 0, 0, 0, 0, time.UTC)

func atHour(hour float64) time.Time { return midnight.Add(time.Duration(hour * float64(time.Hour))) }

// buildHistory records each pair of hours as an online interval.
func buildHistory(hours ...float64) (history History) {
	for index := 0; index < len(hours); index += 2 {
		for now := atHour(hours[index]); !now.After(atHour(hours[index+1])); now = now.Add(time.Minute) {
			history.RecordOnline(0, now)
		}
	}
	return history
}

func TestSelectSlotsWrapsAroundTheDay(t *testing.T) {
	for first := int64(-SlotCount); first < 2*SlotCount; first++ {
		for count := range int64(SlotCount + 2) {
			var expected [2]uint64
			for slot := first; slot < first+count; slot++ {
				expected[slot&(SlotCount-1)/64] |= 1 << (slot & 63)
			}
			if actual := selectSlots(first, first+count); actual.Low != expected[0] || actual.High != expected[1] {
				t.Fatalf("%d slots from %d: actual %x, expected %x", count, first, actual, expected)
			}
		}
	}
}

func TestPredict(t *testing.T) {
	evenings, alwaysOn := buildHistory(18, 22, 42, 42), buildHistory(0, 42)
	swarm := Swarm{evenings.Days[0], alwaysOn.Days[0]}
	statedEvenings := completion.Schedule{{Start: atHour(-2), Duration: 20 * time.Hour, Period: completion.Day}}
	suspended := buildHistory(18, 22)
	suspended.EndObservation()
	suspended.RecordOnline(0, atHour(42))
	// The member is online at 18:00 on the second day, two days before the deadline.
	for name, test := range map[string]struct {
		model Model
		// The expected hours at the quantiles of 0.4 and 0.9.
		low, high [2]float64
	}{
		"nothing known":             {Model{}, [2]float64{24, 40}, [2]float64{46, 48}},
		"own evenings":              {Model{History: evenings}, [2]float64{7, 8}, [2]float64{7.5, 8.2}},
		"own past before the swarm": {Model{History: alwaysOn, Swarm: swarm[:1]}, [2]float64{46, 48}, [2]float64{47, 48}},
		"mixed swarm":               {Model{Swarm: swarm}, [2]float64{7, 8.2}, [2]float64{46, 48}},
		"similar members":           {Model{History: buildHistory(36, 42), Swarm: swarm}, [2]float64{46, 48}, [2]float64{47, 48}},
		"stated hours":              {Model{Stated: statedEvenings, StatedTrust: 1}, [2]float64{7, 8}, [2]float64{7.5, 8}},
		"disproved statement":       {Model{History: alwaysOn, Stated: statedEvenings, StatedTrust: 1}, [2]float64{46, 48}, [2]float64{47, 48}},
		"unobserved gap":            {Model{History: suspended}, [2]float64{24, 42}, [2]float64{46, 48}},
		"gap of several days":       {Model{History: buildHistory(-54, -50, 42, 42)}, [2]float64{24, 42}, [2]float64{46, 48}},
	} {
		outlook := test.model.Predict(atHour(42), atHour(90))
		for share, expected := range map[float64][2]float64{0.4: test.low, 0.9: test.high} {
			if actual := outlook.FindQuantile(share).Hours(); actual < expected[0] || actual > expected[1] {
				t.Errorf("%s: quantile %v is %.2f hours, expected %v", name, share, actual, expected)
			}
		}
	}
}

func TestOutlookBounds(t *testing.T) {
	model := Model{Day: Day(time.Hour)}
	if outlook := model.Predict(atHour(1), atHour(0)); outlook != (Outlook{}) {
		t.Errorf("after the deadline the outlook is %v, expected zeros", outlook)
	}
	outlook := model.Predict(atHour(0), atHour(3))
	if none, all := outlook.ComputeChance(3*time.Hour+1), outlook.ComputeChance(0); none != 0 || all != 1 {
		t.Errorf("the chances of more than the time left and of no time are %v and %v, expected 0 and 1", none, all)
	}
}

func BenchmarkPredict(b *testing.B) {
	model := Model{History: buildHistory(36, 42), Swarm: slices.Repeat(Swarm{buildHistory(18, 22, 42, 42).Days[0], buildHistory(0, 42).Days[0]}, MaxSwarmSize/2)}
	for b.Loop() {
		model.Predict(atHour(42), atHour(90))
	}
}
