package broadcast

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/wire"
)

const (
	sequenceFileName     = "sequence"
	sequenceFileFormat   = "pollen feed %d\nnext %d\n"
	epochLineFormat      = "segments %d %d\n"
	runLineFormat        = "epoch %d saved %d position %x\n"
	bootLineFormat       = "boot %q uptime %d\n"
	sequenceFileVersion  = 4
	maxSequenceFileBytes = 2 << 10
	// takeoverMargin sequence numbers are left to a run on another machine, which keeps
	// signing for as long as it reaches no origin that knows of its successor.
	takeoverMargin = 1 << 16
	// epochOrigin is 2025-01-01 in Unix time. Counting from it keeps the HLS media
	// sequence within the 31 bits that some players allow.
	epochOrigin = 1_735_689_600
)

// feedHistory is the content of the sequence file.
type feedHistory struct {
	nextSequence uint64
	epochs       []wire.SegmentRange // those with a segment, oldest first
	// ownEpoch is that of the last run with this state directory.
	ownEpoch uint64
	position position
	// activeAt is the local time at which any feed is last known to have run.
	activeAt time.Duration
}

// loadHistory returns the zero value if there is no file. Version 1 lists no epochs,
// version 2 has neither ownEpoch nor position, and version 3 no boot line.
func loadHistory(machine host.Host, stateDirectory string) (history feedHistory, err error) {
	path := filepath.Join(stateDirectory, sequenceFileName)
	text, err := disk.ReadFile(machine.FS(), path, maxSequenceFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return history, nil
	} else if err != nil {
		return history, err
	}
	reader, version := bytes.NewReader(text), 0
	_, err = fmt.Fscanf(reader, sequenceFileFormat, &version, &history.nextSequence)
	if history.ownEpoch = history.nextSequence; err == nil && version >= 3 {
		var savedAt int64
		var encoded []byte
		if _, err = fmt.Fscanf(reader, runLineFormat, &history.ownEpoch, &savedAt, &encoded); err == nil {
			history.position.SourcePosition, err = live.DecodeSourcePosition(encoded)
		}
		history.activeAt = machine.LocalTime() - measureWallAge(machine, time.UnixMilli(savedAt))
		history.position.writtenAt = history.activeAt - history.position.Age
	}
	var bootID string
	var savedUptime time.Duration
	if err == nil && version >= 4 {
		_, err = fmt.Fscanf(reader, bootLineFormat, &bootID, &savedUptime)
	}
	for err == nil && reader.Len() > 0 {
		var segments wire.SegmentRange
		_, err = fmt.Fscanf(reader, epochLineFormat, &segments.Epoch, &segments.NextSegment)
		history.epochs = append(history.epochs, segments)
	}
	if version > sequenceFileVersion {
		return history, fmt.Errorf("%s has version %d, expected at most %d", path, version, sequenceFileVersion)
	}
	if err != nil || history.nextSequence > live.MaxSequence/2 || len(history.epochs) > live.MaxEpochCount {
		return history, fmt.Errorf("%s is damaged; check the system clock and delete the file", path)
	}
	if version < 3 {
		info, err := machine.FS().Lstat(path)
		history.activeAt = machine.LocalTime() - measureWallAge(machine, time.Unix(0, info.Modified))
		history.position = estimatePosition(history.epochs, history.activeAt)
		return history, err
	}
	return history.applyUptime(machine, bootID, savedUptime), nil
}

// applyUptime checks the times of h, which come from the wall clock, against the bootID and the uptime of the save.
func (h feedHistory) applyUptime(machine host.Host, bootID string, savedUptime time.Duration) feedHistory {
	now := machine.LocalTime()
	mayBeSameBoot := bootID == machine.ReadBootID() && savedUptime <= now
	if mayBeSameBoot && bootID != "" {
		return h.applyLocalSaveTime(savedUptime, now)
	}
	if mayBeSameBoot && now-savedUptime <= live.FeedTimeout {
		h.position.SourceTime = 0 // An encoder on this machine may have kept running, and shares a step of its clock.
	}
	h.position.IsAgeUnverified = true
	return h
}

// applyLocalSaveTime corrects the times of h, which come from the wall clock, with savedAt, the local time of the
// save. A gain of the wall clock is a step or a pause of the machine, so h keeps the one that hides no missed segment.
func (h feedHistory) applyLocalSaveTime(savedAt, now time.Duration) feedHistory {
	if gain := savedAt - h.activeAt; gain > 0 && now-h.activeAt <= live.FeedTimeout {
		h.position.PossibleClockStep += gain
	} else {
		h.position.writtenAt += gain
	}
	h.activeAt = savedAt
	return h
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
	return max(h.nextSequence, convertToEpoch(now))
}

func convertToEpoch(wallTime time.Time) uint64 { return uint64(max(1, wallTime.Unix()-epochOrigin)) }

// mergeObservation returns h with the numbers and the segments that observed shows to be used.
func (h feedHistory) mergeObservation(observed observation) feedHistory {
	checkpoint := observed.checkpoint
	if checkpoint.Stream.NextSequence > h.nextSequence {
		h.nextSequence = checkpoint.Stream.NextSequence + takeoverMargin
	}
	// A successor has continued from the last segment that it lists, so later numbers would count segments twice.
	isOwn := func(segments wire.SegmentRange) bool { return segments.Epoch == h.ownEpoch }
	if slices.ContainsFunc(checkpoint.EarlierEpochs, isOwn) && checkpoint.Stream.Epoch > h.ownEpoch {
		h.epochs = slices.DeleteFunc(slices.Clone(h.epochs), isOwn)
	}
	h.epochs = live.MergeEpochs(h.epochs, checkpoint.ListEpochs()...)
	reported := observed.getPosition()
	if reported.NextSegment == h.position.NextSegment && reported.isMeasured && !h.position.isMeasured {
		h.activeAt += reported.writtenAt - h.position.writtenAt - h.position.PossibleClockStep // Both estimates have the same error.
	}
	if reported.NextSegment > h.position.NextSegment || reported.NextSegment == h.position.NextSegment && observed.signedAt > h.activeAt {
		h.activeAt = observed.signedAt
	}
	h.position = h.position.merge(reported)
	return h
}

// getPosition returns the position of the checkpoint on the local clock.
func (o observation) getPosition() position {
	source, stream := o.checkpoint.Position, o.checkpoint.Stream
	if source.NextSegment == 0 && o.checkpoint.StreamTime == 0 { // An earlier release signed it.
		source = estimatePosition(o.checkpoint.ListEpochs(), o.signedAt).SourcePosition
		source.IsEnded = stream.IsEnded || stream.NextSegment == stream.Epoch
	}
	source.IsAgeUnverified = source.IsAgeUnverified || !o.isMeasured
	return position{SourcePosition: source, writtenAt: o.signedAt - source.Age, isMeasured: o.isMeasured && !source.IsAgeEstimated}
}

// expirePosition ends the position of an earlier run if the origins had ended that run's stream
// by startedAt, when the run of epoch started. If only a wall clock shows that, the encoder may yet refute it.
func (h feedHistory) expirePosition(epoch uint64, startedAt time.Duration) feedHistory {
	if h.position.NextSegment <= epoch && startedAt-h.activeAt > live.FeedTimeout {
		h.position.IsExpired, h.position.IsEnded = true, h.position.IsEnded || !h.position.IsAgeUnverified
	}
	return h
}

// saveWithStream durably saves h together with the numbers that the current run has used.
func (h feedHistory) saveWithStream(machine host.Host, stateDirectory string, current live.Stream) error {
	text := fmt.Appendf(nil, sequenceFileFormat, sequenceFileVersion, current.NextSequence)
	text = fmt.Appendf(text, runLineFormat, current.Epoch, machine.WallTime().UnixMilli(), h.position.describe(machine.LocalTime()).Encode())
	text = fmt.Appendf(text, bootLineFormat, machine.ReadBootID(), machine.LocalTime())
	for _, segments := range (live.Announcement{Stream: current, EarlierEpochs: h.epochs}).ListEpochs() {
		text = fmt.Appendf(text, epochLineFormat, segments.Epoch, segments.NextSegment)
	}
	return disk.ReplaceFile(machine.FS(), filepath.Join(stateDirectory, sequenceFileName), text, 0o600)
}
