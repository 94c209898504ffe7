package coordinator

import (
	"slices"
	"testing"

	"pollen/internal/protocol/wire"
)

func TestReaderGetsAPositionThatWasReplacedBeforeItWasTaken(t *testing.T) {
	table := newDeviceTable()
	reader := table.addReader()
	earlier := table.mergeRecord(wire.DeviceRecord{Member: 1, Position: wire.LedgerPosition{Run: 7, Sequence: 100}, PositionGeneration: 1})
	later := table.mergeRecord(wire.DeviceRecord{Member: 1, Position: wire.LedgerPosition{Run: 8, Sequence: 1}, PositionGeneration: 2})
	if actual, expected := table.takeRecords(reader, false), []wire.DeviceRecord{later, earlier}; !slices.Equal(actual, expected) {
		t.Errorf("actual %+v, expected %+v", actual, expected)
	}
}
