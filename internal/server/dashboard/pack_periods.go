package dashboard

import (
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// packPeriods has a member's periods of each pack. It is not modified. In CBOR it is a map by the key of the pack;
// in memory that would take 300 bytes and a cache miss more for each member.
type packPeriods []keyedPeriods

type keyedPeriods struct {
	key  uint32
	list periodList
}

// findList returns nil if the pack with key has no periods.
func (p packPeriods) findList(key uint32) periodList {
	for _, pack := range p {
		if pack.key == key {
			return pack.list
		}
	}
	return nil
}

// replaceList returns a copy of p in which key has list.
func (p packPeriods) replaceList(key uint32, list periodList) packPeriods {
	return append(slices.DeleteFunc(slices.Clone(p), func(pack keyedPeriods) bool { return pack.key == key }), keyedPeriods{key, list})
}

// MarshalCBOR implements cbor.Marshaler.
func (p packPeriods) MarshalCBOR() ([]byte, error) {
	lists := make(map[uint32]periodList, len(p))
	for _, pack := range p {
		lists[pack.key] = pack.list
	}
	return cbor.Marshal(lists)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (p *packPeriods) UnmarshalCBOR(data []byte) error {
	var lists map[uint32]periodList
	err := cbor.Unmarshal(data, &lists)
	*p = nil
	for key, list := range lists {
		*p = append(*p, keyedPeriods{key, list})
	}
	return err
}
