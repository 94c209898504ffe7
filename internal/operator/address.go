package operator

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// maxDeviceCount limits the devices of one address.
const maxDeviceCount = 20

// deviceSuffix ends the label of every device of an address but the first. Each device is a
// member of its own, with its own invitation and ledger.
var deviceSuffix = regexp.MustCompile(` \(device [0-9]+\)$`)

// splitLabel returns the address or other key in label, and its deviceSuffix.
func splitLabel(label string) (address, suffix string) {
	suffix = deviceSuffix.FindString(label)
	return label[:len(label)-len(suffix)], suffix
}

// formatDeviceLabel takes a number from 1.
func formatDeviceLabel(address string, number int) string {
	if number == 1 {
		return address
	}
	return fmt.Sprintf("%s (device %d)", address, number)
}

// parseDeviceNumber takes a deviceSuffix, which is empty for device 1.
func parseDeviceNumber(suffix string) int {
	number, _ := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(suffix, " (device "), ")"))
	return max(number, 1)
}

// AddDevices returns one more member for the address of each entry of selection.
func (d *Directory) AddDevices(selection Selection) (members []identity.MemberID, err error) {
	err = d.updateMembers(func(next *catalog.Catalog, roster Roster) error {
		known, predecessors := d.newSelectionIndex(next, roster), make(map[identity.MemberID][]identity.MemberID)
		err := selection.visitEntries(known, func(matches []identity.MemberID) error {
			address, _ := splitLabel(roster[matches[0]])
			if address == "" {
				return fmt.Errorf(`member %d has no address; use "pollen invite --count 1"`, matches[0])
			}
			if known.findUnrevoked(matches) == 0 { // Another device of the address may be valid.
				matches = known.findByLabel(known.listUnrevokedDevices(address)[0])
			}
			if known.findUnrevoked(matches) == 0 {
				return fmt.Errorf(`%q is revoked; "pollen replace --readmit" issues a new invitation`, address)
			}
			for number := 2; number <= maxDeviceCount; number++ {
				if label := formatDeviceLabel(address, number); known.findByLabel(label) == nil {
					added := known.addMember(label)
					members, predecessors[added] = append(members, added), matches
					return nil
				}
			}
			return fmt.Errorf("%q has the limit of %d devices", address, maxDeviceCount)
		})
		if err != nil {
			return err
		}
		inheritMemberships(next, predecessors)
		return cmp.Or(d.sealLabels(next, roster, predecessors), d.commitRoster(next, roster))
	})
	return members, err
}

// ChangeAddress gives newAddress to every member, revoked or not, that has the address of
// reference, and returns that address. An empty newAddress erases it. Invitations stay valid.
func (d *Directory) ChangeAddress(reference Reference, newAddress string) (oldAddress string, err error) {
	newAddress = extractAddress(newAddress)
	err = d.updateMembers(func(next *catalog.Catalog, roster Roster) error {
		known := d.newSelectionIndex(next, roster)
		return reference.visitEntries(known, func(matches []identity.MemberID) error {
			oldAddress, _ = splitLabel(roster[matches[0]])
			if err := checkNewAddress(known, oldAddress, newAddress); err != nil {
				return err
			}
			for _, label := range known.listDeviceLabels(oldAddress) {
				matches = append(matches, known.findByLabel(label)...)
			}
			for _, member := range matches {
				if _, suffix := splitLabel(roster[member]); newAddress == "" {
					delete(roster, member)
				} else {
					roster[member] = newAddress + suffix
				}
			}
			if err := errors.Join(d.removeSealedLabels(next, matches), d.recordFormerAddressLocked(oldAddress), d.moveNameLocked(oldAddress, newAddress)); err != nil {
				return err
			}
			return d.writeRoster(roster)
		})
	})
	return oldAddress, err
}

func checkNewAddress(known *memberIndex, oldAddress, newAddress string) error {
	switch owners := known.findByLabel(newAddress); {
	case newAddress == "":
		return nil
	case len(newAddress) > maxLabelSize || deviceSuffix.MatchString(newAddress) || isEmailAddress(oldAddress) && !isEmailAddress(newAddress):
		return fmt.Errorf("%.80q is not an email address", newAddress)
	case owners != nil && NormalizeLabel(newAddress) != NormalizeLabel(oldAddress):
		return fmt.Errorf("the new address already belongs to %s", known.roster.DescribeMember(owners[0]))
	}
	return nil
}
