package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path/filepath"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/wire"
)

const (
	markerPrefix = "pollen-ledger-"
	markerFormat = markerPrefix + "%x-%x-%x-%x"
)

// marker is the name of a host marker, which follows each change of a member's ledger.
type marker struct {
	// ledgerKey is the same for every copy of a ledger, and locationKey for every ledger of one member at one path.
	ledgerKey, locationKey uint64
	lastChange             wire.LedgerPosition
}

func (m marker) getName() string {
	return fmt.Sprintf(markerFormat, m.ledgerKey, m.locationKey, m.lastChange.Run, m.lastChange.Sequence)
}

func parseMarker(name string) (m marker, err error) {
	_, err = fmt.Sscanf(name, markerFormat, &m.ledgerKey, &m.locationKey, &m.lastChange.Run, &m.lastChange.Sequence)
	return m, err
}

func deriveKey(text string) uint64 {
	digest := sha256.Sum256([]byte(text))
	return binary.LittleEndian.Uint64(digest[:])
}

// witness keeps the marker of one ledger. Ledger.syncMutex guards it.
type witness struct {
	machine     host.Host
	isExpected  bool // the member has had a ledger at this path
	foundLoss   bool
	own, stored marker // stored is the one that the machine has for own.locationKey, or the zero value
}

// recordChange precedes the return of Sync, so no block is sent for a swap that the marker lacks.
func (w *witness) recordChange(lastChange wire.LedgerPosition) {
	if w.own.lastChange = lastChange; w.own != w.stored {
		w.machine.ReplaceMarker(w.stored.getName(), w.own.getName())
		w.stored = w.own
	}
}

// OpenMember is Open for the ledger of a member, which owner identifies. It records a loss, and returns
// true, if machine shows that the ledger may lack a swap:
//
//   - isExpected is set, and the file is missing.
//   - A marker has a change that the ledger lacks. That shows any wipe or rollback since the machine's start.
//   - The file is a copy, and no marker shows that it is a complete one.
//
// The loss is in the first write of the file, so a crash cannot remove the evidence without it.
func OpenMember(machine host.Host, path, owner string, isExpected bool) (_ *Ledger, foundLoss bool, err error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, false, fmt.Errorf("open ledger %s: %w", path, err)
	}
	w := &witness{machine: machine, isExpected: isExpected, own: marker{locationKey: deriveKey(owner + "\x00" + absolutePath)}}
	ledger, err := openFile(machine.FS(), path, w)
	return ledger, w.foundLoss, err
}

// checkLocalEvidence runs before the ledger is shared and before its file is written.
func (l *Ledger) checkLocalEvidence(isMissing bool) {
	w := l.witness
	if w == nil {
		return
	}
	w.own.ledgerKey = deriveKey(string(l.header.tagKey[:]))
	lossCount, hasMarker := l.header.history.LossCount, false
	for _, name := range w.machine.ListMarkers(markerPrefix) {
		found, err := parseMarker(name)
		if err != nil || found.ledgerKey != w.own.ledgerKey && found.locationKey != w.own.locationKey {
			continue
		}
		hasMarker = hasMarker || found.ledgerKey == w.own.ledgerKey
		if found.locationKey == w.own.locationKey {
			w.stored = found
		}
		l.CheckPosition(found.lastChange)
	}
	if l.header.history.LossCount == lossCount && (isMissing && w.isExpected || !hasMarker && l.isCopy()) {
		l.header.history.LossCount++
		l.changeCount++
		l.lastChangeCount = l.changeCount
	}
	w.foundLoss = l.header.history.LossCount != lossCount
}

func (l *Ledger) isCopy() bool {
	if l.header.fileID == "" {
		return false
	}
	isOriginal, _ := disk.HasFileID(l.path, l.header.fileID) // After an error it cannot be told from a copy.
	return !isOriginal
}
