package coordinator

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/migrations/ledgerfile"
	"pollen/internal/migrations/serverfiles"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
)

const (
	deviceFileName     = "devices"
	deviceSaveInterval = 200 * time.Millisecond
)

// deviceFile keeps a deviceTable in a ledger file.
type deviceFile struct {
	fileSystem disk.FS
	path       string
	table      *deviceTable
	records    *ledger.Ledger // nil until loadRecords succeeds
}

// loadRecords opens the file, unless it is open, and merges it into the table. It
// deletes a damaged file, which members and other coordinators fill again.
func (f *deviceFile) loadRecords() (err error) {
	if f.records != nil {
		return nil
	}
	if err = ledgerfile.Convert(f.fileSystem, f.path); err == nil {
		f.records, err = ledger.Open(f.fileSystem, f.path)
	}
	if errors.Is(err, ledger.ErrCorrupt) {
		return errors.Join(fmt.Errorf("%s is damaged and will be rebuilt", f.path), f.fileSystem.Remove(f.path))
	} else if err != nil {
		return err
	}
	for _, member := range f.records.Members() {
		encoded := f.records.Get(member)
		if converted, isConverted := serverfiles.ConvertDeviceRecord(encoded); isConverted {
			encoded = converted
			f.records.Put(member, encoded)
		}
		if len(encoded) == 0 { // It was handed to its replicas.
			continue
		}
		var record wire.DeviceRecord
		if err := cbor.Unmarshal(encoded, &record); err != nil {
			return fmt.Errorf("%s: record of member %d: %w", f.path, member, err)
		}
		f.table.mergeRecord(record)
	}
	return nil
}

func (f *deviceFile) saveRecords(reader *deviceReader) error {
	if err := f.loadRecords(); err != nil {
		return err
	}
	for _, changed := range f.table.takeRecords(reader, true) {
		record := f.table.getRecord(changed.Member) // not a displaced one
		if record.Member == 0 {
			f.records.Put(changed.Member, nil)
			continue
		}
		record.Takeover = wire.Takeover{} // It would outlast takeoverLifetime.
		encoded, err := cbor.Marshal(record)
		if err != nil {
			return err
		}
		f.records.Put(record.Member, encoded)
	}
	return f.records.Sync()
}

// persistDevices loads the device records, and then saves them in the background
// until ctx is done. While the disk fails, the coordinator serves from memory.
func (c *Coordinator) persistDevices(ctx context.Context) {
	file := &deviceFile{fileSystem: c.config.Host.FS(), path: filepath.Join(c.config.StateDirectory, deviceFileName), table: c.devices}
	isFailing := false
	logFirstFailure := func(err error) {
		if err != nil && !isFailing {
			c.config.Logger.Warn("the members' device records are in memory only; retrying", "error", err)
		}
		isFailing = err != nil
	}
	logFirstFailure(file.loadRecords())
	c.devices.restartLinkTimeout() // No link could be made during the load.
	reader := c.devices.addReader()
	c.tasks.Go(func() {
		for active := true; active; {
			active = wait.Sleep(ctx, deviceSaveInterval)
			logFirstFailure(file.saveRecords(reader))
		}
		if file.records != nil {
			logFirstFailure(file.records.Close())
		}
	})
}
