package peer

import (
	"slices"
	"time"
)

// firstTableRetryDelay follows a turn that has failed to get the file table. It doubles with each failure.
const firstTableRetryDelay = 2 * time.Minute

// tableRequest is a library's request for the file table of one version of a pack.
type tableRequest struct {
	retryDelay time.Duration // zero until the first request
	turn       tableTurn
}

// RequestFileTables gives each queued pack that lacks its file table a turn to fetch only that. It happens on
// request, because a table is 1/8192 of its pack: the origin must not send it to members that never look.
func (p *Peer) RequestFileTables() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pack := range p.packs {
		request := &pack.tableRequest
		hasFailed := pack.lacksTable() && !request.turn.end.IsZero() && time.Since(request.turn.end) > request.retryDelay
		if request.retryDelay == 0 || hasFailed {
			*request = tableRequest{retryDelay: max(2*request.retryDelay, firstTableRetryDelay)}
			p.packsChanged.Notify()
		}
	}
}

func (s packState) lacksTable() bool {
	return s.download != nil && s.download.Store().Selection() == nil
}

// findRequestedTableLocked returns the index of the pack whose turn it is to fetch its file table, or else
// regularIndex, which is that of the pack to trade. That pack's own table comes first.
func (p *Peer) findRequestedTableLocked(regularIndex int) int {
	if regularIndex >= len(p.packs) || p.packs[regularIndex].download == nil || p.packs[regularIndex].lacksTable() {
		return regularIndex
	}
	index := slices.IndexFunc(p.packs, func(pack *memberPack) bool {
		return pack.tableRequest.retryDelay > 0 && pack.lacksTable() && pack.continueTurnLocked(&pack.tableRequest.turn)
	})
	if index < 0 {
		return regularIndex
	}
	return index
}
