package roster

import (
	"fmt"
	"maps"
	"runtime"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// findMailedMembers returns, for each row of list, the members of its invitations.
func (e *Editor) findMailedMembers(list *MemberList) [][]identity.MemberID {
	members, known := make([][]identity.MemberID, len(list.invitations)), e.getIndex()
	_ = parallel.Run(runtime.GOMAXPROCS(0), len(members), func(_, index int) error {
		if !e.catalog.IsRecovered() && known.byLabel[NormalizeLabel(list.rows[index][list.keyColumn])] != nil {
			return nil // Only a lost entry can have issued another invitation for a known label.
		}
		for _, text := range slices.Concat(list.invitations[index:index+1], list.deviceInvitations[index]) {
			invitation, err := identity.ParseInvitation(text)
			if err == nil && invitation.OperatorKey.Equal(e.authority.PublicKey()) && mayBeIssued(e.catalog, invitation.Member) {
				members[index] = append(members[index], invitation.Member)
			}
		}
		return nil
	})
	return members
}

// recordMailedInvitations takes each signed invitation in list as the record of an entry that no copy of the log has.
// Unless areNewRowsConfirmed, it refuses a row with the invitation of another address, which a revocation would miss.
func (e *Editor) recordMailedInvitations(list *MemberList, areNewRowsConfirmed bool) error {
	if list.invitations == nil {
		return nil
	}
	isListed := make(map[string]bool, len(list.rows))
	for _, label := range list.Labels() {
		isListed[NormalizeLabel(label)] = true
	}
	var badRows []badRow
	labels := map[identity.MemberID]string{}
	for index, members := range e.findMailedMembers(list) {
		address := list.rows[index][list.keyColumn]
		for position, member := range members {
			owner := e.getAddress(member)
			isCopiedRow := !e.catalog.IsRecovered() && isListed[NormalizeLabel(owner)]
			if owner == "" && labels[member] == "" {
				labels[member] = formatDeviceLabel(address, position+1)
			} else if owner != "" && NormalizeLabel(owner) != NormalizeLabel(address) && !isCopiedRow && !areNewRowsConfirmed {
				badRows = append(badRows, badRow{list.lines[index], list.rows[index], list.newOtherOwnerError(list.rows[index], owner, e.describeMember(member))})
				break
			}
		}
	}
	e.labelMailedMembers(labels)
	return list.joinBadRows(badRows)
}

// labelMailedMembers gives members their labels, and applies each exclusion of an address that followed the member's range.
func (e *Editor) labelMailedMembers(labels map[identity.MemberID]string) {
	members := slices.Sorted(maps.Keys(labels))
	includeMembers(e.catalog, members)
	ranges, exclusions := e.catalog.ListMemberRanges(), map[identity.MemberID][]state.Exclusion{}
	for key, exclusion := range e.transaction.Base.Exclusions {
		if key.Scope != state.ScopeNumber {
			exclusions[key.Member] = append(exclusions[key.Member], exclusion)
		}
	}
	removed, recoveryIndex := map[string][]identity.MemberID{}, findFirstRecoveryRange(e.transaction.Base, ranges)
	for _, member := range members {
		text := labels[member]
		address, _ := splitLabel(text)
		for _, other := range e.listAddressMembers(address) {
			for _, exclusion := range exclusions[other] {
				exclusionIndex := slices.IndexFunc(ranges, func(numbers catalog.MemberRange) bool { return numbers.First == exclusion.RangeStart })
				// The position of a lost range is unknown, but only what has followed a recovery can have followed its members.
				if findRangeIndex(ranges, member) < exclusionIndex && recoveryIndex <= exclusionIndex {
					removed[exclusion.Key.Set] = append(removed[exclusion.Key.Set], member)
				}
			}
		}
		// A catalog that has issued a replacement has also revoked the replaced member.
		if e.transaction.Base.Catalog.HasMember(member) && !e.catalog.IsRevoked(member) && e.findUnrevoked(e.findByLabel(text)) != 0 {
			text = e.findFreeDeviceLabel(address, nil)
		}
		e.setLabel(state.Label{Member: member, Text: text})
	}
	for set, members := range removed {
		e.removeMembers(set, members)
	}
}

// orphanRecordPrefix and a catalog's sequence number name the catalog.MemberSet of the members that only that catalog had.
const orphanRecordPrefix = "orphan/"

// recordOrphanMembers records the members of orphan that no entry has issued.
func (e *Editor) recordOrphanMembers(orphan *catalog.Catalog) {
	if members := catalog.UniteMembers(slices.DeleteFunc(slices.Collect(orphan.Members()), e.transaction.Base.Catalog.HasMember), nil); len(members) > 0 {
		encoded, _ := members.MarshalCBOR() // It writes only to memory.
		e.transaction.PutRecord(fmt.Sprint(orphanRecordPrefix, orphan.Sequence), encoded)
	}
}

// CountUnlabelledMembers returns how many valid members have no label because only a catalog of a lost branch had them.
// Each may be a replacement or a device that its address does not select.
func CountUnlabelledMembers(current *state.State) (count int) {
	for _, name := range state.ListRecordNames(current.Records, orphanRecordPrefix) {
		var members catalog.MemberSet
		_ = members.UnmarshalCBOR(current.Records[orphanRecordPrefix+name]) // recordOrphanMembers has written it.
		for _, member := range members {
			if _, hasLabel := current.FindLabel(member); !hasLabel && !current.Catalog.IsRevoked(member) {
				count++
			}
		}
	}
	return count
}

// newOtherOwnerError describes a row that has the invitation of the member whose key is owner.
func (l *MemberList) newOtherOwnerError(row []string, owner, memberDescription string) error {
	advice := `if that is the same person, run "pollen address" or correct the row, and otherwise empty its ` + invitationColumn
	if column := slices.IndexFunc(row, func(cell string) bool { return NormalizeLabel(cell) == NormalizeLabel(owner) }); column >= 0 && column < len(l.header) {
		advice = fmt.Sprintf("add --key-column %q if you invited by that column; if not, and %s", l.header[column], advice)
	}
	return fmt.Errorf("%q has the invitation of %s; %s", row[l.keyColumn], memberDescription, advice)
}
