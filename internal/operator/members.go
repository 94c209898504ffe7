package operator

import (
	"errors"
	"io"

	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// MaxMemberCount limits the members of one operator directory.
const MaxMemberCount = state.MaxMemberCount

// EditRoster appends what edit changes as one entry, and returns its result. It calls edit again if another writer was first.
// A local log starts a new range of member numbers unless it has the marker of the last.
func EditRoster[Result any](d *Directory, edit func(*roster.Editor) (Result, error)) (result Result, err error) {
	err = d.runWriter(func(authority *identity.Authority) error {
		t, err := d.begin(authority)
		if err != nil {
			return err
		}
		editor, hasMarker := roster.NewEditor(t.Transaction, authority), d.isLogLocal() && d.getRangeMarker(t.Base).claim()
		editor.MustStartRange = d.isLogLocal() && !hasMarker
		result, err = edit(editor)
		hasNewRange := d.isLogLocal() && !hasMarker && !editor.MustStartRange // The editor's index is garbage from here on.
		if err == nil {
			err = d.commit(t)
		}
		if hasNewRange && err == nil || hasMarker && !errors.Is(err, changelog.ErrUnknownOutcome) {
			d.getRangeMarker(&d.own.Load().State).create()
		}
		return err
	})
	return result, err
}

// AddMembers is roster.Editor.AddMembers as one entry.
func (d *Directory) AddMembers(count int) ([]identity.MemberID, error) {
	return EditRoster(d, func(e *roster.Editor) ([]identity.MemberID, error) { return e.AddMembers(count) })
}

// Revoke is roster.Editor.RevokeMembers for one roster.Reference, as one entry.
func (d *Directory) Revoke(reference string) ([]identity.MemberID, error) {
	return EditRoster(d, func(e *roster.Editor) ([]identity.MemberID, error) {
		return e.RevokeMembers(roster.Reference(reference))
	})
}

// SetGroup is roster.Editor.SetGroup as one entry.
func (d *Directory) SetGroup(name string, selection roster.Selection, isIncluded bool) ([]identity.MemberID, error) {
	return EditRoster(d, func(e *roster.Editor) ([]identity.MemberID, error) { return e.SetGroup(name, selection, isIncluded) })
}

// SetPriority is roster.Editor.SetPriority as one entry.
func (d *Directory) SetPriority(selection roster.Selection, hasPriority bool) ([]identity.MemberID, error) {
	return EditRoster(d, func(e *roster.Editor) ([]identity.MemberID, error) { return e.SetPriority(selection, hasPriority) })
}

// FindMembers is roster.Editor.FindMembers. It writes nothing.
func (d *Directory) FindMembers(selection roster.Selection) ([]identity.MemberID, error) {
	authority, err := d.LoadAuthority() // A machine without the key reads no labels either.
	if err != nil {
		return nil, err
	}
	return roster.NewEditor(d.State().Begin(), authority).FindMembers(selection)
}

// InviteResult counts the rows of a member list by outcome.
type InviteResult struct {
	NewCount      int // received a new member number
	ExistingCount int // received the same invitation as before
	RevokedCount  int // left out
}

// InviteList is RegisterList, followed by WriteMailMerge.
func (d *Directory) InviteList(list *roster.MemberList, areNewRowsConfirmed bool, output io.Writer) (InviteResult, error) {
	members, result, err := d.RegisterList(list, areNewRowsConfirmed)
	if err != nil {
		return result, err
	}
	return result, d.WriteMailMerge(list, members, output)
}

// RegisterList is roster.Editor.InviteList as one entry. After roster.ErrUnconfirmedRefunds, result says what it would have done.
func (d *Directory) RegisterList(list *roster.MemberList, areNewRowsConfirmed bool) (members []identity.MemberID, result InviteResult, err error) {
	var previous *catalog.Catalog
	members, err = EditRoster(d, func(e *roster.Editor) ([]identity.MemberID, error) {
		previous = d.State().Catalog
		return e.InviteList(list, areNewRowsConfirmed)
	})
	if err != nil && !errors.Is(err, roster.ErrUnconfirmedRefunds) {
		return nil, result, err
	}
	for _, member := range members {
		switch {
		case d.Catalog().IsRevoked(member):
			result.RevokedCount++
		case !previous.HasMember(member):
			result.NewCount++
		default:
			result.ExistingCount++
		}
	}
	return members, result, err
}

// WriteMailMerge is roster.WriteMailMerge for the current catalog.
func (d *Directory) WriteMailMerge(list *roster.MemberList, members []identity.MemberID, output io.Writer) error {
	authority, err := d.LoadAuthority()
	if err != nil {
		return err
	}
	return roster.WriteMailMerge(authority, d.Catalog(), list, members, output)
}

// IssueInvitations is roster.IssueInvitations for the current catalog.
func (d *Directory) IssueInvitations(members []identity.MemberID) ([]string, error) {
	authority, err := d.LoadAuthority()
	if err != nil {
		return nil, err
	}
	return roster.IssueInvitations(authority, d.Catalog(), members), nil
}

// LoadReplacements is state.State.ListReplacements. It does not fail.
func (d *Directory) LoadReplacements() (map[identity.MemberID]identity.MemberID, error) {
	return d.State().ListReplacements(), nil
}
