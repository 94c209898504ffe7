package library

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"pollen/internal/peer/playback"
	"pollen/internal/peer/store/inventory"
)

const (
	// descriptionTimeLimit bounds the reading of .nfo files for one snapshot. Later snapshots read the rest.
	descriptionTimeLimit = 300 * time.Millisecond
	// retryDelay keeps an unreadable file from using that time in every snapshot.
	retryDelay = 30 * time.Second
)

type cachedDescription struct {
	Description
	version, problem string
	retryTime        time.Time
}

// descriptionReader reads the .nfo files of one snapshot. next gets only those that are still in use.
type descriptionReader struct {
	library        *Library
	elapsedTime    time.Duration
	previous, next map[string]cachedDescription // by path
	isIncomplete   bool
}

func (l *Library) newDescriptionReaderLocked() *descriptionReader {
	return &descriptionReader{library: l, previous: l.descriptions, next: make(map[string]cachedDescription, len(l.descriptions))}
}

// describe returns the zero value while nfo has not been read. A former description stands in during a correction.
func (r *descriptionReader) describe(nfo *inventory.FileProgress) cachedDescription {
	cached, isShared := r.next[nfo.Path]
	if isShared {
		return cached
	}
	cached = r.previous[nfo.Path]
	file, err := r.library.member.Playback().FindFile(nfo.Path)
	if errors.Is(err, playback.ErrTakenDown) {
		return cachedDescription{}
	}
	switch isCurrent := err != nil || file.Version == cached.version; {
	case isCurrent || !nfo.IsReady || time.Now().Before(cached.retryTime):
	case r.elapsedTime >= descriptionTimeLimit:
		r.isIncomplete = true
	default:
		cached = r.readDescription(file)
	}
	r.next[nfo.Path] = cached
	return cached
}

func (r *descriptionReader) readDescription(file playback.File) (described cachedDescription) {
	defer func(start time.Time) { r.elapsedTime += time.Since(start) }(time.Now())
	ctx, cancel := context.WithTimeout(context.Background(), descriptionTimeLimit)
	defer cancel()
	data, err := r.library.readSidecar(ctx, file, maxNFOSize)
	if err == nil {
		described.Description, err = parseNFO(data)
	} else if !errors.Is(err, errTooLarge) {
		return cachedDescription{retryTime: time.Now().Add(retryDelay)}
	}
	if described.version = file.Version; err != nil {
		described.problem = fmt.Sprintf("The description in %s is not shown, because %v.", path.Base(file.Path), err)
	}
	return described
}
