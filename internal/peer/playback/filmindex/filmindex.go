// Package filmindex reads from an MP4 or Matroska file when each of its bytes is played.
//
// It reads only the container's index, in bounded memory. An Index is immutable.
package filmindex

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"time"
)

// Limits of a film. The index of three hours at 60 frames a second has about 15 MB.
const (
	MaxIndexSize = 64 << 20
	MaxDuration  = 1000 * time.Hour
)

// pointInterval is the least time between two points of an Index.
const pointInterval = time.Second

// Errors of Parse. Any other means that the file is damaged, or is one of the reader.
var (
	ErrUnknownFormat = errors.New("it is neither MP4 nor Matroska")
	ErrNoDuration    = errors.New("it does not state its duration")
	// ErrUnsupported means that the file may be valid, but exceeds a limit of this package or has an element that it does not know.
	ErrUnsupported = errors.New("its index cannot be used")
)

// Index maps the offsets of a film to times.
type Index struct {
	// points ascend in both fields, from zero to the film's duration and size. The bitrate between two is taken as constant.
	points []point
}

type point struct {
	time   time.Duration
	offset int64
}

// Parse reads the index of a file of size bytes. It reads an MP4 index with one call.
func Parse(file io.ReaderAt, size int64) (*Index, error) {
	start := make([]byte, 8)
	if size < int64(len(start)) {
		return nil, ErrUnknownFormat
	}
	if _, err := file.ReadAt(start, 0); err != nil {
		return nil, err
	}
	parse := parseMatroska
	if IsMP4(start) {
		parse = parseMP4
	} else if !bytes.HasPrefix(start, []byte("\x1a\x45\xdf\xa3")) {
		return nil, ErrUnknownFormat
	}
	seconds, points, err := parse(io.NewSectionReader(file, 0, size))
	switch {
	case err != nil:
		return nil, err
	case seconds == 0:
		return nil, ErrNoDuration
	case !(seconds >= time.Millisecond.Seconds() && seconds <= MaxDuration.Seconds()):
		return nil, fmt.Errorf("its duration is %g s, expected 1 ms to %v", seconds, MaxDuration)
	}
	return newIndex(points, point{convertSeconds(seconds), size})
}

// IsMP4 reports whether start, the first bytes of a file, begins with a box of MP4 or QuickTime.
func IsMP4(start []byte) bool {
	return len(start) >= 8 && slices.Contains([]string{"ftyp", "moov", "mdat", "wide", "free", "skip"}, string(start[4:8]))
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(min(seconds, MaxDuration.Seconds()) * float64(time.Second))
}

// newIndex gives each offset the earliest time of any later one, because pieces are fetched in order.
func newIndex(points []point, end point) (*Index, error) {
	slices.SortFunc(points, func(a, b point) int { return cmp.Compare(a.offset, b.offset) })
	kept := []point{end}
	for _, candidate := range slices.Backward(points) {
		if candidate.offset < 0 || candidate.offset > end.offset {
			return nil, fmt.Errorf("its index names offset %d, but it has %d bytes", candidate.offset, end.offset)
		}
		next := kept[len(kept)-1]
		if candidate.offset > 0 && candidate.offset < next.offset && (candidate.time <= next.time-pointInterval || candidate.time == 0) {
			kept = append(kept, candidate)
		}
	}
	kept = append(kept, point{})
	slices.Reverse(kept)
	return &Index{slices.Clone(kept)}, nil
}

// Duration returns that of the film.
func (i *Index) Duration() time.Duration { return i.points[len(i.points)-1].time }

// FindTime returns when the byte at offset is needed.
func (i *Index) FindTime(offset int64) time.Duration {
	before, after := i.findInterval(func(p point) bool { return p.offset > offset })
	share := float64(offset-before.offset) / float64(after.offset-before.offset)
	return before.time + time.Duration(min(max(share, 0), 1)*float64(after.time-before.time))
}

// FindOffset returns the first offset that is needed to play from instant on. It is zero at the film's start.
func (i *Index) FindOffset(instant time.Duration) int64 {
	if instant <= 0 {
		return 0
	}
	before, after := i.findInterval(func(p point) bool { return p.time > instant })
	share := float64(instant-before.time) / float64(max(after.time-before.time, 1))
	return before.offset + int64(min(share, 1)*float64(after.offset-before.offset))
}

// findInterval returns the first point that isAfter, or else the last one, and its predecessor.
func (i *Index) findInterval(isAfter func(point) bool) (before, after point) {
	index := 1 + sort.Search(len(i.points)-2, func(index int) bool { return isAfter(i.points[index+1]) })
	return i.points[index-1], i.points[index]
}
