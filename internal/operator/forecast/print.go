package forecast

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"
	"time"

	"pollen/internal/platform/units"
)

// Print writes the forecast of release for a terminal.
func (f *Forecast) Print(output io.Writer, release Release) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(release.earlierPacks) > 0 {
		fmt.Fprint(table, "\nAfter the packs above:\n")
	}
	if f.Pack != "" {
		fmt.Fprintf(table, "Pack %q: ", f.Pack)
	}
	fmt.Fprintf(table, "%v to %d members in %s, with a budget of %v/s.\n",
		units.Size(release.PackSize), release.MemberCount, formatSeconds(release.Deadline.Seconds()), units.Size(release.BudgetRate))
	if len(f.Assumptions) > 0 && len(release.earlierPacks) == 0 {
		for _, assumption := range f.Assumptions {
			fmt.Fprintf(table, "Assuming %s.\n", assumption)
		}
		if f.Assumptions[0] == HouseholdsAssumption {
			fmt.Fprint(table, "Describe your own members in "+AudienceFileName+" in the operator's directory, or in a file for --audience.\n")
		}
		fmt.Fprint(table, "\n")
	}
	fmt.Fprintf(table, "%.1f%% can finish. A member that is always online needs %v of upload.\n", 100*f.CompleteShare, f.RequiredUpload)
	fmt.Fprintf(table, "The origin sends %.2f copies; with control traffic the egress is %v", f.OriginCopies, f.EgressBytes)
	if release.CostPerGB > 0 {
		fmt.Fprintf(table, " and costs %.2f", f.Cost)
	}
	if f.ExceedsTotal {
		fmt.Fprintf(table, ".\nThat takes the egress above the total of %v in pollen.toml, at which the servers stop. These figures need a higher total", units.Size(release.EgressLimit))
		if release.SpentEgress > 0 {
			fmt.Fprintf(table, ", since %v of it is sent already or for the packs above", units.Size(release.SpentEgress))
		}
	}
	f.printMatchedRescue(table, release)
	fmt.Fprint(table, ".\n\nuplink\tmembers\tfinish\thalf by\t90% by\n")
	printGroup(table, "all", f.Group)
	for _, class := range f.Classes {
		printGroup(table, class.Name, class)
	}
	f.printRemedies(table, release)
	return table.Flush()
}

// PrintSummary writes the share that can finish, and any remedies.
func (f *Forecast) PrintSummary(output io.Writer, release Release) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Forecast: %.1f%% of %d members can finish", math.Floor(1000*float64(f.CompleteShare)+1e-6)/10, release.MemberCount)
	if f.CompleteShare < TargetShare {
		fmt.Fprintf(table, ", which misses the target of %.0f%%", 100*TargetShare)
	}
	fmt.Fprint(table, ".\n")
	for _, assumption := range f.Assumptions {
		fmt.Fprintf(table, "That assumes %s.\n", assumption)
	}
	f.printRemedies(table, release)
	return table.Flush()
}

func (f *Forecast) printRemedies(table io.Writer, release Release) {
	f.Edition.print(table)
	if len(f.Remedies) > 0 {
		fmt.Fprint(table, "\nchange\tfinish\tegress\tcost\n")
	}
	for _, remedy := range f.Remedies {
		cost := "set cost_per_gb"
		if release.CostPerGB > 0 {
			cost = fmt.Sprintf("%.2f (%+.2f)", remedy.Cost, remedy.Cost-f.Cost)
		}
		fmt.Fprintf(table, "%s\t%.1f%%\t%v\t%s\n", remedy.Change, 100*remedy.CompleteShare, remedy.EgressBytes, cost)
	}
}

func (f *Forecast) printMatchedRescue(output io.Writer, release Release) {
	if f.MatchedLimitBytes == 0 {
		return
	}
	fmt.Fprintf(output, ".\nMatched rescue of members with too few partners is %.2f of those copies. With matched_rescue_percent = %d it can grow to %v",
		f.MatchedCopies, release.MatchedRescuePercent, f.MatchedLimitBytes)
	if release.CostPerGB > 0 {
		fmt.Fprintf(output, ", at a cost of %.2f", f.MatchedLimitCost)
	}
}

func printGroup(table io.Writer, name string, group Group) {
	fmt.Fprintf(table, "%s\t%.1f%%\t%.1f%%\t%s\t%s\n", name, 100*group.MemberShare, 100*group.CompleteShare,
		formatSeconds(float64(group.CompletionSecondsP50)), formatSeconds(float64(group.CompletionSecondsP90)))
}

func formatSeconds(seconds float64) string {
	switch {
	case math.IsInf(seconds, 0) || math.IsNaN(seconds):
		return "-"
	case seconds >= time.Hour.Seconds():
		return fmt.Sprintf("%.1f h", seconds/time.Hour.Seconds())
	case seconds >= 2*time.Minute.Seconds():
		return fmt.Sprintf("%.0f min", seconds/time.Minute.Seconds())
	default:
		return fmt.Sprintf("%.0f s", seconds)
	}
}
