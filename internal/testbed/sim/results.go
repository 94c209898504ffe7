package sim

import (
	"fmt"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/report"
)

// roundingTolerance is the relative error allowed in a sum of rates.
const roundingTolerance = 1e-9

// counters holds the totals that become report.Measurements.Details.
type counters struct {
	connections                             int
	portSearches                            int
	originHandshakes                        int
	halfDoneSwaps                           int
	seeds                                   int
	lostPieces                              int
	unevenIntroductions, unevenControlBytes int
	// memberSteps counts the active members of every step, and partnerSteps their partners.
	memberSteps, partnerSteps int
	grants                    [superseed.GrantReasonCount]int
}

// Progress is a snapshot of a run.
type Progress struct {
	Time                       time.Duration
	ActiveCount, CompleteCount int
	// Utilization of the uplink and PartnerCount are means over the active members.
	Utilization, PartnerCount float64
	OriginCopies              float64
	// ListStatusRows returns what the coordinators would tell the dashboard. It is valid during OnProgress.
	ListStatusRows func() []wire.StatusRow
}

// String formats the snapshot as one line.
func (p Progress) String() string {
	return fmt.Sprintf("%10v  %6d active  %6d complete  uplinks %3.0f%%  %4.1f partners  %.3f origin copies",
		p.Time.Round(time.Second), p.ActiveCount, p.CompleteCount, 100*p.Utilization, p.PartnerCount, p.OriginCopies)
}

func (s *swarm) measureProgress() Progress {
	progress := Progress{ListStatusRows: s.listStatusRows, Time: s.now, ActiveCount: len(s.active), OriginCopies: float64(s.measurements.OriginBytes) / float64(s.parameters.PackSize)}
	for index := range s.members {
		if s.members[index].isComplete {
			progress.CompleteCount++
		}
	}
	for _, m := range s.active {
		progress.Utilization += m.stepBytes / s.step.Seconds() / m.capacity / float64(len(s.active))
		progress.PartnerCount += float64(len(m.links)) / float64(len(s.active))
	}
	return progress
}

func (s *swarm) listStatusRows() (rows []wire.StatusRow) {
	for index := range s.members {
		m := &s.members[index]
		row := wire.StatusRow{Member: m.plan.ID(), Online: m.isOnline(), Reachability: m.route.Reachability, Report: wire.Report{
			State: wire.StateDownloading, Progress: uint16(m.countHeld() * wire.FullProgress / s.pieceCount),
			UploadRate: int64(m.plan.Upload * m.behavior.rateFactor), DownloadRate: int64(m.meanRate), SwapRate: int64(m.client.progress.SwapRate.BytesPerSecond),
		}}
		if m.isComplete {
			row.Report.State, row.Report.Progress = wire.StateComplete, wire.FullProgress
		}
		if m.plan.Arrival < s.now {
			rows = append(rows, row)
		}
	}
	return rows
}

func (s *swarm) recordUploads() {
	var totalBytes float64
	for _, m := range s.active {
		totalBytes += m.stepBytes
		s.counters.memberSteps++
		s.counters.partnerSteps += len(m.links)
		if limit := m.capacity * s.step.Seconds(); m.stepBytes > limit*(1+roundingTolerance) {
			s.measurements.AddViolation(fmt.Sprintf("%v sent %.0f bytes in the step at %v, over its link's %.0f", m.plan.Node(), m.stepBytes, s.now, limit))
		}
	}
	s.measurements.AddUpload(s.now, s.plan.Deadline(), int64(totalBytes/payloadShare))
}

// checkPieceBalance fails if m received a piece that it held, or holds one that it never received.
func (s *swarm) checkPieceBalance(m *member) {
	if expected := m.swappedCount + m.grantedCount - m.lostCount; m.countHeld() != expected {
		s.measurements.AddViolation(fmt.Sprintf("%v holds %d pieces at %v, expected %d", m.plan.Node(), m.countHeld(), s.now, expected))
	}
}

func (s *swarm) collectMeasurements() *report.Measurements {
	result, refusedFlowCount := &s.measurements, 0
	for index := range s.members {
		m := &s.members[index]
		refusedFlowCount += m.refusedFlowCount
		if !m.isComplete {
			s.checkPieceBalance(m)
		}
		result.Outcomes = append(result.Outcomes, report.Outcome{
			Member: index, Complete: m.isComplete, Completion: m.completion, Progress: float64(m.countHeld()) / float64(s.pieceCount),
			WholeFileShares: m.wholeFileShares, HasOrderedFiles: s.hasOrderedFiles(m), Timing: m.timing,
			PeerBytes: int64(m.swappedCount) * int64(s.parameters.PieceSize), OriginBytes: int64(m.grantedCount) * int64(s.parameters.PieceSize),
		})
	}
	result.AddDetail("step_seconds", s.step.Seconds())
	result.AddDetail("partners_per_member", 2*float64(s.counters.connections)/float64(len(s.members)))
	result.AddDetail("mean_partners", float64(s.counters.partnerSteps)/float64(max(s.counters.memberSteps, 1)))
	result.AddDetail("origin_handshakes_per_member", float64(s.counters.originHandshakes)/float64(len(s.members)))
	result.AddDetail("port_searches_per_member", float64(s.counters.portSearches)/float64(len(s.members)))
	result.AddDetail("refused_flows_per_member", float64(refusedFlowCount)/float64(len(s.members)))
	result.AddDetail("half_done_swaps", float64(s.counters.halfDoneSwaps))
	result.AddDetail("pieces_dealt_again", float64(s.counters.lostPieces))
	for reason, name := range map[superseed.GrantReason]string{
		superseed.GrantBootstrap: "first_piece_copies", superseed.GrantSeeding: "seeding_copies",
		superseed.GrantRescue: "rescue_copies", superseed.GrantAssist: "assist_copies", superseed.GrantMatched: "matched_copies",
	} {
		result.AddDetail(name, float64(s.counters.grants[reason])/float64(s.pieceCount))
	}
	result.AddDetail("first_copy_seconds", s.coordinatorBudget.firstCopyTime.Seconds())
	result.AddDetail("coordinator_bytes_per_member", float64(result.CoordinatorBytes)/float64(len(s.members)))
	if s.plan.Scenario.UnevenSwapsPercent > 0 {
		s.addUnevenDetails(result)
	}
	s.addEntryDetails(result)
	s.addLiarDetails(result)
	return result
}
