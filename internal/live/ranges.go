package live

import (
	"cmp"
	"math"
	"slices"

	"pollen/internal/protocol/wire"
)

// MaxRangeCount bounds every list of segment ranges.
const MaxRangeCount = 16

// MergeRanges returns the longest version of each of the latest MaxRangeCount ranges that
// have a segment, in ascending order.
func MergeRanges(ranges []wire.SegmentRange, added ...wire.SegmentRange) []wire.SegmentRange {
	merged := sortRanges(slices.Concat(ranges, added))
	return merged[max(0, len(merged)-MaxRangeCount):]
}

// sortRanges removes empty and outdated ranges in place.
func sortRanges(ranges []wire.SegmentRange) []wire.SegmentRange {
	ranges = slices.DeleteFunc(ranges, func(segments wire.SegmentRange) bool { return segments.NextSegment <= segments.FirstSegment })
	slices.SortStableFunc(ranges, func(a, b wire.SegmentRange) int {
		return cmp.Or(cmp.Compare(a.FirstSegment, b.FirstSegment), cmp.Compare(b.NextSegment, a.NextSegment))
	})
	return slices.CompactFunc(ranges, func(a, b wire.SegmentRange) bool { return a.FirstSegment == b.FirstSegment })
}

func appendRanges(data []byte, ranges ...wire.SegmentRange) []byte {
	data = wire.AppendUvarints(data, uint64(len(ranges)))
	for _, r := range ranges {
		data = wire.AppendUvarints(data, r.FirstSegment, r.NextSegment-r.FirstSegment, uint64(r.EncoderRun), r.FirstMediaSequence, r.LostCount, r.EarlierCount, uint64(r.RestartCount))
	}
	return data
}

func readRanges(cursor *wire.Cursor) (ranges []wire.SegmentRange) {
	for range cursor.ReadUvarint(MaxRangeCount) {
		first, count := cursor.ReadUvarint(MaxSequence), cursor.ReadUvarint(MaxSequence)
		ranges = append(ranges, wire.SegmentRange{
			FirstSegment: first, NextSegment: first + count, EncoderRun: uint32(cursor.ReadUvarint(math.MaxUint32)),
			FirstMediaSequence: cursor.ReadUvarint(math.MaxUint64), LostCount: cursor.ReadUvarint(count),
			EarlierCount: cursor.ReadUvarint(first), RestartCount: uint32(cursor.ReadUvarint(math.MaxInt32)),
		})
	}
	return ranges
}
