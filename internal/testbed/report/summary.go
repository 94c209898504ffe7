package report

import (
	"math"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/scenario"
)

// Summary is the result of a run. Its embedded figures, Classes and NATTypes
// cover honest members only.
type Summary struct {
	Scenario      string `json:"scenario"`
	Mode          Mode   `json:"mode"`
	Seed          uint64 `json:"seed"`
	Members       int    `json:"members"`
	HonestMembers int    `json:"honest_members"`
	*PackFigures
	*LiveFigures
	// A copy is the pack plus the whole stream, whichever the scenario has.
	OriginCopies      statistics.Figure `json:"origin_copies"`
	CoordinatorCopies statistics.Figure `json:"coordinator_copies"`
	// MaxPairImbalance is NaN for a simulated pack, whose model has no pair balance.
	MaxPairImbalance statistics.Figure `json:"max_pair_imbalance"`
	ViolationCount   int               `json:"violation_count"`
	Violations       []string          `json:"violations,omitempty"`
	*CostFigures
	*LoadFigures
	Emulator   *EmulatorFigures             `json:"emulator,omitempty"`
	Routers    []RouterFigures              `json:"routers,omitempty"`
	Details    map[string]statistics.Figure `json:"details,omitempty"`
	Classes    []Group                      `json:"classes"`
	NATTypes   []Group                      `json:"nat_types,omitempty"`
	Behaviors  []Group                      `json:"behaviors,omitempty"`
	Throughput Throughput                   `json:"throughput"`
	Timing     *TimingFigures               `json:"timing,omitempty"`
}

// CostFigures summarizes the resource usage of honest members in a real run.
// MB and GB are decimal.
type CostFigures struct {
	// CPUSecondsPerGB is per GB of payload received.
	CPUSecondsPerGB    statistics.Figure `json:"cpu_seconds_per_gb"`
	PeerPSSMBP50       statistics.Figure `json:"peer_pss_mb_p50"`
	PeerPSSMBP99       statistics.Figure `json:"peer_pss_mb_p99"`
	PeerAnonymousMBP50 statistics.Figure `json:"peer_anonymous_mb_p50"`
	PeerAnonymousMBP99 statistics.Figure `json:"peer_anonymous_mb_p99"`
}

// Throughput is the upload rate of all members together over time.
type Throughput struct {
	IntervalSeconds statistics.Figure   `json:"interval_seconds"`
	MBPerSecond     []statistics.Figure `json:"mb_per_second"`
}

// Summarize computes the summary of measurements taken on plan.
func Summarize(plan *scenario.Plan, measurements *Measurements) *Summary {
	outcomes := measurements.IndexOutcomes(len(plan.Members))
	honest := summarizeGroup("", plan, outcomes, isHonest)
	copySize := computeCopySize(plan.Scenario)
	summary := &Summary{
		Scenario: plan.Scenario.Name, Mode: measurements.Mode, Seed: plan.Scenario.Seed,
		Members: len(plan.Members), HonestMembers: honest.Members,
		PackFigures: honest.PackFigures, LiveFigures: honest.LiveFigures,
		OriginCopies:      computeRatio(float64(measurements.OriginBytes), copySize),
		CoordinatorCopies: computeRatio(float64(measurements.CoordinatorBytes), copySize),
		MaxPairImbalance:  statistics.Figure(measurements.MaxPairImbalance),
		ViolationCount:    measurements.ViolationCount,
		Violations:        measurements.Violations,
		Details:           make(map[string]statistics.Figure),
		Throughput:        summarizeThroughput(plan, measurements),
		Timing:            summarizeTiming(plan, measurements, outcomes),
	}
	for name, value := range measurements.Details {
		summary.Details[name] = statistics.Figure(value)
	}
	if scale := plan.Scenario.NAT.EntryRateScale; scale > 1 {
		summary.Details["entry_rate_scale"] = statistics.Figure(scale)
	}
	if measurements.Mode == ModeReal {
		summary.CostFigures = summarizeCost(plan, outcomes)
		summary.LoadFigures = summarizeLoad(measurements.Machines)
		summary.Emulator = summarizeEmulator(&measurements.Emulator)
		summary.Routers = summarizeRouters(plan, measurements.PeakRouterEntries)
	} else if !plan.Scenario.HasLive() {
		summary.MaxPairImbalance = statistics.Figure(math.NaN())
	}
	summary.addGroups(plan, outcomes)
	return summary
}

func (s *Summary) addGroups(plan *scenario.Plan, outcomes []Outcome) {
	addGroup := func(groups *[]Group, name string, include func(*scenario.Member) bool) {
		if group := summarizeGroup(name, plan, outcomes, include); group.Members > 0 {
			*groups = append(*groups, group)
		}
	}
	for class, link := range plan.Scenario.Links {
		addGroup(&s.Classes, link.Name, func(m *scenario.Member) bool { return isHonest(m) && m.Class == class })
	}
	if plan.Scenario.HasNAT() {
		addGroup(&s.NATTypes, scenario.NATNone.String(), func(m *scenario.Member) bool { return isHonest(m) && m.Router == 0 })
	}
	for index, class := range plan.Scenario.NAT.ListClasses() {
		addGroup(&s.NATTypes, class.Name, func(m *scenario.Member) bool { return isHonest(m) && m.Router != 0 && m.RouterClass == index })
	}
	for _, behavior := range scenario.Misbehaviors() {
		addGroup(&s.Behaviors, string(behavior), func(m *scenario.Member) bool { return m.Behavior == behavior })
	}
}

func isHonest(member *scenario.Member) bool { return member.Behavior == scenario.Honest }

func computeCopySize(s *scenario.Scenario) float64 {
	var liveRate int64
	for _, rate := range s.Live.ListRates() {
		liveRate += rate
	}
	return float64(s.Pack.Size) + float64(liveRate)*time.Duration(s.Live.PreRoll+s.Live.Duration).Seconds()
}

func summarizeThroughput(plan *scenario.Plan, measurements *Measurements) Throughput {
	interval := plan.Deadline().Seconds() / ThroughputIntervalCount
	throughput := Throughput{IntervalSeconds: statistics.Figure(interval)}
	for _, byteCount := range measurements.UploadBytes {
		throughput.MBPerSecond = append(throughput.MBPerSecond, computeRatio(float64(byteCount)/1e6, interval))
	}
	return throughput
}

func summarizeCost(plan *scenario.Plan, outcomes []Outcome) *CostFigures {
	var cpuSeconds, receivedGB float64
	var pss, anonymous []float64
	for index, outcome := range outcomes {
		if !isHonest(&plan.Members[index]) {
			continue
		}
		cpuSeconds += outcome.Usage.CPU.Seconds()
		receivedGB += float64(outcome.PeerBytes+outcome.OriginBytes) / 1e9
		if outcome.Usage.PSSBytes > 0 {
			pss = append(pss, float64(outcome.Usage.PSSBytes)/1e6)
			anonymous = append(anonymous, float64(outcome.Usage.AnonymousBytes)/1e6)
		}
	}
	return &CostFigures{
		CPUSecondsPerGB:    computeRatio(cpuSeconds, receivedGB),
		PeerPSSMBP50:       statistics.Percentile(pss, 50),
		PeerPSSMBP99:       statistics.Percentile(pss, 99),
		PeerAnonymousMBP50: statistics.Percentile(anonymous, 50),
		PeerAnonymousMBP99: statistics.Percentile(anonymous, 99),
	}
}

func computeRatio[T int | int64 | float64](numerator, denominator T) statistics.Figure {
	return statistics.Figure(float64(numerator) / float64(denominator))
}
