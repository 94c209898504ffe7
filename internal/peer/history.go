package peer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/wire"
)

const (
	hoursFileName    = "hours"
	hoursFileVersion = 1
	maxHoursFileSize = 1 << 10
	// The member records that it is online recordsPerSlot times in a slot.
	recordsPerSlot = 4
)

type hoursFile struct {
	Format  int              `cbor:"1,keyasint"`
	History presence.History `cbor:"2,keyasint"`
}

func readHistory(fileSystem disk.FS, stateDirectory string) (presence.History, error) {
	var file hoursFile
	data, err := disk.ReadFile(fileSystem, filepath.Join(stateDirectory, hoursFileName), maxHoursFileSize)
	if err == nil {
		err = cbor.Unmarshal(data, &file)
	}
	if err == nil && file.Format != hoursFileVersion {
		err = fmt.Errorf("format is %d, expected %d", file.Format, hoursFileVersion)
	}
	if err != nil {
		return presence.History{}, err
	}
	return file.History, nil
}

func writeHistory(fileSystem disk.FS, stateDirectory string, history presence.History) error {
	data, err := cbor.Marshal(hoursFile{hoursFileVersion, history})
	if err != nil {
		return err
	}
	return disk.ReplaceFile(fileSystem, filepath.Join(stateDirectory, hoursFileName), data, 0o600)
}

// recordHistory records when the member is online with a pack to fetch, until ctx is done. A pause counts as
// offline. It saves each slot, so a crash loses at most one. Without a readable file the history starts anew.
func (p *Peer) recordHistory(ctx context.Context) {
	fileSystem, day := p.config.Host.FS(), presence.Day(p.config.Host.DayLength())
	history, err := readHistory(fileSystem, p.config.StateDirectory)
	for start := time.Now(); fileio.FilterTransientError(err) != nil && time.Since(start) < stateReadTimeout; history, err = readHistory(fileSystem, p.config.StateDirectory) {
		if !wait.Sleep(ctx, statusInterval) {
			return
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.config.Logger.Warn("continuing without the record of online hours", "directory", p.config.StateDirectory, "error", err)
	}
	saved := history
	for isRunning := true; ; isRunning = wait.Sleep(ctx, day.SlotLength()/recordsPerSlot) {
		current, packs := p.readProgress((*download.Download).Status)
		if current != nil && !slices.ContainsFunc(packs, packProgress.isIncomplete) {
			history.EndObservation()
		} else if !p.isPausedByMember.Load() {
			history.RecordOnline(day, time.Now())
		}
		published := history
		p.history.Store(&published)
		if history.Days != saved.Days || saved.IsObserving && !history.IsObserving {
			if err := writeHistory(fileSystem, p.config.StateDirectory, history); err == nil {
				saved = history
			} else {
				p.config.Logger.Debug("could not save the record of online hours", "error", err)
			}
		}
		if !isRunning {
			return
		}
	}
}

func (p packProgress) isIncomplete() bool { return p.NeedsPieces || p.State == wire.StatePaused }
