package trade

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestLateRoundsPostponeAStallByFewRounds(t *testing.T) {
	for _, roundTime := range []time.Duration{testStallTimeout / 20, testStallTimeout / 4, 10 * testStallTimeout} {
		start := time.Now()
		s := &session{swarm: &swarmState{config: RoundConfig{StallTimeout: testStallTimeout}}, lastProgress: start}
		limit := max(testStallTimeout, 8*roundTime)
		for elapsed := time.Duration(0); elapsed < limit; elapsed += roundTime {
			s.discountLocalDelayLocked(start.Add(elapsed+roundTime), start.Add(elapsed))
		}
		if actual := start.Add(limit).Sub(s.lastProgress); actual < testStallTimeout {
			t.Errorf("rounds of %v: %v counted after %v, expected at least %v", roundTime, actual, limit, testStallTimeout)
		}
	}
}

func TestSlowSyncDelaysNoRoundEventOrCommittedSwap(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.connectTo(second, packInfo.Content)
		for first.Totals().SentBytes == 0 {
			time.Sleep(testSendDelay)
		}
		first.ledger.syncDelay.Store(int64(2500 * time.Millisecond))
		first.Submit(func() { first.needsSync = true })
		first.Wake()
		time.Sleep(2 * testSendDelay)
		sentBytes, roundCount := first.Totals().SentBytes, first.pack.roundCount.Load()
		applied := make(chan struct{}, 1)
		first.Submit(func() { applied <- struct{}{} })
		time.Sleep(2 * time.Second)
		expectEqual(t, "blocks sent during the sync", first.Totals().SentBytes > sentBytes, true)
		expectEqual(t, "rounds during the sync", first.pack.roundCount.Load() > roundCount+1, true)
		expectEqual(t, "events applied during the sync", len(applied), 1)
		first.ledger.syncDelay.Store(0)
		time.Sleep(time.Minute)
		expectEqual(t, "pieces", len(first.pack.listHeld())+len(second.pack.listHeld()), 400)
	})
}

// The live spool is pruned by FindOpenSwaps, so a swap that it omits can lose its piece.
func TestSwapAgreedDuringASlowSyncIsListedAsOpen(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, newPeer *testNode) {
		const heldPiece, offeredPiece = 5, 201
		conn, _ := openScriptedSession(t, node, newPeer)
		node.ledger.syncDelay.Store(int64(time.Minute))
		node.Submit(func() { node.needsSync = true })
		time.Sleep(2 * time.Second)
		sendMessages(t, conn, &wire.Holdings{Data: []byte{offeredPiece}}, &wire.Request{Sequence: 1, Piece: heldPiece})
		time.Sleep(10 * time.Second)
		expectEqual(t, "records", len(node.ledger.Members()), 0)
		expectEqual(t, "listed", slices.Contains(node.FindOpenSwaps(packInfo.Content).Unacknowledged, heldPiece), true)
	})
}

func TestFreeRiderIsDroppedWhileEverySyncIsSlow(t *testing.T) {
	runPair(t, 50, func(t *testing.T, honest, freeRider *testNode) {
		partner := startNode(t, 3, newMemorySwarm(packInfo, 150, 100))
		honest.ledger.syncDelay.Store(int64(testStallTimeout / 4))
		freeRider.intercept = func(*wire.Block) bool { return false }
		honest.connectTo(partner, packInfo.Content)
		honest.connectTo(freeRider, packInfo.Content)
		synctest.Wait()
		stalled := honest.sessions[freeRider.member]
		time.Sleep(testSendDelay * 10)
		freeRider.ledger.syncDelay.Store(int64(time.Minute)) // It must not end the session itself.
		freeRider.Submit(func() { freeRider.needsSync = true })
		time.Sleep(5 * testStallTimeout)
		expectEqual(t, "cause", stalled.updateState(func() error { return nil }), errStalled)
		expectEqual(t, "sessions", honest.countSessions(), 1)
	})
}

func TestPartnerWithSlowSyncsIsNotRefused(t *testing.T) {
	for _, syncDelay := range []time.Duration{testStallTimeout * 3 / 4, 2 * testStallTimeout} {
		runPair(t, 20, func(t *testing.T, fast, slow *testNode) {
			slow.ledger.syncDelay.Store(int64(syncDelay))
			for start := time.Now(); len(slow.pack.listHeld()) < 40 && time.Since(start) < time.Hour; time.Sleep(time.Second) {
				if !slow.shouldSkip(fast.member, slow.swarms[packInfo.Content]) {
					slow.connectTo(fast, packInfo.Content)
				}
				fast.mutex.Lock()
				isRefused := fast.swarms[packInfo.Content].backoffs[slow.member].refuseInbound
				fast.mutex.Unlock()
				if isRefused {
					t.Fatalf("a partner with syncs of %v was refused after %v", syncDelay, time.Since(start))
				}
			}
			expectEqual(t, "pieces", len(slow.pack.listHeld()), 40)
		})
	}
}

func TestQueueOnASlowUplinkIsNoStallOfThePartner(t *testing.T) {
	runPair(t, 1, func(t *testing.T, fast, slow *testNode) {
		const queueDelay = 2 * testStallTimeout
		slow.restartAfter(func() { slow.uploadRate = 10 * wire.BlockSize / queueDelay.Seconds() })
		slow.intercept = func(block *wire.Block) bool {
			if block.Index == 0 {
				time.Sleep(queueDelay)
			}
			return true
		}
		slow.connectTo(fast, packInfo.Content)
		time.Sleep(time.Minute)
		expectEqual(t, "pieces", len(slow.pack.listHeld()), 2)
	})
}

// orderRecordingSwarm records the member of each call of Pick.
type orderRecordingSwarm struct {
	*memorySwarm
	members *[]identity.MemberID
}

func (m orderRecordingSwarm) AddPartner(_ time.Time, stats *PartnerStats) Partner {
	return orderRecordingPartner{&memoryPartner{swarm: m.memorySwarm, stats: stats}, m.members}
}

type orderRecordingPartner struct {
	*memoryPartner
	members *[]identity.MemberID
}

func (p orderRecordingPartner) Pick(time.Time, bool) (wire.PieceID, bool) {
	*p.members = append(*p.members, p.stats.Member)
	return 0, false
}

func TestOrderOfPicksDependsOnlyOnTheSeed(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, _ *testNode) {
		const partnerCount = 20
		var members []identity.MemberID
		node.AddSwarm(orderRecordingSwarm{node.pack, &members})
		for index := range identity.MemberID(partnerCount) {
			openScriptedSession(t, node, &testNode{member: 10 + index})
		}
		time.Sleep(10 * testSendDelay)
		recordRound := func(seed uint64) []identity.MemberID {
			node.Submit(func() { members, node.config.Random = nil, rand.New(rand.NewPCG(seed, 0)) })
			synctest.Wait()
			node.runRound(t.Context(), nil, time.Now(), time.Now())
			return members
		}
		first, repeated, other := recordRound(1), recordRound(1), recordRound(2)
		if len(first) != partnerCount || !slices.Equal(first, repeated) || slices.Equal(first, other) {
			t.Errorf("actual orders %v and %v for seed 1 and %v for seed 2, expected one order of %d for each seed", first, repeated, other, partnerCount)
		}
	})
}

func TestRevokedMemberIsDisconnectedAndRefused(t *testing.T) {
	runPair(t, 100, func(t *testing.T, node, revoked *testNode) {
		revoked.connectTo(node, packInfo.Content)
		time.Sleep(20 * testSendDelay)
		expectEqual(t, "sessions before the revocation", node.countSessions(), 1)
		node.SetRevoked(func(member identity.MemberID) bool { return member == revoked.member })
		synctest.Wait()
		expectEqual(t, "sessions after the revocation", node.countSessions(), 0)
		time.Sleep(time.Minute)
		revoked.connectTo(node, packInfo.Content)
		time.Sleep(time.Minute)
		expectEqual(t, "sessions after a new connection", node.countSessions(), 0)
		expectEqual(t, "skipped", node.shouldSkip(revoked.member, node.swarms[packInfo.Content]), true)
	})
}
