package catalog

// EgressStart says from where an egress total counts.
type EgressStart struct {
	// Counts has, by account, what the servers were known to have sent at the signing. Those bytes do not count.
	Counts map[string]int64 `cbor:"1,keyasint,omitempty"`
	// SpentBytes is what the operator has stated as spent of the total, and AssistBytes of the assist limit.
	SpentBytes  int64 `cbor:"2,keyasint,omitempty"`
	AssistBytes int64 `cbor:"3,keyasint,omitempty"`
	// AssistOrigin is the name of the origin whose count of assist is at least AssistBytes.
	AssistOrigin string `cbor:"4,keyasint,omitempty"`
}

// ComputeOffset returns what must be added to the sum of all accounts' counts to get the bytes that count against the total.
func (s EgressStart) ComputeOffset() int64 {
	offset := s.SpentBytes
	for _, count := range s.Counts {
		offset -= count
	}
	return offset
}
