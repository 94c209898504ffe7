package hls

import (
	"bytes"
	"cmp"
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
	base     segmentFile
	reads    map[string]*companionRead // by location.getKey
}

type companionRead struct {
	Segment
	err     error
	version *playlistVersion
}

// playlistVersion is the text of a playlist, and when that was first loaded.
type playlistVersion struct {
	text     []byte
	loadedAt time.Time
}

// readRenditions returns base with its tracks, and then the higher renditions. It leaves a
// higher rendition empty if that cannot be read in time, because viewers then play the base.
// The read of base began at startedAt.
func (i *Ingest) readRenditions(ctx context.Context, base segmentFile, startedAt time.Time) ([]Segment, error) {
	sequence, lowest := i.playlist.firstSequence+uint64(i.nextIndex), i.layout.renditions[0]
	r := companionReader{i, sequence, base, map[string]*companionRead{lowest.playlist.getKey(): {Segment: base.Segment}}}
	// The segment is lost without its audio, so that may take as long as the ingest can keep up.
	duration := min(base.Duration, i.config.SegmentDuration)
	var readers sync.WaitGroup
	for _, track := range lowest.tracks {
		if !track.IsSubtitles {
			r.startRead(ctx, &readers, track.playlist, time.Now().Add(max(duration*3/4, i.getRetryTimeout())))
		}
	}
	retryDeadline := time.Now().Add(i.getRetryTimeout())
	optionalContext, cancel := context.WithTimeout(ctx, max(duration*7/8-time.Since(startedAt), i.getRetryTimeout()+2*pollInterval))
	defer cancel()
	for _, source := range i.layout.renditions {
		r.startRead(optionalContext, &readers, source.playlist, retryDeadline)
		for _, track := range source.tracks {
			r.startRead(optionalContext, &readers, track.playlist, retryDeadline)
		}
	}
	readers.Wait()
	clear(i.companionVersions)
	for key, read := range r.reads {
		i.companionVersions[key] = read.version
	}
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

// startRead reads a playlist only once, however many variants share it. It retries until deadline.
func (r *companionReader) startRead(ctx context.Context, readers *sync.WaitGroup, playlist location, deadline time.Time) {
	if r.reads[playlist.getKey()] == nil {
		read := &companionRead{version: cmp.Or(r.companionVersions[playlist.getKey()], &playlistVersion{})}
		r.reads[playlist.getKey()] = read
		readers.Go(func() { read.Segment, read.err = r.readWithRetry(ctx, playlist, read.version, deadline) })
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

func (r *companionReader) readWithRetry(ctx context.Context, source location, version *playlistVersion, deadline time.Time) (Segment, error) {
	for {
		playlist, entry, err := r.findEntry(ctx, source, version)
		if err == nil {
			var file segmentFile
			if file, err = r.readEntryWithRetry(ctx, playlist, entry, deadline); err != nil || !r.isLeftOver(playlist, version, file) {
				return file.Segment, err
			}
			err = fmt.Errorf("%v is left over from an earlier run of the encoder", source)
		}
		if time.Now().After(deadline) || !wait.Sleep(ctx, pollInterval) {
			return Segment{}, err
		}
	}
}

// isLeftOver reports whether playlist has not kept up with that of the base, and file was written
// before the encoder of the base can have started, or far earlier than the base. Without
// modification times, it reports whether playlist has not changed since an earlier segment.
func (r *companionReader) isLeftOver(playlist *loadedPlaylist, version *playlistVersion, file segmentFile) bool {
	minLead := max(r.base.Duration*3/4, time.Second) // Last-Modified has whole seconds.
	if playlist.modifiedAt.IsZero() {
		return isOlderBy(version.loadedAt, r.playlist.loadedAt, minLead)
	}
	maxLead := minLead + time.Duration(min(r.sequence, 2*maxBacklog))*r.base.Duration
	return playlist.base.isSameServer(r.playlist.base) && isOlderBy(playlist.modifiedAt, r.playlist.modifiedAt, minLead) &&
		isOlderBy(cmp.Or(file.modifiedAt, playlist.modifiedAt), cmp.Or(r.base.modifiedAt, r.playlist.modifiedAt), maxLead)
}

// findEntry refuses a playlist that is far ahead of the base's, because that is left over
// from before a restart of the encoder. It updates version.
func (r *companionReader) findEntry(ctx context.Context, source location, version *playlistVersion) (*loadedPlaylist, playlistEntry, error) {
	playlist, err := r.finder.loadPlaylist(ctx, source)
	if err != nil {
		return nil, playlistEntry{}, err
	}
	if !bytes.Equal(playlist.text, version.text) {
		*version = playlistVersion{playlist.text, playlist.loadedAt}
	}
	index, entryCount := r.sequence-playlist.firstSequence, uint64(len(playlist.entries))
	if baseBacklog := uint64(len(r.playlist.entries) - r.nextIndex); index >= entryCount || entryCount-index > baseBacklog+2*maxBacklog {
		return nil, playlistEntry{}, fmt.Errorf("%v lists %d segments from media sequence %d, expected it to end near %d", source, entryCount, playlist.firstSequence, r.sequence)
	}
	return playlist, playlist.entries[index], nil
}
