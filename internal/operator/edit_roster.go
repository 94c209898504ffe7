package operator

import (
	"errors"

	"pollen/internal/operator/roster"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// EditRoster appends what edit changes as one entry. It calls edit again if another writer was first.
// It starts a new range of member numbers unless the marker shows that no later number was issued.
func (d *Directory) EditRoster(edit func(*roster.Editor) error) error {
	return d.runWriter(func(authority *identity.Authority) error {
		t, err := d.begin(authority)
		if err != nil {
			return err
		}
		editor, hasMarker := roster.NewEditor(t.Transaction, authority), d.getRangeMarker(t.Base).claim()
		editor.MustStartRange = !hasMarker
		err = edit(editor)
		hasNewRange := !hasMarker && !editor.MustStartRange // The last use of editor, whose index can be freed before the commit.
		if err == nil {
			err = d.commit(t)
		}
		if hasNewRange && err == nil || hasMarker && !errors.Is(err, changelog.ErrUnknownOutcome) {
			d.getRangeMarker(&d.own.Load().State).create()
		}
		return err
	})
}
