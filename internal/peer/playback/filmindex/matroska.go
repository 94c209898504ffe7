package filmindex

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"time"

	"github.com/at-wat/ebml-go"
)

const (
	maxElementSize = 1 << 20
	segmentIDSize  = 4
)

// matroskaHead is a file up to its Info. The names of the fields are those of the elements.
type matroskaHead struct {
	Segment struct {
		SeekHead struct {
			Seek []struct {
				SeekID       []byte
				SeekPosition uint64
			}
		}
		Info struct {
			TimecodeScale uint64
			Duration      float64
		} `ebml:"Info,stop"`
	}
}

type matroskaCues struct {
	Cues struct {
		CuePoint []struct {
			CueTime           uint64
			CueTrackPositions struct{ CueClusterPosition uint64 }
		}
	} `ebml:"Cues,stop"`
}

func parseMatroska(file *io.SectionReader) (seconds float64, points []point, err error) {
	var head matroskaHead
	var segment ebml.Element
	err = decodeElements(file, 0, &head, ebml.WithElementReadHooks(func(element *ebml.Element) {
		if element.Type == ebml.ElementInfo && element.Parent != nil {
			segment = *element.Parent
		}
	}))
	sizeStart := make([]byte, 1)
	if err == nil {
		_, err = file.ReadAt(sizeStart, int64(segment.Position)+segmentIDSize)
	}
	if err != nil {
		return 0, nil, fmt.Errorf("decode its Matroska header: %w", err)
	}
	// Positions count from the segment's data. The leading zeros of its size give the length of that field.
	dataOffset := int64(segment.Position) + segmentIDSize + int64(bits.LeadingZeros8(sizeStart[0])) + 1
	if segment.Size != ebml.SizeUnknown && segment.Size > uint64(file.Size()-dataOffset) {
		return 0, nil, fmt.Errorf("its Matroska segment states %d bytes, but %d remain", segment.Size, file.Size()-dataOffset)
	}
	tickSeconds := float64(cmp.Or(head.Segment.Info.TimecodeScale, uint64(time.Millisecond))) / float64(time.Second)
	var cues matroskaCues
	for _, entry := range head.Segment.SeekHead.Seek {
		if bytes.Equal(entry.SeekID, ebml.ElementCues.Bytes()) {
			err = decodeElements(file, dataOffset+int64(min(entry.SeekPosition, uint64(file.Size()))), &cues)
			break
		}
	}
	if err != nil {
		return 0, nil, fmt.Errorf("decode its Matroska cues: %w", err)
	}
	for _, cue := range cues.Cues.CuePoint {
		points = append(points, point{convertSeconds(float64(cue.CueTime) * tickSeconds), dataOffset + int64(cue.CueTrackPositions.CueClusterPosition)})
	}
	return head.Segment.Info.Duration * tickSeconds, points, nil
}

// decodeElements fills value from offset on, up to the element that has the tag "stop".
func decodeElements(file *io.SectionReader, offset int64, value any, options ...ebml.UnmarshalOption) error {
	err := ebml.Unmarshal(bufio.NewReader(io.NewSectionReader(file, offset, MaxIndexSize)), value, append(options, ebml.WithMaxLeafElementSize(maxElementSize))...)
	if errors.Is(err, ebml.ErrReadStopped) {
		return nil
	}
	return cmp.Or(err, io.ErrUnexpectedEOF)
}
