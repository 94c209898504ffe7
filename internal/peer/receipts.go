package peer

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

const (
	receiptsFileName    = "receipts"
	receiptsFileVersion = 1
	// stateReadTimeout is how long a failed read of the receipts or the hours is repeated, before a new file replaces theirs.
	stateReadTimeout = time.Minute
	// maxReceiptsFileSize allows for the index of every file of every pack.
	maxReceiptsFileSize = (1 + catalog.MaxPackCount) * 10 * manifest.MaxFileCount
)

type receiptsFile struct {
	Format int               `cbor:"1,keyasint"`
	Member identity.MemberID `cbor:"2,keyasint"`
	// Packs is by the key of the pack.
	Packs map[uint32]packHistory `cbor:"3,keyasint"`
	// FormerMember is that of each new wire.Period.
	FormerMember identity.MemberID `cbor:"4,keyasint,omitempty"`
}

// receiptLog keeps the periods of each pack with their receipts, which every report repeats.
// It is safe for concurrent use, but calls of saveFile must not overlap.
type receiptLog struct {
	host           host.Host
	stateDirectory string
	logger         *slog.Logger
	// Until isLoaded is set, nothing is recorded or written. readDeadline is a Host.LocalTime.
	isLoaded     atomic.Bool
	readDeadline time.Duration

	mutex     sync.Mutex
	file      receiptsFile // The slices of a packHistory are replaced, never modified.
	isUnsaved bool
	// serverBootTime is the last wire.Receipts.TimeMilli less the Host.LocalTime of its arrival, or zero.
	serverBootTime time.Time
}

// openReceiptLog continues without a damaged file, and without the receipts of another member.
func openReceiptLog(machine host.Host, stateDirectory string, member identity.MemberID, logger *slog.Logger) *receiptLog {
	log := &receiptLog{host: machine, stateDirectory: stateDirectory, logger: logger, file: receiptsFile{receiptsFileVersion, member, map[uint32]packHistory{}, 0}}
	log.readDeadline = machine.LocalTime() + stateReadTimeout
	log.saveFile() // If this process crashes, it may have finished a pack.
	return log
}

// loadFile sets isLoaded, unless the read fails before readDeadline.
func (l *receiptLog) loadFile() {
	file, err := readReceiptsFile(l.host.FS(), l.stateDirectory)
	if fileio.FilterTransientError(err) != nil && l.host.LocalTime() < l.readDeadline {
		return
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.logger.Warn("continuing without the receipts for completed packs", "directory", l.stateDirectory, "error", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file.FormerMember = file.FormerMember; file.Member != l.file.Member {
		l.file.FormerMember = file.Member
	}
	for key, history := range file.Packs {
		l.isUnsaved = l.isUnsaved || history.LackedAtExit
		history.isObserved, history.LackedAtExit = history.LackedAtExit, false
		if last := history.getLastPeriod(); file.Member != l.file.Member {
			if history.Periods = nil; last.ID != 0 && last.Content == 0 { // What was checked of a lack holds for the directory.
				last.Receipt, last.FormerMember = wire.Receipt{}, file.Member
				history.Periods = []wire.Period{last}
			}
		}
		l.file.Packs[key] = history
	}
	l.isLoaded.Store(true)
}

func readReceiptsFile(fileSystem disk.FS, stateDirectory string) (file receiptsFile, err error) {
	data, err := disk.ReadFile(fileSystem, filepath.Join(stateDirectory, receiptsFileName), maxReceiptsFileSize)
	if err != nil {
		return receiptsFile{}, err
	}
	decoder, _ := cbor.DecOptions{MaxArrayElements: manifest.MaxFileCount}.DecMode() // The options are valid.
	if err := decoder.Unmarshal(data, &file); err != nil {
		return receiptsFile{}, err
	}
	if file.Format != receiptsFileVersion {
		return receiptsFile{}, fmt.Errorf("format is %d, expected %d", file.Format, receiptsFileVersion)
	}
	return file, nil
}

// acceptReceipts keeps the earliest receipt of each period.
func (l *receiptLog) acceptReceipts(receipts *wire.Receipts) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.serverBootTime = time.UnixMilli(receipts.TimeMilli).Add(-l.host.LocalTime())
	for key, history := range l.file.Packs {
		history.Periods = slices.Clone(history.Periods)
		for index, period := range history.Periods {
			if receipt, exists := receipts.ByPeriod[period.ID]; exists && (period.LacksReceipt() || receipt.Time < period.Receipt.Time) {
				history.Periods[index].Receipt, l.isUnsaved = receipt, true
			}
		}
		l.file.Packs[key] = history
	}
}

// readServerTime returns a lower bound of the coordinator's clock, or the Unix time 0 if this process has heard none.
func (l *receiptLog) readServerTime() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.serverBootTime.IsZero() {
		return time.Unix(0, 0)
	}
	return l.serverBootTime.Add(l.host.LocalTime())
}

// findUnobservedDeadline returns the first deadline of current, which may be nil, that the last period of its pack has not reached.
func (l *receiptLog) findUnobservedDeadline(current *catalog.Catalog) time.Time {
	for _, pack := range current.ListPacks() {
		if history := l.getHistory(pack.Key()); history.isObserved && history.getLastPeriod().LastTime < pack.Manifest.Deadline.Unix() {
			return pack.Manifest.Deadline
		}
	}
	return time.Unix(math.MaxUint32, 0)
}

func (l *receiptLog) getHistory(key uint32) packHistory {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.file.Packs[key]
}

// recordPacks applies an observation of packs that was made after serverTime. It reports whether the coordinator should be told.
func (l *receiptLog) recordPacks(current *catalog.Catalog, packs []packProgress, serverTime time.Time) (isChanged bool) {
	if !l.isLoaded.Load() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	takedownTime := l.host.WallTime()
	if serverTime.After(takedownTime) { // inspectPacks has applied the takedowns that are due by then.
		takedownTime = serverTime
	}
	for key, history := range l.file.Packs {
		if !slices.ContainsFunc(packs, func(pack packProgress) bool { return pack.Key() == key }) { // The member has left its group.
			history.isObserved = false
			l.file.Packs[key] = history
		}
	}
	for _, pack := range packs {
		previous := l.file.Packs[pack.Key()]
		history := previous
		if observed, isConclusive := history.classifyProgress(pack, current.Takedowns, takedownTime); isConclusive {
			observed.CatalogSequence, observed.FormerMember = current.Sequence, l.file.FormerMember
			observed.FollowsLoss = history.followMissingFiles(pack, observed)
			awaitsCorrection := pack.State == wire.StateStarting && history.Content != 0 && history.Content != wire.ContentID(pack.Manifest.ContentID())
			if observed.Content == 0 && (pack.lacksPieces() || awaitsCorrection) && !pack.hasFileTable() && pack.StorageError == nil {
				observed.NoTableTime = serverTime.Unix()
			}
			deadline := pack.Manifest.Deadline.Unix()
			history.extendPeriods(observed, serverTime.Unix(), deadline, func() uint32 { return uint32(l.host.Uint64()) })
			if former := previous.getLastPeriod(); history.getLastPeriod().ID != former.ID {
				history.completionTime = 0
				if lead := deadline - serverTime.Unix(); former.Content == 0 && observed.Content != 0 && lead >= 0 && lead <= int64(wire.MaxPeriodAge.Seconds()) {
					history.completionTime = l.host.LocalTime()
				}
			}
			hasReachedDeadline := previous.getLastPeriod().LastTime < deadline && deadline <= serverTime.Unix()
			isChanged = isChanged || hasReachedDeadline || !history.isSameRecord(previous)
		}
		l.file.Packs[pack.Key()] = history
	}
	l.isUnsaved = l.isUnsaved || isChanged
	return isChanged
}

// recordExit applies the final state of packs, whose stores are closed. A storage fault may end while no process runs.
func (l *receiptLog) recordExit(current *catalog.Catalog, packs []packProgress) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, pack := range packs {
		history := l.file.Packs[pack.Key()]
		classified := history
		observed, isConclusive := classified.classifyProgress(pack, current.Takedowns, l.host.WallTime())
		if isConclusive && observed.Content == 0 && history.isObserved && history.getLastPeriod().Content == 0 && !pack.getReportedStall().IsStorageFault() {
			history.LackedAtExit = true
			l.file.Packs[pack.Key()], l.isUnsaved = history, true
		}
	}
}

// saveFile reads the file unless it has been read, and writes any change. A failure is repeated by the next call.
func (l *receiptLog) saveFile() {
	if !l.isLoaded.Load() {
		l.loadFile()
	}
	l.mutex.Lock()
	file, isUnsaved := l.file, l.isUnsaved
	file.Packs, l.isUnsaved = maps.Clone(file.Packs), false
	l.mutex.Unlock()
	if !isUnsaved {
		return
	}
	data, err := cbor.Marshal(file)
	if err == nil {
		err = disk.ReplaceFile(l.host.FS(), filepath.Join(l.stateDirectory, receiptsFileName), data, 0o600)
	}
	if err != nil {
		l.logger.Debug("could not save the receipts", "error", err)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isUnsaved = true
	}
}
