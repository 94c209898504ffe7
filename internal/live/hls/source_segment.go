package hls

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"pollen/internal/protocol/wire"
)

// SourceSegment is one segment of an encoder, with what distinguishes it from a repeated,
// a skipped or a stale one.
type SourceSegment struct {
	// Renditions is in ascending order of rate. All but the first may be empty or absent. There
	// is none if the segment is unreadable, or was listed before the source was opened.
	Renditions []Segment
	Duration   time.Duration
	// Sequence is the media sequence number. It is comparable only within one Run, which
	// grows with each restart of the encoder. A gap in it stands for segments that were never read.
	Run      int
	Sequence uint64
	Fingerprints
	// IsLast marks the last segment of a playlist that had recently ended when the source was opened. That
	// ends only a stream which this Run has supplied. For any other, the playlist is left over.
	IsLast bool
	// Age is a lower bound on the time since the encoder wrote the segment.
	Age time.Duration
}

// Fingerprints identify a segment. They are zero if it is unknown.
type Fingerprints struct {
	// Content covers the media sequence and the bytes. It is equal in every copy of the encoder's
	// output, but another run repeats it if that starts with the same picture.
	Content uint32
	// Dated also covers the modification time, so no other run repeats it. It is zero if the source states no time.
	Dated uint32
}

// ComputeFingerprints takes a zero modifiedAt for an unknown time.
func ComputeFingerprints(sequence uint64, modifiedAt time.Time, hash [sha256.Size]byte) Fingerprints {
	compute := func(date time.Time) uint32 {
		sum := sha256.Sum256(binary.AppendVarint(binary.AppendUvarint(hash[:], sequence), date.Unix()))
		return max(1, binary.BigEndian.Uint32(sum[:]))
	}
	if modifiedAt.IsZero() {
		return Fingerprints{Content: compute(time.Time{})}
	}
	return Fingerprints{compute(time.Time{}), compute(modifiedAt)}
}

// listedRun is the playlist from which a segment of run was last taken, at index.
type listedRun struct {
	playlist   *loadedPlaylist
	run, index int
}

// FindFingerprints returns those of a segment of run. They are zero unless the playlist still lists it, without a
// discontinuity at which the encoder may have restarted. It may be called concurrently with ReadSegment.
func (i *Ingest) FindFingerprints(ctx context.Context, run int, sequence uint64) Fingerprints {
	listed := i.listed.Load()
	if listed == nil || listed.run != run || sequence-listed.playlist.firstSequence >= uint64(len(listed.playlist.entries)) {
		return Fingerprints{}
	}
	index := int(sequence - listed.playlist.firstSequence)
	if hasDiscontinuity(listed.playlist.entries[min(index, listed.index)+1 : listed.index+1]) {
		return Fingerprints{}
	}
	version, err := i.readVersion(ctx, listed.playlist, index)
	if err != nil {
		return Fingerprints{}
	}
	return ComputeFingerprints(sequence, version.modifiedAt, version.hash)
}

func hasDiscontinuity(entries []playlistEntry) bool {
	return slices.ContainsFunc(entries, func(entry playlistEntry) bool { return entry.isDiscontinuity })
}

// segmentFile is a segment of one media playlist.
type segmentFile struct {
	Segment
	// modifiedAt is on the clock of the source. It is zero if unknown.
	modifiedAt time.Time
}

func (f fetcher) readEntry(ctx context.Context, playlist *loadedPlaylist, entry playlistEntry) (segmentFile, error) {
	media, err := f.readResource(ctx, playlist, entry.media)
	initSection := contents{location: playlist.base}
	if err == nil && entry.initSection.uri != "" {
		initSection, err = f.readResource(ctx, playlist, entry.initSection)
	}
	file := segmentFile{Segment{InitSection: initSection.data, Media: media.data, Duration: entry.duration, TargetDuration: playlist.targetDuration}, media.modifiedAt}
	// Otherwise a playlist could have any page that this machine can reach sent to every viewer.
	if err == nil && (!media.location.isSameServer(playlist.base) || !initSection.location.isSameServer(playlist.base)) && !file.isMedia() {
		err = errors.New("it is on another server than the playlist, and is not MPEG-TS, fMP4 or WebVTT")
	}
	return file, err
}

func (f fetcher) readResource(ctx context.Context, playlist *loadedPlaylist, resource reference) (contents, error) {
	target, err := playlist.base.resolveReference(resource.uri)
	if err != nil {
		return contents{}, err
	}
	return f.readContents(ctx, target, resource.byteRange, wire.MaxLiveChunkSize)
}

// segmentVersion identifies the content of a segment. The zero value is unknown content.
type segmentVersion struct {
	hash       [sha256.Size]byte
	modifiedAt time.Time
}

func computeVersion(media []byte, modifiedAt time.Time) segmentVersion {
	if len(media) == 0 {
		return segmentVersion{}
	}
	return segmentVersion{sha256.Sum256(media), modifiedAt}
}

func (v segmentVersion) isKnown() bool { return v.hash != [sha256.Size]byte{} }

// isOlderBy reports whether modifiedAt precedes reference by more than margin, and both are known.
func isOlderBy(modifiedAt, reference time.Time, margin time.Duration) bool {
	return !modifiedAt.IsZero() && !reference.IsZero() && reference.Sub(modifiedAt) > margin
}
