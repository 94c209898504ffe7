package library

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"pollen/internal/peer/playback"
	"pollen/internal/peer/store"
)

// descriptionTimeLimit bounds the reading of .nfo files for one snapshot. Later snapshots read the rest.
const descriptionTimeLimit = 300 * time.Millisecond

type cachedDescription struct {
	Description
	version, problem string
}

// descriptionReader reads the .nfo files of one snapshot. next gets only those that are still in use.
type descriptionReader struct {
	library        *Library
	remainingTime  time.Duration
	previous, next map[string]cachedDescription // by path
	isIncomplete   bool
}

func (l *Library) newDescriptionReaderLocked() *descriptionReader {
	return &descriptionReader{library: l, remainingTime: descriptionTimeLimit, previous: l.descriptions, next: make(map[string]cachedDescription, len(l.descriptions))}
}

// describe returns the zero value while nfo has not been read. A former description stands in during a correction.
func (r *descriptionReader) describe(nfo *store.FileProgress) cachedDescription {
	cached, isCurrent := r.next[nfo.Path]
	if isCurrent {
		return cached
	}
	cached = r.previous[nfo.Path]
	file, err := r.library.member.Playback().FindFile(nfo.Path)
	if errors.Is(err, playback.ErrTakenDown) {
		return cachedDescription{}
	}
	if err == nil && nfo.IsReady && file.Version != cached.version {
		if described, isRead := r.readDescription(file); isRead {
			cached = described
		} else {
			r.isIncomplete = true
		}
	}
	r.next[nfo.Path] = cached
	return cached
}

func (r *descriptionReader) readDescription(file playback.File) (described cachedDescription, isRead bool) {
	if r.remainingTime <= 0 {
		return described, false
	}
	defer func(start time.Time) { r.remainingTime -= time.Since(start) }(time.Now())
	ctx, cancel := context.WithTimeout(context.Background(), descriptionTimeLimit)
	defer cancel()
	data, err := r.library.readSidecar(ctx, file, maxNFOSize)
	if err == nil {
		described.Description, err = parseNFO(data)
	} else if !errors.Is(err, errTooLarge) {
		return described, false
	}
	if described.version = file.Version; err != nil {
		described.problem = fmt.Sprintf("The description in %s is not shown, because %v.", path.Base(file.Path), err)
	}
	return described, true
}
