package ledger

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"pollen/internal/protocol/wire"
)

const (
	// maxRunCount bounds the lists of runs in a header, which every batch repeats.
	maxRunCount = 32
	// ledgerIDCount keeps a wire.LedgerPosition.Sequence below 1<<63.
	ledgerIDCount = 1<<(63-wire.LedgerCounterBits) - 1
)

// header is what a ledger stores about itself.
type header struct {
	history wire.LedgerHistory // without Tag
	tagKey  [16]byte
	// earlier has the runs before those of history. The supplement stores it.
	earlier wire.LedgerHistory
	// lostRuns has the highest known position of each run whose loss history.LossCount counts. The supplement stores each Sequence.
	lostRuns   []wire.LedgerPosition
	lastChange wire.LedgerPosition // see wire.LedgerReport
	fileID     string              // from disk.ReadReplacementID; empty if unknown
}

func newHeader() (h header) {
	_, _ = rand.Read(h.tagKey[:]) // It never fails.
	return h
}

// advancePosition returns the header of the next sync, which belongs to run.
func (h header) advancePosition(run uint64) header {
	last, runs := h.history.LastPosition(), h.history.Runs
	switch {
	case len(runs) > 0 && last.Run == run:
		runs = runs[:len(runs)-1]
	case len(runs) == maxRunCount:
		if earlier := h.earlier.Runs; len(earlier) == maxEarlierRunCount {
			h.earlier = wire.LedgerHistory{Runs: earlier[1:], PrunedSequence: max(h.earlier.PrunedSequence, earlier[0].Sequence)}
		}
		h.earlier.Runs = append(slices.Clip(h.earlier.Runs), runs[0])
		h.history.PrunedSequence, runs = runs[0].Sequence, runs[1:]
	}
	sequence := h.computeLedgerID()<<wire.LedgerCounterBits | (last.Sequence + 1)
	h.history.Runs = append(slices.Clip(runs), wire.LedgerPosition{Run: run, Sequence: sequence})
	return h
}

// computeLedgerID returns a number from 1 to ledgerIDCount, which every copy of the ledger shares.
func (h header) computeLedgerID() uint64 {
	return 1 + deriveKey("ID"+string(h.tagKey[:]))%ledgerIDCount
}

// buildFullHistory returns history with the runs of earlier.
func (h header) buildFullHistory() wire.LedgerHistory {
	full := h.history
	full.Runs, full.PrunedSequence = slices.Concat(h.earlier.Runs, full.Runs), h.earlier.PrunedSequence
	return full
}

func (h header) computeTag(position wire.LedgerPosition) uint64 {
	mac := hmac.New(sha256.New, h.tagKey[:])
	mac.Write(wire.AppendUvarints(nil, position.Run, position.Sequence))
	return binary.LittleEndian.Uint64(mac.Sum(nil))
}

func encodeHeader(h header) []byte {
	record := appendPositions(wire.AppendUvarints(h.tagKey[:], uint64(h.history.LossCount), h.history.PrunedSequence), h.history.Runs)
	record = wire.AppendUvarints(record, uint64(len(h.lostRuns)))
	for _, lost := range h.lostRuns {
		record = wire.AppendUvarints(record, lost.Run)
	}
	return append(wire.AppendUvarints(record, h.lastChange.Run, h.lastChange.Sequence), h.fileID...)
}

func decodeHeader(record []byte) (h header, err error) {
	cursor := wire.NewCursor(record)
	copy(h.tagKey[:], cursor.ReadBytes(len(h.tagKey)))
	h.history.LossCount = uint32(cursor.ReadUvarint(math.MaxUint32))
	h.history.PrunedSequence = cursor.ReadUvarint(math.MaxUint64)
	h.history.Runs = readPositions(cursor, maxRunCount)
	h.earlier.PrunedSequence = h.history.PrunedSequence
	for range cursor.ReadUvarint(maxRunCount) {
		h.lostRuns = append(h.lostRuns, wire.LedgerPosition{Run: cursor.ReadUvarint(math.MaxUint64)})
	}
	h.lastChange = cursor.ReadLedgerPosition()
	h.fileID = string(cursor.ReadBytes(cursor.Len()))
	if err := cursor.Finish(); err != nil {
		return header{}, fmt.Errorf("header: %w: %w", err, ErrCorrupt)
	}
	return h, nil
}

func appendPositions(record []byte, positions []wire.LedgerPosition) []byte {
	record = wire.AppendUvarints(record, uint64(len(positions)))
	for _, position := range positions {
		record = wire.AppendUvarints(record, position.Run, position.Sequence)
	}
	return record
}

func readPositions(cursor *wire.Cursor, maxCount uint64) (positions []wire.LedgerPosition) {
	for range cursor.ReadUvarint(maxCount) {
		positions = append(positions, cursor.ReadLedgerPosition())
	}
	return positions
}

// FullHistory is History without a tag, and with up to maxEarlierRunCount further runs. It tells a
// position of a copy on another device from one that History no longer lists.
func (l *Ledger) FullHistory() wire.LedgerHistory {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.header.buildFullHistory()
}

// History returns the ledger's latest durable positions, for a partner. The caller must not modify Runs.
func (l *Ledger) History() wire.LedgerHistory {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	history := l.header.history
	history.Tag = l.header.computeTag(history.LastPosition())
	return history
}

// LossCount returns that field of History, without the cost of its tag.
func (l *Ledger) LossCount() uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.header.history.LossCount
}

// Report returns the state to report to a coordinator. The report replaces the
// coordinator's evidence of a loss, so the second result is false until every
// recorded loss is durable.
func (l *Ledger) Report() (wire.LedgerReport, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	report := wire.LedgerReport{Position: l.header.history.LastPosition(), LastChange: l.header.lastChange}
	return report, l.syncedLossCount == l.header.history.LossCount
}

// Synced returns the channel on which one receiver learns that Report has changed.
func (l *Ledger) Synced() <-chan struct{} { return l.synced }

// VerifyTag reports whether this ledger, or a copy of it, issued tag for position.
func (l *Ledger) VerifyTag(position wire.LedgerPosition, tag uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.header.computeTag(position) == tag
}

// CheckPosition records a loss if the ledger lacks position, which the member must really have stated. A later
// position of the same run is another loss if a record has changed in between: that process may have traded since.
func (l *Ledger) CheckPosition(position wire.LedgerPosition) {
	l.mutex.Lock()
	lossCount, isKnown := l.header.history.LossCount, wire.LedgerHistory{Runs: l.header.lostRuns}.Contains(position)
	if !isKnown && l.header.buildFullHistory().Lacks(position) {
		l.recordLostPositionLocked(position)
	}
	isNewLoss := l.header.history.LossCount != lossCount
	l.mutex.Unlock()
	if isNewLoss {
		l.OnLoss()
	}
}

// recordLostPositionLocked also makes the loss the last change, so that a ledger which replaces this
// one counts it too. If this one is unused, a ledger that has position need not.
func (l *Ledger) recordLostPositionLocked(position wire.LedgerPosition) {
	others := slices.DeleteFunc(slices.Clone(l.header.lostRuns), func(lost wire.LedgerPosition) bool { return lost.Run == position.Run })
	isKnownRun := len(others) < len(l.header.lostRuns)
	l.header.lostRuns = append(others[max(0, len(others)+1-maxRunCount):], position)
	if !isKnownRun || !l.isEveryRecordStale {
		l.header.history.LossCount++
	}
	l.isEveryRecordStale, l.isUnconfirmedCopy = true, false
	l.dirty[supplementMember] = struct{}{}
	l.changeCount++
	if lastChange := l.header.lastChange; (lastChange.Sequence == 0 || isKnownRun && lastChange.Run == position.Run) && l.lastChangeCount == 0 {
		l.header.lastChange = position
	} else {
		l.lastChangeCount = l.changeCount
	}
}
