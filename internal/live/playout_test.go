package live

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

type playoutScript struct {
	*testing.T
	Playout
}

// joinPlayout joins a stream that has published the segments from 100 to nextSegment-1.
func joinPlayout(t *testing.T, nextSegment uint64) *playoutScript {
	t.Helper()
	script, stream := &playoutScript{T: t}, newTestStream(4_000)
	stream.NextSegment = nextSegment
	script.Join(stream, 0)
	script.Expect(nextSegment, stream.Deadline)
	return script
}

func (s *playoutScript) deliverSegment(segment uint64, deadline time.Duration) {
	header := &Header{Segment: segment, MediaSize: 1}
	s.AddHeader(header, deadline)
	s.MarkReady(&Chunk{Header: header})
}

func (s *playoutScript) checkOutcomes(now time.Duration, expected string) {
	s.Helper()
	var outcomes []string
	for _, outcome := range s.Advance(now, func(*Header) bool { return true }) {
		outcomes = append(outcomes, fmt.Sprint(map[bool]string{true: "played ", false: "missed "}[outcome.Chunk != nil], outcome.Segment))
	}
	if actual := strings.Join(outcomes, ", "); actual != expected {
		s.Errorf("at %v: actual %q, expected %q", now, actual, expected)
	}
}

func TestPlayoutReleasesInOrder(t *testing.T) {
	script := joinPlayout(t, 100)
	script.deliverSegment(101, 16*time.Second)
	script.checkOutcomes(9*time.Second, "")
	script.deliverSegment(100, 12*time.Second)
	script.checkOutcomes(12*time.Second, "played 100, played 101")
}

func TestDelayedChunkIsMissedAndNeverPlayed(t *testing.T) {
	script := joinPlayout(t, 100)
	script.Expect(101, 12*time.Second)
	script.deliverSegment(101, 16*time.Second)
	script.checkOutcomes(12*time.Second+1, "missed 100, played 101")
	script.deliverSegment(100, 12*time.Second)
	script.checkOutcomes(13*time.Second, "")
}

func TestChunkThatWasReadyBeforeASuspendIsMissed(t *testing.T) {
	script := joinPlayout(t, 100)
	script.deliverSegment(100, 12*time.Second)
	script.checkOutcomes(time.Hour, "missed 100")
}

func TestUnseenSegmentsAreMissedBeforeTheirSuccessorIsLate(t *testing.T) {
	script := joinPlayout(t, 100)
	script.deliverSegment(102, 20*time.Second)
	script.checkOutcomes(19*time.Second+1, "missed 100, missed 101, played 102")
}

func TestSegmentPublishedBeforeJoiningIsOptional(t *testing.T) {
	script := joinPlayout(t, 150)
	script.deliverSegment(149, 10*time.Second)
	script.checkOutcomes(7*time.Second, "played 149")

	script = joinPlayout(t, 150)
	script.deliverSegment(150, 14*time.Second)
	script.checkOutcomes(11*time.Second, "played 150")
}

func TestNewEpochReportsNoGap(t *testing.T) {
	script := joinPlayout(t, 100)
	script.deliverSegment(100, 12*time.Second)
	restarted := newTestStream(4_000)
	restarted.Epoch, restarted.NextSegment = 500, 501
	script.Join(restarted, 0)
	script.deliverSegment(501, 24*time.Second)
	script.checkOutcomes(9*time.Second, "played 100")
	script.checkOutcomes(23*time.Second+1, "missed 500, played 501")
}

func TestBaseWaitsForAHigherRenditionUntilShortlyBeforeTheDeadline(t *testing.T) {
	const deadline = 12 * time.Second
	base, higher := &Chunk{Header: &Header{Sequence: 100, Segment: 100, MediaSize: 1}}, &Chunk{Header: &Header{Sequence: 101, Segment: 100, MediaSize: 1}}
	for _, expected := range []*Chunk{base, higher} {
		script := joinPlayout(t, 100)
		script.AddHeader(higher.Header, deadline)
		script.MarkReady(base)
		script.checkOutcomes(9*time.Second, "")
		script.MarkReady(expected)
		script.MarkReady(base)
		releaseTime := 10 * time.Second
		if expected == base {
			releaseTime, _ = script.NextDeadline(releaseTime)
		}
		outcomes := script.Advance(releaseTime, func(*Header) bool { return true })
		if len(outcomes) != 1 || outcomes[0].Chunk != expected || releaseTime >= deadline {
			t.Errorf("at %v: outcomes %+v, expected chunk %d", releaseTime, outcomes, expected.Sequence)
		}
	}
}

func TestBaseWaitsForTheFirstPieceOfTheTradedRendition(t *testing.T) {
	const deadline = 12 * time.Second
	base := &Chunk{Header: &Header{Sequence: 100, Segment: 100, RenditionCount: 2, MediaSize: 1}}
	for rendition, releaseTime := range []time.Duration{time.Second, deadline / 2} {
		script := joinPlayout(t, 100)
		script.SetRendition(rendition)
		script.AddHeader(base.Header, deadline)
		script.MarkReady(base)
		if rendition > 0 {
			script.checkOutcomes(releaseTime-1, "")
		}
		script.checkOutcomes(releaseTime, "played 100")
	}
}
