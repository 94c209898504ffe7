package filmindex

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"time"

	"github.com/at-wat/ebml-go"
)

const (
	maxElementSize = 1 << 20
	segmentIDSize  = 4
)

// matroskaHead is a file up to its first SeekHead or Info. The names of the fields are those of the elements.
type matroskaHead struct {
	Segment matroskaElements
}

// matroskaElements receives one of its fields.
type matroskaElements struct {
	SeekHead struct {
		Seek []struct {
			SeekID       []byte
			SeekPosition uint64
		}
	} `ebml:"SeekHead,stop"`
	Info matroskaInfo `ebml:"Info,stop"`
}

type matroskaInfo struct {
	TimecodeScale uint64
	Duration      float64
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
		if (element.Type == ebml.ElementInfo || element.Type == ebml.ElementSeekHead) && element.Parent != nil {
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
	info, cues, err := followSeekHead(file, dataOffset, head.Segment)
	if err != nil {
		return 0, nil, err
	}
	seconds, points = convertCues(info, cues, dataOffset)
	return seconds, points, nil
}

// followSeekHead reads the Info and the Cues. An editor that finds no room for an element moves it
// to the end of the file, and may do so with the entries of the SeekHead too.
func followSeekHead(file *io.SectionReader, dataOffset int64, elements matroskaElements) (_ matroskaInfo, cues matroskaCues, err error) {
	findOffset := func(elementType ebml.ElementType) (offset int64, isListed bool) {
		for _, entry := range elements.SeekHead.Seek {
			if bytes.Equal(entry.SeekID, elementType.Bytes()) {
				return dataOffset + int64(min(entry.SeekPosition, uint64(file.Size()))), true
			}
		}
		return dataOffset, false
	}
	_, hasCues := findOffset(ebml.ElementCues)
	if offset, isListed := findOffset(ebml.ElementSeekHead); isListed && !hasCues {
		err = decodeElements(file, offset, &elements)
	}
	found := struct {
		Info matroskaInfo `ebml:"Info,stop"`
	}{elements.Info}
	if offset, _ := findOffset(ebml.ElementInfo); err == nil && found.Info == (matroskaInfo{}) {
		err = decodeElements(file, offset, &found)
	}
	if err != nil {
		return found.Info, cues, fmt.Errorf("decode its Matroska header: %w", err)
	}
	if offset, isListed := findOffset(ebml.ElementCues); isListed {
		if err := decodeElements(file, offset, &cues); err != nil {
			return found.Info, cues, fmt.Errorf("decode its Matroska cues: %w", err)
		}
	}
	return found.Info, cues, nil
}

// convertCues counts the time from the first cue, where playing begins. Some muxers
// state the last timestamp as the duration, and others the time from the first.
func convertCues(info matroskaInfo, cues matroskaCues, dataOffset int64) (seconds float64, points []point) {
	tickSeconds := float64(cmp.Or(info.TimecodeScale, uint64(time.Millisecond))) / float64(time.Second)
	firstTick, lastTick := uint64(math.MaxUint64), uint64(0)
	for _, cue := range cues.Cues.CuePoint {
		firstTick, lastTick = min(firstTick, cue.CueTime), max(lastTick, cue.CueTime)
	}
	for _, cue := range cues.Cues.CuePoint {
		points = append(points, point{convertSeconds(float64(cue.CueTime-firstTick) * tickSeconds), dataOffset + int64(cue.CueTrackPositions.CueClusterPosition)})
	}
	if len(points) > 0 && float64(lastTick) < info.Duration {
		info.Duration -= float64(firstTick)
	}
	return info.Duration * tickSeconds, points
}

// decodeElements fills value from offset on, up to the element that has the tag "stop".
func decodeElements(file *io.SectionReader, offset int64, value any, options ...ebml.UnmarshalOption) error {
	section := io.NewSectionReader(file, offset, MaxIndexSize)
	err := ebml.Unmarshal(bufio.NewReader(section), value, append(options, ebml.WithMaxLeafElementSize(maxElementSize))...)
	if errors.Is(err, ebml.ErrReadStopped) {
		return nil
	}
	err = cmp.Or(err, io.ErrUnexpectedEOF)
	if readBytes, _ := section.Seek(0, io.SeekCurrent); readBytes == MaxIndexSize || errors.Is(err, ebml.ErrUnknownElement) || errors.Is(err, ebml.ErrTooLargeElement) {
		return fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return err
}
