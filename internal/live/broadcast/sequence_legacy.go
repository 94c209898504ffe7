package broadcast

import (
	"bytes"
	"fmt"

	"pollen/internal/live"
	"pollen/internal/protocol/wire"
)

// readLegacyHistory reads what follows the line "next" in a sequence file of versions 1 to 4. Version 1 lists no
// segments, version 2 has no position, and version 3 no boot line.
func readLegacyHistory(reader *bytes.Reader, version int, nextSequence uint64) (history feedHistory, err error) {
	history.ownEpoch = nextSequence
	var ignored struct {
		time   int64
		bootID string
	}
	if version >= 3 {
		var encoded []byte
		if _, err = fmt.Fscanf(reader, "epoch %d saved %d position %x\n", &history.ownEpoch, &ignored.time, &encoded); err == nil {
			history.position.SourcePosition, history.streamID, err = live.DecodeLegacyPosition(encoded)
		}
	}
	if err == nil && version >= 4 {
		_, err = fmt.Fscanf(reader, "boot %q uptime %d\n", &ignored.bootID, &ignored.time)
	}
	for err == nil && reader.Len() > 0 {
		var segments wire.SegmentRange
		_, err = fmt.Fscanf(reader, "segments %d %d\n", &segments.FirstSegment, &segments.NextSegment)
		history.ranges = live.MergeRanges(history.ranges, segments)
	}
	return history, err
}
