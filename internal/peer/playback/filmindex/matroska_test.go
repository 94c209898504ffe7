package filmindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/at-wat/ebml-go"
)

// encodeElement gives every size 8 bytes, so that no offset depends on a value.
func encodeElement(elementType ebml.ElementType, children ...[]byte) []byte {
	data := slices.Concat(children...)
	return append(binary.BigEndian.AppendUint64(slices.Clone(elementType.Bytes()), 1<<56|uint64(len(data))), data...)
}

func encodeNumber(elementType ebml.ElementType, value uint64) []byte {
	return encodeElement(elementType, binary.BigEndian.AppendUint64(nil, value))
}

// parseSegment parses a film of 20 s whose elements follow one cluster of clusterSize bytes. Its second cue is at 10 s.
func parseSegment(firstMillisecond uint64, duration float64, clusterSize int, listsInfo bool) (*Index, error) {
	encodeSeekHead := func(infoOffset, cuesOffset int) []byte {
		encodeSeek := func(elementType ebml.ElementType, offset int) []byte {
			return encodeElement(ebml.ElementSeek, encodeElement(ebml.ElementSeekID, elementType.Bytes()), encodeNumber(ebml.ElementSeekPosition, uint64(offset)))
		}
		return encodeElement(ebml.ElementSeekHead, encodeSeek(map[bool]ebml.ElementType{true: ebml.ElementInfo, false: ebml.ElementTags}[listsInfo], infoOffset), encodeSeek(ebml.ElementCues, cuesOffset))
	}
	encodeCue := func(millisecond uint64, offset int) []byte {
		return encodeElement(ebml.ElementCuePoint, encodeNumber(ebml.ElementCueTime, firstMillisecond+millisecond),
			encodeElement(ebml.ElementCueTrackPositions, encodeNumber(ebml.ElementCueClusterPosition, uint64(offset))))
	}
	headSize := len(encodeSeekHead(0, 0))
	cluster := encodeElement(ebml.ElementCluster, bytes.Repeat(encodeElement(ebml.ElementVoid, make([]byte, 1<<16)), clusterSize>>16))
	info := encodeElement(ebml.ElementInfo, encodeNumber(ebml.ElementDuration, math.Float64bits(duration)))
	cues := encodeElement(ebml.ElementCues, encodeCue(0, headSize), encodeCue(10_000, len(cluster)/4))
	file := append(encodeElement(ebml.ElementEBML), encodeElement(ebml.ElementSegment, encodeSeekHead(headSize+len(cluster), headSize+len(cluster)+len(info)), cluster, info, cues)...)
	return Parse(io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), int64(len(file)))
}

func TestMatroskaAsEditorsAndMuxersWriteIt(t *testing.T) {
	for name, test := range map[string]struct {
		firstMillisecond uint64
		duration         float64
		clusterSize      int
	}{
		"Info beyond the limit":             {0, 20_000, MaxIndexSize + 1<<20},
		"duration from zero":                {3_600_000, 3_620_000, 1 << 20},
		"duration from the first timestamp": {3_600_000, 20_000, 1 << 20},
	} {
		index, err := parseSegment(test.firstMillisecond, test.duration, test.clusterSize, true)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if duration, instant := index.Duration(), index.FindTime(int64(test.clusterSize/4)).Round(time.Second); duration != 20*time.Second || instant != 10*time.Second {
			t.Errorf("%s: actual duration %v, and %v at the second cue, expected 20s and 10s", name, duration, instant)
		}
	}
}

func TestLimitOfTheParserIsNoDamage(t *testing.T) {
	if _, err := parseSegment(0, 20_000, MaxIndexSize+1<<20, false); !errors.Is(err, ErrUnsupported) {
		t.Errorf("actual error %v, expected ErrUnsupported", err)
	}
}
