package operator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"pollen/internal/protocol/identity"
)

// The roster links a replacement to its predecessor only while they have a label. This private table always does.
const (
	successorsFileName = "replacements.csv"
	successorsHeader   = "replaced_v1,replacement\n"
)

// successorMap gives the member that has replaced a revoked one.
type successorMap map[identity.MemberID]identity.MemberID

func (d *Directory) loadSuccessors() (successorMap, error) {
	records, err := d.readPrivateTable(successorsFileName, successorsHeader)
	successors := make(successorMap, len(records))
	for _, record := range records {
		replaced, replacedErr := strconv.ParseUint(record[0], 10, 32)
		successor, successorErr := strconv.ParseUint(record[1], 10, 32)
		if err := errors.Join(replacedErr, successorErr); err != nil {
			return nil, fmt.Errorf("%s: %w", successorsFileName, err)
		}
		successors[identity.MemberID(replaced)] = identity.MemberID(successor)
	}
	return successors, err
}

func (d *Directory) writeSuccessors(successors successorMap) error {
	var records [][]string
	for _, replaced := range slices.Sorted(maps.Keys(successors)) {
		records = append(records, []string{fmt.Sprint(replaced), fmt.Sprint(successors[replaced])})
	}
	return d.writePrivateTable(successorsFileName, successorsHeader, records)
}

// findReplacement returns the unrevoked member that has replaced the revoked member, or 0.
func (s successorMap) findReplacement(known *memberIndex, member identity.MemberID) identity.MemberID {
	var chain []identity.MemberID
	for successor := s[member]; known.catalog.HasMember(successor) && !slices.Contains(chain, successor); successor = s[successor] {
		chain = append(chain, successor)
	}
	return cmp.Or(known.findUnrevoked(known.findByLabel(known.roster[member])), known.findUnrevoked(chain))
}

// checkNotReplaced refuses revoked members that stand for a valid one. A command would change
// nothing for that person, and the operator may instead have meant a leaked invitation.
func (s successorMap) checkNotReplaced(known *memberIndex, matches []identity.MemberID) error {
	if known.findUnrevoked(matches) != 0 {
		return nil
	}
	if replacement := s.findReplacement(known, matches[0]); replacement != 0 {
		return fmt.Errorf(`%s was replaced by member %d; write "#%[2]d" if you mean that person`, known.roster.DescribeMember(matches[0]), replacement)
	}
	return nil
}
