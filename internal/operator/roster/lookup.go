package roster

import (
	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
)

// Labels maps a member to its label: the value, usually an email address, that
// identifies its row in a member list. Members invited by count have none.
type Labels map[identity.MemberID]string

// Names maps a normalized address to the name that a member list gave for it.
type Names map[string]string

// FindName returns the name for the label of any of an address's devices.
func (n Names) FindName(label string) string { return n[NormalizeAddress(label)] }

// CollectLabels returns the labels of current, which has none on a machine without the private subdirectory.
func CollectLabels(current *state.State) Labels {
	texts := make(Labels, len(current.Labels))
	for _, label := range current.Labels {
		if label.Text != "" {
			texts[label.Member] = label.Text
		}
	}
	return texts
}

// CollectNames is CollectLabels for the names.
func CollectNames(current *state.State) Names {
	names := Names{}
	for _, label := range current.Labels {
		if name := label.Columns.Find(NameColumn); name != "" {
			names[NormalizeAddress(label.Text)] = name
		}
	}
	return names
}
