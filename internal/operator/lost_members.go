package operator

import (
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// These private tables exist only after a recovery. They decide what becomes of a member whose label is restored later.
const (
	// A row has a member whose address was revoked or replaced, and the first number of the range that was then in use.
	revokedAddressesFileName = "revoked-addresses.csv"
	revokedAddressesHeader   = "member_v1,range_start\n"
	// A row has the first and the last of some numbers that no known catalog had issued, and that invite has added.
	inferredMembersFileName = "inferred-members.csv"
	inferredMembersHeader   = "first_v1,last\n"
)

// recordRevokedAddresses makes the revocation of selection cover the invitations that only a lost roster gave its addresses.
func (d *Directory) recordRevokedAddresses(known *memberIndex, selection Selection) error {
	laterRanges := known.catalog.LaterRanges
	if len(laterRanges) == 0 {
		return nil
	}
	revoked, err := d.readMemberMap(revokedAddressesFileName, revokedAddressesHeader)
	if err != nil {
		return err
	}
	for _, label := range selection.listTypedLabels() {
		if members := known.findByLabel(label); len(members) > 0 {
			revoked[members[0]] = laterRanges[len(laterRanges)-1].First
		}
	}
	return d.writeMemberMap(revokedAddressesFileName, revokedAddressesHeader, revoked)
}

// revokeRestoredMembers takes the address of each member whose label has just been restored.
func (d *Directory) revokeRestoredMembers(known *memberIndex, addresses map[identity.MemberID]string) error {
	revoked, err := d.readMemberMap(revokedAddressesFileName, revokedAddressesHeader)
	var members []identity.MemberID
	for member, address := range addresses {
		wasRevokedLater := func(other identity.MemberID) bool {
			rangeStart, isRevoked := revoked[other]
			return isRevoked && (member < rangeStart || member-rangeStart >= MaxMemberCount)
		}
		if slices.ContainsFunc(known.findByLabel(address), wasRevokedLater) {
			members = append(members, member)
		}
	}
	if len(members) > 0 {
		addRevocations(known.catalog, members)
	}
	return err
}

// CountUnlabelledMembers returns how many valid members from before a recovery have no label, while others have one.
// Each may be a replacement or a device that its address does not select.
func (d *Directory) CountUnlabelledMembers() (count int, err error) {
	current := d.Catalog()
	roster, err := d.LoadRoster()
	if len(roster) == 0 {
		return 0, err
	}
	for _, numbers := range current.ListMemberRanges()[:len(current.LaterRanges)] {
		for offset := range identity.MemberID(numbers.Count) {
			if member := numbers.First + offset; roster[member] == "" && !current.IsRevoked(member) {
				count++
			}
		}
	}
	return count, nil
}

// loadIssuedTest returns a function that reports whether a catalog that issued member has reached this directory.
func (d *Directory) loadIssuedTest(current *catalog.Catalog) (func(member identity.MemberID) bool, error) {
	inferred, err := d.readMemberMap(inferredMembersFileName, inferredMembersHeader)
	return func(member identity.MemberID) bool {
		for first, last := range inferred {
			if first <= member && member <= last {
				return false
			}
		}
		return current.HasMember(member)
	}, err
}

// includeMembers is catalog.IncludeMember for each of members, and records the added numbers.
func (d *Directory) includeMembers(next *catalog.Catalog, members []identity.MemberID) error {
	formerCount, formerRanges := next.MemberCount, next.ListMemberRanges()
	for _, member := range members {
		next.IncludeMember(member)
	}
	if next.MemberCount == formerCount {
		return nil
	}
	inferred, err := d.readMemberMap(inferredMembersFileName, inferredMembersHeader)
	if err != nil {
		return err
	}
	for index, numbers := range next.ListMemberRanges() {
		if former := formerRanges[index]; numbers.Count > former.Count {
			inferred[numbers.First+identity.MemberID(former.Count)] = numbers.First + identity.MemberID(numbers.Count) - 1
		}
	}
	return d.writeMemberMap(inferredMembersFileName, inferredMembersHeader, inferred)
}
