package coordinator

import (
	"context"
	"math"
	"sync"
	"time"

	"pollen/internal/platform/ledger"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	contributionFileName     = "contributions"
	contributionSaveInterval = 2 * time.Second
	contributionVersion      = 1
)

// contributionTable holds the bytes that partners report each member to have delivered, in all packs and versions.
type contributionTable struct {
	mutex      sync.Mutex
	byteCounts map[identity.MemberID]int64
	unsaved    map[identity.MemberID]struct{}
}

func newContributionTable() *contributionTable {
	return &contributionTable{byteCounts: map[identity.MemberID]int64{}, unsaved: map[identity.MemberID]struct{}{}}
}

func (t *contributionTable) addBytes(member identity.MemberID, byteCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byteCounts[member] += byteCount
	t.unsaved[member] = struct{}{}
}

func (t *contributionTable) getBytes(member identity.MemberID) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byteCounts[member]
}

func (t *contributionTable) mergeRecord(member identity.MemberID, encoded []byte) error {
	cursor := wire.NewCursor(encoded)
	cursor.ReadUvarint(contributionVersion)
	byteCount := cursor.ReadUvarint(math.MaxInt64)
	if err := cursor.Finish(); err != nil {
		return err
	}
	t.addBytes(member, int64(byteCount))
	return nil
}

func (t *contributionTable) putChanges(records *ledger.Ledger) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range t.unsaved {
		records.Put(member, wire.AppendUvarints(nil, contributionVersion, uint64(t.byteCounts[member])))
	}
	clear(t.unsaved)
	return nil
}

func (c *Coordinator) persistContributions(ctx context.Context) {
	c.persistRecords(ctx, &recordFile{
		name: contributionFileName, description: "contributions", saveInterval: contributionSaveInterval,
		mergeRecord: c.contributions.mergeRecord, putChanges: c.contributions.putChanges,
	})
}

// sendContributionTicket sends nothing unless the member's contribution has grown since the session's last ticket.
func (c *Coordinator) sendContributionTicket(s *session) {
	if byteCount := c.contributions.getBytes(s.member); byteCount > s.contributedBytes {
		s.contributedBytes = byteCount
		s.outbox.Enqueue(wire.SignContribution(c.config.Endpoint.Identity(), s.member, byteCount))
	}
}
