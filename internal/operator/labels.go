package operator

import (
	"fmt"

	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
)

// Roster maps a member to its label: the value, usually an email address, that
// identifies its row in a member list. Members invited by count have none.
type Roster map[identity.MemberID]string

// Names maps a normalized address to the name that a member list gave for it.
type Names map[string]string

// FindName returns the name for the label of any of an address's devices.
func (n Names) FindName(label string) string { return n[roster.NormalizeAddress(label)] }

// LoadRoster returns no labels on a machine without the private subdirectory. It does not fail.
func (d *Directory) LoadRoster() (Roster, error) {
	labels := d.State().Labels
	texts := make(Roster, len(labels))
	for _, label := range labels {
		if label.Text != "" {
			texts[label.Member] = label.Text
		}
	}
	return texts, nil
}

// LoadNames is LoadRoster for the names.
func (d *Directory) LoadNames() (Names, error) {
	names := Names{}
	for _, label := range d.State().Labels {
		if name := label.Columns.Find(roster.NameColumn); name != "" {
			names[roster.NormalizeAddress(label.Text)] = name
		}
	}
	return names, nil
}

// ReadRosterRevision returns a value that changes with the results of LoadRoster and LoadNames.
func (d *Directory) ReadRosterRevision() string {
	return fmt.Sprint(d.State().Revisions[state.LabelsRevision])
}

// HasPersonalKey reports whether State can have labels.
func (d *Directory) HasPersonalKey() bool { return d.keys != nil }
