package state

import (
	"crypto/ed25519"

	"pollen/internal/protocol/changelog"
)

// View is a chain with its state. The zero value is that of the empty log.
type View struct {
	Chain *changelog.Chain
	State
}

// Advance returns the view of chain. It decodes only the entries that v lacks. keys, which may be nil, must be those with which v was read.
func (v *View) Advance(operatorKey ed25519.PublicKey, keys *changelog.Keys, chain *changelog.Chain) (*View, error) {
	if chain == nil {
		return &View{}, nil
	}
	if v.Chain != nil && v.Chain.Head().ID == chain.Head().ID {
		return v, nil
	}
	records, err := chain.ReadRecords(keys, v.Chain)
	if err != nil {
		return nil, err
	}
	next, err := v.ApplyRecords(operatorKey, records)
	if err != nil {
		return nil, err
	}
	return &View{chain, *next}, nil
}
