package livesim

import (
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

const (
	// decodeDuration allows for a device ten times slower than BenchmarkDecodeChunk.
	decodeDuration = 80 * time.Millisecond
	// routerQueueDelay is how far ahead of the uplink the pacer releases a piece.
	routerQueueDelay   = 35 * time.Millisecond
	maxConcurrentDials = 8
	// A free rider keeps this many connections and abandons each after freeRiderTimeout.
	// That is about 50 new peers a second, twice the piece rate of a 3 Mbit/s stream.
	freeRiderLinkCount = 40
	freeRiderTimeout   = 500 * time.Millisecond
)

// viewer is one member. Only its shard changes it, and the origin between ticks.
type viewer struct {
	*shard
	member *scenario.Member
	route  wire.Route
	origin *origin
	inbox  []message
	// picker is nil while the member is offline.
	picker       *policy.Picker
	links        []*link
	uplinkFreeAt time.Duration
	listedUntil  time.Duration

	// ready has the highest rendition of each measured chunk that was decoded in time.
	ready   []report.Release
	outcome report.Outcome
}

func (v *viewer) isFreeRider() bool { return v.member.Behavior == scenario.FreeRider }

func (v *viewer) isOnline() bool {
	isDown := slices.ContainsFunc(v.member.Downtime, func(interval scenario.Interval) bool { return interval.Contains(v.now) })
	return v.now >= v.member.Arrival && !isDown
}

func (v *viewer) runRound() {
	if !v.isOnline() {
		v.discardState()
		return
	}
	if v.picker == nil {
		v.joinStream()
	}
	v.picker.Advance(v.now)
	v.picker.SetBacklog(v.countWaiters())
	v.inbox = slices.DeleteFunc(v.inbox, func(m message) bool {
		if m.arrival <= v.now {
			v.handleMessage(m)
		}
		return m.arrival <= v.now
	})
	v.random.Shuffle(len(v.links), func(i, j int) { v.links[i], v.links[j] = v.links[j], v.links[i] })
	for _, l := range v.links {
		l.runRound()
	}
	v.links = slices.DeleteFunc(v.links, func(l *link) bool { return l.isClosed })
	v.fillFreeSlots()
	demand, isDue := v.picker.PollDemand()
	if isDue {
		v.notifyOrigin(originDemand, demand)
	}
	v.listedUntil = 0
	if v.picker.IsActive() {
		v.listedUntil = v.now + listingTimeout
	}
	if v.isFreeRider() && v.publishedCount > 0 {
		// The model favors a free rider: it always holds one piece of the newest chunk.
		v.picker.MarkHeld(v.chunks[v.publishedCount-1], 0)
	}
}

func (v *viewer) joinStream() {
	parameters := v.parameters
	if v.isFreeRider() {
		parameters.Ramp, parameters.MaxBacklogCount = 0, freeRiderLinkCount
		parameters.TargetPartnerCount, parameters.MaxPartnerCount = freeRiderLinkCount, 2*freeRiderLinkCount
		parameters.MaxPendingCount = 2 * freeRiderLinkCount
	}
	v.picker = policy.NewPicker(v.random)
	v.picker.Join(parameters, uint64(max(1, v.publishedCount+1-v.stream.RenditionCount())))
	v.notifyOrigin(originJoin, policy.Demand{})
}

// discardState models a crash, which sends no message.
func (v *viewer) discardState() {
	for _, l := range v.links {
		l.isClosed = true
	}
	v.picker, v.links, v.inbox = nil, nil, nil
}

func (v *viewer) notifyOrigin(kind originMessageKind, demand policy.Demand) {
	v.originOutbox = append(v.originOutbox, originMessage{kind, v, demand})
}

func (v *viewer) handleMessage(m message) {
	switch {
	case m.kind == kindDial:
		v.acceptLink(m.source)
	case m.link == nil:
		v.outcome.OriginBytes += int64(v.getPieceSize(m.piece))
		v.storePiece(m.piece)
		v.notifyOrigin(originReceipt, policy.Demand{})
	case !m.link.isClosed:
		m.link.handleMessage(m)
	}
}

func (v *viewer) storePiece(id wire.PieceID) {
	piece := live.DecodePieceID(id)
	chunk := v.chunks[piece.Sequence-1]
	if !v.picker.MarkHeld(chunk, piece.Index) {
		return
	}
	v.picker.MarkDecoded(chunk.Sequence)
	if readyAt := v.now + decodeDuration; !chunk.IsPadding && readyAt <= chunk.Published+v.stream.Deadline {
		if ready := &v.ready[int(chunk.Sequence-1)/v.stream.RenditionCount()-v.firstMeasuredIndex]; chunk.Rendition >= ready.Rendition {
			*ready = report.Release{Delay: readyAt - chunk.Published, Rendition: chunk.Rendition}
		}
	}
}

func (v *viewer) fillFreeSlots() {
	dialCount := v.picker.CountFreeSlots()
	if !v.isFreeRider() {
		dialCount = min(dialCount, maxConcurrentDials)
	}
	for _, l := range v.links {
		if l.swaps == nil {
			dialCount--
		}
	}
	for ; dialCount > 0 && len(v.listed) > 0; dialCount-- {
		if target := v.listed[v.random.IntN(len(v.listed))]; target != v && v.canDial(target) {
			l := v.addLink(target)
			if v.member.Router == 0 || target.member.Router == 0 || v.plan.CanPunch(v.member.Router, target.member.Router) { // Otherwise the link times out.
				v.postMessage(message{kind: kindDial, target: target, source: l, arrival: v.now + handshakeRoundTrips*(v.member.Delay+target.member.Delay)})
			}
			if !v.isFreeRider() {
				v.notifyOrigin(originIntroduction, policy.Demand{})
			}
		}
	}
}

// canDial is pessimistic: it allows no port search, of which a member can afford only a few.
func (v *viewer) canDial(target *viewer) bool {
	return !v.isLinked(target) && v.route.CanConnect(target.route) && !v.route.NeedsPortSearch(target.route)
}

func (v *viewer) acceptLink(remote *link) {
	isDuplicate := v.isLinked(remote.owner)
	l := v.addLink(remote.owner)
	l.remote = remote
	if isDuplicate || !l.openSession(true) {
		l.closeConnection()
		return
	}
	l.sendMessage(message{kind: kindAccept, source: l}, controlBytes)
}

func (v *viewer) isLinked(other *viewer) bool {
	return slices.ContainsFunc(v.links, func(l *link) bool { return l.target == other && !l.isClosed })
}

func (v *viewer) addLink(target *viewer) *link {
	l := &link{owner: v, target: target, lastProgressAt: v.now}
	v.links = append(v.links, l)
	v.chargeUplink(handshakeBytes)
	return l
}

// countWaiters returns the number of links with a piece that the pacer still holds.
func (v *viewer) countWaiters() (count int) {
	for _, l := range v.links {
		if l.lastPieceStart > v.now+routerQueueDelay {
			count++
		}
	}
	return count
}

// chargeUplink returns when the uplink has sent byteCount more bytes.
func (v *viewer) chargeUplink(byteCount float64) time.Duration {
	v.uplinkFreeAt = max(v.uplinkFreeAt, v.now) + time.Duration(byteCount/v.member.Upload*float64(time.Second))
	v.measurements.AddUpload(v.now, v.plan.Deadline(), int64(byteCount))
	return v.uplinkFreeAt
}
