// Package recovery lets an operator directory that is a copy, or whose change log has forked, sign again.
package recovery

import (
	"fmt"
	"slices"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/fork"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/catalog"
)

// Run calls operator.Directory.JoinBranches, and returns a sentence for each thing that the operator should check.
//
// An unknown branch may have held a release. So Run holds each one that is overdue, and every
// scheduled one if there are silentServers, which may have that branch. now is this machine's time.
func Run(directory *operator.Directory, now time.Time, silentServers ...catalogsync.Server) (notes []string, err error) {
	offset := directory.ClockOffsets.EstimateOffset()
	serverTime, laterTime := now.Add(offset), now.Add(max(offset, 0)) // Either clock may be the wrong one.
	if len(directory.ClockOffsets) == 0 {
		serverTime = time.Time{} // No server confirms that a release is overdue.
	}
	notes, err = directory.JoinBranches(laterTime, func(next *catalog.Catalog) []string {
		return holdReleases(directory, next, len(silentServers) > 0, serverTime, laterTime)
	})
	if err != nil || !slices.ContainsFunc(directory.Catalog().Packs, catalog.Pack.IsEdition) {
		return notes, err
	}
	if err := takedown.ExtendToEditions(directory); err != nil {
		notes = append(notes, fmt.Sprintf("the takedowns may lack files of an edition; repeat each with its paths: %v", err))
	}
	for _, pack := range directory.Catalog().Packs {
		if directory.Catalog().IsSuspended(pack) {
			notes = append(notes, publish.DescribeSuspension(pack))
		}
	}
	return notes, nil
}

func holdReleases(directory *operator.Directory, next *catalog.Catalog, holdsAll bool, serverTime, laterTime time.Time) (notes []string) {
	next.Embargoes = slices.Clone(next.Embargoes)
	for index, entry := range next.Embargoes {
		if entry.Time != 0 && (entry.IsDue(laterTime) || holdsAll) && !directory.Catalogs.ReleasedKeys().Contains(entry.ID) {
			next.Embargoes[index] = holdRecoveredEmbargo(entry, serverTime, laterTime)
			notes = append(notes, fmt.Sprintf(`embargo %d is held, and was %s; "pollen release" changes that`, index+1, fork.DescribeReleaseTime(entry.Time)))
		}
	}
	return notes
}

// holdRecoveredEmbargo returns entry without its time, and with the record of whether that was overdue.
func holdRecoveredEmbargo(entry catalog.Embargo, serverTime, laterTime time.Time) catalog.Embargo {
	if entry.IsDue(laterTime) {
		if entry.DisputedTime = 0; !entry.MayBeReleased && !entry.IsDue(serverTime) {
			entry.DisputedTime = entry.Time
		}
		entry.MayBeReleased = true
	}
	entry.Time = 0
	return entry
}
