package operator

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

const (
	formerFileName = "former.csv"
	// formerHeader also identifies the format version.
	formerHeader = "address_hash_v1\n"
)

// loadFormerAddresses returns the hashes of the changed and erased addresses, and the hash
// function. It is keyed, so a hash reveals nothing without the operator's key.
func (d *Directory) loadFormerAddresses() (records [][]string, hashAddress func(string) string, err error) {
	authority, keyErr := d.LoadAuthority()
	records, err = d.readPrivateTable(formerFileName, formerHeader)
	if err := errors.Join(keyErr, err); err != nil {
		return nil, nil, err
	}
	key := authority.Sign("former-address/1", nil)
	return records, func(address string) string {
		hash := hmac.New(sha256.New, key)
		hash.Write([]byte(NormalizeLabel(address)))
		return hex.EncodeToString(hash.Sum(nil))
	}, nil
}

// mayHaveFormerAddresses is also true if they cannot be read. Erasing a member without a label records the empty address.
func (d *Directory) mayHaveFormerAddresses() bool {
	records, hashAddress, err := d.loadFormerAddresses()
	return err != nil || slices.ContainsFunc(records, func(record []string) bool { return record[0] != hashAddress("") })
}

func (d *Directory) recordFormerAddressLocked(address string) error {
	records, hashAddress, err := d.loadFormerAddresses()
	if err != nil {
		return err
	}
	return d.writePrivateTable(formerFileName, formerHeader, append(records, []string{hashAddress(address)}))
}

// checkFormerAddresses refuses the rows of an outdated list, which would invite a member, even a revoked one, again.
func (d *Directory) checkFormerAddresses(list *MemberList) error {
	records, hashAddress, err := d.loadFormerAddresses()
	if err != nil || len(records) == 0 {
		return err
	}
	roster, err := d.LoadRoster()
	if err != nil {
		return err
	}
	known, isFormer := newMemberIndex(d.Catalog(), roster), make(map[string]bool)
	for _, record := range records {
		isFormer[record[0]] = true
	}
	var badRows []badRow
	for index, label := range list.Labels() {
		if known.findByLabel(label) == nil && isFormer[hashAddress(label)] {
			err := fmt.Errorf("%q was changed or erased; update the row, or add --new-people to invite it anew", label)
			badRows = append(badRows, badRow{list.lines[index], list.rows[index], err})
		}
	}
	return list.joinBadRows(badRows)
}
