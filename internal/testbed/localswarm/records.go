package localswarm

import (
	"path/filepath"
	"slices"

	"pollen/internal/platform/units"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
)

// TraceDirectory returns the directory that "pollen-lab audit" reads.
func (s *Swarm) TraceDirectory() string { return filepath.Join(s.directory, "trace") }

func (s *Swarm) getOriginTraceDirectory() string { return filepath.Join(s.TraceDirectory(), "origin") }

func (s *Swarm) recordServerBudget(flags []string) error {
	var budget units.Budget
	if index := slices.Index(flags, "--budget"); index >= 0 {
		if err := budget.Set(flags[index+1]); err != nil {
			return err
		}
	}
	s.serverBudgets = append(s.serverBudgets, budget)
	return nil
}

// computeHighestBudget returns the bytes per second that a server was allowed, by its --budget or else by the catalog.
func (s *Swarm) computeHighestBudget() (rate float64) {
	current := s.Operator.Catalog()
	if len(s.serverBudgets) == 0 || slices.Contains(s.serverBudgets, units.Budget{}) {
		rate = float64(current.Budget)
	}
	for _, budget := range s.serverBudgets {
		rate = max(rate, float64(budget.Rate(current.TotalPackSize())))
	}
	return rate
}

// Audit checks the traces and outputs of the members that have run against the
// promises. files is the source of the pack's last version. Call Close first.
func (s *Swarm) Audit(files []audit.File) (audit.Result, error) {
	run := audit.Run{Files: files, NamedPacks: s.NamedPacks, UnevenSwapsPercent: int(s.Operator.Catalog().DonorPercent)}
	run.Rescue = audit.RescueLimit{BytesPerSecond: s.computeHighestBudget() * float64(s.Operator.Catalog().GetMatchedRescuePercent()) / 100, Start: s.start}
	if header := s.Operator.Catalog().Manifest; header != nil {
		run.Deadline = header.Deadline
	}
	for _, member := range s.Members {
		if member.Process != nil {
			run.Members = append(run.Members, audit.Member{ID: member.ID, OutputDirectory: member.OutputDirectory, RemovesFiles: member.RemovesFiles})
		}
	}
	if err := audit.WriteRun(s.TraceDirectory(), run); err != nil {
		return audit.Result{}, err
	}
	result, err := audit.Check(s.TraceDirectory())
	result.CheckWholeRun()
	return result, err
}

// CountOriginBytes returns the egress that the server has traced.
func (s *Swarm) CountOriginBytes() (byteCount int64, err error) {
	err = trace.ReadDirectory(s.getOriginTraceDirectory(), func(event trace.Event) {
		if event.Kind == trace.OriginBytes {
			byteCount += int64(event.Length)
		}
	})
	return byteCount, err
}
