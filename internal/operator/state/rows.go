package state

import (
	"cmp"
	"slices"

	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

type memberRow interface{ getMember() identity.MemberID }

func (l Link) getMember() identity.MemberID  { return l.Member }
func (l Label) getMember() identity.MemberID { return l.Member }

func searchByMember[Row memberRow](rows []Row, member identity.MemberID) (int, bool) {
	return slices.BinarySearchFunc(rows, member, func(row Row, member identity.MemberID) int { return cmp.Compare(row.getMember(), member) })
}

func findByMember[Row memberRow](rows []Row, member identity.MemberID) (row Row, exists bool) {
	if index, exists := searchByMember(rows, member); exists {
		return rows[index], true
	}
	return row, false
}

// rowChanges has at most one row for each member. New members ascend, so the rows of a long list need no map.
type rowChanges[Row memberRow] struct {
	ascending []Row
	others    map[identity.MemberID]Row
}

func (c *rowChanges[Row]) put(row Row) {
	switch index, exists := searchByMember(c.ascending, row.getMember()); {
	case exists:
		c.ascending[index] = row
	case index == len(c.ascending):
		c.ascending = append(c.ascending, row)
	default:
		c.others = putValue(c.others, row.getMember(), row)
	}
}

func (c *rowChanges[Row]) find(member identity.MemberID) (Row, bool) {
	if row, exists := c.others[member]; exists {
		return row, true
	}
	return findByMember(c.ascending, member)
}

func (c *rowChanges[Row]) count() int { return len(c.ascending) + len(c.others) }

// applyTo returns the ascending rows with the changes. It does not modify rows, and the next put may modify the result.
func (c *rowChanges[Row]) applyTo(rows []Row) []Row {
	others := make([]Row, 0, len(c.others))
	for _, row := range c.others {
		others = append(others, row)
	}
	slices.SortFunc(others, func(left, right Row) int { return cmp.Compare(left.getMember(), right.getMember()) })
	return mergeRows(rows, mergeRows(c.ascending, others))
}

// mergeRows takes ascending rows, and prefers those of changed.
func mergeRows[Row memberRow](rows, changed []Row) []Row {
	if len(changed) == 0 {
		return rows
	}
	if len(rows) == 0 {
		return changed
	}
	merged := make([]Row, 0, len(rows)+len(changed))
	for _, row := range changed {
		index, exists := searchByMember(rows, row.getMember())
		if merged = append(append(merged, rows[:index]...), row); exists {
			index++
		}
		rows = rows[index:]
	}
	return append(merged, rows...)
}

// labelRun has the labels of consecutive new members from the delegated entry with id. A million of them in ranges
// of any order are joined without a search or a map for each.
type labelRun struct {
	labels []Label
	id     changelog.ID
}

func appendRuns(runs []labelRun, labels []Label, id changelog.ID) []labelRun {
	for len(labels) > 0 {
		count := 1
		for count < len(labels) && labels[count].Member == labels[count-1].Member+1 {
			count++
		}
		runs, labels = append(runs, labelRun{labels[:count], id}), labels[count:]
	}
	return runs
}

// joinRuns returns the ascending labels, each member once.
func joinRuns(runs []labelRun) []Label {
	slices.SortStableFunc(runs, func(left, right labelRun) int { return cmp.Compare(left.labels[0].Member, right.labels[0].Member) })
	count := 0
	for _, run := range runs {
		count += len(run.labels)
	}
	joined := make([]Label, 0, count)
	for _, run := range runs {
		for _, label := range run.labels {
			if label.Revision = cmp.Or(label.Revision, run.id); len(joined) == 0 || label.Member > joined[len(joined)-1].Member {
				joined = append(joined, label)
			}
		}
	}
	return joined
}
