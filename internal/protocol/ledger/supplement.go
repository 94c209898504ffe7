package ledger

import (
	"fmt"
	"math"
	"slices"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// The supplement is the part of the header that is too large for every batch. Only a snapshot, and the batch
// after a lost position, have it. Release 0.5.0 takes it for an invalid account and keeps it unchanged.
const (
	// supplementMember is the key of the supplement's entry. No member has that number.
	supplementMember identity.MemberID = math.MaxUint32
	// supplementVersion differs from every version of an account record.
	supplementVersion = 64
	// maxEarlierRunCount keeps the supplement below MaxRecordSize.
	maxEarlierRunCount = 2048
)

// stageSupplementLocked puts the supplement of staged among the records, unless the ledger needs none.
func (l *Ledger) stageSupplementLocked(staged header) {
	if len(staged.earlier.Runs)+len(staged.lostRuns) == 0 {
		return
	}
	var staleChange wire.LedgerPosition // the last change, while every record is stale
	if l.isEveryRecordStale {
		staleChange = staged.lastChange
	}
	record := wire.AppendUvarints(nil, supplementVersion, staleChange.Run, staleChange.Sequence, staged.earlier.PrunedSequence)
	l.records[supplementMember] = appendPositions(appendPositions(record, staged.earlier.Runs), staged.lostRuns)
}

// loadSupplement completes l.header. It ignores the parts that the header has outdated.
func (l *Ledger) loadSupplement() error {
	record, exists := l.records[supplementMember]
	if !exists {
		return nil
	}
	cursor := wire.NewCursor(record)
	if version := cursor.ReadUvarint(math.MaxUint64); version != supplementVersion {
		return fmt.Errorf("the supplement has version %d, expected %d; use the release of Pollen that wrote it", version, supplementVersion)
	}
	staleChange, prunedSequence := cursor.ReadLedgerPosition(), cursor.ReadUvarint(math.MaxUint64)
	earlierRuns, lostRuns := readPositions(cursor, maxEarlierRunCount), readPositions(cursor, maxRunCount)
	if err := cursor.Finish(); err != nil {
		return fmt.Errorf("supplement: %w: %w", err, ErrCorrupt)
	}
	l.isEveryRecordStale = staleChange.Sequence != 0 && staleChange == l.header.lastChange
	if earlier := (wire.LedgerHistory{Runs: earlierRuns, PrunedSequence: prunedSequence}); earlier.LastPosition().Sequence == l.header.history.PrunedSequence {
		l.header.earlier = earlier
	}
	for _, lost := range lostRuns {
		if index := slices.Index(l.header.lostRuns, wire.LedgerPosition{Run: lost.Run}); index >= 0 {
			l.header.lostRuns[index] = lost
		}
	}
	return nil
}
