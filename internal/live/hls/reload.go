package hls

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"
)

const (
	// maxBacklog is the number of segments taken from a playlist that has many new ones.
	// More would add their duration to the latency.
	maxBacklog = 3
	// maxKnownCount is the number of segments by which a stale playlist is recognized.
	maxKnownCount = 1024
	// maxEndAge is how long a stream counts as on air without its broadcaster. A playlist that ended before that is left over.
	maxEndAge = 10 * time.Minute
)

// divergence is a series of reloads whose playlists do not continue the current one.
type divergence struct {
	first     *loadedPlaylist
	startedAt time.Time
}

// reloadPlaylist loads the playlist and finds the position of the next segment in it.
func (i *Ingest) reloadPlaylist(ctx context.Context) error {
	startedAt, previous := time.Now(), i.playlist
	defer func() { i.nextReloadAt = startedAt.Add(i.computeReloadDelay(i.playlist != previous)) }()
	playlist, err := i.loadFollowed(ctx)
	if err != nil || len(playlist.entries) == 0 {
		i.wasAbsent = err == nil || errors.Is(err, fs.ErrNotExist)
		return err
	}
	// A sequence that went back or skipped ahead gives an index beyond the entries. Nothing shows
	// whether the encoder wrote the skipped numbers or restarted with higher ones, so both are a new run.
	nextIndex := previous.firstSequence + uint64(i.nextIndex) - playlist.firstSequence
	switch {
	case len(previous.entries) == 0:
		i.adoptFirstPlaylist(ctx, playlist)
	case playlist.isUnchangedFrom(previous):
	case i.isContinuation(ctx, playlist, nextIndex):
		i.adoptPlaylist(playlist, int(nextIndex))
	case i.mayBeStale(ctx, playlist):
		return nil
	default:
		i.adoptNewRun(ctx, playlist)
	}
	i.divergence = nil
	return nil
}

// isUnchangedFrom reports whether p has nothing that previous lacks. Every run of an encoder starts with
// the same text, so a playlist of one entry must also have the same modification time.
func (p *loadedPlaylist) isUnchangedFrom(previous *loadedPlaylist) bool {
	isRewritten := len(p.entries) == 1 && !p.modifiedAt.Equal(previous.modifiedAt)
	return !isRewritten && bytes.Equal(p.text, previous.text) && p.source.getKey() == previous.source.getKey()
}

// mayBeNewRun reports whether p is as short as after a restart of the encoder of previous.
func (p *loadedPlaylist) mayBeNewRun(previous *loadedPlaylist) bool {
	return len(p.entries) < min(maxBacklog, len(previous.entries))
}

// measureElapsed includes a suspend, which Go's monotonic clock may omit.
func measureElapsed(start time.Time) time.Duration {
	return max(time.Since(start), time.Since(start.Round(0)))
}

// adoptFirstPlaylist takes no segment that may have existed before the source was opened,
// because that is left over or was broadcast before a restart.
func (i *Ingest) adoptFirstPlaylist(ctx context.Context, playlist *loadedPlaylist) {
	count := len(playlist.entries)
	isNew := i.wasAbsent || count == 1 && playlist.firstSequence == 0 && !playlist.isEnded && time.Since(i.openedAt) > playlist.entries[0].duration
	if isNew && count > 1 {
		version, _ := i.readVersion(ctx, playlist, count-1) // An unreadable segment is not old.
		isNew = !isOlderBy(version.modifiedAt, i.openedAt, i.getStallTimeout())
	}
	i.playlist, i.nextIndex = playlist, max(0, count-maxBacklog)
	for !isNew && i.nextIndex < count {
		version, _ := i.readVersion(ctx, playlist, i.nextIndex) // It stays unknown on failure.
		i.preexisting = append(i.preexisting, i.consumeEntry(version))
	}
	if !isNew && playlist.isEnded {
		i.preexisting[len(i.preexisting)-1].IsLast, playlist.isEnded = !isOlderBy(playlist.modifiedAt, i.openedAt, maxEndAge), false
	}
}

// adoptPlaylist continues at nextIndex, or later if those segments are stale.
func (i *Ingest) adoptPlaylist(playlist *loadedPlaylist, nextIndex int) {
	i.playlist, i.nextIndex, i.beforeOutage = playlist, nextIndex, lastSegment{}
	if measureElapsed(i.last.writtenAt) > i.getStallTimeout() {
		i.beforeOutage = i.last
	}
	for index, age := len(playlist.entries)-1, time.Duration(0); index >= nextIndex; index-- {
		if len(playlist.entries)-index > maxBacklog && age > i.getStallTimeout() || i.isSlow && age > 0 {
			i.nextIndex = index + 1
			break
		}
		age += playlist.entries[index].duration
	}
	if skippedCount := i.nextIndex - nextIndex; skippedCount > 0 {
		i.config.Logger.Warn("skipped segments that could not be read in time",
			"count", skippedCount, "next_media_sequence", playlist.firstSequence+uint64(i.nextIndex))
		i.isDiscontinuous = true
		if hasDiscontinuity(playlist.entries[nextIndex:i.nextIndex]) {
			i.run++
		}
	}
}

// adoptNewRun follows an encoder that has restarted, or whose playlist no longer reaches the last segment.
func (i *Ingest) adoptNewRun(ctx context.Context, playlist *loadedPlaylist) {
	nextIndex := max(0, len(playlist.entries)-maxBacklog)
	// A renumbered playlist lists segments that have been read, and another one may cover their time.
	// If the newest has been read too, the encoder is writing the same output again.
	newest, _ := i.readVersion(ctx, playlist, len(playlist.entries)-1) // An unreadable segment is not known.
	_, isRepeating := i.findKnownVersion(newest)
	for index := nextIndex; index < len(playlist.entries)-1; index++ {
		version, _ := i.readVersion(ctx, playlist, index)
		isCovered := !i.last.isFrom(playlist) && isOlderBy(version.modifiedAt, i.lastModifiedAt, -i.config.SegmentDuration/2)
		if known, isRead := i.findKnownVersion(version); isCovered || isRead && !isRepeating && known.modifiedAt.Equal(version.modifiedAt) {
			nextIndex = index + 1
		}
	}
	i.run, i.isDiscontinuous = i.run+1, true
	i.adoptPlaylist(playlist, nextIndex)
}

func (i *Ingest) loadFollowed(ctx context.Context) (*loadedPlaylist, error) {
	if !time.Now().After(i.followedUntil) {
		return i.finder.loadPlaylist(ctx, i.layout.renditions[0].playlist)
	}
	selected, playlist, err := i.finder.findLayout(ctx, i.config.Rates)
	if err != nil {
		return nil, err
	}
	if selected.stoppedCount > i.layout.stoppedCount {
		i.config.Logger.Warn("ignoring playlists that the multivariant playlist lists but the encoder does not write", "count", selected.stoppedCount)
	}
	if count := selected.variantCount; count != len(i.config.Rates) && count != i.layout.variantCount {
		i.config.Logger.Warn("the number of variants differs from that of the bitrates; give --bitrate once for each variant to broadcast",
			"variants", count, "bitrates", len(i.config.Rates))
	}
	i.layout, i.followedUntil = selected, time.Now().Add(i.config.SegmentDuration/4)
	return playlist, nil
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

// isContinuation reports whether the entry of playlist before nextIndex is the last one read, or
// its counterpart in another variant. It downloads that again only if a restart of the encoder
// could have gone unseen.
func (i *Ingest) isContinuation(ctx context.Context, playlist *loadedPlaylist, nextIndex uint64) bool {
	entryCount, isSameSource := uint64(len(playlist.entries)), i.last.isFrom(playlist)
	isOnSchedule := nextIndex+1 == entryCount && measureElapsed(i.last.writtenAt) < i.getStallTimeout()
	switch {
	case nextIndex > entryCount:
		return false
	case isSameSource && playlist.base.url != nil && (isOnSchedule || i.isSlow):
		return true
	case nextIndex == 0 || !i.last.isKnown():
		version, err := i.readVersion(ctx, playlist, len(playlist.entries)-1)
		return err != nil || !i.isOldVersion(version, isSameSource)
	}
	version, err := i.readVersion(ctx, playlist, int(nextIndex-1))
	if !isSameSource && err == nil && version.hash != i.last.hash && !version.modifiedAt.IsZero() {
		return version.modifiedAt.Sub(i.last.modifiedAt).Abs() < i.config.SegmentDuration
	}
	return err != nil || version.hash == i.last.hash
}

// isOldVersion reports whether a segment has been read before, or was written before the last one.
func (i *Ingest) isOldVersion(version segmentVersion, isSameSource bool) bool {
	margin := i.getStallTimeout() // The playlists of one encoder are not written at one instant.
	if isSameSource {
		margin = 0
	}
	_, isRead := i.findKnownVersion(version)
	return isRead || isOlderBy(version.modifiedAt, i.lastModifiedAt, margin)
}

// findKnownVersion returns the latest segment that was read with the content of version.
func (i *Ingest) findKnownVersion(version segmentVersion) (segmentVersion, bool) {
	for _, known := range slices.Backward(i.knownVersions) {
		if known.hash == version.hash {
			return known, true
		}
	}
	return segmentVersion{}, false
}

// mayBeStale reports whether playlist, which does not continue the current one, may be an old
// copy from a cache, a late file transfer or an earlier run. A restarted encoder's playlist is
// served again at the next reload, and it has new content. Content that was read before is
// taken only if the encoder has evidently written it again.
func (i *Ingest) mayBeStale(ctx context.Context, playlist *loadedPlaylist) bool {
	isFile := playlist.base.url == nil
	if i.divergence == nil {
		i.divergence = &divergence{playlist, time.Now()}
		if !isFile {
			return true
		}
	}
	version, err := i.readVersion(ctx, playlist, len(playlist.entries)-1)
	if err != nil || !i.isOldVersion(version, i.last.isFrom(playlist)) {
		return err != nil
	}
	keepsChanging := time.Since(i.divergence.startedAt) > 2*i.getStallTimeout() && !bytes.Equal(playlist.text, i.divergence.first.text)
	switch known, isRead := i.findKnownVersion(version); {
	case !isRead: // The clock of the source may have been set back.
		return !keepsChanging
	case version.modifiedAt.IsZero():
		return (!keepsChanging || !i.divergence.first.mayBeNewRun(i.playlist)) && !i.isMediaTruncated()
	case version.modifiedAt.Equal(known.modifiedAt):
		return true
	default:
		return !keepsChanging && (!isFile || len(playlist.entries) > 1)
	}
}

// isMediaTruncated reports whether the file with the byte range of the last entry now ends before that range does.
func (i *Ingest) isMediaTruncated() bool {
	media := i.playlist.entries[len(i.playlist.entries)-1].media
	target, err := i.playlist.base.resolveReference(media.uri)
	if err != nil || target.url != nil || !i.last.isKnown() {
		return false
	}
	info, err := os.Stat(target.path)
	return err == nil && info.Size() < media.offset+media.length
}

func (i *Ingest) readVersion(ctx context.Context, playlist *loadedPlaylist, index int) (segmentVersion, error) {
	media, err := i.finder.readResource(ctx, playlist, playlist.entries[index].media)
	return computeVersion(media.data, media.modifiedAt), err
}
