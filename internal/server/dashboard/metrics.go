package dashboard

import (
	"fmt"
	"maps"
	"slices"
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
	writeFamily(t, name, help, label, values)
}

func writeFamily[Value int | int64](t *metricsText, name, help, label string, values map[string]Value) {
	t.addHeader(name, help)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		fmt.Fprintf(t, "pollen_%s{%s=%s} %d\n", name, label, quoteLabel(key), values[key])
	}
}

// quoteLabel uses only the three escapes that the format defines.
func quoteLabel(value string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`).Replace(strings.ToValidUTF8(value, "?")) + `"`
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func formatMetrics(summary *Summary, alerts []string) string {
	statuses := map[string]int{}
	for _, status := range []Status{
		StatusComplete, StatusProbablyComplete, StatusPreloaded, StatusRemoved, StatusTakenDown, StatusUnconfirmed, StatusPartial,
		StatusVerifying, StatusDownloading, StatusStalled, StatusOffline, StatusNotJoined, StatusRevoked,
	} {
		statuses[string(status)] = summary.StatusCounts[status]
	}
	var text metricsText
	text.addFamily("members", "Members by status.", "status", statuses)
	text.addFamily("members_at_risk", "Members that may miss the deadline, by cause.", "cause", summary.CauseCounts)
	text.addFamily("members_by_client", "Members that have joined, by the version of their program.", "version", summary.ClientCounts)
	text.addValue("members_online", "Members with a coordinator session.", int64(summary.OnlineCount))
	text.addValue("members_forecast", "Estimated completions at the deadline.", summary.ForecastCount)
	text.addValue("members_uneven_gain", "Completions that uneven swaps are yet to bring, or would if they were on.", summary.UnevenGainCount)
	text.addFamily("verdict", "The estimate against the target of 90%.", "verdict", map[string]int{string(summary.Verdict): 1})
	text.addFamily("members_at_deadline", "Members by outcome, once the deadline has passed.", "outcome", summary.countOutcomes())
	text.addValue("pack_bytes", "Size of the current pack.", summary.PackBytes)
	text.addValue("deadline_timestamp_seconds", "Deadline of the current pack.", summary.Deadline.Unix())
	text.addValue("live_viewers", "Members that watch the live stream.", int64(summary.Live.ViewerCount))
	text.addFamily("live_chunks", "Chunks that viewers reported, by outcome.", "outcome",
		map[string]int{"on time": int(summary.Live.OnTimeChunkCount), "missed": int(summary.Live.MissedChunkCount)})
	text.addFallbacks(summary)
	text.addVersions(summary)
	text.addAlerts(alerts)
	text.addServers(summary)
	return text.String()
}

func (t *metricsText) addAlerts(alerts []string) {
	values := map[string]int{}
	for _, alert := range alerts {
		values[alert] = 1
	}
	t.addValue("alerts", "Number of alerts on the dashboard, for all packs.", int64(len(alerts)))
	t.addFamily("alert", "Each of those alerts.", "text", values)
}

func (t *metricsText) addServers(summary *Summary) {
	t.addValue("budget_bytes_per_second", "Egress budget of all origins.", summary.BudgetRate)
	t.addValue("egress_bytes_total", "Bytes on the wire from all servers, across restarts.", summary.EgressBytes)
	t.addValue("egress_limit_bytes", "The signed egress total, or 0 without one.", summary.EgressLimit)
	t.addValue("egress_leased_bytes", "What the other servers may still send of the total.", summary.LeasedBytes)
	for _, role := range []string{"origin", "coordinator"} {
		up, ready, sessions, egress := map[string]int{}, map[string]int{}, map[string]int{}, map[string]int64{}
		for _, server := range summary.Servers {
			if address := server.Address; server.Role == role && server.State != ServerUnknown {
				up[address], ready[address] = countIf(server.State != ServerDown), countIf(server.State == ServerReady)
				sessions[address], egress[address] = server.MemberCount, server.EgressBytes
			}
		}
		t.addFamily(role+"_up", "Whether the "+role+" answers this server.", "address", up)
		t.addFamily(role+"_ready", "Whether the "+role+" is ready.", "address", ready)
		t.addFamily(role+"_members", "Sessions of each "+role+".", "address", sessions)
		writeFamily(t, role+"_egress_bytes_total", "Bytes on the wire from each "+role+"; a shared process counts as its origin.", "address", egress)
	}
}
