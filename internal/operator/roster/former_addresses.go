package roster

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
)

// DeriveAddressKey returns the key of the hashes in state.State.FormerAddresses. They reveal nothing without it.
func DeriveAddressKey(authority *identity.Authority) []byte {
	return authority.Sign("former-address/1", nil)
}

// newAddressHasher returns the function that gives the keys of state.State.FormerAddresses.
func (e *Editor) newAddressHasher() func(address string) string {
	return newKeyedHasher(DeriveAddressKey(e.authority))
}

func newKeyedHasher(key []byte) func(address string) string {
	return func(address string) string {
		hash := hmac.New(sha256.New, key)
		hash.Write([]byte(NormalizeLabel(address)))
		return hex.EncodeToString(hash.Sum(nil))
	}
}

// hasHadLabels reports whether any member has or had a label.
func (e *Editor) hasHadLabels() bool {
	base := e.transaction.Base
	_, hasEmptyAddress := base.FormerAddresses[e.newAddressHasher()("")] // It was given to a member without a label.
	formerCount := len(base.FormerAddresses)
	return formerCount > 1 || formerCount == 1 && !hasEmptyAddress || slices.ContainsFunc(base.Labels, func(label state.Label) bool { return label.Text != "" })
}

// checkFormerAddresses refuses the rows of an outdated list, which would invite a member, even a revoked one, again.
func (e *Editor) checkFormerAddresses(list *MemberList) error {
	former, hashAddress := e.transaction.Base.FormerAddresses, e.newAddressHasher()
	var badRows []badRow
	for index, label := range list.Labels() {
		if len(former) == 0 || e.findByLabel(label) != nil {
			continue
		}
		if _, isFormer := former[hashAddress(label)]; isFormer {
			err := fmt.Errorf("%q was changed or erased; update the row, or add --new-people to invite it anew", label)
			badRows = append(badRows, badRow{list.lines[index], list.rows[index], err})
		}
	}
	return list.joinBadRows(badRows)
}

// CheckFormerAddress refuses an address without members that a member has had, because the request would miss that person.
// With allowsErased it accepts one whose owner has no known address. addressKey is the result of DeriveAddressKey.
func (e ShopEditor) CheckFormerAddress(addressKey []byte, address string, allowsErased bool) error {
	formerAddresses := e.editor.transaction.Base.FormerAddresses
	if len(formerAddresses) == 0 || address == "" || e.editor.listAddressMembers(address) != nil {
		return nil
	}
	switch former, isFormer := formerAddresses[newKeyedHasher(addressKey)(address)]; {
	case isFormer && e.editor.getAddress(former.Member) != "":
		return fmt.Errorf("%w; member %d now has another one", ErrFormerAddress, former.Member)
	case isFormer && !allowsErased:
		return fmt.Errorf(`%w; an invitation with "readmit": true admits it anew`, ErrFormerAddress)
	}
	return nil
}
