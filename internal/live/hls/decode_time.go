package hls

import (
	"bytes"
	"encoding/binary"
	"math"
	"net/http"
	"slices"
	"strings"
)

// ffmpeg ignores EXT-X-DISCONTINUITY, and discards the fMP4 samples whose decode time precedes that of
// the previous fragment. It therefore gets decode times that never go back.

func isFFmpeg(request *http.Request) bool { return strings.HasPrefix(request.UserAgent(), "Lavf/") }

// readFieldAfterTimes returns the four bytes that follow the two times of a tkhd or mdhd box, or nil.
// They are the track's ID and its timescale.
func readFieldAfterTimes(box []byte) []byte {
	if len(box) < 24 {
		return nil
	}
	return box[12+8*min(box[0], 1):][:4]
}

// decodeTimeField is the baseMediaDecodeTime of a track fragment. It aliases the segment.
type decodeTimeField struct {
	value     []byte // 4 or 8 bytes
	timescale float64
}

func (f decodeTimeField) readTicks() uint64 {
	if len(f.value) == 4 {
		return uint64(binary.BigEndian.Uint32(f.value))
	}
	return binary.BigEndian.Uint64(f.value)
}

func findDecodeTimeFields(initSection, media []byte) (fields []decodeTimeField) {
	tracks := findBoxes(initSection, "moov", "trak")
	for _, fragment := range findBoxes(media, "moof", "traf") {
		trackID, box := findBox(fragment, 4, "tfhd"), findBox(fragment, 0, "tfdt")
		for _, track := range tracks {
			id, timescale := readFieldAfterTimes(findBox(track, 0, "tkhd")), readFieldAfterTimes(findBox(track, 0, "mdia", "mdhd"))
			if id != nil && timescale != nil && bytes.HasPrefix(trackID, id) && (len(box) == 8 || len(box) == 12) {
				fields = append(fields, decodeTimeField{box[4:], float64(max(1, binary.BigEndian.Uint32(timescale)))})
				break
			}
		}
	}
	return fields
}

// readDecodeTime returns that of the segment's first sample in seconds, or zero if it is not fMP4.
func (s *Segment) readDecodeTime() float64 {
	fields := findDecodeTimeFields(s.InitSection, s.Media)
	if len(fields) == 0 {
		return 0
	}
	return float64(fields[0].readTicks()) / fields[0].timescale
}

// findStartSeconds returns the earliest decode time of s and its tracks. It is zero if any is not fMP4, and so could not be shifted with the others.
func (s *Segment) findStartSeconds() float64 {
	start := math.Inf(1)
	for track := range 1 + len(s.Tracks) {
		selected, _ := s.selectTrack(track)
		fields := findDecodeTimeFields(selected.InitSection, selected.Media)
		if len(fields) == 0 {
			return 0
		}
		for _, field := range fields {
			start = min(start, float64(field.readTicks())/field.timescale)
		}
	}
	return start
}

// shiftDecodeTimes returns s.Media with its decode times later by offsetSeconds.
func (s *Segment) shiftDecodeTimes(offsetSeconds float64) []byte {
	if offsetSeconds == 0 || len(s.InitSection) == 0 {
		return s.Media
	}
	media := slices.Clone(s.Media)
	for _, field := range findDecodeTimeFields(s.InitSection, media) {
		shifted := binary.BigEndian.AppendUint64(nil, uint64(max(0, int64(field.readTicks())+int64(math.Round(offsetSeconds*field.timescale)))))
		copy(field.value, shifted[len(shifted)-len(field.value):])
	}
	removeSegmentIndexes(media)
	return media
}

// computeTimeOffset returns the offset for shiftDecodeTimes at which e starts no earlier than previous ends.
func (e *windowEntry) computeTimeOffset(previous Timeline) float64 {
	return max(previous.OffsetSeconds, previous.EndSeconds-e.decodeTimeSeconds)
}

// Timeline is what a later process needs to continue the decode times that ffmpeg gets.
type Timeline struct {
	// OffsetSeconds was added to the newest segment, which then ended at EndSeconds.
	OffsetSeconds, EndSeconds float64
}

func (e *windowEntry) getTimeline() Timeline {
	return Timeline{e.timeOffsetSeconds, e.timeOffsetSeconds + e.decodeTimeSeconds + e.Duration.Seconds()}
}

// GetTimeline returns the zero value unless the newest segment is fMP4.
func (w *Window) GetTimeline() Timeline {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.last.InitSection) == 0 {
		return Timeline{}
	}
	return w.last.getTimeline()
}

// SetEarlierTimeline states the last Timeline of an earlier process. The first Add continues it,
// unless the count of SetEarlierSegmentCount is zero.
func (w *Window) SetEarlierTimeline(timeline Timeline) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.earlierTimeline = timeline
}
