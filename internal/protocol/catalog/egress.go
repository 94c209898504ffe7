package catalog

import "strconv"

// EgressStart says from where an egress total counts.
type EgressStart struct {
	// Counts has, by account, what the servers were known to have sent at the signing. Those bytes do not count.
	Counts map[string]int64 `cbor:"1,keyasint,omitempty"`
	// SpentBytes is what the operator has stated as spent of the total, and AssistBytes of the assist limit.
	SpentBytes  int64 `cbor:"2,keyasint,omitempty"`
	AssistBytes int64 `cbor:"3,keyasint,omitempty"`
	// AssistOrigin, in a statement of release 0.5.0 or earlier, is the name of the origin whose count of assist is at least AssistBytes.
	AssistOrigin string `cbor:"4,keyasint,omitempty"`
	// StatementTime, in Unix nanoseconds, identifies a later statement. Its AssistBytes replaces all assist before it.
	StatementTime int64 `cbor:"5,keyasint,omitempty"`
}

// BaselineKeyPrefix starts each result of FormatBaselineKey, and no origin's name or address.
const BaselineKeyPrefix = "statement "

// FormatBaselineKey returns the key under which servers keep the sum of their counts of assist as of this statement.
func (s EgressStart) FormatBaselineKey() string {
	return BaselineKeyPrefix + strconv.FormatInt(s.StatementTime, 10)
}

// ListMinAssistCounts returns the count that AssistOrigin states, if there is one.
func (s EgressStart) ListMinAssistCounts() map[string]int64 {
	if s.AssistOrigin == "" {
		return nil
	}
	return map[string]int64{s.AssistOrigin: s.AssistBytes}
}

// ComputeOffset returns what must be added to the sum of all accounts' counts to get the bytes that count against the total.
func (s EgressStart) ComputeOffset() int64 {
	offset := s.SpentBytes
	for _, count := range s.Counts {
		offset -= count
	}
	return offset
}
