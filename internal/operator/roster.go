package operator

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"pollen/internal/platform/disk"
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

// LoadRoster reads the roster. It is empty on a machine without the private
// subdirectory.
func (d *Directory) LoadRoster() (Roster, error) {
	path := d.getPath(PrivateDirectoryName, rosterFileName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Roster{}, nil
	}
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(text, []byte(rosterHeader)) {
		return nil, fmt.Errorf("%s does not start with %q; restore it from a backup", path, rosterHeader)
	}
	records, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	roster := make(Roster, len(records))
	for _, record := range records[1:] {
		member, err := strconv.ParseUint(record[0], 10, 32)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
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
	text := bytes.NewBufferString(rosterHeader)
	if err := csv.NewWriter(text).WriteAll(records); err != nil {
		return fmt.Errorf("encode roster: %w", err)
	}
	return disk.WriteFile(d.getPath(PrivateDirectoryName, rosterFileName), text.Bytes(), 0o600)
}

// indexByLabel maps each normalized label to its member.
func (r Roster) indexByLabel() map[string]identity.MemberID {
	index := make(map[string]identity.MemberID, len(r))
	for member, label := range r {
		index[normalizeLabel(label)] = member
	}
	return index
}

func normalizeLabel(label string) string {
	return norm.NFC.String(strings.ToLower(strings.Join(strings.Fields(label), " ")))
}

// updateMembers is updateCatalog with the roster loaded. The roster is written
// before the catalog, so it may know members that the catalog does not count.
func (d *Directory) updateMembers(change func(next *catalog.Catalog, roster Roster) error) error {
	return d.updateCatalog(func(next *catalog.Catalog) error {
		roster, err := d.LoadRoster()
		if err != nil {
			return err
		}
		for roster[next.NextMember()] != "" {
			next.AddMember()
		}
		return change(next, roster)
	})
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
	members := make([]identity.MemberID, len(labels))
	err := d.updateMembers(func(next *catalog.Catalog, roster Roster) error {
		known := roster.indexByLabel()
		for index, label := range labels {
			key := normalizeLabel(label)
			if known[key] == 0 {
				known[key] = next.AddMember()
				roster[known[key]] = label
			}
			members[index] = known[key]
		}
		if next.MemberCount > MaxMemberCount {
			return fmt.Errorf("%d members exceed the limit of %d", next.MemberCount, MaxMemberCount)
		}
		return d.writeRoster(roster)
	})
	return members, err
}

// Revoke excludes a member from the swarm. reference is a label, a member
// number, or a member number after "#" where a label has the same digits.
func (d *Directory) Revoke(reference string) (identity.MemberID, error) {
	var member identity.MemberID
	err := d.updateMembers(func(next *catalog.Catalog, roster Roster) (err error) {
		if member, err = roster.resolveMember(reference, next); err != nil {
			return err
		}
		if index, found := slices.BinarySearch(next.Revoked, member); !found {
			next.Revoked = slices.Insert(slices.Clone(next.Revoked), index, member)
		}
		return nil
	})
	return member, err
}

func (r Roster) resolveMember(reference string, current *catalog.Catalog) (identity.MemberID, error) {
	key := normalizeLabel(reference)
	labelled := r.indexByLabel()[key]
	number, err := strconv.ParseUint(strings.TrimPrefix(key, "#"), 10, 32)
	isNumber := err == nil && mayBeIssued(current, identity.MemberID(number))
	switch {
	case isNumber && labelled != 0 && uint64(labelled) != number && key[0] != '#':
		return 0, fmt.Errorf("%q is both a member number and the label of member %d; write \"#%d\" or \"#%d\"", reference, labelled, number, labelled)
	case isNumber:
		return identity.MemberID(number), nil
	case labelled != 0:
		return labelled, nil
	}
	return 0, fmt.Errorf("no member matches %q; give an invited address or the number of one of the %d members", reference, current.MemberCount)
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
