package roster

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
)

// maxDeviceCount limits the devices of one address.
const maxDeviceCount = 20

// deviceSuffix ends the label of every device of an address but the first. Each device is a
// member of its own, with its own invitation and ledger.
var deviceSuffix = regexp.MustCompile(` \(device [0-9]+\)$`)

// splitLabel returns the address or other key in label, and its deviceSuffix.
func splitLabel(label string) (address, suffix string) {
	if strings.HasSuffix(label, ")") {
		suffix = deviceSuffix.FindString(label)
	}
	return label[:len(label)-len(suffix)], suffix
}

// ExtractLabelAddress returns the address in the label of any device.
func ExtractLabelAddress(label string) string {
	address, _ := splitLabel(label)
	return address
}

// NormalizeAddress returns the NormalizeLabel of the address in the label of any device.
func NormalizeAddress(label string) string {
	address, _ := splitLabel(label)
	return NormalizeLabel(address)
}

// formatDeviceLabel takes a number from 1.
func formatDeviceLabel(address string, number int) string {
	if number == 1 {
		return address
	}
	return fmt.Sprintf("%s (device %d)", address, number)
}

// findFreeDeviceLabel returns the first label of address that no member has had, and that isTaken lacks.
func (e *Editor) findFreeDeviceLabel(address string, isTaken map[string]bool) string {
	for number := 1; ; number++ {
		if label := formatDeviceLabel(address, number); e.findByLabel(label) == nil && !isTaken[label] {
			return label
		}
	}
}

// AddDevices returns one more member for the address of each entry of selection.
func (e *Editor) AddDevices(selection Selection) (members []identity.MemberID, err error) {
	predecessors := map[identity.MemberID][]identity.MemberID{}
	err = selection.visitEntries(e, func(matches []identity.MemberID, _ state.Scope) error {
		address := e.getAddress(matches[0])
		if address == "" {
			return fmt.Errorf(`member %d has no address; use "pollen invite --count 1"`, matches[0])
		}
		if e.findUnrevoked(matches) == 0 { // Another device of the address may be valid.
			matches = e.findByLabel(e.listUnrevokedDevices(address)[0])
		}
		switch {
		case e.findUnrevoked(matches) == 0:
			return fmt.Errorf(`%q is revoked; "pollen replace --readmit" issues a new invitation`, address)
		case len(e.listDeviceLabels(address)) >= maxDeviceCount:
			return fmt.Errorf("%q has the limit of %d devices", address, maxDeviceCount)
		}
		added, err := e.addSuccessor(e.findUnrevoked(matches), e.findFreeDeviceLabel(address, nil), false)
		members, predecessors[added] = append(members, added), matches
		return err
	})
	e.inheritMemberships(predecessors)
	return members, err
}

// ChangeAddress gives newAddress to every member, revoked or not, that has the address of
// reference, and returns that address. An empty newAddress erases it. Invitations stay valid.
func (e *Editor) ChangeAddress(reference Reference, newAddress string) (oldAddress string, err error) {
	newAddress = extractAddress(newAddress)
	err = reference.visitEntries(e, func(matches []identity.MemberID, _ state.Scope) error {
		oldAddress = e.getAddress(matches[0])
		if err := e.checkNewAddress(oldAddress, newAddress); err != nil {
			return err
		}
		for _, member := range slices.Concat(matches, e.listAddressMembers(oldAddress)) {
			e.setAddress(member, newAddress)
		}
		if NormalizeLabel(oldAddress) != NormalizeLabel(newAddress) {
			e.transaction.AddFormerAddress(e.newAddressHasher()(oldAddress), matches[0])
		}
		e.transaction.ErasesPersonalData = newAddress == ""
		return nil
	})
	return oldAddress, err
}

// setAddress erases the label of member if address is empty.
func (e *Editor) setAddress(member identity.MemberID, address string) {
	label := state.Label{Member: member}
	if former, _ := e.transaction.FindLabel(member); address != "" {
		_, suffix := splitLabel(former.Text)
		label.Text, label.Columns = address+suffix, former.Columns
	}
	e.setLabel(label)
}

func (e *Editor) checkNewAddress(oldAddress, newAddress string) error {
	switch owners := e.findByLabel(newAddress); {
	case newAddress == "":
		return nil
	case len(newAddress) > maxLabelSize || deviceSuffix.MatchString(newAddress) || isEmailAddress(oldAddress) && !isEmailAddress(newAddress):
		return fmt.Errorf("%.80q is not an email address", newAddress)
	case owners != nil && NormalizeLabel(newAddress) != NormalizeLabel(oldAddress):
		return fmt.Errorf("the new address already belongs to %s", e.describeMember(owners[0]))
	}
	return nil
}
