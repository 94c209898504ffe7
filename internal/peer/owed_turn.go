package peer

import "time"

// owedTurn is the state of claimOwedTurnLocked.
type owedTurn struct {
	end          time.Time
	awaitedCount int // when end was set
}

// claimOwedTurnLocked reports whether the pack is to be current because it owes pieces that it has lost, which blocks those
// pairs for every content. The turn lasts while such pieces arrive. If it ends without them, the next follows after deferralTime.
func (m *memberPack) claimOwedTurnLocked() bool {
	if m.download == nil || m.isSuspended {
		return false
	}
	now, awaitedCount, turn := time.Now(), m.download.Status().AwaitedCount, &m.owedTurn
	if awaitedCount == 0 {
		*turn = owedTurn{}
	} else if awaitedCount != turn.awaitedCount || now.Sub(turn.end) >= deferralTime {
		*turn = owedTurn{now.Add(tableTurnTimeout), awaitedCount}
		time.AfterFunc(tableTurnTimeout, m.peer.packsChanged.Notify)
		time.AfterFunc(tableTurnTimeout+deferralTime, m.peer.packsChanged.Notify)
	}
	return now.Before(turn.end)
}
