package origin

import (
	"context"
	"fmt"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/origin/superseed"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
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

// serveUpload passes the blocks of conn to its member's session, for as long as that lasts.
func (o *Origin) serveUpload(conn *transport.Conn, upload *wire.PackUpload) error {
	d := o.findDistribution(upload.Content)
	if d == nil || conn.Remote().Role != identity.RoleMember {
		return errSessionEnded
	}
	d.mutex.Lock()
	s := d.sessions[conn.Remote().Member]
	d.mutex.Unlock()
	if s == nil {
		return errSessionEnded
	}
	defer wait.StartTask(context.Background(), func(ctx context.Context) {
		select {
		case <-ctx.Done():
		case <-s.conn.Done():
			closeConnection(conn)
		}
	})()
	for {
		message, err := conn.Receive()
		if _, isBlock := message.(*wire.Block); err == nil && !isBlock {
			err = fmt.Errorf("%w: unexpected %T in an upload", wire.ErrMalformed, message)
		} else if err == nil {
			err = d.handleMessage(s, message)
		}
		if err != nil {
			return err
		}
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
