package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// Print writes the summary as a table for people or, with asJSON, as one line
// of JSON.
func (s *Summary) Print(output io.Writer, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(output).Encode(s)
	}
	var text bytes.Buffer
	fmt.Fprintf(&text, "%s (%s, seed %d, %d members)\n\n", s.Scenario, s.Mode, s.Seed, s.Members)
	all := Group{Name: "all honest", Members: s.HonestMembers, PackFigures: s.PackFigures, LiveFigures: s.LiveFigures}
	groups := slices.Concat([]Group{all}, s.Classes, s.NATTypes, s.Behaviors)
	if s.PackFigures != nil {
		formatPackTable(&text, groups)
	}
	if s.LiveFigures != nil {
		formatLiveTable(&text, groups)
	}
	if s.Timing != nil {
		s.Timing.formatTables(&text)
	}
	s.formatTotals(&text)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := text.WriteTo(table); err != nil {
		return err
	}
	return table.Flush()
}

func formatPackTable(text *bytes.Buffer, groups []Group) {
	text.WriteString("pack\tmembers\tcomplete\tof feasible\tstretch p50/p90/p99\tseconds p50/p90/p99\tfrom peers\tfrom origin\n")
	for _, g := range groups {
		fmt.Fprintf(text, "%s\t%d\t%.2f%%\t%.2f%%\t%.3f / %.3f / %.3f\t%.1f / %.1f / %.1f\t%.3f\t%.4f\n",
			g.Name, g.Members, 100*g.CompleteShare, 100*g.FeasibleCompleteShare, g.StretchP50, g.StretchP90, g.StretchP99,
			g.CompletionSecondsP50, g.CompletionSecondsP90, g.CompletionSecondsP99, g.FromPeersMean, g.FromOriginMean)
	}
	text.WriteString("\n")
}

func formatLiveTable(text *bytes.Buffer, groups []Group) {
	text.WriteString("live\tviewers\tcapable\ton time (capable)\ton time (all)\tplayed late\tstartup p90\tdelay p50\tbest quality\n")
	for _, g := range groups {
		fmt.Fprintf(text, "%s\t%d\t%d\t%.3f%%\t%.3f%%\t%d\t%.1f s\t%.1f s\t%.1f%%\n",
			g.Name, g.Viewers, g.CapableViewers, 100*g.OnTimeShare, 100*g.OnTimeShareAll, g.LatePlayedCount, g.StartupSecondsP90, g.DelaySecondsP50, 100*g.TopRenditionShare)
	}
	text.WriteString("\n")
}

func (s *Summary) formatTotals(text *bytes.Buffer) {
	fmt.Fprintf(text, "origin copies\t%.3f\ncoordinator copies\t%.4f\n", s.OriginCopies, s.CoordinatorCopies)
	if s.PackFigures != nil {
		fmt.Fprintf(text, "in whole files at 50%% / 80%%\t%.1f%% / %.1f%%\n", 100*s.WholeFileShareAt50, 100*s.WholeFileShareAt80)
		s.formatFallbacks(text)
	}
	if s.MaxPairImbalance.IsFinite() {
		fmt.Fprintf(text, "max pair imbalance\t%.0f\n", s.MaxPairImbalance)
	}
	if s.CostFigures != nil {
		fmt.Fprintf(text, "peer CPU s/GB\t%.2f\npeer PSS MB p50/p99\t%.1f / %.1f\npeer anonymous MB p50/p99\t%.1f / %.1f\n",
			s.CPUSecondsPerGB, s.PeerPSSMBP50, s.PeerPSSMBP99, s.PeerAnonymousMBP50, s.PeerAnonymousMBP99)
		fmt.Fprintf(text, "CPU of %d machines mean/peak p50/peak max\t%.0f%% / %.0f%% / %.0f%%\n",
			s.Machines, 100*s.MachineCPUMean, 100*s.MachineCPUPeakP50, 100*s.MachineCPUPeakMax)
	}
	if e := s.Emulator; e != nil {
		fmt.Fprintf(text, "emulator packets/lost/overload drops\t%d / %.3f%% / %d\nemulator lateness ms p50/p99\t< %.3g / < %.3g\n",
			e.Packets, 100*e.LossShare, e.OverloadDrops, e.LatenessMSP50, e.LatenessMSP99)
	}
	for _, routers := range s.Routers {
		fmt.Fprintf(text, "peak router entries p50/max, %s\t%.0f / %.0f\n", routers.Name, routers.PeakEntriesP50, routers.PeakEntriesMax)
	}
	for _, name := range slices.Sorted(maps.Keys(s.Details)) {
		fmt.Fprintf(text, "%s\t%.6g\n", name, s.Details[name])
	}
	fmt.Fprintf(text, "violations\t%d\n", s.ViolationCount)
	for _, violation := range s.Violations {
		fmt.Fprintf(text, "  %s\n", violation)
	}
}
