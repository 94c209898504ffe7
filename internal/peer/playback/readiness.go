package playback

import (
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"pollen/internal/peer/playback/filmindex"
	"pollen/internal/protocol/bitmap"
)

// leadTime is how long before it is played a piece must be expected. It covers the time from a request to its piece.
const leadTime = 10 * time.Second

// maxWait is the longest wait that is reported as an estimate.
const maxWait = 100 * time.Hour

// indexedExtensions are those of the files that must be MP4 or Matroska.
var indexedExtensions = []string{".mp4", ".m4v", ".mkv", ".webm"}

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

// IsPlayable reports whether no stall is expected.
func (s State) IsPlayable() bool { return s == StateComplete || s == StateReady }

// Readiness is the outlook for playing a file from a position to its end.
type Readiness struct {
	File  File  `json:"file"`
	State State `json:"state"`
	// WaitSeconds is zero unless State is StateWaiting.
	WaitSeconds  float64 `json:"wait_seconds"`
	MissingBytes int64   `json:"missing_bytes"`
	// DurationSeconds is that of the whole film, or zero if it is unknown.
	DurationSeconds float64 `json:"duration_seconds"`
	// AwaitsIndex means that State is StateUnknown only until Prepare has fetched the film's index.
	AwaitsIndex bool `json:"awaits_index,omitempty"`
	// IsDamaged means that the organizer has published a film whose container is invalid. Text names the fault.
	IsDamaged bool `json:"damaged,omitempty"`
	// Text is a sentence for the member, such as "Ready to play in 12 minutes".
	Text string `json:"text"`
}

// GetReadiness returns the outlook for playing file from start, if Prepare were called now. It does not
// wait for the network, and fetches nothing. Its errors are those of Open.
func (l *Library) GetReadiness(file File, start time.Duration) (Readiness, error) {
	readiness, _, _, err := l.computeReadiness(file, start)
	return readiness, err
}

// Prepare is GetReadiness, and fetches the film's index and then the film from start on, after what is being read. A page
// repeats the call while it waits. The last one applies until the film is read, a correction arrives or the process ends.
func (l *Library) Prepare(file File, start time.Duration) (Readiness, error) {
	readiness, found, neededOffset, err := l.computeReadiness(file, start)
	if err == nil && readiness.State != StateComplete {
		l.movePosition(&l.positions.prepared, found, neededOffset)
	}
	return readiness, err
}

// computeReadiness also returns the offset from which the file is needed next.
func (l *Library) computeReadiness(file File, start time.Duration) (readiness Readiness, found location, neededOffset int64, err error) {
	if found, err = l.locateFile(file); err == nil && found.isSkipped() {
		err = ErrSkipped
	}
	if err != nil {
		return readiness, found, 0, fmt.Errorf("play %q: %w", file.Path, err)
	}
	held := found.pack.Store.Held()
	film := l.timelines.loadTimeline(found, held)
	readiness = Readiness{File: found.File, State: StateUnknown}
	first, end := found.pack.Header.PieceRange(found.getEntry())
	if neededOffset = film.missingOffset; film.index != nil {
		neededOffset = min(film.index.FindOffset(start), found.Size-1)
		first, readiness.DurationSeconds = found.findPiece(neededOffset), film.index.Duration().Seconds()
	}
	readiness.MissingBytes = min(int64(end-first-held.CountRange(first, end))*int64(found.pack.Header.PieceSize), found.Size)
	switch {
	case readiness.MissingBytes == 0:
		readiness.State, readiness.Text = StateComplete, "Ready to play"
	case found.pack.IsPaused:
		readiness.State, readiness.Text = StatePaused, "The download is paused"
	case errors.Is(film.err, errIndexMissing):
		readiness.AwaitsIndex, readiness.Text = true, "The wait is unknown until the film's index has arrived"
	case film.err != nil:
		readiness.Text = "The wait is unknown, because " + film.err.Error()
	default:
		readiness.setWait(l.computeWaitSeconds(found, film.index, held, first, start))
	}
	if isDamage(found.Path, film.err) {
		readiness.IsDamaged, readiness.Text = true, fmt.Sprintf("The film is damaged as the organizer published it, and may not play: %v", film.err)
	}
	return readiness, found, neededOffset, nil
}

func isDamage(filePath string, err error) bool {
	if errors.Is(err, filmindex.ErrUnknownFormat) {
		return slices.Contains(indexedExtensions, strings.ToLower(path.Ext(filePath)))
	}
	return err != nil && !errors.Is(err, errIndexMissing) && !errors.Is(err, filmindex.ErrNoDuration) && !errors.Is(err, filmindex.ErrUnsupported)
}

// computeWaitSeconds returns the least delay with which every missing piece from first on, fetched in order, arrives
// leadTime before it is played. Other files that are being read go first. It is infinite without a download rate.
func (l *Library) computeWaitSeconds(found location, index *filmindex.Index, held *bitmap.Bitmap, first int, start time.Duration) (waitSeconds float64) {
	header, entry := found.pack.Header, found.getEntry()
	_, end := header.PieceRange(entry)
	arrivalSeconds := leadTime.Seconds()
	earlier := held.Clone()
	for _, pieces := range l.listOtherReads(found) {
		earlier.SetRange(pieces.First, pieces.End)
	}
	if earlierCount := earlier.Count() - held.Count(); earlierCount > 0 {
		arrivalSeconds += float64(earlierCount) * float64(header.PieceSize) / found.pack.Rate
	}
	for piece := first; piece < end; piece++ {
		if !held.Has(piece) {
			arrivalSeconds += float64(header.PieceSize) / found.pack.Rate
			waitSeconds = max(waitSeconds, arrivalSeconds-max(index.FindTime(header.PieceOffset(piece)-entry.Offset)-start, 0).Seconds())
		}
	}
	return waitSeconds
}

func (r *Readiness) setWait(seconds float64) {
	switch {
	case seconds <= 0:
		r.State, r.Text = StateReady, "Ready to play"
	case seconds <= maxWait.Seconds():
		r.State, r.WaitSeconds, r.Text = StateWaiting, seconds, "Ready to play in "+formatWait(seconds)
	default:
		r.Text = "The wait is unknown until pieces arrive"
	}
}

// formatWait rounds up.
func formatWait(seconds float64) string {
	switch {
	case seconds <= 90:
		return fmt.Sprintf("%.0f seconds", 5*math.Ceil(seconds/5))
	case seconds <= 2*time.Hour.Seconds():
		return fmt.Sprintf("%.0f minutes", math.Ceil(seconds/time.Minute.Seconds()))
	}
	return fmt.Sprintf("%.0f hours", math.Ceil(seconds/time.Hour.Seconds()))
}
