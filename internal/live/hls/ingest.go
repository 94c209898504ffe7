package hls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"pollen/internal/platform/wait"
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

var errOnlySubtitles = errors.New("it has only subtitles; broadcast the playlist of the video, or the multivariant playlist")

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
	// companionVersions has the other playlists of the last segment, by location.getKey.
	companionVersions map[string]*playlistVersion

	openedAt time.Time
	// wasAbsent reports that the playlist was missing or empty at the last load without entries.
	wasAbsent bool
	// preexisting has the segments that were listed at the start and are yet to be returned.
	preexisting []SourceSegment

	// last is the segment before nextIndex. beforeOutage is the last of the previous
	// playlist, if the stall timeout passed before the current one was loaded.
	last, beforeOutage lastSegment
	// lastModifiedAt is that of the last segment that could be read.
	lastModifiedAt time.Time
	knownVersions  []segmentVersion // oldest first
	// isSlow reports that reading the last segment took over half of its duration. Only the newest
	// is then read, and only once, because all would be stale after a wait for another download.
	isSlow bool
	// run is that of the next SourceSegment.
	run             int
	listed          atomic.Pointer[listedRun]
	isDiscontinuous bool
	hasStarted      bool // a segment has been returned with its media
	lastFormat      format
	lastFailure     string
}

type lastSegment struct {
	segmentVersion
	// writtenAt is an upper bound on this machine's clock.
	writtenAt time.Time
	playlist  location
}

func (s lastSegment) isFrom(playlist *loadedPlaylist) bool {
	return s.playlist.getKey() == playlist.source.getKey()
}

// OpenIngest follows config.Source, whose playlist need not exist yet. Segments that it
// lists already are returned without their media, because they are either left over or
// may have been broadcast before a restart.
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
	i := &Ingest{config: config, playlist: &loadedPlaylist{}, companionVersions: map[string]*playlistVersion{}, openedAt: time.Now()}
	i.finder, i.last.writtenAt = playlistFinder{fetcher: source, segmentDuration: config.SegmentDuration}, i.openedAt
	if err := i.pollPlaylist(ctx); err != nil {
		return nil, err
	}
	return i, nil
}

// ReadSegment waits for the next segment. It returns false after EXT-X-ENDLIST. A segment
// that cannot be read is logged, and has no renditions. After the first segment, no fault of
// the encoder is an error, because the operator can correct it while the audience waits.
func (i *Ingest) ReadSegment(ctx context.Context) (SourceSegment, bool, error) {
	if i.hasStarted {
		defer time.AfterFunc(i.getStallTimeout(), func() {
			i.config.Logger.Warn("the encoder has delivered no segment", "for", i.getStallTimeout())
		}).Stop()
	}
	for {
		switch {
		case ctx.Err() != nil:
			return SourceSegment{}, false, ctx.Err()
		case len(i.preexisting) > 0:
			segment := i.preexisting[0]
			i.preexisting = i.preexisting[1:]
			return segment, true, nil
		case i.nextIndex < len(i.playlist.entries):
			segment, err := i.takeSegment(ctx)
			if err != nil && (i.isFatal(err) || ctx.Err() != nil) {
				return SourceSegment{}, false, cmp.Or(ctx.Err(), err)
			} else if err != nil {
				i.config.Logger.Warn("skipped a segment", "media_sequence", segment.Sequence, "error", err)
			}
			return segment, true, nil
		case i.playlist.isEnded:
			return SourceSegment{}, false, nil
		case wait.Sleep(ctx, time.Until(i.nextReloadAt)):
			if err := i.pollPlaylist(ctx); err != nil {
				return SourceSegment{}, false, err
			}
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

// takeSegment also returns the segment, without renditions, if it fails.
func (i *Ingest) takeSegment(ctx context.Context) (SourceSegment, error) {
	entry, startedAt := i.playlist.entries[i.nextIndex], time.Now()
	base, err := i.readEntryWithRetry(ctx, i.playlist, entry, startedAt.Add(i.getRetryTimeout()))
	i.isSlow = time.Since(startedAt) > max(entry.duration, i.config.SegmentDuration)/2
	base.IsDiscontinuity = entry.isDiscontinuity || i.isDiscontinuous
	var renditions []Segment
	if err == nil {
		renditions, err = i.readRenditions(ctx, base, startedAt)
	}
	if err == nil {
		err = i.checkTracks(renditions)
	}
	segment := i.consumeEntry(computeVersion(base.Media, base.modifiedAt))
	if i.isDiscontinuous = err != nil; err != nil {
		return segment, err
	}
	if i.layout.stoppedCount == 0 { // Otherwise the next lookup may find them written again.
		i.followedUntil = time.Now().Add(i.getStallTimeout())
	}
	segment.Renditions, i.hasStarted = renditions, true
	return segment, nil
}

// consumeEntry passes the entry at nextIndex, whose content is version, and describes it.
func (i *Ingest) consumeEntry(version segmentVersion) SourceSegment {
	writtenAt := i.playlist.loadedAt
	for _, later := range i.playlist.entries[i.nextIndex+1:] {
		writtenAt = writtenAt.Add(-later.duration)
	}
	if i.playlist.entries[i.nextIndex].isDiscontinuity && i.mayFollowPause(version, writtenAt) {
		i.run++ // A restarted encoder may append to its playlist, as ffmpeg does with append_list.
	}
	segment := SourceSegment{
		Duration: i.playlist.entries[i.nextIndex].duration, Run: i.run, Sequence: i.playlist.firstSequence + uint64(i.nextIndex),
		Age: time.Since(writtenAt),
	}
	i.listed.Store(&listedRun{i.playlist, i.run, i.nextIndex})
	if before := i.beforeOutage; isOlderBy(before.modifiedAt, version.modifiedAt, 0) {
		// The encoder may have stopped during the outage. Last-Modified has whole seconds.
		segment.Age = max(segment.Age, measureElapsed(before.writtenAt)-version.modifiedAt.Sub(before.modifiedAt)-time.Second)
	}
	if version.isKnown() {
		segment.Fingerprints, i.lastModifiedAt = ComputeFingerprints(segment.Sequence, version.modifiedAt, version.hash), version.modifiedAt
		i.knownVersions = append(i.knownVersions[max(0, len(i.knownVersions)+1-maxKnownCount):], version)
	}
	i.nextIndex, i.last = i.nextIndex+1, lastSegment{version, writtenAt, i.playlist.source}
	return segment
}

// mayFollowPause reports whether the entry at nextIndex, which has version and was listed by writtenAt, is not
// known to have followed the last segment without a pause of the encoder.
func (i *Ingest) mayFollowPause(version segmentVersion, writtenAt time.Time) bool {
	duration := i.playlist.entries[i.nextIndex].duration
	switch {
	case i.listed.Load() == nil || i.listed.Load().run != i.run: // It starts a run already.
		return false
	case !version.modifiedAt.IsZero() && !i.last.modifiedAt.IsZero():
		return isOlderBy(i.last.modifiedAt, version.modifiedAt, duration+max(duration/4, time.Second)) // Last-Modified has whole seconds.
	default: // Only the time between two reloads is known, which bounds nothing for a segment that was listed at the start.
		return !i.hasStarted || i.listed.Load().playlist == i.playlist || writtenAt.Sub(i.last.writtenAt) > duration+i.computeReloadDelay(false)+duration/4
	}
}

// getRetryTimeout returns the delay that the feed absorbs without padding.
func (i *Ingest) getRetryTimeout() time.Duration { return i.config.SegmentDuration / 4 }

func (i *Ingest) readEntryWithRetry(ctx context.Context, playlist *loadedPlaylist, entry playlistEntry, deadline time.Time) (segmentFile, error) {
	switch {
	case entry.isGap:
		return segmentFile{}, errors.New("the encoder marks it as a gap")
	case entry.duration == 0:
		return segmentFile{}, errors.New("its EXTINF duration is zero or invalid")
	}
	for {
		segment, err := i.finder.readEntry(ctx, playlist, entry)
		if err == nil || errors.Is(err, ErrUnsupported) || time.Now().After(deadline) || !wait.Sleep(ctx, pollInterval) {
			return segment, err
		}
	}
}

// checkTracks refuses a first segment without audio. Once the audience is watching, a silent
// picture is better than none, so it only warns, and empties a silent higher rendition.
func (i *Ingest) checkTracks(renditions []Segment) error {
	isSilent := func(detected format) bool { return detected.hasVideo && !detected.hasAudio && !i.config.AllowSilent }
	detected := renditions[0].detectFormat()
	for rendition := 1; rendition < len(renditions) && !isSilent(detected); rendition++ {
		if !isSilent(renditions[rendition].detectFormat()) {
			continue
		}
		if !i.hasStarted {
			return fmt.Errorf("%w: in a higher variant, %w", ErrUnsupported, errNoAudio)
		}
		i.config.Logger.Warn("viewers get a segment in the lowest quality only", "rendition", rendition, "error", errNoAudio)
		renditions[rendition] = Segment{}
	}
	switch {
	case isWebVTT(renditions[0].Media):
		return fmt.Errorf("%w: %w", ErrUnsupported, errOnlySubtitles)
	case isSilent(detected) && !i.hasStarted:
		return fmt.Errorf("%w: %w", ErrUnsupported, errNoAudio)
	case detected == i.lastFormat:
	case isSilent(detected):
		i.config.Logger.Warn("viewers have lost the sound", "cause", errNoAudio)
	case detected.isAudioOnly() && (i.layout.expectsVideo || i.lastFormat.hasVideo):
		i.config.Logger.Warn("viewers get no picture, because the segments have no video track; check the encoder and its playlist")
	}
	i.lastFormat = detected
	return nil
}
