package hls

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"pollen/internal/wait"
	"pollen/internal/wire"
)

const (
	pollInterval    = 100 * time.Millisecond
	maxPlaylistSize = 4 << 20
	// maxBacklog is the number of segments taken from a playlist that does not
	// continue the previous one. More would add their duration to the latency.
	maxBacklog = 3
)

// ErrUnsupported reports a playlist that waiting cannot make usable.
var ErrUnsupported = errors.New("unsupported playlist")

// Ingest follows the live playlist of an encoder. It is not safe for concurrent use.
//
// It recognizes a restarted encoder by content, because a restart reuses both
// sequence numbers and file names.
type Ingest struct {
	source location
	logger *slog.Logger

	// The latest playlist, and the index of its first segment not yet read.
	base      location
	text      []byte
	media     *playlist.Media
	nextIndex int

	// lastMedia is the content of the segment before nextIndex, or nil if unknown.
	lastMedia       []byte
	isDiscontinuous bool
	lastFailure     string
}

// OpenIngest follows source: a playlist file, its directory, or an HTTP URL. The
// playlist need not exist yet. Segments that it lists already are skipped, because
// they are either left over or have been broadcast before a restart.
func OpenIngest(ctx context.Context, source string, logger *slog.Logger) (*Ingest, error) {
	ingest := &Ingest{source: location(source), logger: logger, media: &playlist.Media{}}
	if err := ingest.pollPlaylist(ctx); err != nil {
		return nil, err
	}
	if count := len(ingest.media.Segments); count > 0 {
		ingest.nextIndex, ingest.media.Endlist = count, false
		ingest.lastMedia, _ = ingest.readResource(ctx, ingest.media.Segments[count-1].URI) // It stays unknown on failure.
	}
	return ingest, nil
}

// ReadSegment waits for the next segment. It returns false after EXT-X-ENDLIST. A
// segment that cannot be read is logged and skipped.
func (i *Ingest) ReadSegment(ctx context.Context) (Segment, bool, error) {
	for {
		for i.nextIndex < len(i.media.Segments) {
			segment, err := i.takeSegment(ctx)
			if err == nil || errors.Is(err, ErrUnsupported) {
				return segment, err == nil, err
			}
			i.logger.Warn("skipped a segment", "error", err)
		}
		if i.media.Endlist {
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

// pollPlaylist returns only errors that wrap ErrUnsupported, and logs the others.
func (i *Ingest) pollPlaylist(ctx context.Context) error {
	err := i.loadPlaylist(ctx)
	switch {
	case err == nil:
		i.lastFailure = ""
	case errors.Is(err, ErrUnsupported):
		return fmt.Errorf("read %s: %w", i.source, err)
	case err.Error() != i.lastFailure:
		i.lastFailure = err.Error()
		i.logger.Info("waiting for the encoder's playlist", "cause", err)
	}
	return nil
}

func (i *Ingest) loadPlaylist(ctx context.Context) error {
	base, err := i.source.findPlaylist()
	if err != nil {
		return err
	}
	text, err := base.readContents(ctx, maxPlaylistSize)
	if err != nil || bytes.Equal(text, i.text) {
		return err
	}
	media, err := parsePlaylist(text)
	if err != nil {
		return err
	}
	i.nextIndex += i.media.MediaSequence - media.MediaSequence
	i.base, i.text, i.media = base, text, media
	if !i.isContinuation(ctx) {
		i.nextIndex, i.lastMedia, i.isDiscontinuous = max(0, len(media.Segments)-maxBacklog), nil, true
	}
	return nil
}

// isContinuation reports whether the segment before nextIndex is the last one read.
func (i *Ingest) isContinuation(ctx context.Context) bool {
	if i.nextIndex < 0 || i.nextIndex > len(i.media.Segments) {
		return false
	}
	if i.nextIndex == 0 || i.lastMedia == nil {
		return true
	}
	media, err := i.readResource(ctx, i.media.Segments[i.nextIndex-1].URI)
	return err != nil || bytes.Equal(media, i.lastMedia)
}

func (i *Ingest) takeSegment(ctx context.Context) (segment Segment, err error) {
	entry := i.media.Segments[i.nextIndex]
	i.nextIndex++
	segment = Segment{Duration: entry.Duration, IsDiscontinuity: entry.Discontinuity || i.isDiscontinuous}
	if entry.Gap {
		err = fmt.Errorf("the encoder marks %q as a gap", entry.URI)
	} else if segment.Media, err = i.readResource(ctx, entry.URI); err == nil && i.media.Map != nil {
		segment.InitSection, err = i.readResource(ctx, i.media.Map.URI)
	}
	i.lastMedia, i.isDiscontinuous = segment.Media, err != nil
	return segment, err
}

func (i *Ingest) readResource(ctx context.Context, reference string) ([]byte, error) {
	resource, err := i.base.resolveReference(reference)
	if err != nil {
		return nil, err
	}
	return resource.readContents(ctx, wire.MaxLiveChunkSize)
}

func parsePlaylist(text []byte) (*playlist.Media, error) {
	if bytes.Contains(text, []byte("#EXT-X-STREAM-INF:")) {
		return nil, fmt.Errorf("%w: it lists variants; name the media playlist of one that has both audio and video", ErrUnsupported)
	}
	media := &playlist.Media{}
	if err := media.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff"))); err != nil {
		return nil, fmt.Errorf("parse playlist: %w", err)
	}
	for _, segment := range media.Segments {
		switch {
		case segment.Key != nil && segment.Key.Method != playlist.MediaKeyMethodNone:
			return nil, fmt.Errorf("%w: segment %q is encrypted; turn off the encoder's HLS encryption", ErrUnsupported, segment.URI)
		case segment.ByteRangeLength != nil || media.Map != nil && media.Map.ByteRangeLength != nil:
			return nil, fmt.Errorf("%w: segment %q uses a byte range; write one file per segment", ErrUnsupported, segment.URI)
		case segment.Duration <= 0 || segment.Duration > time.Hour:
			return nil, fmt.Errorf("parse playlist: segment %q has duration %v", segment.URI, segment.Duration)
		}
	}
	return media, nil
}
