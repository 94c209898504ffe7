package playback

import (
	"errors"
	"io"
	"sync"

	"pollen/internal/peer/playback/filmindex"
	"pollen/internal/protocol/bitmap"
)

// maxTimelineCount bounds the cache. A film of two hours takes about 100 kB.
const maxTimelineCount = 256

var errIndexMissing = errors.New("a piece of the film's index is missing")

// timeline is the result of filmindex.Parse. If err is errIndexMissing, that needs the bytes from missingOffset on.
type timeline struct {
	index         *filmindex.Index
	err           error
	missingOffset int64
}

// timelineCache has the final timelines by File.Version. Its mutex is held during I/O, so that one index at a time is in memory.
type timelineCache struct {
	mutex     sync.Mutex
	byVersion map[string]timeline
}

func (c *timelineCache) loadTimeline(found location, held *bitmap.Bitmap) timeline {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	loaded, exists := c.byVersion[found.Version]
	if exists {
		return loaded
	}
	file := &heldFile{found: found, held: held}
	if loaded.index, loaded.err = filmindex.Parse(file, found.Size); file.isIncomplete {
		return timeline{err: errIndexMissing, missingOffset: file.missingOffset}
	}
	if c.byVersion == nil || len(c.byVersion) >= maxTimelineCount {
		c.byVersion = map[string]timeline{}
	}
	c.byVersion[found.Version] = loaded
	return loaded
}

// heldFile is an io.ReaderAt that does not wait. It records the first failure, which a decoder may take for the end of its input.
type heldFile struct {
	found         location
	held          *bitmap.Bitmap
	buffer        contentsBuffer
	isIncomplete  bool
	missingOffset int64
}

func (f *heldFile) ReadAt(data []byte, offset int64) (count int, err error) {
	end := min(offset+int64(len(data)), f.found.Size)
	firstPiece, endPiece := f.found.findPiece(offset), f.found.findPiece(end-1)+1
	isHeld := f.held.CountRange(firstPiece, endPiece) == endPiece-firstPiece
	for next := offset; next < end; next = offset + int64(count) {
		if !isHeld || len(f.buffer.getFrom(next)) == 0 && f.buffer.loadPiece(f.found, next) != nil {
			if !f.isIncomplete {
				f.isIncomplete, f.missingOffset = true, next
			}
			return count, errIndexMissing
		}
		count += copy(data[count:], f.buffer.getFrom(next))
	}
	if count < len(data) {
		return count, io.EOF
	}
	return count, nil
}
