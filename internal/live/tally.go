package live

import (
	"cmp"
	"math"
	"slices"

	"pollen/internal/protocol/wire"
)

// maxPlayedCount exceeds the number of segments by which one broadcaster can lag another.
const maxPlayedCount = 8

// Counts is what a viewer reports about one stream.
type Counts struct {
	OnTimeCount, MissedCount int
	// InterruptionCount is the number of gaps whose length nobody can know.
	InterruptionCount int
	// HasJoinedLate reports that segments from before the viewer opened the stream are not counted.
	HasJoinedLate bool
}

// Tally counts the outcomes of one stream by identity, which is encoder run and media sequence. Two
// broadcasters may give one segment two numbers; it is counted once and played at most once.
// The zero value has not opened a stream.
type Tally struct {
	streamID uint64
	// The numbers from firstSegment to below nextSegment are owed and have an outcome. Both are zero while closed.
	firstSegment, nextSegment uint64
	// numberCount includes onTimeCount, and the numbers that no range explains.
	numberCount, onTimeCount int
	// periodCount is the number of outcomes since the last Close, in any stream.
	periodCount int
	ranges      []wire.SegmentRange
	// settled is the part of the summary that ranges no longer show.
	settled rangeSummary
	played  []playedSegment // oldest first
}

// rangeSummary is what ranges show about the owed numbers.
type rangeSummary struct {
	// numberCount numbers stand for segmentCount segments of the encoder.
	numberCount, segmentCount, interruptionCount int
	hasJoinedLate                                bool
}

func (s rangeSummary) addDifference(before, after rangeSummary) rangeSummary {
	s.numberCount += before.numberCount - after.numberCount
	s.segmentCount += before.segmentCount - after.segmentCount
	s.interruptionCount += before.interruptionCount - after.interruptionCount
	s.hasJoinedLate = s.hasJoinedLate || before.hasJoinedLate
	return s
}

type playedSegment struct {
	number, mediaSequence   uint64
	encoderRun, fingerprint uint32
	// isCounted is false if the release is only possible.
	isCounted bool
}

// ResumeTally returns a Tally with counts that were recorded without identities.
func ResumeTally(firstSegment, nextSegment uint64, onTimeCount, missedCount int) Tally {
	count := onTimeCount + missedCount
	return Tally{firstSegment: cmp.Or(firstSegment, nextSegment), nextSegment: nextSegment, numberCount: count, periodCount: count, onTimeCount: onTimeCount}
}

// StreamID returns the Stream.ID to which the counts belong.
func (t *Tally) StreamID() uint64 { return t.streamID }

// NextSegment returns the lowest number that is owed an outcome, or zero while closed.
func (t *Tally) NextSegment() uint64 { return t.nextSegment }

// PeriodCount returns the number of outcomes since the last Close, in any stream.
func (t *Tally) PeriodCount() int { return t.periodCount }

// Close owes nothing until the next Advance. The counts stay.
func (t *Tally) Close() {
	t.settled = t.settled.addDifference(t.summarize(t.ranges), rangeSummary{})
	t.firstSegment, t.nextSegment, t.periodCount = 0, 0, 0
}

// SelectStream counts from zero, and owes the numbers from firstSegment on, if streamID shows that
// the counted stream has ended. A standby that missed an end continues the stream, so a later played segment refutes it.
func (t *Tally) SelectStream(streamID, firstSegment uint64) {
	if streamID > t.firstSegment && slices.ContainsFunc(t.played, func(played playedSegment) bool { return played.isCounted && played.number >= streamID }) {
		return
	}
	if streamID > max(t.streamID, t.firstSegment) {
		*t = Tally{firstSegment: firstSegment, nextSegment: t.nextSegment, periodCount: t.periodCount, ranges: t.ranges, played: t.played}
	}
	t.streamID = max(t.streamID, streamID)
}

// AddRanges records published segments, and returns false if it knew them.
func (t *Tally) AddRanges(added ...wire.SegmentRange) bool {
	all := sortRanges(slices.Concat(t.ranges, added))
	if len(t.ranges) == MaxRangeCount { // Earlier ones may be settled.
		all = slices.DeleteFunc(all, func(segments wire.SegmentRange) bool { return segments.FirstSegment < t.ranges[0].FirstSegment })
	}
	if slices.Equal(all, t.ranges) {
		return false
	}
	droppedCount := max(0, len(all)-MaxRangeCount)
	if droppedCount > 0 && t.nextSegment != 0 { // The difference that is settled must be final.
		t.nextSegment = max(t.nextSegment, all[droppedCount].FirstSegment+1)
	}
	t.ranges = all[droppedCount:]
	t.settled = t.settled.addDifference(t.summarize(all), t.summarize(t.ranges))
	// A replaced broadcaster's last numbers may become known only after later ones have had their outcomes.
	t.numberCount = max(t.numberCount, t.settled.numberCount+t.summarize(t.ranges).numberCount)
	return true
}

// Advance records that every number below nextSegment has had its outcome. It opens a closed Tally there.
func (t *Tally) Advance(nextSegment uint64) {
	t.firstSegment, t.nextSegment = cmp.Or(t.firstSegment, nextSegment), max(t.nextSegment, nextSegment)
	t.numberCount = max(t.numberCount, t.settled.numberCount+t.summarize(t.ranges).numberCount)
}

// AddMissed records the outcome of a number that was not played.
func (t *Tally) AddMissed(segment uint64) {
	if t.periodCount++; segment >= max(t.firstSegment, t.nextSegment) {
		t.numberCount++
	}
	t.Advance(segment + 1)
}

// AddInterruption records a gap that no range shows.
func (t *Tally) AddInterruption() { t.settled.interruptionCount++ }

// AddPlayed records the release of the segment of header, which may just precede the owed ones.
func (t *Tally) AddPlayed(header *Header) {
	if header.Segment < t.firstSegment || header.Segment >= t.nextSegment {
		t.numberCount++
	}
	t.firstSegment, t.onTimeCount, t.periodCount = min(t.firstSegment, header.Segment), t.onTimeCount+1, t.periodCount+1
	t.Advance(header.Segment + 1)
	t.appendPlayed(header, true)
}

// AddPossiblyPlayed makes IsRepetition hold for a segment that an earlier process may have released without recording that.
func (t *Tally) AddPossiblyPlayed(header *Header) {
	if t.AddHeader(header); !t.IsRepetition(header) {
		t.appendPlayed(header, false)
	}
}

func (t *Tally) appendPlayed(header *Header, isCounted bool) {
	added := playedSegment{header.Segment, header.Range.MediaSequence(header.Segment), header.Range.EncoderRun, header.Fingerprint, isCounted}
	t.played = append(t.played[max(0, len(t.played)+1-maxPlayedCount):], added)
}

// ListPlayed returns the numbers of the latest segments that were played, in ascending order.
func (t *Tally) ListPlayed() (numbers []uint64) {
	for _, played := range t.played {
		if played.isCounted {
			numbers = append(numbers, played.number)
		}
	}
	return numbers
}

// RecountAsMissed records that a released segment was not shown.
func (t *Tally) RecountAsMissed(segment uint64) {
	if segment >= t.streamID && t.onTimeCount > 0 {
		t.onTimeCount--
	}
}

// IsRepetition reports whether the segment of header, or a later one of its encoder run, has been played.
func (t *Tally) IsRepetition(header *Header) bool {
	run, mediaSequence := header.Range.EncoderRun, header.Range.MediaSequence(header.Segment)
	return slices.ContainsFunc(t.played, func(played playedSegment) bool {
		return played.number == header.Segment || run != 0 && played.encoderRun == run && played.mediaSequence >= mediaSequence
	})
}

// AddHeader records the range of header, and returns false if it knew that. A broadcaster that did not
// recognize an encoder run gives it a second ID, which the fingerprint of a played segment reveals.
func (t *Tally) AddHeader(header *Header) bool {
	run, mediaSequence := header.Range.EncoderRun, header.Range.MediaSequence(header.Segment)
	for _, played := range t.played {
		if played.fingerprint != 0 && played.fingerprint == header.Fingerprint && played.mediaSequence == mediaSequence && played.encoderRun != run {
			t.renameRun(played.encoderRun, run)
		}
	}
	return t.AddRanges(header.Range)
}

func (t *Tally) renameRun(oldRun, newRun uint32) {
	for index, played := range t.played {
		if played.encoderRun == oldRun {
			t.played[index].encoderRun = newRun
		}
	}
	for index, segments := range t.ranges {
		if segments.EncoderRun == oldRun {
			t.ranges[index].EncoderRun = newRun
		}
	}
}

// Counts returns the current counts.
func (t *Tally) Counts() Counts {
	total := t.settled.addDifference(t.summarize(t.ranges), rangeSummary{})
	return Counts{t.onTimeCount, max(0, t.numberCount-total.numberCount+total.segmentCount-t.onTimeCount), total.interruptionCount, total.hasJoinedLate}
}

// mediaSpan is the media sequences of one encoder run from first to below next.
type mediaSpan struct {
	encoderRun  uint32
	first, next uint64
}

// summarize counts every segment of the encoder between two of one run, and an interruption between two runs.
// Lost segments that precede the first owed chunk may have been written before the viewer opened the
// stream, so they are an interruption too. A return to segments that already have numbers is none: a second
// broadcaster has numbered them again.
func (t *Tally) summarize(ranges []wire.SegmentRange) (summary rangeSummary) {
	var spans []mediaSpan
	var previous wire.SegmentRange
	hasSkippedLost := false
	for _, segments := range ranges {
		if segments.FirstSegment < t.streamID {
			continue
		}
		summary.hasJoinedLate = summary.hasJoinedLate || segments.FirstSegment < t.firstSegment
		first, next := max(segments.FirstSegment, t.firstSegment), min(segments.NextSegment, t.nextSegment)
		isNewRun := previous.NextSegment != 0 && previous.EncoderRun != segments.EncoderRun
		droppedCount, restartCount := t.countDropped(previous, segments)
		if previous = segments; first >= next {
			continue
		}
		summary.numberCount, summary.interruptionCount = summary.numberCount+int(next-first+droppedCount), summary.interruptionCount+restartCount
		isRenumbered := segments.EncoderRun != 0 && slices.ContainsFunc(spans, func(span mediaSpan) bool {
			return span.encoderRun == segments.EncoderRun && segments.FirstMediaSequence < span.next
		})
		isInterrupted := isNewRun && !isRenumbered && segments.FirstSegment >= t.firstSegment
		if firstChunk := segments.FirstSegment + segments.LostCount; summary.hasJoinedLate && len(spans) == 0 && firstChunk > first {
			first, isInterrupted, hasSkippedLost = min(firstChunk, next), isInterrupted || !hasSkippedLost, true
		}
		if isInterrupted {
			summary.interruptionCount++
		}
		span := mediaSpan{segments.EncoderRun, segments.MediaSequence(first), segments.MediaSequence(next)}
		if segments.EncoderRun == 0 { // Only the numbers identify such segments.
			span.first, span.next = first, next
		} else if len(spans) > 0 && !isNewRun {
			span.first = min(span.first, spans[len(spans)-1].next)
		} else {
			summary.segmentCount += int(droppedCount)
		}
		if first < next {
			spans = append(spans, span)
		}
	}
	summary.segmentCount += countDistinct(spans)
	return summary
}

// countDropped returns the owed numbers and the interruptions of the unknown ranges between previous, which may be zero, and
// segments. Only the numbers of one epoch are known to be distinct segments, so after another epoch there is just the change of run.
func (t *Tally) countDropped(previous, segments wire.SegmentRange) (numberCount uint64, interruptionCount int) {
	switch numberCount = segments.FirstSegment - min(segments.FirstSegment, max(segments.Epoch(), previous.NextSegment, t.firstSegment)); {
	case previous.NextSegment == 0 && segments.FirstSegment > t.firstSegment:
		return numberCount, int(segments.RestartCount)
	case previous.FirstSegment >= segments.Epoch() && numberCount > 0:
		return numberCount, max(0, int(segments.RestartCount)-int(previous.RestartCount)-1)
	default:
		return 0, 0
	}
}

// countDistinct returns the size of the union of spans, which it sorts.
func countDistinct(spans []mediaSpan) (count int) {
	slices.SortFunc(spans, func(a, b mediaSpan) int {
		return cmp.Or(cmp.Compare(a.encoderRun, b.encoderRun), cmp.Compare(a.first, b.first))
	})
	var counted mediaSpan
	for _, span := range spans {
		if span.encoderRun == counted.encoderRun {
			span.first, span.next = max(span.first, counted.next), max(span.next, counted.next)
		}
		count, counted = count+int(span.next-span.first), span
	}
	return count
}

// Encode returns the form that DecodeTally reads.
func (t *Tally) Encode() []byte {
	data := wire.AppendUvarints(nil, t.streamID, t.firstSegment, t.nextSegment, encodeFlag(t.settled.hasJoinedLate))
	for _, count := range t.listCounters() {
		data = wire.AppendUvarints(data, uint64(uint32(*count)))
	}
	data = wire.AppendUvarints(appendRanges(data, t.ranges...), uint64(len(t.played)))
	for _, played := range t.played {
		data = wire.AppendUvarints(data, played.number, played.mediaSequence, uint64(played.encoderRun), uint64(played.fingerprint), encodeFlag(played.isCounted))
	}
	return data
}

func (t *Tally) listCounters() []*int {
	return []*int{&t.numberCount, &t.onTimeCount, &t.periodCount, &t.settled.numberCount, &t.settled.segmentCount, &t.settled.interruptionCount}
}

// DecodeTally parses an encoded Tally.
func DecodeTally(data []byte) (Tally, error) {
	cursor := wire.NewCursor(data)
	t := Tally{streamID: cursor.ReadUvarint(MaxSequence), firstSegment: cursor.ReadUvarint(MaxSequence), nextSegment: cursor.ReadUvarint(MaxSequence)}
	t.settled.hasJoinedLate = cursor.ReadUvarint(1) == 1
	readUint32 := func() uint32 { return uint32(cursor.ReadUvarint(math.MaxUint32)) }
	for _, count := range t.listCounters() {
		*count = int(int32(readUint32()))
	}
	t.ranges = readRanges(cursor)
	for range cursor.ReadUvarint(maxPlayedCount) {
		t.played = append(t.played, playedSegment{cursor.ReadUvarint(MaxSequence), cursor.ReadUvarint(math.MaxUint64), readUint32(), readUint32(), cursor.ReadUvarint(1) == 1})
	}
	return t, cursor.Finish()
}
