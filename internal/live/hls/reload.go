package hls

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"
)

const (
	// maxBacklog is the number of segments taken from a playlist that does not
	// continue the previous one. More would add their duration to the latency.
	maxBacklog = 3
	// maxKnownCount is the number of segments by which a stale playlist is recognized.
	maxKnownCount = 1024
)

type mediaHash = [sha256.Size]byte

// divergence is a series of reloads whose playlists do not continue the current one.
type divergence struct {
	firstText []byte
	startedAt time.Time
}

// reloadPlaylist loads the playlist and finds the position of the next segment in it.
func (i *Ingest) reloadPlaylist(ctx context.Context) error {
	startedAt, previous := time.Now(), i.playlist
	defer func() { i.nextReloadAt = startedAt.Add(i.computeReloadDelay(i.playlist != previous)) }()
	playlist, err := i.loadFollowed(ctx)
	if err != nil || len(playlist.entries) == 0 {
		return err
	}
	// A sequence that went back or skipped ahead gives an index beyond the entries.
	nextIndex := previous.firstSequence + uint64(i.nextIndex) - playlist.firstSequence
	switch isFirst := len(previous.entries) == 0; {
	case bytes.Equal(playlist.text, previous.text):
	case !isFirst && i.isContinuation(ctx, playlist, nextIndex):
		i.playlist, i.nextIndex = playlist, int(nextIndex)
	case !isFirst && i.mayBeStale(ctx, playlist):
		return nil
	default:
		i.playlist, i.nextIndex, i.lastHash, i.isDiscontinuous = playlist, max(0, len(playlist.entries)-maxBacklog), mediaHash{}, !isFirst
	}
	i.divergence = nil
	return nil
}

func (i *Ingest) loadFollowed(ctx context.Context) (*loadedPlaylist, error) {
	if !time.Now().After(i.followedUntil) {
		return i.finder.loadPlaylist(ctx, i.layout.renditions[0].playlist)
	}
	selected, playlist, err := i.finder.findLayout(ctx, i.config.Rates)
	if err == nil {
		if count := selected.variantCount; count != len(i.config.Rates) && count != i.layout.variantCount {
			i.config.Logger.Warn("the number of variants differs from that of the bitrates; give --bitrate once for each variant to broadcast",
				"variants", count, "bitrates", len(i.config.Rates))
		}
		i.layout, i.followedUntil = selected, time.Now().Add(i.config.SegmentDuration/4)
	}
	return playlist, err
}

// computeReloadDelay follows RFC 8216, 6.3.4, for a URL. After a change it waits only for
// the duration of the last segment, because a longer target duration would let segments queue.
func (i *Ingest) computeReloadDelay(hasChanged bool) time.Duration {
	entries := i.playlist.entries
	targetDuration := min(cmp.Or(i.playlist.targetDuration, i.config.SegmentDuration), i.getStallTimeout())
	switch {
	case i.finder.source.url == nil && i.playlist.base.url == nil:
		return pollInterval
	case !hasChanged:
		return targetDuration / 2
	case !i.hasStarted:
		return targetDuration * 9 / 8 // Later reloads then have a margin for the encoder's jitter.
	default:
		return min(max(entries[len(entries)-1].duration, targetDuration/2), targetDuration)
	}
}

// isContinuation reports whether the entry of playlist before nextIndex is the last one
// read. It downloads that again only if a restart of the encoder could have gone unseen.
func (i *Ingest) isContinuation(ctx context.Context, playlist *loadedPlaylist, nextIndex uint64) bool {
	entryCount := uint64(len(playlist.entries))
	if nextIndex > entryCount {
		return false
	}
	isOnSchedule := nextIndex+1 == entryCount && time.Since(i.lastReadAt) < i.getStallTimeout()
	if nextIndex == 0 || i.lastHash == (mediaHash{}) || playlist.base.url != nil && isOnSchedule {
		return true
	}
	hash, err := i.hashEntry(ctx, playlist, int(nextIndex-1))
	return err != nil || hash == i.lastHash
}

// mayBeStale reports whether playlist, which does not continue the current one, may be an
// old copy from an HTTP cache. A restarted encoder's playlist is served again at the next
// reload, and it has new content or keeps changing.
func (i *Ingest) mayBeStale(ctx context.Context, playlist *loadedPlaylist) bool {
	switch {
	case playlist.base.url == nil:
		return false
	case i.divergence == nil:
		i.divergence = &divergence{playlist.text, time.Now()}
		return true
	case time.Since(i.divergence.startedAt) > 2*i.getStallTimeout() && !bytes.Equal(playlist.text, i.divergence.firstText):
		return false
	}
	hash, err := i.hashEntry(ctx, playlist, len(playlist.entries)-1)
	return err != nil || slices.Contains(i.knownHashes, hash)
}

func (i *Ingest) hashEntry(ctx context.Context, playlist *loadedPlaylist, index int) (mediaHash, error) {
	media, _, err := i.readResource(ctx, playlist, playlist.entries[index].media)
	return sha256.Sum256(media), err
}

// recordMedia records the content of the segment before nextIndex, which is empty if unknown.
func (i *Ingest) recordMedia(media []byte) {
	i.lastHash, i.lastReadAt = mediaHash{}, time.Now()
	if len(media) > 0 {
		i.lastHash = sha256.Sum256(media)
		i.knownHashes = append(i.knownHashes[max(0, len(i.knownHashes)+1-maxKnownCount):], i.lastHash)
	}
}
