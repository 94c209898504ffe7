package operator

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
)

// maxLabelRecordCount limits catalog.Catalog.SealedLabels to about 8 KiB.
const maxLabelRecordCount = 500

// labelRecord identifies the label of a replacement or an added device to a roster that has its address.
type labelRecord struct {
	_            struct{} `cbor:",toarray"`
	Member       identity.MemberID
	AddressHash  uint64
	DeviceNumber int
}

func hashAddress(address string) uint64 {
	digest := sha256.Sum256([]byte(NormalizeLabel(address)))
	return binary.BigEndian.Uint64(digest[:])
}

// openLabelRecords decrypts source.SealedLabels. The oldest record is first.
func openLabelRecords(authority *identity.Authority, source *catalog.Catalog) (records []labelRecord, err error) {
	if source.SealedLabels == nil {
		return nil, nil
	}
	encoded, err := embargo.Key(authority.DeriveLabelKey()).Open(source.SealedLabels)
	if err == nil {
		err = cbor.Unmarshal(encoded, &records)
	}
	if err != nil {
		return nil, fmt.Errorf("decrypt the label records of catalog %d: %w", source.Sequence, err)
	}
	return records, nil
}

// updateLabelRecords seals the last maxLabelRecordCount results of change into next.
func (d *Directory) updateLabelRecords(next *catalog.Catalog, change func([]labelRecord) []labelRecord) error {
	authority, err := d.LoadAuthority()
	if err != nil {
		return err
	}
	former, err := openLabelRecords(authority, next)
	if err != nil {
		return err
	}
	records := change(slices.Clone(former))
	if slices.Equal(records, former) {
		return nil
	}
	encoded, err := cbor.Marshal(records[max(len(records)-maxLabelRecordCount, 0):])
	if err != nil {
		return fmt.Errorf("encode the label records: %w", err)
	}
	next.SealedLabels = embargo.Key(authority.DeriveLabelKey()).Seal(encoded)
	return nil
}

// sealLabels adds to next a record for each key of predecessors that has a label in roster.
func (d *Directory) sealLabels(next *catalog.Catalog, roster Roster, predecessors map[identity.MemberID][]identity.MemberID) error {
	return d.updateLabelRecords(next, func(records []labelRecord) []labelRecord {
		for _, member := range slices.Sorted(maps.Keys(predecessors)) {
			if address, suffix := splitLabel(roster[member]); address != "" {
				records = append(records, labelRecord{Member: member, AddressHash: hashAddress(address), DeviceNumber: parseDeviceNumber(suffix)})
			}
		}
		return records
	})
}

// removeSealedLabels keeps a recovery from giving the invitations of members to their former address.
func (d *Directory) removeSealedLabels(next *catalog.Catalog, members []identity.MemberID) error {
	return d.updateLabelRecords(next, func(records []labelRecord) []labelRecord {
		return slices.DeleteFunc(records, func(record labelRecord) bool { return slices.Contains(members, record.Member) })
	})
}

// restoreSealedLabels writes the labels that sources have sealed to the roster, and revokes in merged
// each such member whose address has been revoked since. It can be repeated until merged is stored.
func (d *Directory) restoreSealedLabels(authority *identity.Authority, sources []*catalog.Catalog, merged *catalog.Catalog) error {
	var records []labelRecord
	for _, source := range sources {
		if slices.ContainsFunc(sources, func(other *catalog.Catalog) bool { return other.Supersedes(source) }) {
			continue // It may have records that removeSealedLabels has removed since.
		}
		opened, err := openLabelRecords(authority, source)
		if err != nil {
			return err
		}
		records = append(records, opened...)
	}
	if len(records) == 0 {
		return nil
	}
	roster, err := d.LoadRoster()
	if err != nil {
		return err
	}
	known, restored := newMemberIndex(merged, roster), map[identity.MemberID]string{}
	d.applyLabelRecords(records, known, roster, restored)
	if err := d.revokeRestoredMembers(known, restored); err != nil || len(restored) == 0 {
		return err
	}
	return d.writeRoster(roster)
}

// applyLabelRecords labels each member of records whose address roster has, and adds it to restored. known is the index of roster.
func (d *Directory) applyLabelRecords(records []labelRecord, known *memberIndex, roster Roster, restored map[identity.MemberID]string) {
	addresses := make(map[uint64]string, len(roster))
	for _, label := range roster {
		address, _ := splitLabel(label)
		addresses[hashAddress(address)] = address
	}
	for _, record := range records {
		member, address := record.Member, addresses[record.AddressHash]
		if address == "" || roster[member] != "" && d.stored.Load().HasMember(member) {
			continue
		}
		if restored[member] = address; roster[member] == "" {
			label := formatDeviceLabel(address, record.DeviceNumber)
			if !known.catalog.IsRevoked(member) && known.findUnrevoked(known.findByLabel(label)) != 0 {
				label = known.chooseDeviceLabel(address)
			}
			known.setLabel(member, label)
		}
	}
}
