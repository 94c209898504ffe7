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

// Each of a marker's two keys has a directory with a copy of it. In the volatile directory itself, every
// sync would wait for that directory's lock, which all programs of the machine share.
const markerDirectoryFormat, markerFormat = "pollen-ledger-%x/", "%x-%x-%x-%x"

// unconfirmedCopyID is stored instead of the file's ID while IsUnconfirmedCopy.
const unconfirmedCopyID = "copy"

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
	machine       host.Host
	isExpected    bool // the member has had a ledger at this path
	foundLoss     bool
	own           marker
	initialChange wire.LedgerPosition // the last change in the file that was opened
	stored        map[string]marker   // by directory: the one that own replaces, or the zero value
	// cacheDirectory has positionFiles, one for each key of own. It may be empty.
	cacheDirectory string
	positionFiles  []positionFile
}

// recordChange precedes the return of Sync, so no block is sent for a swap that the marker lacks.
// An unconfirmed copy leaves none until its first change, or the marker would confirm the next restore of the same backup.
func (w *witness) recordChange(staged header) {
	lastChange := staged.lastChange
	if staged.fileID == unconfirmedCopyID && lastChange == w.initialChange {
		return
	}
	if w.own.lastChange != lastChange {
		for _, file := range w.positionFiles {
			file.writePosition(lastChange)
		}
	}
	w.own.lastChange = lastChange
	for directory, stored := range w.stored {
		if stored != w.own {
			w.machine.ReplaceMarker(directory+stored.getName(), directory+w.own.getName())
			w.stored[directory] = w.own
		}
	}
}

// loadMarkers returns the markers that share a key with w.own.
func (w *witness) loadMarkers() (markers []marker) {
	w.stored = map[string]marker{}
	for _, key := range [...]uint64{w.own.ledgerKey, w.own.locationKey} {
		directory := fmt.Sprintf(markerDirectoryFormat, key)
		w.stored[directory] = marker{}
		for _, name := range w.machine.ListMarkers(directory) {
			if found, err := parseMarker(name); err == nil {
				markers = append(markers, found)
				if found.locationKey == w.own.locationKey {
					w.stored[directory] = found
				}
			}
		}
	}
	return markers
}

// openPositionFiles returns the last changes that they name.
func (w *witness) openPositionFiles() (lastChanges []wire.LedgerPosition) {
	for _, key := range [...]uint64{w.own.ledgerKey, w.own.locationKey} {
		file, lastChange := openPositionFile(w.cacheDirectory, key)
		w.positionFiles, lastChanges = append(w.positionFiles, file), append(lastChanges, lastChange)
	}
	return lastChanges
}

// closePositionFiles does nothing for a nil witness.
func (w *witness) closePositionFiles() {
	for index := 0; w != nil && index < len(w.positionFiles); index++ {
		_ = w.positionFiles[index].Close() // Nothing depends on their contents.
	}
}

// OpenMember is Open for the ledger of a member, which owner identifies. It records a loss, and returns
// true, if machine shows that the ledger may lack a swap:
//
//   - isExpected is set, and the file is missing.
//   - The file is damaged in both copies. An empty ledger replaces it.
//   - A marker has a change that the ledger lacks. That shows any wipe or rollback since the machine's start.
//   - A positionFile has one. That also shows the earlier ones, unless the user's cache was lost or restored too.
//
// The loss is in the first write of the file, so a crash cannot remove the evidence without it. So
// is IsUnconfirmedCopy, which is set if the file is a copy and no marker shows that it is a complete one.
func OpenMember(machine host.Host, path, owner string, isExpected bool) (_ *Ledger, foundLoss bool, err error) {
	return openWitnessed(&witness{machine: machine, isExpected: isExpected, cacheDirectory: machine.FindCacheDirectory()}, path, owner)
}

func openWitnessed(w *witness, path, owner string) (_ *Ledger, foundLoss bool, err error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, false, fmt.Errorf("open ledger %s: %w", path, err)
	}
	w.own.locationKey = deriveKey(owner + "\x00" + absolutePath)
	ledger, err := openFile(w.machine.FS(), path, w)
	if err != nil {
		w.closePositionFiles()
	}
	return ledger, w.foundLoss, err
}

// checkLocalEvidence runs before the ledger is shared and before its file is written.
func (l *Ledger) checkLocalEvidence(isMissing bool) {
	w := l.witness
	if w == nil {
		return
	}
	w.own.ledgerKey, w.initialChange = deriveKey(string(l.header.tagKey[:])), l.header.lastChange
	lossCount, hasMarker := l.header.history.LossCount, false
	for _, found := range w.loadMarkers() {
		hasMarker = hasMarker || found.ledgerKey == w.own.ledgerKey
		l.CheckPosition(found.lastChange)
	}
	for _, lastChange := range w.openPositionFiles() {
		l.CheckPosition(lastChange)
	}
	if l.header.history.LossCount == lossCount && isMissing && w.isExpected {
		l.countUnlocatedLossLocked()
	}
	w.foundLoss = l.header.history.LossCount != lossCount
	l.isUnconfirmedCopy = !w.foundLoss && (l.header.fileID == unconfirmedCopyID || !hasMarker && l.isCopy())
}

// countUnlocatedLossLocked records a loss for which no lacking position is known.
func (l *Ledger) countUnlocatedLossLocked() {
	l.header.history.LossCount++
	l.changeCount++
	l.lastChangeCount = l.changeCount
}

// IsUnconfirmedCopy reports whether the file was either moved or restored from a backup, and nothing has shown which.
func (l *Ledger) IsUnconfirmedCopy() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isUnconfirmedCopy
}

// ResolveCopy ends IsUnconfirmedCopy, with a loss unless isComplete. It does nothing for any other ledger.
func (l *Ledger) ResolveCopy(isComplete bool) {
	l.mutex.Lock()
	isLoss := l.isUnconfirmedCopy && !isComplete
	if isLoss {
		l.countUnlocatedLossLocked()
	} else if l.isUnconfirmedCopy {
		l.changeCount++
	}
	l.isUnconfirmedCopy = false
	l.mutex.Unlock()
	if isLoss {
		l.OnLoss()
	}
}

func (l *Ledger) isCopy() bool {
	if l.header.fileID == "" {
		return false
	}
	isOriginal, _ := disk.HasFileID(l.path, l.header.fileID) // After an error it cannot be told from a copy.
	return !isOriginal
}
