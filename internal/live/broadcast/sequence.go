package broadcast

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/wire"
)

const (
	sequenceFileName     = "sequence"
	sequenceFileFormat   = "pollen feed %d\nnext %d\n"
	epochLineFormat      = "segments %d %d\n"
	sequenceFileVersion  = 2
	maxSequenceFileBytes = 1 << 10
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
}

// loadHistory returns the zero value if there is no file. Version 1 lists no epochs.
func loadHistory(fileSystem disk.FS, stateDirectory string) (history feedHistory, err error) {
	path := filepath.Join(stateDirectory, sequenceFileName)
	text, err := disk.ReadFile(fileSystem, path, maxSequenceFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return history, nil
	} else if err != nil {
		return history, err
	}
	reader, version := bytes.NewReader(text), 0
	_, err = fmt.Fscanf(reader, sequenceFileFormat, &version, &history.nextSequence)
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
	return history, nil
}

// chooseEpoch returns a number above every sequence number used before. nextSequence
// guarantees that whatever the wall clock says; the wall clock does so for a
// feed that has moved to another machine and reaches no origin.
func (h feedHistory) chooseEpoch(now time.Time) uint64 {
	return max(h.nextSequence, uint64(max(1, now.Unix()-epochOrigin)))
}

// mergeAnnouncement returns h with the numbers that announcement shows to be used.
func (h feedHistory) mergeAnnouncement(announcement live.Announcement) feedHistory {
	if stream := announcement.Stream; stream.NextSequence > h.nextSequence {
		h.nextSequence = stream.NextSequence + takeoverMargin
	}
	h.epochs = live.MergeEpochs(h.epochs, announcement.ListEpochs()...)
	return h
}

// saveWithStream durably saves h together with the numbers that the current run has used.
func (h feedHistory) saveWithStream(fileSystem disk.FS, stateDirectory string, current live.Stream) error {
	text := fmt.Appendf(nil, sequenceFileFormat, sequenceFileVersion, current.NextSequence)
	for _, segments := range (live.Announcement{Stream: current, EarlierEpochs: h.epochs}).ListEpochs() {
		text = fmt.Appendf(text, epochLineFormat, segments.Epoch, segments.NextSegment)
	}
	return disk.ReplaceFile(fileSystem, filepath.Join(stateDirectory, sequenceFileName), text, 0o600)
}
