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
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

const (
	completionsFileName    = "completions.json"
	completionsFileVersion = 1
	// maxCompletionsFileSize allows for the index of every file of every pack.
	maxCompletionsFileSize = (1 + catalog.MaxPackCount) * 8 * manifest.MaxFileCount
	// minClockStep exceeds the error of two results of readBootTime.
	minClockStep = 2 * time.Second
)

type completionsFile struct {
	Format int `json:"format"`
	// Times has the first completion in Unix seconds, by content ID.
	Times map[uint64]int64 `json:"times"`
	// Deadlines is by the key of the pack.
	Deadlines map[uint32]deadlineRecord `json:"deadlines,omitempty"`
	// ClockStepTotal is that of wire.Report.
	ClockStepTotal int64 `json:"clock_step_total,omitempty"`
	// BootTime is the wall time less the uptime, by the clock of the other times. During the boot with BootID, only a step changes it.
	BootTime time.Time `json:"boot_time,omitzero"`
	BootID   string    `json:"boot_id,omitempty"`
	// Member wrote the file, whose own disk.ReadFileID is FileID. An earlier release wrote neither.
	Member identity.MemberID `json:"member,omitempty"`
	FileID string            `json:"file_id,omitempty"`
	// FormerMembers has, by content ID, the member that recorded an entry of Times, unless that is Member.
	FormerMembers map[uint64]identity.MemberID `json:"former_members,omitempty"`
}

// completionLog keeps when the member had all of each pack. Its reports state that, so that the
// operator learns the times even if no server was reachable then. Only recordPacks is unsafe for concurrent use.
type completionLog struct {
	host      host.Host
	path      string
	logger    *slog.Logger
	contents  atomic.Pointer[completionsFile] // never modified
	isUnsaved bool
}

// openCompletionLog continues without a file that it cannot read. The dashboard then has the time of a report.
func openCompletionLog(machine host.Host, stateDirectory string, logger *slog.Logger) *completionLog {
	log := &completionLog{host: machine, path: filepath.Join(stateDirectory, completionsFileName), logger: logger}
	contents, err := log.readContents()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("continuing without the times at which packs were completed", "path", log.path, "error", err)
	}
	if bootID := machine.ReadBootID(); bootID == "" || bootID != contents.BootID {
		contents.BootTime, _ = log.readBootTime()
		contents.BootID, log.isUnsaved = bootID, bootID != "" && len(contents.Times) > 0
	}
	log.contents.Store(&contents)
	return log
}

func (l *completionLog) readContents() (completionsFile, error) {
	data, err := disk.ReadFile(l.host.FS(), l.path, maxCompletionsFileSize)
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

// readBootTime returns the wall time less the uptime. isExact is false if the process was paused between the two readings.
func (l *completionLog) readBootTime() (_ time.Time, isExact bool) {
	uptime := l.host.LocalTime()
	bootTime := l.host.WallTime().Round(0).Add(-uptime)
	return bootTime, l.host.LocalTime()-uptime < minClockStep/2
}

// getContents returns the contents with their times shifted by any step of the wall clock since they were recorded.
func (l *completionLog) getContents() *completionsFile {
	file := l.contents.Load()
	bootTime, isExact := l.readBootTime()
	if step := bootTime.Sub(file.BootTime); isExact && step.Abs() >= minClockStep {
		return file.shiftTimes(step.Round(time.Second))
	}
	return file
}

// copyHeader returns a copy of f with empty Times and Deadlines.
func (f *completionsFile) copyHeader() *completionsFile {
	next := *f
	next.Format, next.Times, next.Deadlines = completionsFileVersion, map[uint64]int64{}, map[uint32]deadlineRecord{}
	return &next
}

func (f *completionsFile) shiftTimes(step time.Duration) *completionsFile {
	seconds := int64(step / time.Second)
	next := f.copyHeader()
	next.ClockStepTotal, next.BootTime = f.ClockStepTotal+seconds, f.BootTime.Add(step)
	for content, completionTime := range f.Times {
		next.Times[content] = completionTime + seconds
	}
	for key, record := range f.Deadlines {
		for _, eventTime := range []*int64{
			&record.EarlierLossTime, &record.EarlierRepairTime, &record.LossTime, &record.RepairTime,
			&record.LateLossTime, &record.LateRepairTime, &record.LaterLossTime, &record.LaterRepairTime,
			&record.LastLossTime, &record.LastRepairTime, &record.TakedownTime,
		} {
			if *eventTime != 0 {
				*eventTime += seconds
			}
		}
		next.Deadlines[key] = record
	}
	return next
}

// markRemoval sets pack.WasComplete if the member lacks only files that it removed after it had all that were not
// taken down, and pack.isRefetching if it fetches those again. f must include the observation of pack.
func (f *completionsFile) markRemoval(pack *packProgress) {
	content, record := pack.Manifest.ContentID(), f.findRecord(pack.Pack)
	switch {
	case pack.State == wire.StateStarting:
	case record.Content == content && !isPublishedAfterDeadline(pack.Pack):
		pack.WasComplete = !record.isLost() && (pack.WasComplete || record.RemovedCount > 0)
		pack.isRefetching = !record.isLost() && record.RemovedCount > 0 && !pack.hasSelectedFiles()
	default:
		pack.WasComplete = pack.WasComplete && !pack.lacksPieces() || f.Times[content] != 0 && pack.hasSelectedFiles() && pack.TakenDownCount > 0
	}
}

// describePack returns a detail that has only the times of pack, and its former version.
func (l *completionLog) describePack(pack catalog.Pack) wire.PackDetail {
	file, content := l.getContents(), pack.Manifest.ContentID()
	record := file.findRecord(pack)
	detail := wire.PackDetail{
		CompletionTime: file.Times[content], CompletionMember: file.FormerMembers[content], LossTime: record.LossTime, RepairTime: record.RepairTime,
		LateLossTime: record.LateLossTime, LateRepairTime: record.LateRepairTime,
		EarlierLossTime: record.EarlierLossTime, EarlierRepairTime: record.EarlierRepairTime,
		LaterLossTime: record.LaterLossTime, LaterRepairTime: record.LaterRepairTime,
		LastLossTime: record.LastLossTime, LastRepairTime: record.LastRepairTime,
	}
	if record.Content != content {
		detail.FormerContent, detail.FormerCompletionTime = wire.ContentID(record.Content), file.Times[record.Content]
		detail.FormerCompletionMember = file.FormerMembers[record.Content]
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
func (f *completionsFile) applyProgress(now time.Time, packs []packProgress, takedowns []catalog.Takedown) *completionsFile {
	next := f.copyHeader()
	for _, pack := range packs {
		content, record := pack.Manifest.ContentID(), f.findRecord(pack.Pack)
		hasCompleted := f.Times[content] != 0 || pack.isFinished() || pack.WasComplete && pack.hasSelectedFiles()
		if !hasCompleted {
			if recovered, isRecovered := recoverRecord(pack, takedowns); isRecovered {
				record, hasCompleted = recovered, true
			}
		}
		if hasCompleted {
			next.Times[content] = cmp.Or(f.Times[content], now.Unix())
			if !isPublishedAfterDeadline(pack.Pack) {
				record.Content = content
				record = record.applyProgress(now.Unix(), pack, takedowns)
			}
		}
		if record.Content != 0 {
			next.Deadlines[pack.Key()], next.Times[record.Content] = record, cmp.Or(f.Times[record.Content], now.Unix())
		}
	}
	next.FormerMembers = maps.Clone(f.FormerMembers)
	maps.DeleteFunc(next.FormerMembers, func(content uint64, _ identity.MemberID) bool { return next.Times[content] == 0 })
	return next
}

// recordPacks records the completions, losses and repairs of packs, and repeats a write that has failed.
func (l *completionLog) recordPacks(now time.Time, packs []packProgress, takedowns []catalog.Takedown) (isChanged bool) {
	previous := l.contents.Load()
	next := l.getContents().applyProgress(now, packs, takedowns)
	isUnchanged := maps.Equal(previous.Times, next.Times) && maps.EqualFunc(previous.Deadlines, next.Deadlines, deadlineRecord.isEqual) && previous.ClockStepTotal == next.ClockStepTotal
	if isChanged = !isUnchanged && len(packs) > 0; isChanged { // There are none until the catalog is read.
		l.contents.Store(next)
		l.isUnsaved = true
	}
	if !l.isUnsaved {
		return isChanged
	}
	err := l.saveContents()
	if l.isUnsaved = err != nil; l.isUnsaved {
		l.logger.Debug("could not save the times at which packs were completed", "error", err)
	}
	return isChanged
}

func (l *completionLog) saveContents() (err error) {
	file := *l.contents.Load()
	if file.FileID, err = disk.ReadReplacementID(l.host.FS(), l.path, 0o600); err != nil {
		return err
	}
	data, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return disk.ReplaceFile(l.host.FS(), l.path, data, 0o600)
}
