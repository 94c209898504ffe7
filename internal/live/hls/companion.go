package hls

import (
	"context"
	"fmt"
	"sync"
	"time"

	"pollen/internal/platform/wait"
)

// emptySubtitles replaces a segment of subtitles that cannot be read.
const emptySubtitles = "WEBVTT\n\n"

// companionReader reads the segments that accompany one of the base rendition: those with
// the same media sequence number in the other playlists.
type companionReader struct {
	*Ingest
	sequence uint64
	// deadline ends the wait for a missing segment, well before the feed would send padding.
	deadline time.Time
	reads    map[string]*companionRead // by location.getKey
}

type companionRead struct {
	Segment
	err error
}

// readRenditions returns base with its tracks, and then the higher renditions. It leaves a
// higher rendition empty if that cannot be read, because viewers then play the base.
func (i *Ingest) readRenditions(ctx context.Context, sequence uint64, base Segment) ([]Segment, error) {
	r := companionReader{i, sequence, time.Now().Add(i.getRetryTimeout() / 2), map[string]*companionRead{}}
	r.reads[i.layout.renditions[0].playlist.getKey()] = &companionRead{Segment: base}
	var readers sync.WaitGroup
	for _, source := range i.layout.renditions {
		r.startRead(ctx, &readers, source.playlist)
		for _, track := range source.tracks {
			r.startRead(ctx, &readers, track.playlist)
		}
	}
	readers.Wait()
	renditions := make([]Segment, len(i.layout.renditions))
	for rendition, source := range i.layout.renditions {
		segment, err := r.assembleSegment(source)
		if difference := (segment.Duration - base.Duration).Abs(); err == nil && difference > base.Duration/16 {
			err = fmt.Errorf("it lasts %v, expected %v like the lowest variant; give all variants the same keyframes", segment.Duration, base.Duration)
		}
		switch {
		case err == nil:
			renditions[rendition] = segment
		case rendition == 0:
			return nil, err
		default:
			i.config.Logger.Warn("viewers get a segment in the lowest quality only", "media_sequence", sequence, "rendition", rendition, "error", err)
		}
	}
	return renditions, nil
}

// startRead reads a playlist only once, however many variants share it.
func (r *companionReader) startRead(ctx context.Context, readers *sync.WaitGroup, playlist location) {
	if r.reads[playlist.getKey()] == nil {
		read := &companionRead{}
		r.reads[playlist.getKey()] = read
		readers.Go(func() { read.Segment, read.err = r.readWithRetry(ctx, playlist) })
	}
}

func (r *companionReader) getResult(playlist location) (Segment, error) {
	read := r.reads[playlist.getKey()]
	return read.Segment, read.err
}

func (r *companionReader) assembleSegment(source renditionSource) (Segment, error) {
	segment, err := r.getResult(source.playlist)
	if err != nil {
		return Segment{}, err
	}
	for _, track := range source.tracks {
		part, err := r.getResult(track.playlist)
		if err != nil && !track.IsSubtitles {
			return Segment{}, fmt.Errorf("audio track %q: %w", track.Name, err)
		}
		if err != nil {
			r.config.Logger.Warn("a segment has no subtitles", "media_sequence", r.sequence, "track", track.Name, "error", err)
			part = Segment{Media: []byte(emptySubtitles), Duration: segment.Duration}
		}
		segment.Tracks = append(segment.Tracks, Track{track.TrackInfo, part.InitSection, part.Media, part.Duration})
	}
	return segment, nil
}

func (r *companionReader) readWithRetry(ctx context.Context, source location) (Segment, error) {
	for {
		playlist, entry, err := r.findEntry(ctx, source)
		if err == nil {
			return r.readEntryWithRetry(ctx, playlist, entry, r.deadline)
		}
		if time.Now().After(r.deadline) || !wait.Sleep(ctx, pollInterval) {
			return Segment{}, err
		}
	}
}

// findEntry refuses a playlist that is far ahead of the base's, because that is left over
// from before a restart of the encoder.
func (r *companionReader) findEntry(ctx context.Context, source location) (*loadedPlaylist, playlistEntry, error) {
	playlist, err := r.finder.loadPlaylist(ctx, source)
	if err != nil {
		return nil, playlistEntry{}, err
	}
	index, entryCount := r.sequence-playlist.firstSequence, uint64(len(playlist.entries))
	if baseBacklog := uint64(len(r.playlist.entries) - r.nextIndex); index >= entryCount || entryCount-index > baseBacklog+2*maxBacklog {
		return nil, playlistEntry{}, fmt.Errorf("%v lists %d segments from media sequence %d, expected it to end near %d", source, entryCount, playlist.firstSequence, r.sequence)
	}
	return playlist, playlist.entries[index], nil
}
