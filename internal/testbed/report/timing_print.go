package report

import (
	"bytes"
	"fmt"
)

func (t *TimingFigures) formatTables(text *bytes.Buffer) {
	text.WriteString("phase\treached\tseconds p50/p90/last\tonline seconds p50/p90/last\n")
	for _, phase := range t.Phases {
		fmt.Fprintf(text, "%s\t%.3f%%\t%v\t%v\n", phase.Name, 100*phase.ReachedShare, phase.Seconds, phase.OnlineSeconds)
	}
	if len(t.Requests) > 0 {
		text.WriteString("\nrequest\tcount\tseconds p50/p99\n")
	}
	for _, request := range t.Requests {
		fmt.Fprintf(text, "%s\t%d\t%.3g / %.3g\n", request.Name, request.Count, request.SecondsP50, request.SecondsP99)
	}
	text.WriteString("\nuntil 90% are complete\tshare of online time\n")
	for _, share := range t.Shares {
		fmt.Fprintf(text, "%s\t%.2f%%\n", share.Name, 100*share.Share)
	}
	text.WriteString("\nmean seconds (main cause for)")
	for _, cohort := range t.Cohorts {
		text.WriteString("\t" + cohort.Name)
	}
	for part, name := range partNames {
		text.WriteString("\n" + name)
		for index, cohort := range t.Cohorts {
			fmt.Fprintf(text, "\t%.2f", cohort.Parts[part].MeanSeconds)
			if share := cohort.Parts[part].CauseShare; index > 0 && share > 0 {
				fmt.Fprintf(text, " (%.1f%%)", 100*share)
			}
		}
	}
	text.WriteString("\n\n")
}

// String formats the three values as one cell of a table.
func (q Quantiles) String() string { return fmt.Sprintf("%.1f / %.1f / %.1f", q.P50, q.P90, q.Last) }
