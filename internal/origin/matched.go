package origin

import (
	"fmt"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/wire"
)

// matchedBalance passes the limit of matched rescue from one version of a pack to the next.
type matchedBalance struct {
	// unspentBytes were left when counters.matchedEgressBytes was countedBytes.
	unspentBytes, countedBytes int64
}

// getMatchedBalance returns an empty balance for a pack that this process has not served.
func (o *Origin) getMatchedBalance(packName string) matchedBalance {
	if balance, isServed := o.matchedBalances[packName]; isServed {
		return balance
	}
	return matchedBalance{countedBytes: o.counters.matchedEgressBytes.Load()}
}

// computeMatchedBalance must follow close.
func (d *distribution) computeMatchedBalance() matchedBalance {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	countedBytes := d.counters.matchedEgressBytes.Load()
	d.superSeeder.SetOtherMatched(countedBytes - d.accountedMatchedBytes)
	return matchedBalance{d.superSeeder.ComputeUnspentMatched(time.Now()), countedBytes}
}

// requestUploadLocked asks the member of s for the upload that its demand still requires.
func (d *distribution) requestUploadLocked(s *session, now time.Time) {
	totalBytes := s.uploadedBytes + d.superSeeder.ComputeUploadDue(now, s.member)
	if totalBytes > s.requestedBytes {
		s.requestedBytes = totalBytes
		s.enqueueWrite(func() { s.sendMessages(budget.Control, &wire.PackUploadRequest{TotalBytes: totalBytes}) })
	}
}

// applyUploadLocked refuses data that was not requested, because its acknowledgements cost budget.
func (d *distribution) applyUploadLocked(s *session, block *wire.Block) error {
	s.uploadedBytes += int64(len(block.Data))
	if len(block.Data) == 0 || len(block.Proof) > 0 || s.uploadedBytes > s.requestedBytes {
		return fmt.Errorf("%w: a block of %d bytes makes an upload of %d, of which %d were requested", wire.ErrMalformed, len(block.Data), s.uploadedBytes, s.requestedBytes)
	}
	s.lastProgress = time.Now() // A receipt may be waiting behind it.
	d.superSeeder.RecordUpload(s.member, len(block.Data))
	return nil
}

// countMatchedLocked adds one piece of superseed.GrantMatched to the egress that all packs share.
func (d *distribution) countMatchedLocked() {
	byteCount := int64(superseed.ComputeMatchedEgress(d.header.PieceSize))
	d.accountedMatchedBytes += byteCount
	d.counters.matchedEgressBytes.Add(byteCount)
}
