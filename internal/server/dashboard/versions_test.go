package dashboard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/wire"
)

func newRolloutFixture(t *testing.T) *fixture {
	t.Parallel()
	f := newFixture(t, 100)
	f.job.Catalog.SetRollout(&release.Rollout{Percent: 50, Offers: []release.Offer{{Build: &release.Build{Version: "2.0.0~rc1"}}}})
	return f
}

func TestSummaryCountsEachVersionAndItsFailures(t *testing.T) {
	f := newRolloutFixture(t)
	failed := wire.UpdateState{Platform: "linux-arm", Version: "2.0.0~rc1", Phase: wire.UpdateFailed, FailedVersion: "2.0.0~rc1", FailureCause: "exit status 2"}
	f.applyReport(firstSource, 1, true, wire.Report{ClientVersion: "2.0.0~rc1", Update: &wire.UpdateState{Version: "2.0.0~rc1", Phase: wire.UpdateCurrent}})
	f.applyReport(firstSource, 2, false, wire.Report{ClientVersion: "1.0.0", Update: &failed})
	f.applyReport(firstSource, 3, true, wire.Report{ClientVersion: "1.0.0", Update: &wire.UpdateState{Version: "2.0.0~rc1", Phase: wire.UpdateHalted}})
	f.applyReport(firstSource, 5, false, wire.Report{ClientVersion: "1.0.0", Update: &wire.UpdateState{Version: "1.0.0", Phase: wire.UpdateCurrent}})
	f.applyReport(firstSource, 4, false, wire.Report{ClientVersion: "1.0.0", State: wire.StateDownloading, Progress: 500})
	f.now = f.now.Add(time.Minute)
	query := wire.UpdateQuery{ClientVersion: "1.0.0", State: failed}
	f.ApplyPage(secondSource, &wire.StatusBatch{Time: f.now.Unix(), Updates: []wire.UpdateRow{{Member: 4, Query: query}, {Member: 1, Query: query, Age: time.Hour}}})
	summary := f.Summarize()
	expected := []VersionSummary{{"2.0.0~rc1", 1, 2, []StartFailure{{2, "linux-arm", "exit status 2"}, {4, "linux-arm", "exit status 2"}}}, {"1.0.0", 4, 0, nil}}
	if difference := cmp.Diff(expected, summary.Versions) + cmp.Diff(map[string]int{"current": 1, "failed": 2, "halted": 1}, summary.Rollout.PhaseCounts); difference != "" {
		t.Errorf("(-expected +actual):\n%s", difference)
	}
	if actual := summary.Histogram[histogramBinCount/2]; actual != 1 {
		t.Errorf("%d members are at 50%%, expected the one of another wire version", actual)
	}
	if !slices.ContainsFunc(summary.ServerAlerts, func(alert string) bool { return strings.Contains(alert, "halted the rollout of version 2.0.0~rc1") }) {
		t.Errorf("the alerts are %q, expected one about the halt", summary.ServerAlerts)
	}
	if metrics, expected := formatMetrics(summary, nil), `pollen_update_failures{version="2.0.0~rc1"} 2`; !strings.Contains(metrics, expected) {
		t.Errorf("the metrics lack %q:\n%s", expected, metrics)
	}
}

func TestInventedVersionsDoNotDisplaceTheOfferedOne(t *testing.T) {
	f := newRolloutFixture(t)
	for member := range identity.MemberID(50) {
		f.applyReport(firstSource, 1+member, true, wire.Report{ClientVersion: fmt.Sprint("1.", member), Update: &wire.UpdateState{FailedVersion: "3.0.0"}})
	}
	actual := f.Summarize().Versions
	if len(actual) != maxListedVersionCount || actual[0].Version != "2.0.0~rc1" || actual[1].FailureCount != 50 || len(actual[1].Failures) != maxListedFailureCount {
		t.Errorf("the versions are %+v, expected %d: the offered one, then one with 50 failures", actual, maxListedVersionCount)
	}
}
