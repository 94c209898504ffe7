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

// maxRunCount bounds the lists of runs in a header, which every batch repeats.
const maxRunCount = 32

// header is what a ledger stores about itself.
type header struct {
	history wire.LedgerHistory // without Tag
	tagKey  [16]byte
	// lostRuns are the runs whose loss history.LossCount already counts.
	lostRuns   []uint64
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
		h.history.PrunedSequence, runs = runs[0].Sequence, runs[1:]
	}
	h.history.Runs = append(slices.Clip(runs), wire.LedgerPosition{Run: run, Sequence: last.Sequence + 1})
	return h
}

func (h header) computeTag(position wire.LedgerPosition) uint64 {
	mac := hmac.New(sha256.New, h.tagKey[:])
	mac.Write(wire.AppendUvarints(nil, position.Run, position.Sequence))
	return binary.LittleEndian.Uint64(mac.Sum(nil))
}

func encodeHeader(h header) []byte {
	record := wire.AppendUvarints(h.tagKey[:], uint64(h.history.LossCount), h.history.PrunedSequence, uint64(len(h.history.Runs)))
	for _, last := range h.history.Runs {
		record = wire.AppendUvarints(record, last.Run, last.Sequence)
	}
	record = wire.AppendUvarints(wire.AppendUvarints(record, uint64(len(h.lostRuns))), h.lostRuns...)
	return append(wire.AppendUvarints(record, h.lastChange.Run, h.lastChange.Sequence), h.fileID...)
}

func decodeHeader(record []byte) (h header, err error) {
	cursor := wire.NewCursor(record)
	copy(h.tagKey[:], cursor.ReadBytes(len(h.tagKey)))
	h.history.LossCount = uint32(cursor.ReadUvarint(math.MaxUint32))
	h.history.PrunedSequence = cursor.ReadUvarint(math.MaxUint64)
	for range cursor.ReadUvarint(maxRunCount) {
		h.history.Runs = append(h.history.Runs, cursor.ReadLedgerPosition())
	}
	for range cursor.ReadUvarint(maxRunCount) {
		h.lostRuns = append(h.lostRuns, cursor.ReadUvarint(math.MaxUint64))
	}
	h.lastChange = cursor.ReadLedgerPosition()
	h.fileID = string(cursor.ReadBytes(cursor.Len()))
	if err := cursor.Finish(); err != nil {
		return header{}, fmt.Errorf("header: %w: %w", err, ErrCorrupt)
	}
	return h, nil
}

// History returns the ledger's durable positions. The caller must not modify Runs.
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

// CheckPosition records a loss if the ledger lacks position, which the member must
// really have stated. Further evidence from the same run changes nothing.
func (l *Ledger) CheckPosition(position wire.LedgerPosition) {
	l.mutex.Lock()
	isNewLoss := l.header.history.Lacks(position) && !slices.Contains(l.header.lostRuns, position.Run)
	if isNewLoss {
		l.header.lostRuns = append(l.header.lostRuns[max(0, len(l.header.lostRuns)+1-maxRunCount):], position.Run)
		l.countLossLocked(position)
	}
	l.mutex.Unlock()
	if isNewLoss {
		l.OnLoss()
	}
}

// countLossLocked also makes the loss the last change, so that a ledger which replaces this
// one counts it too. If this one is unused, a ledger that has position need not.
func (l *Ledger) countLossLocked(position wire.LedgerPosition) {
	l.header.history.LossCount++
	l.isUnconfirmedCopy = false
	l.changeCount++
	if l.header.lastChange.Sequence == 0 && l.lastChangeCount == 0 {
		l.header.lastChange = position
	} else {
		l.lastChangeCount = l.changeCount
	}
}
