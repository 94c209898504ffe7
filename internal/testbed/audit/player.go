package audit

import (
	"maps"
	"slices"
	"strings"
	"time"

	"pollen/internal/protocol/trace"
)

// listingTolerance is how long after its traced release a segment may still be unlisted.
const listingTolerance = time.Second

// Player is what an HLS client of the test bed received from one viewer.
type Player struct {
	// Playlists has one entry for each series of responses with the same newest segment.
	Playlists []Playlist `json:"playlists"`
	// SegmentHashes holds the SHA-256 of each fetched segment, by segment number.
	SegmentHashes map[uint64]string `json:"segment_hashes"`
}

// Playlist proves that no segment after NewestSegment was released before LastRequest.
type Playlist struct {
	NewestSegment uint64    `json:"newest_segment"`
	LastRequest   time.Time `json:"last_request"`
}

// AddPlaylist records the response to a request that began at requestTime.
func (p *Player) AddPlaylist(requestTime time.Time, newestSegment uint64) {
	if count := len(p.Playlists); count > 0 && p.Playlists[count-1].NewestSegment == newestSegment {
		p.Playlists = p.Playlists[:count-1]
	}
	p.Playlists = append(p.Playlists, Playlist{newestSegment, requestTime})
}

// AddSegment records the hash of a fetched segment, from HashBytes.
func (p *Player) AddSegment(segment uint64, hash string) {
	if p.SegmentHashes == nil {
		p.SegmentHashes = map[uint64]string{}
	}
	p.SegmentHashes[segment] = hash
}

// findLastAbsence returns a lower bound on the first release of segment, in
// nanoseconds since the Unix epoch.
func (p *Player) findLastAbsence(segment uint64) (nanoseconds int64) {
	for _, playlist := range p.Playlists {
		if playlist.NewestSegment >= segment {
			break
		}
		nanoseconds = playlist.LastRequest.UnixNano()
	}
	return nanoseconds
}

// checkRelease compares a ChunkPlayed event with what the player received, and
// returns the later of their two release times.
func (h *history) checkRelease(event trace.Event) (nanoseconds int64) {
	// Piece is the number of the stream's first segment, and Offset the rendition.
	player, segment, index := &h.member.Player, event.Sequence, event.Sequence-event.Piece
	h.playedSegments[segment] = true
	if actual, isFetched := player.SegmentHashes[segment]; isFetched && actual != h.run.Stream.findHash(index, int(event.Offset)) {
		h.addViolation(Integrity, "served segment %d with bytes that differ from the broadcast", segment)
	}
	absence := player.findLastAbsence(segment)
	if delay := time.Duration(absence - event.Time); delay > listingTolerance {
		h.addViolation(LiveOrder, "counted segment %d as played, but its playlist lacked it %v later", segment, delay)
	}
	return max(event.Time, absence)
}

// findHash returns "" for a segment or a rendition that was not broadcast. An element of
// SegmentHashes has one hash for each rendition, separated by spaces.
func (s Stream) findHash(index uint64, rendition int) string {
	if index < uint64(len(s.SegmentHashes)) {
		if hashes := strings.Fields(s.SegmentHashes[index]); rendition < len(hashes) {
			return hashes[rendition]
		}
	}
	return ""
}

// checkFetchedSegments runs after the last event.
func (h *history) checkFetchedSegments() {
	for _, segment := range slices.Sorted(maps.Keys(h.member.Player.SegmentHashes)) {
		h.result.CountEvidence(FetchedSegments, 1)
		if !h.playedSegments[segment] {
			h.addViolation(LiveOrder, "served segment %d, which it did not count as played", segment)
		}
	}
}
