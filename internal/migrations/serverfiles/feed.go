// Package serverfiles converts what the servers and the broadcaster of earlier versions have stored.
//
// The owner of a file calls it once, when it opens the file, and its next write stores the current format. No function here writes,
// so a crash before that write only repeats the conversion. Each format is described by types of its own, which must not change.
package serverfiles

import (
	"bytes"
	"fmt"

	"pollen/internal/live"
	"pollen/internal/protocol/wire"
)

// FeedHistory is what a broadcaster's sequence file says about earlier runs.
type FeedHistory struct {
	OwnEpoch, StreamID uint64
	Ranges             []wire.SegmentRange
	Position           live.SourcePosition
}

// ReadFeedHistory reads what follows the line "next" in a sequence file of formats 1 to 4. Format 1 lists no
// segments, format 2 has no position, and format 3 no boot line.
func ReadFeedHistory(reader *bytes.Reader, version int, nextSequence uint64) (history FeedHistory, err error) {
	history.OwnEpoch = nextSequence
	var ignored struct {
		time   int64
		bootID string
	}
	if version >= 3 {
		var encoded []byte
		if _, err = fmt.Fscanf(reader, "epoch %d saved %d position %x\n", &history.OwnEpoch, &ignored.time, &encoded); err == nil {
			history.Position, history.StreamID, err = live.DecodeLegacyPosition(encoded)
		}
	}
	if err == nil && version >= 4 {
		_, err = fmt.Fscanf(reader, "boot %q uptime %d\n", &ignored.bootID, &ignored.time)
	}
	for err == nil && reader.Len() > 0 {
		var segments wire.SegmentRange
		_, err = fmt.Fscanf(reader, "segments %d %d\n", &segments.FirstSegment, &segments.NextSegment)
		history.Ranges = live.MergeRanges(history.Ranges, segments)
	}
	return history, err
}
