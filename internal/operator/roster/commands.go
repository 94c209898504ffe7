package roster

import (
	"errors"
	"io"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// Directory is what the commands on members need of an operator.Directory, which documents the methods.
type Directory interface {
	EditRoster(edit func(*Editor) error) error
	State() *state.State
	Catalog() *catalog.Catalog
	LoadAuthority() (*identity.Authority, error)
}

// Edit is Directory.EditRoster for an edit with a result.
func Edit[Result any](directory Directory, edit func(*Editor) (Result, error)) (result Result, err error) {
	err = directory.EditRoster(func(editor *Editor) (err error) {
		result, err = edit(editor)
		return err
	})
	return result, err
}

// AddMembers is Editor.AddMembers as one entry.
func AddMembers(directory Directory, count int) ([]identity.MemberID, error) {
	return Edit(directory, func(e *Editor) ([]identity.MemberID, error) { return e.AddMembers(count) })
}

// Revoke is Editor.RevokeMembers for one Reference, as one entry.
func Revoke(directory Directory, reference string) ([]identity.MemberID, error) {
	return Edit(directory, func(e *Editor) ([]identity.MemberID, error) {
		return e.RevokeMembers(Reference(reference))
	})
}

// SetGroup is Editor.SetGroup as one entry.
func SetGroup(directory Directory, name string, selection Selection, isIncluded bool) ([]identity.MemberID, error) {
	return Edit(directory, func(e *Editor) ([]identity.MemberID, error) { return e.SetGroup(name, selection, isIncluded) })
}

// SetPriority is Editor.SetPriority as one entry.
func SetPriority(directory Directory, selection Selection, hasPriority bool) ([]identity.MemberID, error) {
	return Edit(directory, func(e *Editor) ([]identity.MemberID, error) { return e.SetPriority(selection, hasPriority) })
}

// FindMembers is Editor.FindMembers. It writes nothing.
func FindMembers(directory Directory, selection Selection) ([]identity.MemberID, error) {
	authority, err := directory.LoadAuthority() // A machine without the key reads no labels either.
	if err != nil {
		return nil, err
	}
	return NewEditor(directory.State().Begin(), authority).FindMembers(selection)
}

// InviteResult counts the rows of a member list by outcome.
type InviteResult struct {
	NewCount      int // received a new member number
	ExistingCount int // received the same invitation as before
	RevokedCount  int // left out
}

// InviteList is RegisterList, followed by WriteMailMerge.
func InviteList(directory Directory, list *MemberList, areNewRowsConfirmed bool, output io.Writer) (InviteResult, error) {
	members, result, err := RegisterList(directory, list, areNewRowsConfirmed)
	if err != nil {
		return result, err
	}
	return result, WriteMailMerge(directory, list, members, output)
}

// RegisterList is Editor.InviteList as one entry. After ErrUnconfirmedRefunds, result says what it would have done.
func RegisterList(directory Directory, list *MemberList, areNewRowsConfirmed bool) (members []identity.MemberID, result InviteResult, err error) {
	var previous *catalog.Catalog
	members, err = Edit(directory, func(e *Editor) ([]identity.MemberID, error) {
		previous = directory.State().Catalog
		return e.InviteList(list, areNewRowsConfirmed)
	})
	if err != nil && !errors.Is(err, ErrUnconfirmedRefunds) {
		return nil, result, err
	}
	for _, member := range members {
		switch {
		case directory.Catalog().IsRevoked(member):
			result.RevokedCount++
		case !previous.HasMember(member):
			result.NewCount++
		default:
			result.ExistingCount++
		}
	}
	return members, result, err
}

// WriteMailMerge writes the rows of list as CSV, each with the number and the invitation of its member. It omits revoked members.
func WriteMailMerge(directory Directory, list *MemberList, members []identity.MemberID, output io.Writer) error {
	authority, err := directory.LoadAuthority()
	if err != nil {
		return err
	}
	return writeMailMerge(authority, directory.Catalog(), list, members, output)
}

// IssueInvitations returns the invitation of each of members, with the servers of the current catalog.
func IssueInvitations(directory Directory, members []identity.MemberID) ([]string, error) {
	authority, err := directory.LoadAuthority()
	if err != nil {
		return nil, err
	}
	return issueInvitations(authority, directory.Catalog(), members), nil
}
