package playback

import (
	"fmt"
	"time"
)

// State says whether a file can be played.
type State string

// The states of Readiness.
const (
	// StateComplete means that every byte from the position on is held.
	StateComplete State = "complete"
	// StateReady means that the rest is expected to arrive before it is played.
	StateReady State = "ready"
	// StateWaiting means that it will be ready after Readiness.WaitSeconds.
	StateWaiting State = "waiting"
	// StateUnknown means that the bitrate or the download rate is unknown. A player may start, and may stall.
	StateUnknown State = "unknown"
	// StatePaused means that bytes are missing and the member has paused the download.
	StatePaused State = "paused"
)

// Readiness is the outlook for playing a file from a position to its end.
type Readiness struct {
	File  File  `json:"file"`
	State State `json:"state"`
	// WaitSeconds is zero unless State is StateWaiting.
	WaitSeconds  float64 `json:"wait_seconds"`
	MissingBytes int64   `json:"missing_bytes"`
	// DurationSeconds is that of the whole film, or zero if it is unknown.
	DurationSeconds float64 `json:"duration_seconds"`
	// Text is a sentence for the member, such as "Ready to play in 12 minutes".
	Text string `json:"text"`
}

// GetReadiness returns the outlook for playing file from start, if Prepare were called now. It does not
// wait for the network, and fetches nothing. Its errors are those of Open.
func (l *Library) GetReadiness(file File, start time.Duration) (Readiness, error) {
	found, err := l.locateFile(file)
	if err == nil && found.isSkipped() {
		err = ErrSkipped
	}
	if err != nil {
		return Readiness{}, fmt.Errorf("play %q: %w", file.Path, err)
	}
	first, end := found.pack.Header.PieceRange(found.getEntry())
	missingCount := end - first - found.pack.Store.Held().CountRange(first, end)
	readiness := Readiness{File: found.File, MissingBytes: min(int64(missingCount)*int64(found.pack.Header.PieceSize), found.Size)}
	switch {
	case missingCount == 0:
		readiness.State, readiness.Text = StateComplete, "Ready to play"
	case found.pack.IsPaused:
		readiness.State, readiness.Text = StatePaused, "The download is paused"
	default:
		readiness.State, readiness.Text = StateUnknown, "It is not yet known whether this plays without interruption"
	}
	return readiness, nil
}

// Prepare is GetReadiness, and fetches the file from start on, after what is being read. That
// lasts until the next call, a correction or the end of the process, so a page repeats it while it waits.
func (l *Library) Prepare(file File, start time.Duration) (Readiness, error) {
	if found, err := l.locateFile(file); err == nil {
		l.movePosition(&l.positions.prepared, found, 0)
	}
	return l.GetReadiness(file, start)
}
