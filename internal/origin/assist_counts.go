package origin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// One origin assists at a time, so that the limit and each member's tenth have one owner. The others keep a copy of its count for
// each member. An origin starts to assist only when every other has stated its final counts, or has not answered.
const (
	assistCopyTimeout = 10 * time.Second
	// The copies are at least minAssistCopyInterval apart, and take at most assistCopyShare of the budget.
	minAssistCopyInterval = time.Second
	assistCopyShare       = 0.002
	// assistCopyBytes is the cost of a copy's connection to both sides, and assistEntryBytes that of one member's count.
	assistCopyBytes  = 4 << 10
	assistEntryBytes = 12
)

// assistCopy is the result of one request for another origin's counts.
type assistCopy struct {
	// reportedBytes is the sumReportedAssist before the request, and distributions those whose counts have arrived.
	reportedBytes int64
	distributions []*distribution
	isAssisting   bool
	entryCount    int
}

// followAssistCounts copies the other origins' counts whenever those may have changed, and at once for a takeover, until ctx is done.
func (o *Origin) followAssistCounts(ctx context.Context) {
	copies, nextCopyTime := map[string]assistCopy{}, time.Now()
	for ctx.Err() == nil {
		distributions := slices.DeleteFunc(slices.Clone(o.listDistributions()), func(d *distribution) bool { return d.isBuild })
		waiting := slices.DeleteFunc(slices.Clone(distributions), func(d *distribution) bool { return !d.isAwaitingAssistCounts() })
		if len(waiting) > 0 || time.Now().After(nextCopyTime) {
			if len(waiting) > 0 {
				clear(copies)
			}
			byteCount, isOtherAssisting := o.refreshAssistCopies(ctx, copies, distributions, len(waiting) > 0)
			pause := catalogsync.ComputePause(o.config.Directory.Catalog(), byteCount, assistCopyShare)
			if nextCopyTime = time.Now().Add(pause); len(waiting) > 0 && isOtherAssisting { // That origin has yet to get the catalog.
				wait.Sleep(ctx, min(pause, assistCopyTimeout))
			} else {
				o.startAssist(waiting)
			}
		}
		select {
		case <-ctx.Done():
		case <-o.catalogApplied:
		case <-time.After(minAssistCopyInterval):
		}
	}
}

// sumReportedAssist changes when this origin learns of assist that it has not given, and is zero while it knows of none.
func (o *Origin) sumReportedAssist() int64 {
	if o.config.ComputeAssistOffset == nil {
		return 0
	}
	return o.config.ComputeAssistOffset(o.config.Directory.Catalog()) + o.counters.reportedAssistBytes.Load()
}

// refreshAssistCopies asks each other origin whose entry in copies, by address, is outdated. It returns the bytes that this has cost.
func (o *Origin) refreshAssistCopies(ctx context.Context, copies map[string]assistCopy, distributions []*distribution, isTakeover bool) (byteCount int, isOtherAssisting bool) {
	reportedBytes, origins := o.sumReportedAssist(), o.config.Directory.Catalog().Origins
	results := make([]*assistCopy, len(origins))
	var requests sync.WaitGroup
	for index, listed := range origins {
		former := copies[listed.Address]
		isCurrent := former.reportedBytes == reportedBytes && (reportedBytes == 0 || slices.Equal(former.distributions, distributions))
		if listed.Address != o.config.Address && (isTakeover || !isCurrent) {
			results[index] = &assistCopy{reportedBytes: reportedBytes}
			requests.Go(func() {
				if err := o.requestAssistCounts(ctx, listed.Address, distributions, results[index]); err != nil {
					o.config.Logger.Debug("no copy of the assist counts", "origin", listed.Address, "error", err)
				}
			})
		}
	}
	requests.Wait()
	for index, result := range results {
		if result != nil {
			copies[origins[index].Address] = *result
			byteCount, isOtherAssisting = byteCount+assistCopyBytes+result.entryCount*assistEntryBytes, isOtherAssisting || result.isAssisting
		}
	}
	return byteCount, isOtherAssisting
}

// requestAssistCounts raises the counts of distributions to those of the origin at address, and fills in result.
func (o *Origin) requestAssistCounts(ctx context.Context, address string, distributions []*distribution, result *assistCopy) error {
	isReceived := map[string]bool{}
	return o.askOrigin(ctx, address, &wire.AssistCountsRequest{}, func(message wire.Message) (bool, error) {
		page, isPage := message.(*wire.AssistCounts)
		if !isPage {
			return true, fmt.Errorf("%w: %T answers a request for assist counts", wire.ErrMalformed, message)
		}
		if page.IsLast {
			if o.config.RecordAssistBytes != nil {
				o.config.RecordAssistBytes(address, page.AssistBytes)
			}
			result.distributions = slices.DeleteFunc(slices.Clone(distributions), func(d *distribution) bool { return !isReceived[d.packName] })
			return true, nil
		}
		isReceived[page.Pack], result.isAssisting, result.entryCount = true, result.isAssisting || page.IsAssisting, result.entryCount+len(page.ByteCounts)
		if index := slices.IndexFunc(distributions, func(d *distribution) bool { return d.packName == page.Pack }); index >= 0 {
			distributions[index].raiseAssistCounts(page.ByteCounts)
		}
		return false, nil
	})
}

// serveAssistCounts answers a wire.AssistCountsRequest.
func (o *Origin) serveAssistCounts(conn *transport.Conn) error {
	for _, d := range o.listDistributions() {
		if d.isBuild {
			continue
		}
		d.mutex.Lock()
		byteCounts, isAssisting := d.superSeeder.ListAssistedBytes(), d.hasAssistLimit && !d.superSeeder.IsAssistPaused()
		d.mutex.Unlock()
		for members, isFirst := slices.Collect(maps.Keys(byteCounts)), true; isFirst || len(members) > 0; isFirst = false {
			page := &wire.AssistCounts{Pack: d.packName, ByteCounts: map[identity.MemberID]int64{}, IsAssisting: isAssisting}
			for ; len(members) > 0 && len(page.ByteCounts) < wire.MaxAssistPageLength; members = members[1:] {
				page.ByteCounts[members[0]] = byteCounts[members[0]]
			}
			if err := conn.Send(page); err != nil {
				return err
			}
		}
	}
	return conn.Send(&wire.AssistCounts{IsLast: true, AssistBytes: o.counters.sumAssistBytes()})
}

// startAssist ends the pause of distributions, under the limit that the copies have left.
func (o *Origin) startAssist(distributions []*distribution) {
	limit := o.computeAssistLimit(o.config.Directory.Catalog())
	for _, d := range distributions {
		d.mutex.Lock()
		d.superSeeder.LowerAssistLimit(limit)
		d.superSeeder.SetAssistPaused(false)
		d.mutex.Unlock()
		d.wake.Notify()
	}
}

func (d *distribution) isAwaitingAssistCounts() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.superSeeder.IsAssistPaused()
}

func (d *distribution) raiseAssistCounts(byteCounts map[identity.MemberID]int64) {
	d.mutex.Lock()
	addedBytes := d.superSeeder.RaiseAssistedBytes(byteCounts)
	d.mutex.Unlock()
	for member, byteCount := range addedBytes {
		d.log.addRecord(firstInheritedKey+uint64(member), uint64(byteCount))
	}
}
