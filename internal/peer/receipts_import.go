package peer

import (
	"encoding/json"
	"path/filepath"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// importCompletions converts completions.json, which preceded the receipts. Its times are of
// the member's clock, so each completion that no loss has ended becomes a period without a receipt.
func importCompletions(machine host.Host, stateDirectory string) (receiptsFile, error) {
	var stored struct {
		Member    identity.MemberID
		Deadlines map[uint32]struct {
			Content        wire.ContentID
			RemovedIndexes []int `json:"removed_indexes"`
			LossTime       int64 `json:"loss_time"`
			LateLossTime   int64 `json:"late_loss_time"`
		}
	}
	data, err := disk.ReadFile(machine.FS(), filepath.Join(stateDirectory, "completions.json"), maxReceiptsFileSize)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil {
		return receiptsFile{}, err
	}
	file := receiptsFile{Member: stored.Member, Packs: map[uint32]packHistory{}}
	for key, record := range stored.Deadlines {
		history := packHistory{Content: record.Content, RemovedIndexes: record.RemovedIndexes}
		if record.LossTime == 0 && record.LateLossTime == 0 {
			history.Periods = []wire.Period{{ID: uint32(machine.Uint64()), Pack: key, Content: record.Content}}
		}
		file.Packs[key] = history
	}
	return file, nil
}
