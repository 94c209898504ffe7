package hls

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

const (
	pollInterval = 100 * time.Millisecond
	// maxBacklog is the number of segments taken from a playlist that does not
	// continue the previous one. More would add their duration to the latency.
	maxBacklog = 3
	// stallDurations segment durations without a segment mean that the encoder has stopped.
	stallDurations = 2
)

// ErrUnsupported reports a playlist that waiting cannot make usable.
var ErrUnsupported = errors.New("unsupported playlist")

var errNoAudio = errors.New("the video has no audio track, and a separate audio rendition is not broadcast; " +
	"make the encoder put audio and video in the same segments, or pass --allow-silent")

// IngestConfig describes an encoder's output.
type IngestConfig struct {
	// Source is a playlist file, its directory, or an HTTP URL.
	Source string
	// Rate, in bytes per second, selects the nearest variant of a multivariant playlist.
	Rate            int64
	SegmentDuration time.Duration
	// AllowSilent accepts video without audio.
	AllowSilent bool
	Logger      *slog.Logger
}

// Ingest follows the live playlist of an encoder. It is not safe for concurrent use.
//
// It recognizes a restarted encoder by content, because a restart reuses both
// sequence numbers and file names. Of a URL, its errors and logs name only the server.
type Ingest struct {
	config IngestConfig
	finder playlistFinder

	// followed is the media playlist. It is kept until followedUntil, which each segment
	// extends, and then looked up again.
	followed      location
	followedUntil time.Time
	// The latest playlist, and the index of its first entry not yet read.
	playlist  *loadedPlaylist
	nextIndex int

	// lastMedia is the content of the segment before nextIndex, or nil if unknown.
	lastMedia       []byte
	isDiscontinuous bool
	hasStarted      bool // a segment has been returned
	isSilent        bool
	lastFailure     string
}

// OpenIngest follows config.Source, whose playlist need not exist yet. Segments that it
// lists already are skipped, because they are either left over or have been broadcast
// before a restart.
func OpenIngest(ctx context.Context, config IngestConfig) (*Ingest, error) {
	source, err := parseLocation(config.Source)
	if err != nil {
		return nil, err
	}
	i := &Ingest{config: config, finder: playlistFinder{fetcher: newFetcher(source)}, playlist: &loadedPlaylist{}}
	if err := i.pollPlaylist(ctx); err != nil {
		return nil, err
	}
	if count := len(i.playlist.entries); count > 0 {
		i.nextIndex, i.playlist.isEnded = count, false
		i.lastMedia, _, _ = i.readResource(ctx, i.playlist.entries[count-1].media) // It stays unknown on failure.
	}
	return i, nil
}

// ReadSegment waits for the next segment. It returns false after EXT-X-ENDLIST. A
// segment that cannot be read is logged and skipped. After the first segment, no fault of
// the encoder is an error, because the operator can correct it while the audience waits.
func (i *Ingest) ReadSegment(ctx context.Context) (Segment, bool, error) {
	if i.hasStarted {
		defer time.AfterFunc(i.getStallTimeout(), func() {
			i.config.Logger.Warn("the encoder has delivered no segment", "for", i.getStallTimeout())
		}).Stop()
	}
	for {
		for i.nextIndex < len(i.playlist.entries) && ctx.Err() == nil {
			sequence := i.playlist.firstSequence + uint64(i.nextIndex)
			segment, err := i.takeSegment(ctx)
			if err == nil || i.isFatal(err) {
				return segment, err == nil, err
			}
			i.config.Logger.Warn("skipped a segment", "media_sequence", sequence, "error", err)
		}
		if i.playlist.isEnded {
			return Segment{}, false, nil
		}
		if !wait.Sleep(ctx, pollInterval) {
			return Segment{}, false, ctx.Err()
		}
		if err := i.pollPlaylist(ctx); err != nil {
			return Segment{}, false, err
		}
	}
}

func (i *Ingest) getStallTimeout() time.Duration { return stallDurations * i.config.SegmentDuration }

func (i *Ingest) isFatal(err error) bool { return errors.Is(err, ErrUnsupported) && !i.hasStarted }

// pollPlaylist returns only fatal errors, and logs each other one when it first occurs.
func (i *Ingest) pollPlaylist(ctx context.Context) error {
	switch err := i.reloadPlaylist(ctx); {
	case err == nil || ctx.Err() != nil:
		i.lastFailure = ""
	case i.isFatal(err):
		return err
	case err.Error() != i.lastFailure:
		i.lastFailure = err.Error()
		if errors.Is(err, fs.ErrNotExist) && !i.hasStarted {
			i.config.Logger.Info("waiting for the encoder's playlist", "cause", err)
		} else {
			i.config.Logger.Warn("cannot read the encoder's playlist; retrying", "error", err)
		}
	}
	return nil
}

func (i *Ingest) reloadPlaylist(ctx context.Context) error {
	if time.Now().After(i.followedUntil) {
		followed, err := i.finder.findMediaPlaylist(ctx, i.config.Rate)
		if err != nil {
			return err
		}
		i.followed, i.followedUntil = followed, time.Now().Add(i.config.SegmentDuration/4)
	}
	playlist, err := i.finder.loadPlaylist(ctx, i.followed)
	if err != nil || len(playlist.entries) == 0 || bytes.Equal(playlist.text, i.playlist.text) {
		return err
	}
	previous := i.playlist
	// A sequence that went back or skipped ahead gives an index beyond the entries.
	nextIndex := previous.firstSequence + uint64(i.nextIndex) - playlist.firstSequence
	i.playlist = playlist
	if isFirst := len(previous.entries) == 0; isFirst || !i.isContinuation(ctx, nextIndex) {
		i.nextIndex, i.lastMedia, i.isDiscontinuous = max(0, len(playlist.entries)-maxBacklog), nil, !isFirst
	} else {
		i.nextIndex = int(nextIndex)
	}
	return nil
}

// isContinuation reports whether the entry before nextIndex is the last one read.
func (i *Ingest) isContinuation(ctx context.Context, nextIndex uint64) bool {
	if nextIndex > uint64(len(i.playlist.entries)) {
		return false
	}
	if nextIndex == 0 || i.lastMedia == nil {
		return true
	}
	media, _, err := i.readResource(ctx, i.playlist.entries[nextIndex-1].media)
	return err != nil || bytes.Equal(media, i.lastMedia)
}

func (i *Ingest) takeSegment(ctx context.Context) (Segment, error) {
	entry := i.playlist.entries[i.nextIndex]
	segment, err := i.readEntryWithRetry(ctx, entry)
	if err == nil {
		err = i.checkAudio(segment.detectFormat())
	}
	segment.IsDiscontinuity = entry.isDiscontinuity || i.isDiscontinuous
	i.nextIndex, i.lastMedia, i.isDiscontinuous = i.nextIndex+1, segment.Media, err != nil
	if err == nil {
		i.hasStarted, i.followedUntil = true, time.Now().Add(i.getStallTimeout())
	}
	return segment, err
}

// readEntryWithRetry retries for a quarter of a segment duration, which the feed absorbs
// without padding.
func (i *Ingest) readEntryWithRetry(ctx context.Context, entry playlistEntry) (Segment, error) {
	switch {
	case entry.isGap:
		return Segment{}, errors.New("the encoder marks it as a gap")
	case entry.duration == 0:
		return Segment{}, errors.New("its EXTINF duration is zero or invalid")
	}
	for deadline := time.Now().Add(i.config.SegmentDuration / 4); ; {
		segment, err := i.readEntry(ctx, entry)
		if err == nil || errors.Is(err, ErrUnsupported) || time.Now().After(deadline) || !wait.Sleep(ctx, pollInterval) {
			return segment, err
		}
	}
}

func (i *Ingest) readEntry(ctx context.Context, entry playlistEntry) (segment Segment, err error) {
	var isMediaForeign, isInitForeign bool
	segment.Duration, segment.TargetDuration = entry.duration, i.playlist.targetDuration
	segment.Media, isMediaForeign, err = i.readResource(ctx, entry.media)
	if err == nil && entry.initSection.uri != "" {
		segment.InitSection, isInitForeign, err = i.readResource(ctx, entry.initSection)
	}
	// Otherwise a playlist could have any page that this machine can reach sent to every viewer.
	if err == nil && (isMediaForeign || isInitForeign) && !segment.isMedia() {
		err = errors.New("it is on another server than the playlist, and is neither MPEG-TS nor fMP4")
	}
	return segment, err
}

// readResource also reports whether the data came from another server than the playlist.
func (i *Ingest) readResource(ctx context.Context, resource reference) (data []byte, isForeign bool, err error) {
	target, err := i.playlist.base.resolveReference(resource.uri)
	if err == nil {
		data, target, err = i.finder.readContents(ctx, target, resource.byteRange, wire.MaxLiveChunkSize)
	}
	if err != nil {
		return nil, false, err
	}
	return data, !target.isSameServer(i.playlist.base), nil
}

// checkAudio refuses a first segment without audio. Once the audience is watching, a
// silent picture is better than none, so it only warns.
func (i *Ingest) checkAudio(detected format) error {
	wasSilent := i.isSilent
	i.isSilent = detected.hasVideo && !detected.hasAudio && !i.config.AllowSilent
	if i.isSilent && !i.hasStarted {
		return fmt.Errorf("%w: %w", ErrUnsupported, errNoAudio)
	}
	if i.isSilent && !wasSilent {
		i.config.Logger.Warn("viewers have lost the sound", "cause", errNoAudio)
	}
	return nil
}
