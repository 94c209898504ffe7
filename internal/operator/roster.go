package operator

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"

	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// MaxMemberCount limits the members of one operator directory.
const MaxMemberCount = 2_000_000

// rosterHeader also identifies the format version.
const rosterHeader = "member_v1,label\n"

// Roster maps a member to its label: the value, usually an email address, that
// identifies its row in a member list. Members invited by count have none.
type Roster map[identity.MemberID]string

// DescribeMember returns the number and the label of member, for a message.
func (r Roster) DescribeMember(member identity.MemberID) string {
	if r[member] == "" {
		return fmt.Sprintf("member %d", member)
	}
	return fmt.Sprintf("member %d (%q)", member, r[member])
}

// LoadRoster reads the roster. It is empty on a machine without the private
// subdirectory.
func (d *Directory) LoadRoster() (Roster, error) {
	records, err := d.readPrivateTable(rosterFileName, rosterHeader)
	if err != nil {
		return nil, err
	}
	roster := make(Roster, len(records))
	for _, record := range records {
		member, err := strconv.ParseUint(record[0], 10, 32)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", d.getPath(PrivateDirectoryName, rosterFileName), err)
		}
		roster[identity.MemberID(member)] = record[1]
	}
	return roster, nil
}

func (d *Directory) writeRoster(roster Roster) error {
	var records [][]string
	for _, member := range slices.Sorted(maps.Keys(roster)) {
		records = append(records, []string{strconv.Itoa(int(member)), roster[member]})
	}
	return d.writePrivateTable(rosterFileName, rosterHeader, records)
}

// updateMembers is updateCatalog with the roster loaded. The roster is written
// before the catalog, so it may know members that the catalog does not count.
func (d *Directory) updateMembers(change func(next *catalog.Catalog, roster Roster) error) error {
	return d.updateCatalog(func(next *catalog.Catalog) error {
		roster, err := d.LoadRoster()
		if err != nil {
			return err
		}
		adoptMembers(next, roster)
		return change(next, roster)
	})
}

// adoptMembers adds to next the members that an interrupted command wrote only to roster. A
// replacement or an added device gets the memberships that the command would have given it.
func adoptMembers(next *catalog.Catalog, roster Roster) {
	if roster[next.NextMember()] == "" {
		return
	}
	known, predecessors := newMemberIndex(next, roster), make(map[identity.MemberID][]identity.MemberID)
	for label := roster[next.NextMember()]; label != ""; label = roster[next.NextMember()] {
		members := known.findByLabel(label)
		if address, suffix := splitLabel(label); members == nil && suffix != "" {
			members = known.findByLabel(known.listUnrevokedDevices(address)[0])
		}
		predecessors[next.AddMember()] = slices.DeleteFunc(slices.Clone(members), next.IsRevoked)
	}
	inheritMemberships(next, predecessors)
}

// AddMembers registers count members without labels and returns their numbers.
func (d *Directory) AddMembers(count int) ([]identity.MemberID, error) {
	var members []identity.MemberID
	err := d.updateMembers(func(next *catalog.Catalog, _ Roster) error {
		if count < 1 || count > MaxMemberCount-next.MemberCount {
			return fmt.Errorf("count is %d, expected 1 to %d", count, MaxMemberCount-next.MemberCount)
		}
		for range count {
			members = append(members, next.AddMember())
		}
		return nil
	})
	return members, err
}

// RegisterLabels returns the member of each label, and registers those that are
// new. Inviting from a longer list therefore changes no existing invitation,
// and does not readmit a revoked member.
func (d *Directory) RegisterLabels(labels []string) ([]identity.MemberID, error) {
	var members []identity.MemberID
	err := d.updateMembers(func(next *catalog.Catalog, roster Roster) error {
		members = newMemberIndex(next, roster).registerLabels(labels)
		return d.commitRoster(next, roster)
	})
	return members, err
}

// commitRoster writes roster unless next is over a limit.
func (d *Directory) commitRoster(next *catalog.Catalog, roster Roster) error {
	if err := d.checkLimits(next); err != nil {
		return err
	}
	return d.writeRoster(roster)
}

func (d *Directory) checkLimits(next *catalog.Catalog) error {
	if next.MemberCount > MaxMemberCount {
		return fmt.Errorf("%d members exceed the limit of %d", next.MemberCount, MaxMemberCount)
	}
	authority, err := d.LoadAuthority()
	if err != nil {
		return err
	}
	required := d.applyConfig(*next)
	required.SealedLabels, required.DeadlineAudiences = nil, nil // signCatalog omits them and the digests from a full catalog.
	omitEmbargoDigests(&required)
	if _, err := catalog.Sign(authority, required); err != nil {
		return fmt.Errorf("cannot sign a catalog with %d revocations, so nothing was changed; removing members from groups and cancelling takedowns makes room: %w", len(next.Revoked), err)
	}
	return nil
}

// mayBeIssued also covers the numbers that a recovery skipped, since a lost
// catalog may have issued them.
func mayBeIssued(current *catalog.Catalog, member identity.MemberID) bool {
	closedRanges := current.ListMemberRanges()[:len(current.LaterRanges)]
	return current.HasMember(member) || slices.ContainsFunc(closedRanges, func(numbers catalog.MemberRange) bool {
		return member >= numbers.First && member-numbers.First < MaxMemberCount
	})
}

// IssueInvitations returns the encoded invitation of each member, signing on
// all cores. A member's invitation is the same every time, as long as the
// coordinator addresses are.
func (d *Directory) IssueInvitations(members []identity.MemberID) ([]string, error) {
	authority, err := d.LoadAuthority()
	if err != nil {
		return nil, err
	}
	coordinators := d.Catalog().Coordinators
	invitations := make([]string, len(members))
	return invitations, parallel.Run(runtime.GOMAXPROCS(0), len(members), func(_, index int) error {
		invitations[index] = authority.Invite(members[index], coordinators).Encode()
		return nil
	})
}
