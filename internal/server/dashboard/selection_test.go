package dashboard

import (
	"testing"

	"pollen/internal/protocol/wire"
)

func TestMemberThatLacksFilesIsNotCompleteButKeepsItsCompletion(t *testing.T) {
	f := newFixture(t, 3)
	removed := wire.Report{State: wire.StatePartial, Progress: 600, WasComplete: true, SkipsFiles: true}
	f.applyReport(firstSource, 1, false, buildReport(wire.FullProgress, 0))
	f.applyReport(firstSource, 1, false, removed)
	f.applyReport(firstSource, 2, true, removed)
	f.applyReport(firstSource, 2, true, wire.Report{State: wire.StateStarting})
	f.applyReport(firstSource, 3, false, wire.Report{State: wire.StatePartial, Progress: wire.FullProgress})
	if err := f.Save(); err != nil {
		t.Fatal(err)
	}
	f.openDashboard(t, f.config.StatePath)
	f.expectStatusCounts(t, map[Status]int{StatusRemoved: 2, StatusPartial: 1})
	for member, record := range iterateRecords(f.records) {
		if finishTime := record.Periods.findList(0).findFinishTime(testContent, f.job.Deadline.Unix()); (finishTime != 0) != (member != 3) {
			t.Errorf("member %d has finish time %d", member, finishTime)
		}
	}
}
