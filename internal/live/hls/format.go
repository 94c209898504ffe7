package hls

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/asticode/go-astits"
)

// format is the container and the tracks for which a player initializes its decoders. The zero value is an unknown format.
type format struct {
	isFragmentedMP4    bool
	hasVideo, hasAudio bool
	separateTrackCount int
}

func (f format) isAudioOnly() bool { return f.hasAudio && !f.hasVideo }

// detectFormat reads the tracks that a segment declares, and adds its separate ones.
func (s *Segment) detectFormat() format {
	detected := s.detectContainerFormat()
	detected.separateTrackCount = len(s.Tracks)
	detected.hasAudio = detected.hasAudio || slices.ContainsFunc(s.Tracks, func(track Track) bool { return !track.IsSubtitles })
	return detected
}

func (s *Segment) detectContainerFormat() (detected format) {
	if len(s.InitSection) == 0 {
		return detectTransportStreamFormat(s.Media)
	}
	const handlerTypeOffset = 8 // ISO/IEC 14496-12, 8.4.3
	for _, handler := range findBoxes(s.InitSection, "moov", "trak", "mdia", "hdlr") {
		handlerType := handler[min(handlerTypeOffset, len(handler)):]
		detected.isFragmentedMP4 = true
		detected.hasVideo = detected.hasVideo || bytes.HasPrefix(handlerType, []byte("vide"))
		detected.hasAudio = detected.hasAudio || bytes.HasPrefix(handlerType, []byte("soun"))
	}
	return detected
}

// isMedia reports whether the segment is recognizable as WebVTT, MPEG-TS or fMP4.
func (s *Segment) isMedia() bool {
	if len(s.InitSection) == 0 {
		return isWebVTT(s.Media) || s.detectContainerFormat() != format{}
	}
	return s.detectContainerFormat() != format{} && len(findBoxes(s.Media, "moof")) > 0
}

const boxHeaderSize = 8

// findBoxes returns the contents of every MP4 box at a path of box types.
func findBoxes(data []byte, path ...string) (found [][]byte) {
	if len(path) == 0 {
		return [][]byte{data}
	}
	for len(data) >= boxHeaderSize {
		size := int(binary.BigEndian.Uint32(data))
		if size < boxHeaderSize || size > len(data) {
			break
		}
		if string(data[4:boxHeaderSize]) == path[0] {
			found = append(found, findBoxes(data[boxHeaderSize:size], path[1:]...)...)
		}
		data = data[size:]
	}
	return found
}

func detectTransportStreamFormat(media []byte) (detected format) {
	demuxer := astits.NewDemuxer(context.Background(), bytes.NewReader(media), astits.DemuxerOptPacketSize(astits.MpegTsPacketSize))
	for {
		data, err := demuxer.NextData()
		if err != nil {
			return format{}
		}
		if data.PMT == nil {
			continue
		}
		for _, stream := range data.PMT.ElementaryStreams {
			detected.hasVideo = detected.hasVideo || stream.StreamType.IsVideo()
			detected.hasAudio = detected.hasAudio || stream.StreamType.IsAudio() || slices.ContainsFunc(stream.ElementaryStreamDescriptors, describesAudio)
		}
		return detected
	}
}

// describesAudio recognizes the codecs that MPEG-TS carries as private data.
func describesAudio(descriptor *astits.Descriptor) bool {
	return descriptor.AC3 != nil || descriptor.EnhancedAC3 != nil ||
		descriptor.Registration != nil && descriptor.Registration.FormatIdentifier == binary.BigEndian.Uint32([]byte("Opus"))
}
