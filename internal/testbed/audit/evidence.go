package audit

import (
	"maps"
	"slices"
)

// Evidence names a kind of observation without which a check cannot fail.
type Evidence string

// The kinds of evidence.
const (
	StatusReports     Evidence = "status_reports"     // answers of "pollen status"
	SampledFiles      Evidence = "sampled_files"      // files hashed during the download
	VerifiedOutputs   Evidence = "verified_outputs"   // output directories identical to the source
	StatusRows        Evidence = "census_rows"        // members' reports, from a coordinator
	PublishedSegments Evidence = "published_segments" // in the feed's trace
	FetchedSegments   Evidence = "fetched_segments"   // HLS responses
)

// CountEvidence adds count observations of a kind. A kind whose total is zero
// in the whole run is a violation, so a count of zero makes the kind required.
func (r *Result) CountEvidence(kind Evidence, count int) {
	if r.EvidenceCounts == nil {
		r.EvidenceCounts = map[Evidence]int{}
	}
	r.EvidenceCounts[kind] += count
}

func (r *Result) checkEvidence() {
	for _, kind := range slices.Sorted(maps.Keys(r.EvidenceCounts)) {
		if r.EvidenceCounts[kind] == 0 {
			r.AddViolation(MissingEvidence, "the run has no %s", kind)
		}
	}
}
