package peer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"sync/atomic"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

const (
	completionsFileName    = "completions.json"
	completionsFileVersion = 1
	maxCompletionsFileSize = 64 << 10
)

type completionsFile struct {
	Format int `json:"format"`
	// Times has the first completion in Unix seconds, by content ID.
	Times map[uint64]int64 `json:"times"`
	// Deadlines is by the key of the pack.
	Deadlines map[uint32]deadlineRecord `json:"deadlines,omitempty"`
}

// deadlineRecord describes the last version that was published before a pack's deadline, once the member has completed it.
type deadlineRecord struct {
	Content uint64 `json:"content"`
	// LossTime and RepairTime are those of wire.PackDetail.
	LossTime   int64 `json:"loss_time,omitempty"`
	RepairTime int64 `json:"repair_time,omitempty"`
	// HasRemovedFiles is set from a removal by the member until it has every file again. Fetching them is no loss.
	HasRemovedFiles bool `json:"has_removed_files,omitempty"`
}

// applyProgress returns r after an observation of pack, whose version is r.Content.
func (r deadlineRecord) applyProgress(now time.Time, pack packProgress) deadlineRecord {
	isRemoval := pack.WasComplete && pack.skipsFiles()
	r.HasRemovedFiles = isRemoval || r.HasRemovedFiles && !pack.isFinished()
	isLost, hasFault := r.LossTime != 0 && r.RepairTime == 0, pack.getReportedStall().IsStorageFault()
	lacksPieces := pack.State == wire.StateDownloading || pack.State == wire.StatePaused
	switch {
	case isLost && !hasFault && (pack.isFinished() || isRemoval):
		r.RepairTime = now.Unix()
	case !isLost && (hasFault || lacksPieces && !r.HasRemovedFiles) && !now.After(pack.Manifest.Deadline):
		r.LossTime, r.RepairTime = now.Unix(), 0
	}
	return r
}

// completionLog keeps when the member had all of each pack. Its reports state that, so that the
// operator learns the times even if no server was reachable then. describePack is safe for concurrent use.
type completionLog struct {
	fileSystem disk.FS
	path       string
	logger     *slog.Logger
	contents   atomic.Pointer[completionsFile] // never modified
	isUnsaved  bool
}

// openCompletionLog continues without a file that it cannot read. The dashboard then has the time of a report.
func openCompletionLog(fileSystem disk.FS, stateDirectory string, logger *slog.Logger) *completionLog {
	log := &completionLog{fileSystem: fileSystem, path: filepath.Join(stateDirectory, completionsFileName), logger: logger}
	contents, err := log.readContents()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("continuing without the times at which packs were completed", "path", log.path, "error", err)
	}
	log.contents.Store(&contents)
	return log
}

func (l *completionLog) readContents() (completionsFile, error) {
	data, err := disk.ReadFile(l.fileSystem, l.path, maxCompletionsFileSize)
	if err != nil {
		return completionsFile{}, err
	}
	var file completionsFile
	if err := json.Unmarshal(data, &file); err != nil {
		return completionsFile{}, err
	}
	if file.Format != completionsFileVersion {
		return completionsFile{}, fmt.Errorf("format is %d, expected %d", file.Format, completionsFileVersion)
	}
	return file, nil
}

// describePack returns a detail that has only the times of pack, and its former version.
func (l *completionLog) describePack(pack catalog.Pack) wire.PackDetail {
	file, content := l.contents.Load(), pack.Manifest.ContentID()
	record := file.findRecord(pack)
	detail := wire.PackDetail{CompletionTime: file.Times[content], LossTime: record.LossTime, RepairTime: record.RepairTime}
	if record.Content != content {
		detail.FormerContent, detail.FormerCompletionTime = wire.ContentID(record.Content), file.Times[record.Content]
	}
	return detail
}

func isPublishedAfterDeadline(pack catalog.Pack) bool {
	return pack.Manifest.Published.After(pack.Manifest.Deadline)
}

// findRecord returns the zero value if pack has none, or has replaced the record's version before its deadline.
func (f *completionsFile) findRecord(pack catalog.Pack) deadlineRecord {
	if record := f.Deadlines[pack.Key()]; record.Content == pack.Manifest.ContentID() || isPublishedAfterDeadline(pack) {
		return record
	}
	return deadlineRecord{}
}

// applyProgress returns the contents after an observation of packs, which are all of the member's.
func (f *completionsFile) applyProgress(now time.Time, packs []packProgress) *completionsFile {
	next := &completionsFile{completionsFileVersion, map[uint64]int64{}, map[uint32]deadlineRecord{}}
	for _, pack := range packs {
		content, record := pack.Manifest.ContentID(), f.findRecord(pack.Pack)
		if f.Times[content] != 0 || pack.isFinished() {
			next.Times[content] = cmp.Or(f.Times[content], now.Unix())
			if !isPublishedAfterDeadline(pack.Pack) {
				record.Content = content
				record = record.applyProgress(now, pack)
			}
		}
		if record.Content != 0 {
			next.Deadlines[pack.Key()], next.Times[record.Content] = record, cmp.Or(f.Times[record.Content], now.Unix())
		}
	}
	return next
}

// recordPacks records the completions, losses and repairs of packs, and repeats a write that has failed.
func (l *completionLog) recordPacks(now time.Time, packs []packProgress) {
	previous := l.contents.Load()
	next := previous.applyProgress(now, packs)
	isUnchanged := maps.Equal(previous.Times, next.Times) && maps.Equal(previous.Deadlines, next.Deadlines)
	if !isUnchanged && len(packs) > 0 { // There are none until the catalog is read.
		l.contents.Store(next)
		l.isUnsaved = true
	}
	if !l.isUnsaved {
		return
	}
	data, err := json.Marshal(l.contents.Load())
	if err == nil {
		err = disk.ReplaceFile(l.fileSystem, l.path, data, 0o600)
	}
	if l.isUnsaved = err != nil; l.isUnsaved {
		l.logger.Debug("could not save the times at which packs were completed", "error", err)
	}
}
