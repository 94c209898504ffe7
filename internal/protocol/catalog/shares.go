package catalog

import "slices"

// ShareChange records a change of Origins that lowered a share or removed an origin. Until each of
// Lowered has a later catalog than FormerSequence, no origin may exceed its share in FormerOrigins.
type ShareChange struct {
	FormerSequence uint64   `cbor:"1,keyasint"`
	FormerOrigins  []Origin `cbor:"2,keyasint"`
	Lowered        []string `cbor:"3,keyasint"`
}

// FindShare returns the share of address, or 0 if origins does not list it.
func FindShare(origins []Origin, address string) float64 {
	if index := slices.IndexFunc(origins, func(listed Origin) bool { return listed.Address == address }); index >= 0 {
		return origins[index].Share
	}
	return 0
}
