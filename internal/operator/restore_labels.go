package operator

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"slices"

	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// findMailedMembers returns, for each row of list, the members of its invitations.
func findMailedMembers(list *MemberList, known *memberIndex, operatorKey ed25519.PublicKey) ([][]identity.MemberID, error) {
	members := make([][]identity.MemberID, len(list.invitations))
	return members, parallel.Run(runtime.GOMAXPROCS(0), len(members), func(_, index int) error {
		// After a recovery, a known label may have a replacement that the backup lacked.
		if len(known.catalog.LaterRanges) == 0 && len(known.findByLabel(list.rows[index][list.keyColumn])) > 0 {
			return nil
		}
		for _, text := range slices.Concat(list.invitations[index:index+1], list.deviceInvitations[index]) {
			if invitation, err := identity.ParseInvitation(text); err == nil && invitation.OperatorKey.Equal(operatorKey) && mayBeIssued(known.catalog, invitation.Member) {
				members[index] = append(members[index], invitation.Member)
			}
		}
		return nil
	})
}

// restoreLabels adds to roster the labels, and to next the members, that a backup lacked, from the invitations
// in list. Unless areNewRowsConfirmed, it refuses a row with the invitation of another address, which a revocation would miss.
func (d *Directory) restoreLabels(next *catalog.Catalog, roster Roster, list *MemberList, areNewRowsConfirmed bool) error {
	authority, err := d.LoadAuthority()
	if err != nil || list.invitations == nil {
		return err
	}
	known := newMemberIndex(next, roster)
	wasIssued, tableErr := d.loadIssuedTest(next)
	mailedMembers, err := findMailedMembers(list, known, authority.PublicKey())
	if err := cmp.Or(tableErr, err); err != nil {
		return err
	}
	var badRows []badRow
	restored := map[identity.MemberID]string{}
	isListed := make(map[string]bool, len(list.rows))
	for _, label := range list.Labels() {
		isListed[NormalizeLabel(label)] = true
	}
	for index, members := range mailedMembers {
		address := list.rows[index][list.keyColumn]
		for position, member := range members {
			owner, _ := splitLabel(roster[member])
			isCopiedRow := len(next.LaterRanges) == 0 && isListed[NormalizeLabel(owner)]
			if owner == "" {
				label := formatDeviceLabel(address, position+1)
				if wasIssued(member) && !next.IsRevoked(member) {
					label = known.chooseDeviceLabel(address)
				}
				known.setLabel(member, label)
				restored[member] = address
			} else if NormalizeLabel(owner) != NormalizeLabel(address) && !isCopiedRow && !areNewRowsConfirmed {
				err := list.newOtherOwnerError(list.rows[index], owner, roster.DescribeMember(member))
				badRows = append(badRows, badRow{list.lines[index], list.rows[index], err})
				break
			}
		}
	}
	if len(restored) > 0 { // Recover has skipped the records of addresses that the roster lacked.
		records, err := openLabelRecords(authority, next)
		if err != nil {
			return err
		}
		d.applyLabelRecords(records, known, roster, restored)
	}
	return cmp.Or(list.joinBadRows(badRows), d.includeMembers(next, slices.Concat(mailedMembers...)), d.revokeRestoredMembers(known, restored))
}

// newOtherOwnerError describes a row that has the invitation of the member whose key is owner.
func (l *MemberList) newOtherOwnerError(row []string, owner, memberDescription string) error {
	advice := `if that is the same person, run "pollen address" or correct the row, and otherwise empty its ` + invitationColumn
	if column := slices.IndexFunc(row, func(cell string) bool { return NormalizeLabel(cell) == NormalizeLabel(owner) }); column >= 0 && column < len(l.header) {
		advice = fmt.Sprintf("add --key-column %q if you invited by that column; if not, and %s", l.header[column], advice)
	}
	return fmt.Errorf("%q has the invitation of %s; %s", row[l.keyColumn], memberDescription, advice)
}

// chooseDeviceLabel returns the label for a valid member of address that the catalog has issued. If
// it has replaced a device, the same catalog has revoked that, so the device has no valid member left.
func (m *memberIndex) chooseDeviceLabel(address string) string {
	for number := 1; number <= maxDeviceCount; number++ {
		if label := formatDeviceLabel(address, number); m.findUnrevoked(m.findByLabel(label)) == 0 {
			return label
		}
	}
	return address
}
