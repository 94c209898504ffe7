// Package report turns the measurements of a real or simulated run into the
// summary that pollen-lab prints. Both kinds of run use the definitions here,
// so their figures are comparable.
//
// Measurements of disjoint sets of members can be merged in any order, which
// is how the machines of a distributed run are combined.
package report

import (
	"time"

	"pollen/internal/scenario"
)

// Mode says how measurements were obtained.
type Mode string

// The modes.
const (
	ModeReal      Mode = "real"
	ModeSimulated Mode = "simulated"
)

const (
	// ThroughputIntervalCount is the number of equal intervals into which the
	// time before the deadline is divided.
	ThroughputIntervalCount = 60
	// MaxViolationExamples limits Measurements.Violations.
	MaxViolationExamples = 20
)

// Outcome is what happened to one member.
type Outcome struct {
	// Member is an index into Plan.Members.
	Member int `json:"member"`
	// Complete means that the member held the verified pack at Completion,
	// which is measured from the start of the run.
	Complete   bool          `json:"complete,omitzero"`
	Completion time.Duration `json:"completion,omitzero"`
	// KeyTime is when the member first had the key of the embargo, or zero.
	KeyTime time.Duration `json:"key_time,omitempty"`
	// Progress is the share of the pack that an incomplete member holds.
	Progress        float64         `json:"progress,omitzero"`
	WholeFileShares WholeFileShares `json:"whole_file_shares,omitempty"`
	// HasEdition and HasOrderedFiles are what an incomplete member held at the deadline: each file of the
	// smaller edition or its original, and each file of the operator's order.
	HasEdition      bool `json:"has_edition,omitzero"`
	HasOrderedFiles bool `json:"has_ordered_files,omitzero"`
	// EditionBytes is the payload received for the edition.
	EditionBytes int64 `json:"edition_bytes,omitzero"`
	// PeerBytes and OriginBytes are the payload received from each source.
	PeerBytes   int64 `json:"peer_bytes,omitzero"`
	OriginBytes int64 `json:"origin_bytes,omitzero"`
	// Interruptions is downtime that the plan did not contain, such as a power
	// loss of the member's machine.
	Interruptions []scenario.Interval `json:"interruptions,omitempty"`
	Playback      Playback            `json:"playback,omitzero"`
	Viewing       Viewing             `json:"viewing,omitzero"`
	Usage         Usage               `json:"usage,omitzero"`
	Timing        Timing              `json:"timing,omitzero"`
}

// Usage is the cost of a real node: total CPU time and peak memory.
type Usage struct {
	CPU            time.Duration `json:"cpu,omitzero"`
	PSSBytes       int64         `json:"pss,omitzero"`
	AnonymousBytes int64         `json:"anonymous,omitzero"`
	// RunQueueTime is how long its threads together waited for a core, until each process's last sample.
	RunQueueTime time.Duration `json:"run_queue,omitzero"`
}

// Measurements is the raw result of a run or of one machine's part of it.
type Measurements struct {
	Mode Mode `json:"mode"`
	// Outcomes is in any order. A member without one counts as incomplete.
	Outcomes []Outcome `json:"outcomes"`
	// OriginBytes and CoordinatorBytes are egress on the wire.
	OriginBytes      int64 `json:"origin_bytes"`
	CoordinatorBytes int64 `json:"coordinator_bytes"`
	MaxPairImbalance int   `json:"max_pair_imbalance"`
	ViolationCount   int   `json:"violation_count"`
	// Violations describes the first MaxViolationExamples violations.
	Violations []string `json:"violations,omitempty"`
	// UploadBytes is what all members sent in each interval of the run.
	UploadBytes [ThroughputIntervalCount]int64 `json:"upload_bytes"`
	// Timeline and Latencies cover the honest members of a pack.
	Timeline  Timeline  `json:"timeline,omitempty"`
	Latencies Latencies `json:"latencies,omitempty"`
	// Machines is empty for a simulation.
	Machines []MachineLoad    `json:"machines,omitempty"`
	Emulator EmulatorCounters `json:"emulator,omitzero"`
	// PeakRouterEntries has the highest entry count of each router, by its number.
	PeakRouterEntries map[int]int `json:"peak_router_entries,omitempty"`
	// Details holds additional figures, which the summary prints unchanged.
	// Merging adds figures with the same name.
	Details map[string]float64 `json:"details,omitempty"`
}

// IndexOutcomes returns one outcome per member, indexed like Plan.Members.
func (m *Measurements) IndexOutcomes(memberCount int) []Outcome {
	outcomes := make([]Outcome, memberCount)
	for index := range outcomes {
		outcomes[index].Member = index
	}
	for _, outcome := range m.Outcomes {
		outcomes[outcome.Member] = outcome
	}
	return outcomes
}

// AddUpload records that members sent byteCount bytes at the instant.
func (m *Measurements) AddUpload(instant, deadline time.Duration, byteCount int64) {
	index := int(float64(instant) / float64(deadline) * ThroughputIntervalCount)
	m.UploadBytes[min(max(index, 0), ThroughputIntervalCount-1)] += byteCount
}

// AddViolation records one broken promise.
func (m *Measurements) AddViolation(description string) {
	m.Merge(&Measurements{ViolationCount: 1, Violations: []string{description}})
}

// AddDetail adds value to the figure with the name.
func (m *Measurements) AddDetail(name string, value float64) {
	if m.Details == nil {
		m.Details = make(map[string]float64)
	}
	m.Details[name] += value
}

// Merge adds the measurements of other nodes of the same run.
func (m *Measurements) Merge(other *Measurements) {
	m.Outcomes = append(m.Outcomes, other.Outcomes...)
	m.Machines = append(m.Machines, other.Machines...)
	m.Emulator.Merge(&other.Emulator)
	m.Timeline.Merge(other.Timeline)
	m.Latencies.Merge(other.Latencies)
	m.AddRouterEntries(other.PeakRouterEntries)
	m.OriginBytes += other.OriginBytes
	m.CoordinatorBytes += other.CoordinatorBytes
	m.MaxPairImbalance = max(m.MaxPairImbalance, other.MaxPairImbalance)
	m.ViolationCount += other.ViolationCount
	m.Violations = append(m.Violations, other.Violations...)
	m.Violations = m.Violations[:min(len(m.Violations), MaxViolationExamples)]
	for index, byteCount := range other.UploadBytes {
		m.UploadBytes[index] += byteCount
	}
	for name, value := range other.Details {
		m.AddDetail(name, value)
	}
}
