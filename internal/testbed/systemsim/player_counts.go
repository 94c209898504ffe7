package systemsim

import (
	"maps"
	"slices"
	"time"

	"pollen/internal/live/viewer"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
)

// checkIdentities requires that each served segment has the media sequence that its feed stated, and that no
// stated encoder run stands for two real ones. It returns a segment of each stated run that was served.
func (s *swarm) checkIdentities(publications audit.LiveEvidence) map[uint32]segmentIdentity {
	runs := map[uint32]segmentIdentity{}
	for _, m := range s.members {
		for _, listed := range m.player.listServed() {
			stated := publications[listed.number]
			if other, isKnown := runs[stated.EncoderRun]; isKnown && !other.hasRunOf(listed.identity) || stated.MediaSequence != listed.identity.sequence {
				m.player.addViolation(audit.Integrity, "served media sequence %d of run %d as segment %d, which was published as %+v",
					listed.identity.sequence, listed.identity.run, listed.number, stated)
			}
			runs[stated.EncoderRun] = listed.identity
		}
	}
	return runs
}

func (p *player) listServed() []listing {
	return slices.DeleteFunc(slices.Clone(p.listings), func(listed listing) bool { return listed.index < 0 })
}

// checkCounts compares the viewer's counts with the encoders' segments. The counts are not
// synced before a release, so they need a disk that lost nothing.
func (p *player) checkCounts(publications audit.LiveEvidence, deadlines map[uint64]time.Time, runs map[uint32]segmentIdentity, status viewer.Status) {
	m := p.member
	losesPower := func(fault Fault) bool { return fault.Kind == PowerLoss && fault.Machine == m.name }
	if len(p.listings) == 0 || len(m.diskFaults) > 0 || m.isRevoked() || slices.ContainsFunc(m.swarm.plan.Faults, losesPower) {
		return
	}
	p.checkCountsAtEachSegment(publications)

	// It owes the whole stream, unless it says that it joined late. It may count from its first outcome, and what
	// follows both its first status and the opening of its player.
	firstOwed, firstCounted, firstOpened := status.StreamID, ^uint64(0), ^uint64(0)
	if status.HasJoinedLate {
		firstOwed = ^uint64(0)
		if index := slices.IndexFunc(p.listings, func(listed listing) bool { return listed.number >= status.StreamID }); index >= 0 {
			firstOwed = p.listings[index].number
		}
	}
	m.visitEvents(func(event trace.Event) {
		if event.Kind == trace.ChunkPlayed || event.Kind == trace.ChunkMissed {
			firstCounted = min(firstCounted, max(event.Sequence, status.StreamID))
		}
		if event.Kind == trace.CountsOpened {
			firstOpened = min(firstOpened, max(event.Sequence, status.StreamID))
		}
	})
	owed := slices.DeleteFunc(slices.Sorted(maps.Keys(deadlines)), func(number uint64) bool { return number < firstOwed })
	countable := slices.DeleteFunc(slices.Sorted(maps.Keys(publications)), func(number uint64) bool {
		followsOpening := number >= firstOpened && time.Unix(0, publications[number].NumberedAt).After(m.swarm.start.Add(m.plan.Arrival))
		return number < min(firstOwed, firstCounted) && !followsOpening
	})
	minCount, _ := countIdentities(publications, owed, runs, false)
	if m.swarm.hasShortPlaylist() { // A run that a broadcaster cannot recognize counts as another.
		runs = nil
	}
	maxCount, maxInterruptionCount := countIdentities(publications, countable, runs, true)
	if status.HasJoinedLate {
		maxInterruptionCount++
	}
	if m.swarm.plan.Stream.EndsWithKill { // Nobody knows what followed the last segment.
		if maxInterruptionCount++; status.InterruptionCount == 0 && status.OnTimeCount+status.MissedCount > 0 {
			p.addViolation(audit.LiveOrder, "counts %+v, expected an interruption for the killed stream", status)
		}
	}
	if count := status.OnTimeCount + status.MissedCount; count < minCount || count > maxCount || status.InterruptionCount > maxInterruptionCount {
		p.addViolation(audit.LiveOrder, "counts %+v, expected %d to %d segments and at most %d interruptions", status, minCount, maxCount, maxInterruptionCount)
	}
	if len(m.swarm.encoders) == 1 && !m.swarm.hasShortPlaylist() && status.OnTimeCount+status.MissedCount > m.swarm.countEncodedIndexes() {
		p.addViolation(audit.LiveOrder, "counts %+v, but the encoder wrote only %d segments", status, m.swarm.countEncodedIndexes())
	}
}

func (s *swarm) hasShortPlaylist() bool {
	return slices.ContainsFunc(s.encoders, func(e *encoder) bool { return e.ListSize != 0 })
}

// countIdentities returns the number of distinct segments that the ascending numbers stand for, and how often
// their run changes. A stated run that runs lacks is taken for a run of its own. includesGaps adds what the encoder
// wrote between two consecutive numbers of one run.
func countIdentities(publications audit.LiveEvidence, numbers []uint64, runs map[uint32]segmentIdentity, includesGaps bool) (segmentCount, changeCount int) {
	identities := map[segmentIdentity]bool{}
	var previous segmentIdentity
	for index, number := range numbers {
		stated := publications[number]
		identity, isKnown := runs[stated.EncoderRun]
		if !isKnown {
			identity.run = int(stated.EncoderRun)
		}
		if index > 0 && !identity.hasRunOf(previous) {
			changeCount++
		}
		for identity.sequence = previous.sequence + 1; includesGaps && identity.hasRunOf(previous) && identity.sequence < stated.MediaSequence; identity.sequence++ {
			identities[identity] = true
		}
		identity.sequence = stated.MediaSequence
		identities[identity], previous = true, identity
	}
	return len(identities), changeCount
}

// checkCountsAtEachSegment requires that the counts cover every segment that the encoder wrote between two served
// ones of one run, and an interruption between two runs. Only the operator's end of a stream resets them.
func (p *player) checkCountsAtEachSegment(publications audit.LiveEvidence) {
	var previous listing
	var minCount, minInterruptionCount int
	streamCount, s := 0, p.member.swarm
	for index, listed := range p.listServed() {
		if listed.status.StreamID > listed.number { // The next stream has begun since the release.
			continue
		}
		isRunChanged := hasOtherRunBetween(publications, previous.number, listed.number)
		switch {
		case index == 0 || listed.status.StreamID > previous.number:
			minCount, minInterruptionCount, streamCount = 1, 0, streamCount+1
		case !listed.identity.hasRunOf(previous.identity):
			minCount, minInterruptionCount = minCount+1, minInterruptionCount+1
		case isRunChanged && (s.hasShortPlaylist() || len(s.encoders) > 1) && listed.status.InterruptionCount > minInterruptionCount:
			minCount, minInterruptionCount = minCount+1, minInterruptionCount+1
		default:
			minCount += listed.index - previous.index
		}
		if status := listed.status; status.OnTimeCount+status.MissedCount < minCount || status.InterruptionCount < minInterruptionCount {
			p.addViolation(audit.LiveOrder, "counts %+v at segment %d, expected at least %d segments and %d interruptions", status, listed.number, minCount, minInterruptionCount)
			return
		}
		previous = listed
	}
	if endCount := int(s.endCount.Load()); streamCount > endCount+1 {
		p.addViolation(audit.LiveOrder, "counted %d streams, but the operator ended only %d", streamCount, endCount)
	}
}

// hasOtherRunBetween reports whether a number after first, up to last, has another stated encoder run than first.
func hasOtherRunBetween(publications audit.LiveEvidence, first, last uint64) bool {
	for number, stated := range publications {
		if first < number && number <= last && stated.EncoderRun != publications[first].EncoderRun {
			return true
		}
	}
	return false
}
