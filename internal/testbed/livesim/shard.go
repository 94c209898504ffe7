package livesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/live/policy"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

type messageKind uint8

const (
	kindDial messageKind = iota
	kindAccept
	kindClose
	kindAnnouncement
	kindControl // a message of the swap protocol
	kindPiece   // from a partner, or from the origin if link is nil
)

type message struct {
	kind    messageKind
	arrival time.Duration
	target  *viewer
	// link is the target's end of the connection, and source the sender's.
	link, source *link
	announcement *policy.Announcement
	control      wire.Message
	piece        wire.PieceID
}

// shard is the viewers that one goroutine runs.
type shard struct {
	*runState
	index   int
	random  *rand.Rand
	members []*viewer
	// outboxes holds, by parity of the tick and by target shard, the messages sent in
	// that tick. The target shard empties them in the next one.
	outboxes     [2][][]message
	originOutbox []originMessage

	measurements                                             report.Measurements
	pieceCount, rejectCount, announcementCount, timeoutCount int
}

func newShard(r *runState) *shard {
	s := &shard{runState: r, index: len(r.shards)}
	s.random = rand.New(r.plan.Scenario.NewSource(fmt.Sprint("live/shard/", s.index)))
	for parity := range s.outboxes {
		s.outboxes[parity] = make([][]message, len(r.plan.Members)/viewersPerShard+1)
	}
	return s
}

func (s *shard) addViewer(member *scenario.Member) *viewer {
	v := &viewer{
		shard: s, member: member, route: s.plan.DescribeRoute(member), origin: s.origins[member.Index%len(s.origins)],
		ready: make([]report.Release, len(s.publications)), outcome: report.Outcome{Member: member.Index},
	}
	s.members = append(s.members, v)
	return v
}

func (s *shard) postMessage(m message) {
	outbox := &s.outboxes[s.tick%2][m.target.index]
	*outbox = append(*outbox, m)
}

func (s *shard) runViewers() {
	for _, sender := range s.shards {
		outbox := &sender.outboxes[(s.tick+1)%2][s.index]
		for _, m := range *outbox {
			m.target.inbox = append(m.target.inbox, m)
		}
		*outbox = (*outbox)[:0]
	}
	for _, v := range s.members {
		v.runRound()
	}
}

func (s *shard) collectMeasurements() *report.Measurements {
	for _, v := range s.members {
		played := make([]time.Duration, len(v.ready))
		for index, ready := range v.ready {
			if ready.Delay > 0 {
				played[index] = s.publications[index] + ready.Delay
			}
		}
		v.outcome.CountPlayback(s.plan, s.publications, played)
		v.outcome.Playback.SummarizeReleases(s.plan, slices.DeleteFunc(v.ready, func(ready report.Release) bool { return ready.Delay == 0 }))
		s.measurements.Outcomes = append(s.measurements.Outcomes, v.outcome)
	}
	s.measurements.AddDetail("traded_pieces", float64(s.pieceCount))
	s.measurements.AddDetail("rejected_requests", float64(s.rejectCount))
	s.measurements.AddDetail("announcements", float64(s.announcementCount))
	s.measurements.AddDetail("stalled_sessions", float64(s.timeoutCount))
	return &s.measurements
}
