package dashboard

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// metricsText builds the Prometheus text format. The client library is not
// used because every member's process would pay for its initialization
// (journal/dashboard.md).
type metricsText struct{ strings.Builder }

func (t *metricsText) addHeader(name, help string) {
	metricType := "gauge"
	if strings.HasSuffix(name, "_total") {
		metricType = "counter"
	}
	fmt.Fprintf(t, "# HELP pollen_%s %s\n# TYPE pollen_%[1]s %[3]s\n", name, help, metricType)
}

func (t *metricsText) addValue(name, help string, value int64) {
	t.addHeader(name, help)
	fmt.Fprintf(t, "pollen_%s %d\n", name, value)
}

func (t *metricsText) addFamily(name, help, label string, values map[string]int) {
	t.addHeader(name, help)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		fmt.Fprintf(t, "pollen_%s{%s=%s} %d\n", name, label, strconv.Quote(key), values[key])
	}
}

func formatMetrics(summary *Summary) string {
	statuses, linked, sessions, egress := map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}
	for _, status := range []Status{
		StatusComplete, StatusProbablyComplete, StatusRemoved, StatusPartial,
		StatusVerifying, StatusDownloading, StatusStalled, StatusOffline, StatusNotJoined,
	} {
		statuses[string(status)] = summary.StatusCounts[status]
	}
	for _, coordinator := range summary.Coordinators {
		address := coordinator.Address
		linked[address], sessions[address], egress[address] = 0, coordinator.MemberCount, int(coordinator.EgressBytes)
		if coordinator.Linked {
			linked[address] = 1
		}
	}
	var text metricsText
	text.addFamily("members", "Members by status.", "status", statuses)
	text.addFamily("members_at_risk", "Members that are stalled or too slow, by cause.", "cause", summary.CauseCounts)
	text.addValue("members_online", "Members with a coordinator session.", int64(summary.OnlineCount))
	text.addValue("members_forecast", "Estimated completions at the deadline.", summary.ForecastCount)
	text.addValue("pack_bytes", "Size of the current pack.", summary.PackBytes)
	text.addValue("deadline_timestamp_seconds", "Deadline of the current pack.", summary.Deadline.Unix())
	text.addValue("budget_bytes_per_second", "Egress budget of this server.", summary.BudgetRate)
	text.addValue("egress_bytes_total", "Bytes on the wire from this server, across restarts.", summary.EgressBytes)
	text.addValue("live_viewers", "Members that watch the live stream.", int64(summary.Live.ViewerCount))
	text.addFamily("live_chunks", "Chunks that viewers reported, by outcome.", "outcome",
		map[string]int{"on time": int(summary.Live.OnTimeChunkCount), "missed": int(summary.Live.MissedChunkCount)})
	text.addFamily("coordinator_up", "Whether the coordinator reports to this server.", "address", linked)
	text.addFamily("coordinator_members", "Sessions of each coordinator.", "address", sessions)
	text.addFamily("coordinator_egress_bytes_total", "TCP payload that each coordinator has sent.", "address", egress)
	return text.String()
}
