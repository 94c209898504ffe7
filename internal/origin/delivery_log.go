package origin

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/origin/superseed"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

const (
	deliveryFileName   = "deliveries"
	maxDeliveryLogSize = 1 << 30
	// The file is compacted after maxAppendedRecords, which is checked once in compactionInterval.
	maxAppendedRecords = 1 << 20
	compactionInterval = 5 * time.Second
)

// deliveryLog keeps deliveries across versions and restarts. Appends survive SIGKILL. Only those of
// assist are synced: another lost record costs one piece. A failure of the file is logged
// and never returned; the content stays in memory until it can be written again. It
// is safe for concurrent use.
type deliveryLog struct {
	fileSystem disk.FS
	path       string
	logger     *slog.Logger
	errorLog   rate.Sometimes

	mutex         sync.Mutex // held across writes, so that the file has the records in order
	source        *manifest.Source
	content       deliveries
	file          disk.File // nil while the file lacks part of content
	fileEnd       io.Writer
	appendedCount int

	// syncMutex orders the syncs. isAssistUnsynced is set by an append, and cleared before a sync begins.
	syncMutex        sync.Mutex
	isAssistUnsynced atomic.Bool
}

func newDeliveryLog(fileSystem disk.FS, directory string, logger *slog.Logger) *deliveryLog {
	return &deliveryLog{fileSystem: fileSystem, path: filepath.Join(directory, deliveryFileName), logger: logger, errorLog: rate.Sometimes{Interval: errorLogInterval}}
}

// startVersion converts the log to the version of source and returns a copy of its
// content. The first call reads the file, and must precede every record.
func (l *deliveryLog) startVersion(source *manifest.Source) (_ deliveries, isFirst bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.content = decodeDeliveries(l.readContentLocked(), source)
	l.source, isFirst = source, l.source == nil
	l.reportError(l.rewriteFileLocked())
	return deliveries{
		pieces: l.content.pieces.Clone(), assistedBytes: maps.Clone(l.content.assistedBytes), inheritedBytes: maps.Clone(l.content.inheritedBytes),
		unmatchedBytes: maps.Clone(l.content.unmatchedBytes), absenceExpiries: maps.Clone(l.content.absenceExpiries),
	}, isFirst
}

// selectOwnPieces stores and returns superseed.Config.OwnPieces for the version of the last startVersion.
func (l *deliveryLog) selectOwnPieces(policy superseed.Config) *bitmap.Bitmap {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if policy.OriginCount <= 1 && len(l.content.isOwnByHash) == 0 {
		return nil
	}
	own := policy.ListShare()
	l.content.keepOwners(l.source, own, policy.OriginCount)
	l.reportError(l.rewriteFileLocked())
	return own
}

func (l *deliveryLog) readContentLocked() []byte {
	if l.source != nil {
		return encodeDeliveries(l.content, l.source)
	}
	encoded, err := disk.ReadFile(l.fileSystem, l.path, maxDeliveryLogSize)
	if !errors.Is(err, fs.ErrNotExist) {
		l.reportError(err)
	}
	return encoded
}

func (l *deliveryLog) recordPiece(source *manifest.Source, piece int) {
	l.addRecord(uint64(piece), getHashPrefix(source, piece))
}

func (l *deliveryLog) recordUnmatched(member identity.MemberID, byteCount int) {
	l.addRecord(firstUnmatchedKey+uint64(member), uint64(byteCount))
}

// recordAssist returns once the record is durable. Concurrent calls share a sync.
func (l *deliveryLog) recordAssist(member identity.MemberID, byteCount int64) {
	l.addRecord(firstAssistKey+uint64(member), uint64(byteCount))
	l.isAssistUnsynced.Store(true)
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if !l.isAssistUnsynced.Swap(false) {
		return
	}
	l.mutex.Lock()
	file := l.file
	l.mutex.Unlock()
	if file == nil {
		return
	}
	err := file.Sync()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil && file == l.file { // A file that has replaced it was synced with the record.
		l.reportError(errors.Join(err, l.closeFileLocked()))
	}
}

func (l *deliveryLog) recordAbsence(member identity.MemberID, expiry time.Time) {
	l.addRecord(firstAbsenceKey+uint64(member), uint64(expiry.Unix()))
}

func (l *deliveryLog) recordConnection(member identity.MemberID) {
	l.addRecord(firstAbsenceKey+uint64(member), 0)
}

func (l *deliveryLog) addRecord(key, value uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isNew := l.content.applyRecord(key, value, l.source)
	if !isNew || l.file == nil {
		return
	}
	l.appendedCount++
	if _, err := l.fileEnd.Write(appendDeliveryRecord(nil, key, value)); err != nil {
		l.reportError(errors.Join(err, l.closeFileLocked())) // A partial record would misalign the later ones.
	}
}

// compactFile rewrites the file if it is incomplete or has grown large.
func (l *deliveryLog) compactFile() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.source != nil && (l.file == nil || l.appendedCount > maxAppendedRecords) {
		l.reportError(l.rewriteFileLocked())
	}
}

func (l *deliveryLog) close() {
	l.compactFile()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reportError(l.closeFileLocked())
}

func (l *deliveryLog) rewriteFileLocked() (err error) {
	if err := errors.Join(l.closeFileLocked(), disk.MakeDirectories(l.fileSystem, filepath.Dir(l.path), 0o700)); err != nil {
		return err
	}
	encoded := encodeDeliveries(l.content, l.source)
	if err := disk.ReplaceFile(l.fileSystem, l.path, encoded, 0o600); err != nil {
		return err
	}
	l.appendedCount = 0
	l.file, err = l.fileSystem.OpenFile(l.path, os.O_WRONLY, 0)
	l.fileEnd = io.NewOffsetWriter(l.file, int64(len(encoded)))
	return err
}

func (l *deliveryLog) closeFileLocked() error {
	file := l.file
	if file == nil {
		return nil
	}
	l.file = nil
	return file.Close()
}

func (l *deliveryLog) reportError(err error) {
	if err != nil {
		l.errorLog.Do(func() {
			l.logger.Error("the delivery log failed; serving continues, and a restart may send pieces again", "error", err)
		})
	}
}
