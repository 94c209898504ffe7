package viewer

import (
	"fmt"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/protocol/wire"
)

const megabitsPerByte = 8e-6

// blockedByPackMessage applies for blockedByPackLifetime after the viewer had to refuse a partner for an open swap of a pack.
const (
	blockedByPackLifetime = time.Minute
	blockedByPackMessage  = "This device cannot trade with its partners, because it still owes them pieces of a download whose files it cannot read. " +
		"If those are on an external drive, connect that drive."
)

// State is what the viewer is doing.
type State string

// The states of a viewer.
const (
	StateIdle        State = "idle" // no player is open
	StateWaiting     State = "waiting"
	StateBuffering   State = "buffering"
	StatePlaying     State = "playing"
	StateInterrupted State = "interrupted" // the latest segment was missed, or none arrives
	StateTooSlow     State = "too_slow"
	StateEnded       State = "ended"
)

// Status describes a viewer to its user.
type Status struct {
	// IsOnAir reports that a stream is being broadcast, watched or not.
	IsOnAir bool  `json:"on_air"`
	State   State `json:"state"`
	// Message explains State in a sentence. It is empty while all is well.
	Message   string `json:"message"`
	PlayerURL string `json:"player_url"`
	// StreamID is that of the stream to which the counts belong.
	StreamID    uint64 `json:"stream_id"`
	OnTimeCount int    `json:"on_time_count"`
	MissedCount int    `json:"missed_count"`
	// InterruptionCount is the number of gaps of unknown length, such as a restart of the encoder.
	InterruptionCount int `json:"interruption_count"`
	// HasJoinedLate reports that the counts omit segments from before the player was opened.
	HasJoinedLate bool     `json:"joined_late"`
	PartnerCount  int      `json:"partner_count"`
	Ceremony      Ceremony `json:"ceremony,omitzero"`
}

// KeepOnlyCounts returns the part of s that still holds once its process has stopped.
func (s Status) KeepOnlyCounts() Status {
	s.IsOnAir, s.State, s.Message, s.PlayerURL, s.PartnerCount = false, "", "", "", 0
	return s
}

// Status returns the current status.
func (v *Viewer) Status() Status {
	ceremony, _ := v.describeCeremony()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	counts := v.getCountsLocked()
	status := Status{
		State: StateIdle, Ceremony: ceremony, PlayerURL: v.playerURL, StreamID: v.tally.StreamID(),
		OnTimeCount: counts.OnTimeCount, MissedCount: counts.MissedCount, InterruptionCount: counts.InterruptionCount, HasJoinedLate: counts.HasJoinedLate,
	}
	if s := v.session; s != nil {
		status.State, status.Message = s.describeStateLocked()
		status.PartnerCount = s.trading.partnerCount
	}
	status.IsOnAir = v.isOnAirLocked()
	return status
}

// Player returns the handler of the player page and its playlists.
func (v *Viewer) Player() *hls.Player { return v.player }

// SetPlayerURL sets Status.PlayerURL.
func (v *Viewer) SetPlayerURL(url string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.playerURL = url
}

// DescribeStatus implements hls.Viewer.
func (v *Viewer) DescribeStatus() any {
	status := v.Status()
	status.PlayerURL = "" // Other devices get this status too.
	return struct {
		Status
		Playlist hls.PlaylistState `json:"playlist"`
	}{status, v.window.DescribePlaylist()}
}

// FillReport sets the live fields of the member's report to its coordinator.
func (v *Viewer) FillReport(report *wire.Report) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	counts := v.getCountsLocked()
	report.OnTimeChunkCount, report.MissedChunkCount = uint32(counts.OnTimeCount), uint32(counts.MissedCount)
	report.IsStreamInterrupted = counts.InterruptionCount > 0
	if counts != (live.Counts{}) || v.session.hasJoinedLocked() {
		report.CountedStream = v.tally.StreamID() + 1
	}
	if v.session != nil && v.session.trading.isActive {
		report.Stream = wire.LiveContent
	}
}

func (s *session) describeStateLocked() (State, string) {
	stream, isStarved := s.follower.Stream, s.isStarvedLocked()
	hasNothingToPlay := s.playout.IsIdle() && s.newest.IsPadding() && !isStarved
	counts := s.viewer.tally.Counts()
	hasCounted := counts.OnTimeCount+counts.MissedCount > 0
	downloadRate, isDownloadTooSlow := s.measureSlowDownloadLocked()
	isBlocked := time.Since(s.viewer.config.Engine.GetBlockedStreamTime()) < blockedByPackLifetime
	isPlaying := s.hasOutcome && !s.hasMissedLast || !s.hasOutcome && s.playout.IsIdle()
	switch {
	case !s.hasJoinedLocked() && s.outbox == nil:
		return StateWaiting, "Connecting to the operator's server."
	case s.isOffAirLocked() && !hasCounted && s.playout.NextOutcome() >= stream.NextSegment:
		// The ended stream may be a rehearsal or the event itself.
		return StateWaiting, "No stream is on air. The next one will play as soon as it starts."
	case s.isFinishedLocked() && s.isEndedLocked():
		return StateEnded, "The stream has ended."
	case s.isFinishedLocked():
		return StateInterrupted, "The broadcast has been interrupted. Playback resumes if the broadcaster returns."
	case s.viewer.hasSpoolFailed.Load():
		return StateInterrupted, "The stream cannot be written to this device's disk. Free some space on it."
	case isBlocked && !isPlaying:
		return StateInterrupted, blockedByPackMessage
	case !hasCounted && s.playout.IsIdle():
		return StateWaiting, "The stream has not started. It will play as soon as it does."
	case !s.hasOutcome && !s.playout.IsIdle():
		return StateBuffering, "Receiving the first seconds of the stream."
	case s.isUplinkTooSlowLocked():
		return StateTooSlow, fmt.Sprintf("This stream needs %.1f Mbit/s of upload and this device has %.1f. "+
			"Raise the upload limit, stop other uploads or use a faster connection.",
			stream.RequiredUploadRate()*megabitsPerByte, s.viewer.config.Endpoint.Uplink().Rate()*megabitsPerByte)
	case isDownloadTooSlow && s.arrivalPeriod.hasCompletePartner:
		return StateTooSlow, fmt.Sprintf("This stream needs %.1f Mbit/s of download and only %.2f is arriving. "+
			"This device's download is too slow: stop other downloads or use a faster connection.",
			stream.RequiredUploadRate()*megabitsPerByte, downloadRate*megabitsPerByte)
	case isDownloadTooSlow:
		return StateInterrupted, fmt.Sprintf("This stream needs %.1f Mbit/s and only %.2f is arriving. This device has no partner that has all of it.",
			stream.RequiredUploadRate()*megabitsPerByte, downloadRate*megabitsPerByte)
	case isStarved && s.outbox == nil:
		return StateInterrupted, "The operator's server cannot be reached. Playback resumes when it or this device's network returns."
	case isStarved:
		return StateInterrupted, "Nothing is arriving. Playback resumes when the stream or the network returns."
	case hasNothingToPlay:
		return StateInterrupted, "The broadcaster is sending no picture at the moment. Playback resumes by itself."
	case s.hasMissedLast:
		return StateInterrupted, "A part of the stream did not arrive in time and was skipped."
	case isBlocked && counts.MissedCount > 0: // The remaining partners supply only some segments.
		return StatePlaying, blockedByPackMessage
	case s.playedRendition+1 < stream.RenditionCount():
		return StatePlaying, "The picture quality is reduced, to suit this device's connection."
	default:
		return StatePlaying, ""
	}
}
