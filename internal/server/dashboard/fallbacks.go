package dashboard

import (
	"pollen/internal/operator/publish"
	"pollen/internal/protocol/wire"
)

// EditionSummary counts the members that lack a pack by what they have of its smaller edition. No other figure counts that.
type EditionSummary struct {
	Name             string `json:"name"`
	Bytes            int64  `json:"bytes"`
	IsSuspended      bool   `json:"suspended"`
	HeldCount        int    `json:"held_count"`
	DownloadingCount int    `json:"downloading_count"`
}

// prepareFallbacks sets Edition and OrderedFilesCount without any member, and warns of a suspended edition until the deadline.
func (s *Summary) prepareFallbacks() {
	if pack, _ := s.Catalog.FindPack(s.Pack.Name); len(pack.Order) > 0 {
		s.OrderedFilesCount = new(0)
	}
	pack, exists := s.Catalog.FindEdition(s.Pack.Name)
	if !exists {
		return
	}
	s.Edition = &EditionSummary{Name: pack.Name, Bytes: pack.Manifest.TotalSize, IsSuspended: s.Catalog.IsSuspended(pack)}
	if s.Edition.IsSuspended && s.Now < s.Deadline.Unix() {
		s.addWarning(publish.DescribeSuspension(pack))
	}
}

// fallbackCounts gives OrderedFilesCount and the counts of an EditionSummary.
type fallbackCounts struct{ orderedFilesCount, heldCount, downloadingCount int }

// addMember ignores what a member has reported about an earlier version of the pack.
func (c *fallbackCounts) addMember(job *Job, record *memberRecord, result assessment) {
	var detail wire.PackDetail
	if !result.hasCompleted() && record.Report.Content == job.Content {
		detail = record.Report.FindDetail(job.Pack.Key)
	}
	c.orderedFilesCount += countIf(result.hasCompleted() || detail.HasOrderedFiles)
	c.heldCount += countIf(detail.Edition == wire.EditionHeld)
	c.downloadingCount += countIf(detail.Edition == wire.EditionDownloading)
}

// addFallbacks follows prepareFallbacks.
func (s *Summary) addFallbacks(counts fallbackCounts) {
	if s.OrderedFilesCount != nil {
		*s.OrderedFilesCount += counts.orderedFilesCount
	}
	if s.Edition != nil {
		s.Edition.HeldCount += counts.heldCount
		s.Edition.DownloadingCount += counts.downloadingCount
	}
}

func (t *metricsText) addFallbacks(summary *Summary) {
	if summary.OrderedFilesCount != nil {
		t.addValue("members_with_ordered_files", "Members that have every file of the operator's order, the complete ones included.", int64(*summary.OrderedFilesCount))
	}
	if edition := summary.Edition; edition != nil {
		t.addFamily("members_with_edition", "Incomplete members by what they have of the smaller edition.", "state",
			map[string]int{"held": edition.HeldCount, "downloading": edition.DownloadingCount})
	}
}
