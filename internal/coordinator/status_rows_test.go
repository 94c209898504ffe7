package coordinator

import (
	"testing"
	"time"

	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

func TestRowRepeatsNoReceiptThatItsReaderHas(t *testing.T) {
	d, revision := newDirectory(match.Config{}, nil), uint64(0)
	row := wire.StatusRow{Member: 1, Online: true}
	row.Report.Periods = []wire.Period{{ID: 1}, {ID: 2, Content: 7}, {ID: 3, Pack: 5}}
	for index, step := range []struct {
		change   func()
		expected int
	}{
		{func() {}, 3},
		{func() { row.Report.Progress += statusProgressStep }, 1},
		{func() { row.Report.Periods = append(row.Report.Periods, wire.Period{ID: 4, Pack: 5, Content: 8}) }, 4},
		{func() { row.Report.OnTimeChunkCount++ }, 0},
		{func() { row.Online = false }, 4},
	} {
		step.change()
		d.statusTable.putRow(row, time.Now(), false)
		if actual := d.takeStatusRows(&revision); len(actual) != 1 || len(actual[0].Report.Periods) != step.expected {
			t.Errorf("step %d: actual rows %+v, expected one with %d periods", index, actual, step.expected)
		}
		if actual := d.takeStatusRows(new(uint64)); len(actual[0].Report.Periods) != len(row.Report.Periods) {
			t.Errorf("step %d: a new reader gets %+v, expected every period", index, actual)
		}
	}
}

// The reader is not linked while the member finishes, and then returns with an older disk.
func TestReaderGetsACompletionThatItsMemberHasForgotten(t *testing.T) {
	d := newDirectory(match.Config{}, nil)
	for generation, period := range []wire.Period{{ID: 1}, {ID: 2, Content: 7}, {ID: 2, Content: 7}, {ID: 3}} {
		d.statusTable.putRow(wire.StatusRow{Member: 1, Online: true, Report: wire.Report{Generation: uint64(generation), Periods: []wire.Period{period}}}, time.Now(), true)
	}
	if actual := d.takeStatusRows(new(uint64)); len(actual) != 2 || actual[0].Online || actual[0].Report.Periods[0].ID != 2 || actual[1].Report.Periods[0].ID != 3 {
		t.Errorf("actual rows %+v, expected the completion and then the newest", actual)
	}
}
