package viewer

import (
	"fmt"

	"pollen/internal/live/hls"
	"pollen/internal/protocol/wire"
)

const megabitsPerByte = 8e-6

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
	Message      string `json:"message"`
	PlayerURL    string `json:"player_url"`
	OnTimeCount  int    `json:"on_time_count"`
	MissedCount  int    `json:"missed_count"`
	PartnerCount int    `json:"partner_count"`
}

// Status returns the current status.
func (v *Viewer) Status() Status {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	status := Status{State: StateIdle, PlayerURL: v.playerURL, OnTimeCount: v.counts.OnTimeCount, MissedCount: v.counts.MissedCount}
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
	return struct {
		Status
		Playlist hls.PlaylistState `json:"playlist"`
	}{v.Status(), v.window.DescribePlaylist()}
}

// FillReport sets the live fields of the member's report to its coordinator.
func (v *Viewer) FillReport(report *wire.Report) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	report.OnTimeChunkCount, report.MissedChunkCount = uint32(v.counts.OnTimeCount), uint32(v.counts.MissedCount)
	if v.session != nil && v.session.trading.isActive {
		report.Stream = wire.LiveContent
	}
}

func (s *session) describeStateLocked() (State, string) {
	stream, isStarved := s.follower.Stream, s.isStarvedLocked()
	hasNothingToPlay := s.playout.IsIdle() && s.newest.IsPadding() && !isStarved
	hasCounted := s.viewer.counts.OnTimeCount+s.viewer.counts.MissedCount > 0
	downloadRate, isDownloadTooSlow := s.measureSlowDownloadLocked()
	switch {
	case !s.hasJoinedLocked() && s.outbox == nil:
		return StateWaiting, "Connecting to the operator's server."
	case s.isEndedLocked() && !hasCounted && s.playout.NextOutcome() >= stream.NextSegment:
		// The ended stream may be a rehearsal or the event itself.
		return StateWaiting, "No stream is on air. The next one will play as soon as it starts."
	case s.isFinishedLocked():
		return StateEnded, "The stream has ended."
	case s.viewer.hasSpoolFailed.Load():
		return StateInterrupted, "The stream cannot be written to this device's disk. Free some space on it."
	case !hasCounted && s.playout.IsIdle():
		return StateWaiting, "The stream has not started. It will play as soon as it does."
	case !s.hasOutcome && !s.playout.IsIdle():
		return StateBuffering, "Receiving the first seconds of the stream."
	case s.isUplinkTooSlowLocked():
		return StateTooSlow, fmt.Sprintf("This stream needs %.1f Mbit/s of upload and this device has %.1f. "+
			"Raise the upload limit, stop other uploads or use a faster connection.",
			stream.RequiredUploadRate()*megabitsPerByte, s.viewer.config.Endpoint.Uplink().Rate()*megabitsPerByte)
	case isStarved && s.outbox == nil:
		return StateInterrupted, "The operator's server cannot be reached. Playback resumes when it or this device's network returns."
	case isStarved:
		return StateInterrupted, "Nothing is arriving. Playback resumes when the stream or the network returns."
	case hasNothingToPlay:
		return StateInterrupted, "The broadcaster is sending no picture at the moment. Playback resumes by itself."
	case isDownloadTooSlow:
		return StateInterrupted, fmt.Sprintf("This stream needs %.1f Mbit/s of download and only %.1f is arriving. "+
			"Unless this device has too few partners, its download is too slow: stop other downloads or use a faster connection.",
			stream.RequiredUploadRate()*megabitsPerByte, downloadRate*megabitsPerByte)
	case s.hasMissedLast:
		return StateInterrupted, "A part of the stream did not arrive in time and was skipped."
	case s.playedRendition+1 < stream.RenditionCount():
		return StatePlaying, "The picture quality is reduced, to suit this device's connection."
	default:
		return StatePlaying, ""
	}
}
