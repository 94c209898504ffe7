package roster

import (
	"errors"
	"fmt"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// Refusals of a ShopEditor.
var (
	ErrUnknownMember = errors.New("no member matches")
	ErrRevoked       = errors.New("the member is revoked")
	ErrReplaced      = errors.New("the invitation was replaced")
	ErrFormerAddress = errors.New("the address was changed or erased")
	ErrLimit         = errors.New("a limit is reached")
)

// Person names every device of Address or, if that is empty, only Member. Unlike a Reference it is never ambiguous.
type Person struct {
	Address string
	Member  identity.MemberID
}

// ParseEmailAddress returns the address in text, or false if text is not a spelling of exactly one.
func ParseEmailAddress(text string) (string, bool) {
	return extractAddress(text), len(text) <= maxLabelSize && isEmailAddress(text)
}

func (p Person) visitEntries(known *Editor, visit visitor) error {
	if p.Address == "" {
		return visit([]identity.MemberID{p.Member}, state.ScopeNumber)
	}
	return visit(p.findDeviceMembers(known, known.listUnrevokedDevices(p.Address)[0]), state.ScopeAddress)
}

// findDeviceMembers allows for a member list that has had only a later device of the address.
func (p Person) findDeviceMembers(known *Editor, label string) []identity.MemberID {
	if members := known.findByLabel(label); members != nil {
		return members
	}
	return known.listAddressMembers(p.Address)
}

func (p Person) visitDevices(known *Editor, visit visitor) error {
	if p.Address == "" {
		return p.visitEntries(known, visit)
	}
	for _, label := range known.listUnrevokedDevices(p.Address) {
		if err := visit(p.findDeviceMembers(known, label), state.ScopeAddress); err != nil {
			return err
		}
	}
	return nil
}

// Shop is what one process of the ticket shop keeps between its transactions.
type Shop struct {
	index   *labelIndex
	indexed *state.State
	// issued is the range of this process, with every number that it may have issued. No other writer extends it, so no
	// rollback of the log makes anybody issue those again.
	issued catalog.MemberRange
}

// Reset must be called when an entry of the operator has followed the last transaction.
func (s *Shop) Reset() { s.index = nil }

// ShopEditor is an Editor without the operator's key. A method that returns one of the refusals has changed nothing.
type ShopEditor struct {
	editor *Editor
	shop   *Shop
}

// Begin returns the editor of transaction. The caller must call its End before the next Begin.
func (s *Shop) Begin(transaction *state.Transaction) ShopEditor {
	editor := NewEditor(transaction, nil)
	if editor.index = s.index; s.index != nil {
		for _, label := range transaction.Base.ListLabelsSince(s.indexed) {
			s.index.addLabel(label.Member, label.Text)
		}
	}
	s.index, s.indexed, editor.delegatedRange = editor.getIndex(), transaction.Base, new(s.issued)
	return ShopEditor{editor, s}
}

// End takes the transaction's members out of the index. mayBeStored is false only if the log certainly lacks them.
func (e ShopEditor) End(mayBeStored bool) {
	for _, label := range e.editor.transaction.ListChangedLabels() {
		e.shop.index.removeLabel(label.Member, label.Text)
	}
	if mayBeStored {
		e.shop.issued = *e.editor.delegatedRange
	}
}

// addDelegatedMember starts a range unless the log has exactly the numbers that this process has issued from its last.
func (e *Editor) addDelegatedMember() (_ identity.MemberID, err error) {
	numbers, ranges := e.delegatedRange, e.catalog.LaterRanges
	if !slices.Contains(ranges, *numbers) || slices.ContainsFunc(ranges, func(other catalog.MemberRange) bool { return other.First == numbers.End() }) {
		*numbers = catalog.MemberRange{IsDelegated: true}
		if numbers.First, err = StartRange(e.catalog, true); err != nil {
			return 0, err
		}
	}
	e.catalog.GrowRange(numbers.First, 1)
	numbers.Count++
	return numbers.End() - 1, nil
}

// ListMembers returns the members of person, revoked or not.
func (e ShopEditor) ListMembers(person Person) ([]identity.MemberID, error) {
	if members := e.editor.listAddressMembers(person.Address); person.Address != "" && members != nil {
		return members, nil
	}
	if person.Address == "" && e.editor.catalog.HasMember(person.Member) {
		return []identity.MemberID{person.Member}, nil
	}
	return nil, ErrUnknownMember
}

// listValidMembers is ListMembers without the revoked ones. It fails if none is left.
func (e ShopEditor) listValidMembers(person Person) ([]identity.MemberID, error) {
	members, err := e.ListMembers(person)
	if err != nil {
		return nil, err
	}
	if valid := slices.DeleteFunc(slices.Clone(members), e.editor.catalog.IsRevoked); len(valid) > 0 {
		return valid, nil
	}
	if person.Address == "" {
		if replacement := e.editor.findReplacement(e.editor.transaction.ListReplacements(), person.Member); replacement != 0 {
			return nil, fmt.Errorf("%w by member %d", ErrReplaced, replacement)
		}
	}
	return nil, ErrRevoked
}

// checkRoom leaves room for a new number for each device of an address.
func (e ShopEditor) checkRoom() error {
	if e.editor.catalog.MemberCount+maxDeviceCount > state.MaxMemberCount {
		return fmt.Errorf("%w: the members would exceed %d", ErrLimit, state.MaxMemberCount)
	}
	return nil
}

// CheckGroups returns an error unless each of names is a group.
func (e ShopEditor) CheckGroups(names []string) error {
	for _, name := range names {
		if err := CheckGroupExists(e.editor.catalog, NormalizeLabel(name)); err != nil {
			return err
		}
	}
	return nil
}

// Invite returns the first valid member of address. Otherwise it issues one with columns or, if mayReadmit, replaces a revoked one.
func (e ShopEditor) Invite(address string, columns state.Columns, mayReadmit bool) (member identity.MemberID, isNew bool, err error) {
	members, err := e.listValidMembers(Person{Address: address})
	switch {
	case err == nil:
		return members[0], false, nil
	case errors.Is(err, ErrRevoked) && !mayReadmit:
		return 0, false, err
	case e.checkRoom() != nil:
		return 0, false, e.checkRoom()
	case errors.Is(err, ErrRevoked):
		members, err = e.editor.ReplaceMembers(Person{Address: address}, true)
	default:
		members, err = e.editor.RegisterLabels([]string{address})
	}
	if err != nil {
		return 0, false, err
	}
	if e.editor.transaction.Base.Catalog.HasMember(members[0]) { // It had replaced the revoked one under another address.
		return members[0], false, nil
	}
	label, _ := e.editor.transaction.FindLabel(members[0])
	for title, cell := range columns.All() {
		label.Columns = label.Columns.Set(title, cell)
	}
	e.editor.setLabel(label)
	return members[0], true, nil
}

// Replace revokes each valid member of person, and returns their replacements.
func (e ShopEditor) Replace(person Person) ([]identity.MemberID, error) {
	_, err := e.listValidMembers(person)
	if err == nil {
		err = e.checkRoom()
	}
	if err != nil {
		return nil, err
	}
	return e.editor.ReplaceMembers(person, false)
}

// AddDevice returns one more member for the address of person.
func (e ShopEditor) AddDevice(person Person) ([]identity.MemberID, error) {
	members, err := e.listValidMembers(person)
	if err == nil {
		err = e.checkRoom()
	}
	if err != nil {
		return nil, err
	}
	switch address := e.editor.getAddress(members[0]); {
	case address == "":
		return nil, fmt.Errorf("%w: member %d has no address, so it can have no other device", ErrLimit, members[0])
	case len(e.editor.listDeviceLabels(address)) >= maxDeviceCount:
		return nil, fmt.Errorf("%w: the address has %d devices", ErrLimit, maxDeviceCount)
	}
	return e.editor.AddDevices(person)
}

// Revoke returns the members of person that were valid.
func (e ShopEditor) Revoke(person Person) ([]identity.MemberID, error) {
	valid, err := e.listValidMembers(person)
	if errors.Is(err, ErrRevoked) {
		e.editor.excludeAddress(e.editor.listAddressMembers(person.Address))
		return valid, nil
	}
	if err == nil {
		_, err = e.editor.selectMembers(person, state.ValidSet)
		e.editor.removeMembers(state.ValidSet, valid)
	}
	return valid, err
}

// ChangeGroups adds the valid members of person to the groups added, removes them from removed, and returns them. CheckGroups must have accepted both.
func (e ShopEditor) ChangeGroups(person Person, added, removed []string) ([]identity.MemberID, error) {
	valid, err := e.listValidMembers(person)
	for index, name := range slices.Concat(added, removed) {
		if err == nil {
			_, err = e.editor.changeSet(NormalizeLabel(name), person, index < len(added))
		}
	}
	return valid, err
}
