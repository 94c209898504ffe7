package dashboard

import (
	"pollen/internal/operator"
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
		s.addWarning(operator.DescribeSuspension(pack))
	}
}

// addFallbacks ignores what a member has reported about an earlier version of the pack.
func (s *Summary) addFallbacks(record *memberRecord, result assessment) {
	var detail wire.PackDetail
	if !result.hasCompleted() && record.Report.Content == s.Content {
		detail = record.Report.FindDetail(s.Pack.Key)
	}
	if s.OrderedFilesCount != nil {
		*s.OrderedFilesCount += countIf(result.hasCompleted() || detail.HasOrderedFiles)
	}
	if s.Edition != nil {
		s.Edition.HeldCount += countIf(detail.Edition == wire.EditionHeld)
		s.Edition.DownloadingCount += countIf(detail.Edition == wire.EditionDownloading)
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
