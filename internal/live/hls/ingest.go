package hls

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

const (
	// pollInterval applies to a playlist file, and to retries of a segment.
	pollInterval = 100 * time.Millisecond
	// stallDurations segment durations without a segment mean that the encoder has stopped.
	stallDurations = 2
)

// ErrUnsupported reports a playlist that waiting cannot make usable.
var ErrUnsupported = errors.New("unsupported playlist")

var errNoAudio = errors.New("the video has no audio track; if the audio has its own playlist, broadcast the multivariant playlist, or else pass --allow-silent")

// IngestConfig describes an encoder's output.
type IngestConfig struct {
	// Source is a playlist file, its directory, or an HTTP URL.
	Source string
	// Rates, in bytes per second, each select the nearest variant of a multivariant playlist.
	Rates           []int64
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

	// layout is kept until followedUntil, which each segment
	// extends, and then looked up again.
	layout        layout
	followedUntil time.Time
	// The latest playlist of the base rendition, and the index of its first entry not yet read.
	playlist     *loadedPlaylist
	nextIndex    int
	nextReloadAt time.Time
	divergence   *divergence // nil unless the last reload was ignored as stale

	// lastHash is that of the segment before nextIndex, or zero if unknown.
	lastHash        mediaHash
	lastReadAt      time.Time
	knownHashes     []mediaHash // oldest first
	isDiscontinuous bool
	hasStarted      bool // a segment has been returned
	lastFormat      format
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
	return openIngest(ctx, config, newFetcher(source, newHTTPTransport()))
}

func openIngest(ctx context.Context, config IngestConfig, source fetcher) (*Ingest, error) {
	if len(config.Rates) == 0 {
		return nil, errors.New("IngestConfig.Rates is empty")
	}
	config.Rates = slices.Sorted(slices.Values(config.Rates))
	i := &Ingest{config: config, finder: playlistFinder{fetcher: source}, playlist: &loadedPlaylist{}}
	if err := i.pollPlaylist(ctx); err != nil {
		return nil, err
	}
	if count := len(i.playlist.entries); count > 0 {
		i.nextIndex, i.playlist.isEnded = count, false
		for _, entry := range i.playlist.entries[max(0, count-maxBacklog):] {
			media, _, _ := i.readResource(ctx, i.playlist, entry.media) // It stays unknown on failure.
			i.recordMedia(media)
		}
	}
	return i, nil
}

// ReadSegment waits for the next segment, and returns it in each rendition. It returns false after EXT-X-ENDLIST. A
// segment that cannot be read is logged and skipped. After the first segment, no fault of
// the encoder is an error, because the operator can correct it while the audience waits.
func (i *Ingest) ReadSegment(ctx context.Context) ([]Segment, bool, error) {
	if i.hasStarted {
		defer time.AfterFunc(i.getStallTimeout(), func() {
			i.config.Logger.Warn("the encoder has delivered no segment", "for", i.getStallTimeout())
		}).Stop()
	}
	for {
		for i.nextIndex < len(i.playlist.entries) && ctx.Err() == nil {
			sequence := i.playlist.firstSequence + uint64(i.nextIndex)
			renditions, err := i.takeSegment(ctx, sequence)
			if err == nil || i.isFatal(err) {
				return renditions, err == nil, err
			}
			i.config.Logger.Warn("skipped a segment", "media_sequence", sequence, "error", err)
		}
		if i.playlist.isEnded {
			return nil, false, nil
		}
		if !wait.Sleep(ctx, time.Until(i.nextReloadAt)) {
			return nil, false, ctx.Err()
		}
		if err := i.pollPlaylist(ctx); err != nil {
			return nil, false, err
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

func (i *Ingest) takeSegment(ctx context.Context, sequence uint64) (renditions []Segment, err error) {
	entry := i.playlist.entries[i.nextIndex]
	segment, err := i.readEntryWithRetry(ctx, i.playlist, entry, time.Now().Add(i.getRetryTimeout()))
	segment.IsDiscontinuity = entry.isDiscontinuity || i.isDiscontinuous
	if err == nil {
		renditions, err = i.readRenditions(ctx, sequence, segment)
	}
	if err == nil {
		err = i.checkTracks(renditions[0].detectFormat())
	}
	i.nextIndex, i.isDiscontinuous = i.nextIndex+1, err != nil
	i.recordMedia(segment.Media)
	if err == nil {
		i.hasStarted, i.followedUntil = true, time.Now().Add(i.getStallTimeout())
	}
	return renditions, err
}

// getRetryTimeout returns the delay that the feed absorbs without padding.
func (i *Ingest) getRetryTimeout() time.Duration { return i.config.SegmentDuration / 4 }

func (i *Ingest) readEntryWithRetry(ctx context.Context, playlist *loadedPlaylist, entry playlistEntry, deadline time.Time) (Segment, error) {
	switch {
	case entry.isGap:
		return Segment{}, errors.New("the encoder marks it as a gap")
	case entry.duration == 0:
		return Segment{}, errors.New("its EXTINF duration is zero or invalid")
	}
	for {
		segment, err := i.readEntry(ctx, playlist, entry)
		if err == nil || errors.Is(err, ErrUnsupported) || time.Now().After(deadline) || !wait.Sleep(ctx, pollInterval) {
			return segment, err
		}
	}
}

func (i *Ingest) readEntry(ctx context.Context, playlist *loadedPlaylist, entry playlistEntry) (segment Segment, err error) {
	var isMediaForeign, isInitForeign bool
	segment.Duration, segment.TargetDuration = entry.duration, playlist.targetDuration
	segment.Media, isMediaForeign, err = i.readResource(ctx, playlist, entry.media)
	if err == nil && entry.initSection.uri != "" {
		segment.InitSection, isInitForeign, err = i.readResource(ctx, playlist, entry.initSection)
	}
	// Otherwise a playlist could have any page that this machine can reach sent to every viewer.
	if err == nil && (isMediaForeign || isInitForeign) && !segment.isMedia() {
		err = errors.New("it is on another server than the playlist, and is not MPEG-TS, fMP4 or WebVTT")
	}
	return segment, err
}

// readResource also reports whether the data came from another server than the playlist.
func (i *Ingest) readResource(ctx context.Context, playlist *loadedPlaylist, resource reference) (data []byte, isForeign bool, err error) {
	target, err := playlist.base.resolveReference(resource.uri)
	if err == nil {
		data, target, err = i.finder.readContents(ctx, target, resource.byteRange, wire.MaxLiveChunkSize)
	}
	if err != nil {
		return nil, false, err
	}
	return data, !target.isSameServer(playlist.base), nil
}

// checkTracks refuses a first segment without audio. Once the audience is watching, a
// silent picture is better than none, so it only warns.
func (i *Ingest) checkTracks(detected format) error {
	isSilent := detected.hasVideo && !detected.hasAudio && !i.config.AllowSilent
	switch {
	case isSilent && !i.hasStarted:
		return fmt.Errorf("%w: %w", ErrUnsupported, errNoAudio)
	case detected == i.lastFormat:
	case isSilent:
		i.config.Logger.Warn("viewers have lost the sound", "cause", errNoAudio)
	case detected.hasAudio && !detected.hasVideo && (i.layout.expectsVideo || i.lastFormat.hasVideo):
		i.config.Logger.Warn("viewers get no picture, because the segments have no video track; check the encoder and its playlist")
	}
	i.lastFormat = detected
	return nil
}
