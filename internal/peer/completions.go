package peer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"pollen/internal/platform/disk"
)

const (
	completionsFileName    = "completions.json"
	completionsFileVersion = 1
	maxCompletionsFileSize = 64 << 10
)

type completionsFile struct {
	Format int `json:"format"`
	// Times has Unix seconds by content ID.
	Times map[uint64]int64 `json:"times"`
}

// completionLog keeps when the member first had all of each current pack. Its reports state that, so
// that the operator learns the time even if no server was reachable then. findTime is safe for concurrent use.
type completionLog struct {
	fileSystem disk.FS
	path       string
	logger     *slog.Logger
	times      atomic.Pointer[map[uint64]int64] // never modified
	isUnsaved  bool
}

// openCompletionLog continues without a file that it cannot read. The dashboard then has the time of a report.
func openCompletionLog(fileSystem disk.FS, stateDirectory string, logger *slog.Logger) *completionLog {
	log := &completionLog{fileSystem: fileSystem, path: filepath.Join(stateDirectory, completionsFileName), logger: logger}
	times, err := log.readTimes()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("continuing without the times at which packs were completed", "path", log.path, "error", err)
	}
	log.times.Store(&times)
	return log
}

func (l *completionLog) readTimes() (map[uint64]int64, error) {
	data, err := disk.ReadFile(l.fileSystem, l.path, maxCompletionsFileSize)
	if err != nil {
		return nil, err
	}
	var file completionsFile
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, err
	}
	if file.Format != completionsFileVersion {
		return nil, fmt.Errorf("format is %d, expected %d", file.Format, completionsFileVersion)
	}
	return file.Times, nil
}

// findTime returns zero unless the member has completed content.
func (l *completionLog) findTime(content uint64) int64 { return (*l.times.Load())[content] }

// recordPacks adds those of packs that have finished, and repeats a write that has failed.
func (l *completionLog) recordPacks(now time.Time, packs []packProgress) {
	if slices.ContainsFunc(packs, func(pack packProgress) bool { return pack.isFinished() && l.findTime(pack.Manifest.ContentID()) == 0 }) {
		times := map[uint64]int64{}
		for _, pack := range packs {
			content := pack.Manifest.ContentID()
			if times[content] = l.findTime(content); times[content] == 0 && pack.isFinished() {
				times[content] = now.Unix()
			}
		}
		maps.DeleteFunc(times, func(_ uint64, time int64) bool { return time == 0 })
		l.times.Store(&times)
		l.isUnsaved = true
	}
	if !l.isUnsaved {
		return
	}
	data, err := json.Marshal(completionsFile{completionsFileVersion, *l.times.Load()})
	if err == nil {
		err = disk.ReplaceFile(l.fileSystem, l.path, data, 0o600)
	}
	if l.isUnsaved = err != nil; l.isUnsaved {
		l.logger.Debug("could not save the times at which packs were completed", "error", err)
	}
}
