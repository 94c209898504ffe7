package migrations

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const maxCompletionsSize = 1 << 30

// completionsFile is completions.json of 0.4.0.
type completionsFile struct {
	Member    identity.MemberID
	Deadlines map[uint32]struct {
		Content        wire.ContentID
		RemovedIndexes []int `json:"removed_indexes"`
		LossTime       int64 `json:"loss_time"`
		LateLossTime   int64 `json:"late_loss_time"`
	}
}

// receiptsFile has the fields of format 1 of the file "receipts" that a completionsFile supplies.
type receiptsFile struct {
	Format int                    `cbor:"1,keyasint"`
	Member identity.MemberID      `cbor:"2,keyasint"`
	Packs  map[uint32]packHistory `cbor:"3,keyasint"`
}

type packHistory struct {
	Periods        []wire.Period  `cbor:"1,keyasint,omitempty"`
	Content        wire.ContentID `cbor:"2,keyasint,omitempty"`
	RemovedIndexes []int          `cbor:"3,keyasint,omitempty"`
}

// convertCompletions replaces completions.json by the file "receipts", unless that exists.
func convertCompletions(machine host.Host, stateDirectory string) error {
	fileSystem, oldPath, newPath := machine.FS(), filepath.Join(stateDirectory, "completions.json"), filepath.Join(stateDirectory, "receipts")
	var completions completionsFile
	if json.Unmarshal(readInput(fileSystem, oldPath, maxCompletionsSize), &completions) != nil {
		return nil
	}
	_, err := fileSystem.Lstat(newPath)
	if errors.Is(err, fs.ErrNotExist) {
		var data []byte
		if data, err = cbor.Marshal(completions.buildReceipts(machine)); err == nil {
			err = disk.ReplaceFile(fileSystem, newPath, data, 0o600)
		}
	}
	if err := cmp.Or(err, fileSystem.SyncDirectory(stateDirectory)); err != nil { // A killed process may have omitted that sync.
		return err
	}
	return fileio.RemoveFile(fileSystem, oldPath)
}

// buildReceipts turns each completion that no loss has ended into a period. It gets no receipt, because its time was
// taken from the member's clock.
func (c completionsFile) buildReceipts(machine host.Host) receiptsFile {
	file := receiptsFile{Format: 1, Member: c.Member, Packs: map[uint32]packHistory{}}
	for key, record := range c.Deadlines {
		history := packHistory{Content: record.Content, RemovedIndexes: record.RemovedIndexes}
		if record.LossTime == 0 && record.LateLossTime == 0 {
			history.Periods = []wire.Period{{ID: uint32(machine.Uint64()), Pack: key, Content: record.Content}}
		}
		file.Packs[key] = history
	}
	return file
}
