package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/wire"
)

func TestReplacedProcessIsRefusedUntilTheTakeoverExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, older := newDeviceTable(), &wire.Register{FirstGeneration: 10, Generation: 10}
		newer := wire.DeviceRecord{Member: 1, Generation: 20, Takeover: wire.Takeover{FirstGeneration: 20, PreviousGeneration: 10}}
		table.mergeRecord(newer)
		if generation, record := table.assignGeneration(1, older, host.Host{}); generation != older.Generation || record != newer {
			t.Errorf("actual generation %d and %+v, expected %d and %+v", generation, record, older.Generation, newer)
		}
		time.Sleep(2 * takeoverLifetime)
		table.mergeRecord(newer) // Another coordinator's copy does not renew it.
		if generation, record := table.assignGeneration(1, older, host.Host{}); generation <= newer.Generation || record.Takeover != (wire.Takeover{}) {
			t.Errorf("actual generation %d and %+v, expected more than %d and no takeover", generation, record, newer.Generation)
		}
	})
}
