package coordinator

import (
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/ledger"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	deviceFileName     = "devices"
	deviceSaveInterval = 200 * time.Millisecond
)

// decodeDeviceRecord tells a record's version by its number of fields. Version 1 has
// the first six, so any of its positions may be a change.
func decodeDeviceRecord(encoded []byte) (record wire.DeviceRecord, err error) {
	if cbor.Unmarshal(encoded, &record) == nil {
		return record, nil
	}
	var version1 struct {
		_                  struct{} `cbor:",toarray"`
		Member             identity.MemberID
		Generation         uint64
		Position           wire.LedgerPosition
		PositionGeneration uint64
		IsFinal            bool
		Takeover           cbor.RawMessage
	}
	err = cbor.Unmarshal(encoded, &version1)
	return wire.DeviceRecord{
		Member: version1.Member, Generation: version1.Generation, IsFinal: version1.IsFinal,
		Position: version1.Position, LastChange: version1.Position, PositionGeneration: version1.PositionGeneration,
	}, err
}

// persistDevices keeps the device records in a file. Members and other coordinators fill a damaged one again.
func (c *Coordinator) persistDevices(ctx context.Context) {
	reader := c.devices.addReader()
	c.persistRecords(ctx, &recordFile{
		name: deviceFileName, description: "device records", saveInterval: deviceSaveInterval,
		mergeRecord: func(_ identity.MemberID, encoded []byte) error {
			record, err := decodeDeviceRecord(encoded)
			if err == nil {
				c.devices.mergeRecord(record)
			}
			return err
		},
		putChanges: func(records *ledger.Ledger) error {
			for _, record := range c.devices.takeRecords(reader, true) {
				record = c.devices.getRecord(record.Member) // not a displaced one
				record.Takeover = wire.Takeover{}           // It would outlast takeoverLifetime.
				encoded, err := cbor.Marshal(record)
				if err != nil {
					return err
				}
				records.Put(record.Member, encoded)
			}
			return nil
		},
	})
}
