package trade

import (
	"context"
	"fmt"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

// maxLocalDelayCount local delays of any length add up to at most RoundConfig.StallTimeout.
const maxLocalDelayCount = 8

// A member tells its partners of a sync that takes slowSyncDuration. A swap can wait for
// three in a row, which then approach the shortest stall timeout.
const slowSyncDuration = 750 * time.Millisecond

// commit is the output of all rounds since the previous commit. It waits for one ledger sync.
type commit struct {
	sessions    []*session
	checkpoints []swap.Checkpoint // checkpoints[i] is that of sessions[i]
	needsSync   bool
	state       trace.TradingState
}

// runCommitter makes the output of the rounds durable and then releases it, until ctx is done.
func (e *Engine) runCommitter(ctx context.Context) {
	slowSyncTimer := time.AfterFunc(slowSyncDuration, e.announceSlowSync)
	slowSyncTimer.Stop()
	tracedState := trace.NoPartner
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.roundEnded:
			pending, startTime := e.prepareCommit(), time.Now()
			if pending.state != tracedState {
				tracedState = pending.state
				e.config.Trace.Record(trace.Event{Kind: trace.TradingChanged, Offset: uint32(tracedState)})
			}
			slowSyncTimer.Reset(slowSyncDuration)
			syncErr := e.syncCommit(pending)
			slowSyncTimer.Stop()
			e.finishCommit(pending, startTime, syncErr)
		}
	}
}

// announceSlowSync sends each session at most one wire.SlowSync.
func (e *Engine) announceSlowSync() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, s := range e.listOpenSessionsLocked() {
		if !s.hasSentSlowSync && !s.closeSent {
			s.hasSentSlowSync = true
			s.enqueueMessagesLocked(&wire.SlowSync{})
			s.sendable.Notify()
		}
	}
}

// prepareCommit puts the changed records in the ledger. It also ends the stalled
// sessions, because only now is no partner waiting for a sync of this peer.
func (e *Engine) prepareCommit() (pending commit) {
	uploadRate := e.config.Network.UploadRate()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	pending.needsSync, e.needsSync = e.needsSync, false
	for _, s := range e.listOpenSessionsLocked() {
		if e.roundTime.Sub(s.lastProgress) > s.computeStallTimeoutLocked(uploadRate) {
			s.stopLocked(errStalled)
			continue
		}
		pending.state = max(pending.state, s.getTradingStateLocked())
		checkpoint, ok := s.swaps.TakeCheckpoint()
		if ok {
			pending.sessions, pending.checkpoints = append(pending.sessions, s), append(pending.checkpoints, checkpoint)
		}
		if checkpoint.Record != nil {
			s.putRecordLocked(checkpoint.Record)
			pending.needsSync = true
		}
	}
	return pending
}

func (s *session) getTradingStateLocked() trace.TradingState {
	switch {
	case s.stats.UnsentCount > 0:
		return trace.HasUnsent
	case s.stats.OpenCount > 0:
		return trace.AllSent
	}
	return trace.NoSwap
}

func (e *Engine) syncCommit(pending commit) error {
	if !pending.needsSync && e.config.Ledger.GetSyncError() == nil {
		return nil
	}
	defer e.config.Trace.RecordDuration(trace.DiskSynced, time.Now())
	return e.config.Ledger.Sync()
}

// finishCommit releases the messages and blocks that waited for pending. After a syncErr
// it releases nothing: the sessions end, and their swaps resume in later ones.
func (e *Engine) finishCommit(pending commit, startTime time.Time, syncErr error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Now()
	for _, s := range e.sessions {
		s.discountLocalDelayLocked(now, startTime)
	}
	for index, s := range pending.sessions {
		if syncErr != nil {
			s.stopLocked(fmt.Errorf("sync the ledger: %w", syncErr))
		} else if s.cause == nil {
			s.enqueueMessagesLocked(s.swaps.CommitCheckpoint(pending.checkpoints[index])...)
			s.sendable.Notify()
		}
	}
}

// discountLocalDelayLocked keeps a process pause or a slow sync of this peer, which lasted
// from startTime until now, from counting as a stall of the partner.
func (s *session) discountLocalDelayLocked(now, startTime time.Time) {
	counted := s.swarm.config.StallTimeout / maxLocalDelayCount
	if delay := min(now.Sub(startTime)-counted, now.Sub(s.lastProgress)); delay > 0 {
		s.lastProgress = s.lastProgress.Add(delay)
	}
}

// computeStallTimeoutLocked allows the slower side the time to send queuedBlockCount blocks to its other partners
// first, since the faster one waits for it. Its rate and its slow syncs are unverified, so maxFactor bounds the allowance.
func (s *session) computeStallTimeoutLocked(ownUploadRate float64) time.Duration {
	const queuedBlockCount, maxFactor, slowSyncFactor = 16, 3, 2
	minSeconds := s.swarm.config.StallTimeout.Seconds()
	seconds := minSeconds
	if !s.swarm.info.IsUrgent {
		for _, uploadRate := range [...]float64{ownUploadRate, s.stats.UploadRate} {
			if uploadRate > 0 {
				seconds = max(seconds, min(queuedBlockCount*wire.BlockSize/uploadRate, maxFactor*minSeconds))
			}
		}
	}
	if s.hasSlowPartner && !s.swarm.info.IsUrgent {
		seconds = max(seconds, slowSyncFactor*minSeconds)
	}
	if s.isUneven {
		seconds *= unevenStallFactor
	}
	return time.Duration(seconds * float64(time.Second))
}
