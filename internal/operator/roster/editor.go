// Package roster reads member lists, and implements the commands that change members.
//
// An Editor adds the effect of commands to a state.Transaction, and does no I/O. If a method
// fails, the caller discards the transaction. Nothing here is safe for concurrent use.
package roster

import (
	"cmp"
	"fmt"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// Editor finds and changes the members of a transaction.
type Editor struct {
	transaction *state.Transaction
	catalog     *catalog.Catalog // that of transaction
	authority   *identity.Authority
	index       *labelIndex // nil until getIndex
	// MustStartRange means that a lost entry may have issued the next numbers of the last range.
	MustStartRange bool
	// delegatedRange is nil, or the range that a ShopEditor extends.
	delegatedRange *catalog.MemberRange
}

// labelIndex finds members by normalized label. A label has several members after a
// replacement, or if a released program registered two spellings of it.
type labelIndex struct {
	byLabel map[string][]identity.MemberID
	// laterDevices has the labels with a deviceSuffix, by normalized address.
	laterDevices map[string][]string
}

// NewEditor returns the editor of transaction.
func NewEditor(transaction *state.Transaction, authority *identity.Authority) *Editor {
	return &Editor{transaction: transaction, catalog: transaction.Catalog, authority: authority}
}

func (e *Editor) getIndex() *labelIndex {
	if e.index == nil {
		labels := e.transaction.ListLabels()
		e.index = &labelIndex{make(map[string][]identity.MemberID, len(labels)), map[string][]string{}}
		for _, label := range labels {
			e.index.addLabel(label.Member, label.Text)
		}
	}
	return e.index
}

func (x *labelIndex) addLabel(member identity.MemberID, label string) {
	key := NormalizeLabel(label)
	if key == "" {
		return
	}
	if address, suffix := splitLabel(label); suffix != "" && x.byLabel[key] == nil {
		address = NormalizeLabel(address)
		x.laterDevices[address] = append(x.laterDevices[address], label)
	}
	x.byLabel[key] = append(x.byLabel[key], member)
}

// removeLabel undoes addLabel.
func (x *labelIndex) removeLabel(member identity.MemberID, label string) {
	key, address := NormalizeLabel(label), NormalizeAddress(label)
	if x.byLabel[key] = slices.DeleteFunc(x.byLabel[key], func(other identity.MemberID) bool { return other == member }); len(x.byLabel[key]) > 0 {
		return
	}
	delete(x.byLabel, key)
	if x.laterDevices[address] = slices.DeleteFunc(x.laterDevices[address], func(other string) bool { return NormalizeLabel(other) == key }); len(x.laterDevices[address]) == 0 {
		delete(x.laterDevices, address)
	}
}

func (e *Editor) getLabel(member identity.MemberID) string {
	label, _ := e.transaction.FindLabel(member)
	return label.Text
}

func (e *Editor) getAddress(member identity.MemberID) string {
	address, _ := splitLabel(e.getLabel(member))
	return address
}

func (e *Editor) describeMember(member identity.MemberID) string {
	return DescribeMember(member, e.getLabel(member))
}

// DescribeMember returns the number and the label of member, for a message.
func DescribeMember(member identity.MemberID, label string) string {
	if label == "" {
		return fmt.Sprintf("member %d", member)
	}
	return fmt.Sprintf("member %d (%q)", member, label)
}

// setLabel keeps the index current.
func (e *Editor) setLabel(label state.Label) {
	if former := e.getLabel(label.Member); former == "" && e.index != nil {
		e.index.addLabel(label.Member, label.Text)
	} else if former != label.Text {
		e.index = nil
	}
	e.transaction.SetLabel(label)
}

func (e *Editor) findByLabel(label string) []identity.MemberID {
	return e.getIndex().byLabel[NormalizeLabel(label)]
}

// listDeviceLabels returns address, followed by the labels of its other devices.
func (e *Editor) listDeviceLabels(address string) []string {
	return append([]string{address}, e.getIndex().laterDevices[NormalizeLabel(address)]...)
}

// listAddressMembers returns the members of every device of address, revoked or not.
func (e *Editor) listAddressMembers(address string) (members []identity.MemberID) {
	for _, label := range e.listDeviceLabels(address) {
		members = append(members, e.findByLabel(label)...)
	}
	return members
}

// listUnrevokedDevices is listDeviceLabels without the revoked ones, or only address if all are.
func (e *Editor) listUnrevokedDevices(address string) []string {
	if len(e.getIndex().laterDevices) > 0 {
		isRevoked := func(label string) bool { return e.findUnrevoked(e.findByLabel(label)) == 0 }
		if labels := slices.DeleteFunc(e.listDeviceLabels(address), isRevoked); len(labels) > 0 {
			return labels
		}
	}
	return []string{address}
}

// findUnrevoked returns the first of members that is not revoked, or 0.
func (e *Editor) findUnrevoked(members []identity.MemberID) identity.MemberID {
	for _, member := range members {
		if !e.catalog.IsRevoked(member) {
			return member
		}
	}
	return 0
}

// addMember issues the next number.
func (e *Editor) addMember() (_ identity.MemberID, err error) {
	if e.catalog.MemberCount >= state.MaxMemberCount {
		return 0, fmt.Errorf("the members would exceed the limit of %d", state.MaxMemberCount)
	}
	if e.delegatedRange != nil {
		return e.addDelegatedMember()
	}
	next := e.catalog.NextMember()
	if e.MustStartRange || slices.ContainsFunc(e.catalog.LaterRanges, func(other catalog.MemberRange) bool {
		return other.First == next && other != e.catalog.LastMemberRange()
	}) {
		if _, err := StartRange(e.catalog, false); err != nil {
			return 0, err
		}
		e.MustStartRange = false
	}
	return e.catalog.AddMember(), nil
}

// addSuccessor issues a number for the holder of predecessor.
func (e *Editor) addSuccessor(predecessor identity.MemberID, text string, isReplacement bool) (identity.MemberID, error) {
	member, err := e.addMember()
	if err != nil {
		return 0, err
	}
	e.transaction.AddLink(state.Link{Member: member, Predecessor: predecessor, IsReplacement: isReplacement})
	if former, _ := e.transaction.FindLabel(predecessor); text != "" {
		e.setLabel(state.Label{Member: member, Text: text, Columns: former.Columns})
	}
	return member, nil
}

// AddMembers registers count members without labels and returns their numbers.
func (e *Editor) AddMembers(count int) (members []identity.MemberID, err error) {
	if maxCount := state.MaxMemberCount - e.catalog.MemberCount; count < 1 || count > maxCount {
		return nil, fmt.Errorf("count is %d, expected 1 to %d", count, maxCount)
	}
	members = make([]identity.MemberID, count)
	for index := 0; index < count && err == nil; index++ {
		members[index], err = e.addMember()
	}
	return members, err
}

// RegisterLabels returns the member of each label, and registers those that are new. Inviting from
// a longer list therefore changes no existing invitation, and does not readmit a revoked member.
func (e *Editor) RegisterLabels(labels []string) (members []identity.MemberID, err error) {
	members = make([]identity.MemberID, len(labels))
	for index, label := range labels {
		if matches := e.findByLabel(label); len(matches) > 0 {
			members[index] = e.findUnrevoked(matches)
			if members[index] == 0 { // Another device of the address may be valid.
				members[index] = cmp.Or(e.findUnrevoked(e.listAddressMembers(label)), matches[0])
			}
			continue
		}
		if members[index], err = e.addMember(); err != nil {
			return nil, err
		}
		e.setLabel(state.Label{Member: members[index], Text: label})
	}
	return members, nil
}

// InviteList is RegisterLabels for the rows of list, records their columns, and revokes its refunds. areNewRowsConfirmed
// skips the checks that a new row is no existing member.
func (e *Editor) InviteList(list *MemberList, areNewRowsConfirmed bool) (members []identity.MemberID, err error) {
	if !areNewRowsConfirmed {
		err = e.checkFormerAddresses(list)
	}
	if err == nil {
		err = e.recordMailedInvitations(list, areNewRowsConfirmed)
	}
	if err == nil && !areNewRowsConfirmed {
		err = e.checkKeyColumn(list)
	}
	if err == nil {
		members, err = e.RegisterLabels(list.Labels())
	}
	if err != nil {
		return nil, err
	}
	e.recordColumns(list)
	return members, e.revokeRefunds(list)
}
