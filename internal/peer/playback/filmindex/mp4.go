package filmindex

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/abema/go-mp4"
)

// maxBoxCount limits the boxes before the index.
const maxBoxCount = 1000

func parseMP4(file *io.SectionReader) (seconds float64, points []point, err error) {
	movie, err := readMovieBox(file)
	if err != nil {
		return 0, nil, err
	}
	tracks, err := mp4.ExtractBox(movie, nil, mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeTrak()})
	if err != nil {
		return 0, nil, fmt.Errorf("decode its MP4 index: %w", err)
	}
	fragments, err := mp4.ExtractBox(movie, nil, mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeMvex()})
	if len(fragments) > 0 || err != nil { // The index of a fragmented file is spread over all of it.
		return 0, nil, err
	}
	for _, box := range tracks {
		track, err := decodeTrack(movie, box)
		if err != nil {
			return 0, nil, fmt.Errorf("decode its MP4 index: %w", err)
		}
		if track.isAudioOrVideo && track.header.Timescale > 0 {
			seconds, points = max(seconds, float64(track.header.GetDuration())/float64(track.header.Timescale)), track.appendPoints(points)
		}
	}
	return seconds, points, nil
}

// readMovieBox returns the box moov.
func readMovieBox(file *io.SectionReader) (*bytes.Reader, error) {
	for offset, count := int64(0), 0; offset < file.Size() && count < maxBoxCount; count++ {
		box, err := mp4.ReadBoxInfo(io.NewSectionReader(file, offset, file.Size()-offset))
		switch {
		case err != nil:
			return nil, fmt.Errorf("read the MP4 box at offset %d: %w", offset, err)
		case box.Size > uint64(file.Size()-offset) || box.Size < box.HeaderSize:
			return nil, fmt.Errorf("the MP4 box at offset %d states %d bytes, but %d remain", offset, box.Size, file.Size()-offset)
		case box.Type != mp4.BoxTypeMoov():
			offset += int64(box.Size)
		case box.Size > MaxIndexSize:
			return nil, fmt.Errorf("%w: it has %d bytes, more than the limit of %d", ErrUnsupported, box.Size, MaxIndexSize)
		default:
			data := make([]byte, box.Size)
			_, err := file.ReadAt(data, offset)
			return bytes.NewReader(data), err
		}
	}
	return nil, errors.New("it has no MP4 index (moov box)")
}

// track has the tables that date each chunk. mp4.Probe would expand them to an object for each
// sample, which a damaged count makes unbounded.
type track struct {
	isAudioOrVideo bool
	header         mp4.Mdhd
	durations      []mp4.SttsEntry
	chunkRuns      []mp4.StscEntry
	chunkOffsets   []uint64
}

func decodeTrack(movie io.ReadSeeker, parent *mp4.BoxInfo) (decoded track, err error) {
	paths := []mp4.BoxPath{{mp4.BoxTypeMdia(), mp4.BoxTypeMdhd()}, {mp4.BoxTypeMdia(), mp4.BoxTypeHdlr()}}
	for _, table := range []mp4.BoxType{mp4.BoxTypeStts(), mp4.BoxTypeStsc(), mp4.BoxTypeStco(), mp4.BoxTypeCo64()} {
		paths = append(paths, mp4.BoxPath{mp4.BoxTypeMdia(), mp4.BoxTypeMinf(), mp4.BoxTypeStbl(), table})
	}
	boxes, err := mp4.ExtractBoxesWithPayload(movie, parent, paths)
	for _, box := range boxes {
		switch payload := box.Payload.(type) {
		case *mp4.Mdhd:
			decoded.header = *payload
		case *mp4.Hdlr:
			decoded.isAudioOrVideo = string(payload.HandlerType[:]) == "vide" || string(payload.HandlerType[:]) == "soun"
		case *mp4.Stts:
			decoded.durations = payload.Entries
		case *mp4.Stsc:
			decoded.chunkRuns = payload.Entries
		case *mp4.Co64:
			decoded.chunkOffsets = payload.ChunkOffset
		case *mp4.Stco:
			for _, offset := range payload.ChunkOffset {
				decoded.chunkOffsets = append(decoded.chunkOffsets, uint64(offset))
			}
		}
	}
	return decoded, err
}

// appendPoints appends the decoding time of each chunk, and consumes t.durations.
func (t track) appendPoints(points []point) []point {
	var ticks float64
	var sampleCount uint32 // of each chunk of the current run
	for index, offset := range t.chunkOffsets {
		points = append(points, point{convertSeconds(ticks / float64(t.header.Timescale)), int64(offset)})
		for ; len(t.chunkRuns) > 0 && int64(t.chunkRuns[0].FirstChunk) <= int64(index)+1; t.chunkRuns = t.chunkRuns[1:] {
			sampleCount = t.chunkRuns[0].SamplesPerChunk
		}
		for remainingCount := sampleCount; remainingCount > 0 && len(t.durations) > 0; {
			run := &t.durations[0]
			takenCount := min(remainingCount, run.SampleCount)
			ticks += float64(takenCount) * float64(run.SampleDelta)
			if remainingCount, run.SampleCount = remainingCount-takenCount, run.SampleCount-takenCount; run.SampleCount == 0 {
				t.durations = t.durations[1:]
			}
		}
	}
	return points
}
