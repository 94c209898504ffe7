package dashboard

import "pollen/internal/protocol/wire"

// liveTally sums the reports on the newest stream. A member keeps reporting the counts of the stream that it watched last.
type liveTally struct {
	// stream is the highest wire.Report.CountedStream, and newest has the sums for it.
	stream uint64
	newest LiveSummary
	// other has what names no stream: the viewers, and the counts from programs of earlier releases.
	other LiveSummary
}

func (s *LiveSummary) addCounts(added LiveSummary) {
	s.ViewerCount += added.ViewerCount
	s.OnTimeChunkCount += added.OnTimeChunkCount
	s.MissedChunkCount += added.MissedChunkCount
	s.InterruptedCount += added.InterruptedCount
}

func (t *liveTally) addReport(report *wire.Report, isOnline bool) {
	t.other.ViewerCount += countIf(isOnline && report.Stream != 0)
	t.addStream(report.CountedStream, LiveSummary{0, int64(report.OnTimeChunkCount), int64(report.MissedChunkCount), countIf(report.IsStreamInterrupted)})
}

func (t *liveTally) addStream(stream uint64, counts LiveSummary) {
	switch {
	case stream == 0:
		t.other.addCounts(counts)
	case stream > t.stream:
		t.stream, t.newest = stream, counts
	case stream == t.stream:
		t.newest.addCounts(counts)
	}
}

func (t *liveTally) addTally(added liveTally) {
	t.other.addCounts(added.other)
	t.addStream(added.stream, added.newest)
}

func (t *liveTally) summarize() LiveSummary {
	sum := t.newest
	sum.addCounts(t.other)
	return sum
}
