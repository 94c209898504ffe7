package broadcast

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/migrations/serverfiles"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/wire"
)

const (
	sequenceFileName     = "sequence"
	sequenceFileFormat   = "pollen feed %d\nnext %d\n"
	checkpointLineFormat = "checkpoint %x\n"
	sequenceFileVersion  = 5
	maxSequenceFileBytes = 4 << 10
	// takeoverMargin sequence numbers are left to a run on another machine, which keeps
	// signing for as long as it reaches no origin that knows of its successor.
	takeoverMargin = 1 << 16
	// epochOrigin is 2025-01-01 in Unix time. Counting from it keeps the HLS media
	// sequence within the 31 bits that some players allow.
	epochOrigin = 1_735_689_600
)

// feedHistory is what a feed knows of earlier runs, from its sequence file and from the origins.
type feedHistory struct {
	nextSequence uint64
	ranges       []wire.SegmentRange
	position     position
	// ownEpoch is that of the last run with this state directory.
	ownEpoch uint64
	// The run of latestEpoch, on any machine, belongs to streamID, and has signed its end if isEnded is set.
	latestEpoch, streamID uint64
	isEnded, isRehearsal  bool
}

// loadHistory returns the zero value if there is no file.
func loadHistory(machine host.Host, stateDirectory string) (history feedHistory, err error) {
	path := filepath.Join(stateDirectory, sequenceFileName)
	text, err := disk.ReadFile(machine.FS(), path, maxSequenceFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return history, nil
	} else if err != nil {
		return history, err
	}
	reader, version, nextSequence := bytes.NewReader(text), 0, uint64(0)
	switch _, err = fmt.Fscanf(reader, sequenceFileFormat, &version, &nextSequence); {
	case version > sequenceFileVersion:
		return history, fmt.Errorf("%s has version %d, expected at most %d", path, version, sequenceFileVersion)
	case err != nil:
	case version < sequenceFileVersion:
		var former serverfiles.FeedHistory
		former, err = serverfiles.ReadFeedHistory(reader, version, nextSequence)
		history = feedHistory{ownEpoch: former.OwnEpoch, streamID: former.StreamID, ranges: former.Ranges, position: position{SourcePosition: former.Position}}
	default:
		history, err = readHistory(reader)
	}
	history.position.learnedAt = machine.LocalTime()
	if history.nextSequence = nextSequence; err != nil || nextSequence > live.MaxSequence/2 {
		return history, fmt.Errorf("%s is damaged; check the system clock and delete the file", path)
	}
	return history, nil
}

func readHistory(reader *bytes.Reader) (feedHistory, error) {
	var encoded []byte
	if _, err := fmt.Fscanf(reader, checkpointLineFormat, &encoded); err != nil {
		return feedHistory{}, err
	}
	checkpoint, err := live.DecodeAnnouncement(encoded)
	return feedHistory{ownEpoch: checkpoint.Stream.Epoch}.mergeObservation(observation{checkpoint: checkpoint}), err
}

// measureWallAge returns the time since past, limited to what a wrong wall clock cannot overflow.
func measureWallAge(clock host.Clock, past time.Time) time.Duration {
	const maxAge = 365 * 24 * time.Hour
	return min(max(0, clock.WallTime().Sub(past)), maxAge)
}

// chooseEpoch returns a number above every sequence number used before. nextSequence
// guarantees that whatever the wall clock says; the wall clock does so for a
// feed that has moved to another machine and reaches no origin.
func (h feedHistory) chooseEpoch(now time.Time) uint64 {
	return max(h.nextSequence, uint64(max(1, now.Unix()-epochOrigin)))
}

// chooseStreamID returns the live.Stream.ID for run.
func (h feedHistory) chooseStreamID(run live.Stream) uint64 {
	if h.isEnded || h.latestEpoch != 0 && h.isRehearsal != run.IsRehearsal {
		return run.Epoch
	}
	return min(h.streamID, run.Epoch)
}

// isStreamRunning reports whether the stream has had a segment, and owes the viewers those that follow.
func (h feedHistory) isStreamRunning() bool { return !h.isEnded && h.position.NextSegment > h.streamID }

// mergeObservation returns h with the numbers and the segments that observed shows to be used.
func (h feedHistory) mergeObservation(observed observation) feedHistory {
	checkpoint := observed.checkpoint
	if checkpoint.Stream.NextSequence > h.nextSequence {
		h.nextSequence = checkpoint.Stream.NextSequence + takeoverMargin
	}
	h.ranges = live.MergeRanges(h.ranges, checkpoint.Ranges...)
	h.position = h.position.merge(observed.getPosition())
	return h.mergeRun(checkpoint.Stream)
}

// yieldTo returns h without the numbers of this feed's runs that successor does not know, if a later run has published
// another encoder's segments. Those stand for the same time, and viewers would count it twice. Within one encoder run they count identities.
// It drops all such ranges or none, because viewers count the numbers of an epoch that precede a listed range.
func (h feedHistory) yieldTo(successor live.Announcement) feedHistory {
	if len(successor.Ranges) == 0 {
		return h
	}
	last := successor.Ranges[len(successor.Ranges)-1]
	isOwn := func(segments wire.SegmentRange) bool { return segments.Epoch() <= h.ownEpoch }
	if !isOwn(last) && slices.ContainsFunc(h.ranges, func(segments wire.SegmentRange) bool {
		return isOwn(segments) && segments.EncoderRun != last.EncoderRun
	}) {
		h.ranges = live.MergeRanges(slices.DeleteFunc(slices.Clone(h.ranges), isOwn), successor.Ranges...)
	}
	return h
}

func (h feedHistory) mergeRun(run live.Stream) feedHistory {
	if run.Epoch > h.latestEpoch || run.Epoch == h.latestEpoch && run.IsEnded {
		h.latestEpoch, h.streamID, h.isEnded, h.isRehearsal = run.Epoch, cmp.Or(run.ID, h.streamID), run.IsEnded, run.IsRehearsal
	} else if run.ID >= h.position.NextSegment { // An origin that had lost its checkpoint let a later stream start with lower numbers.
		h.streamID = max(h.streamID, run.ID)
	}
	return h
}

// saveWithStream durably saves h together with the numbers that the current run has used.
func (h feedHistory) saveWithStream(machine host.Host, stateDirectory string, current live.Stream) error {
	checkpoint := live.Announcement{Stream: current, IsCheckpoint: true, Ranges: h.ranges, Position: h.position.SourcePosition}
	text := fmt.Appendf(nil, sequenceFileFormat+checkpointLineFormat, sequenceFileVersion, current.NextSequence, checkpoint.Encode())
	path := filepath.Join(stateDirectory, sequenceFileName)
	err := disk.ReplaceFile(machine.FS(), path, text, 0o600)
	if !disk.IsFull(err) {
		return err
	}
	// The file's one block needs no free space. Its first sector has the next number, and loadHistory ignores what follows text.
	file, openErr := machine.FS().OpenFile(path, os.O_WRONLY, 0)
	if openErr != nil {
		return err
	}
	return errors.Join(disk.WriteAndSync(file, text, 0), file.Close())
}
