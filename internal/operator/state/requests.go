package state

import (
	"encoding/binary"
	"iter"
	"slices"

	"pollen/internal/protocol/identity"
)

// RequestKey is the hash of an idempotency key.
type RequestKey [16]byte

// Request is the result of a request to the shop, which a repetition gets again.
type Request struct {
	Key RequestKey
	// Fingerprint is a hash of what was requested.
	Fingerprint uint32
	// IsNew means that the request has issued Members.
	IsNew bool
	// Members has at most 127.
	Members []identity.MemberID
}

// requestHeaderSize covers the key, the fingerprint, and one byte with twice the number of members plus IsNew. Each member takes 4 bytes.
const requestHeaderSize = len(RequestKey{}) + 4 + 1

func (r Request) appendTo(encoded []byte) []byte {
	flags := byte(2 * len(r.Members))
	if r.IsNew {
		flags++
	}
	encoded = append(binary.BigEndian.AppendUint32(append(encoded, r.Key[:]...), r.Fingerprint), flags)
	for _, member := range r.Members {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(member))
	}
	return encoded
}

// Requests is an immutable list of encoded requests. Only the shop decodes it, so that a million cost a command nothing.
type Requests struct {
	chunks [][]byte // each less than half as long as the previous one
	size   int
}

// Size returns the offset of the next request, in bytes.
func (r Requests) Size() int { return r.size }

// extend returns r with the part of encoded, which starts at offset, that it lacks.
func (r Requests) extend(offset int, encoded []byte) Requests {
	if encoded = encoded[min(max(r.size-offset, 0), len(encoded)):]; len(encoded) == 0 {
		return r
	}
	keptCount, mergedSize := len(r.chunks), len(encoded)
	for ; keptCount > 0 && len(r.chunks[keptCount-1]) <= 2*mergedSize; keptCount-- {
		mergedSize += len(r.chunks[keptCount-1])
	}
	merged := slices.Concat(append(slices.Clone(r.chunks[keptCount:]), encoded)...)
	return Requests{append(slices.Clone(r.chunks[:keptCount]), merged), r.size + len(encoded)}
}

// ListFrom yields the requests from offset, which is 0 or the Size of an earlier list. It skips the rest of a malformed entry.
func (r Requests) ListFrom(offset int) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		for _, chunk := range r.chunks {
			rest := chunk[min(offset, len(chunk)):]
			for offset = max(offset-len(chunk), 0); len(rest) >= requestHeaderSize; {
				flags := rest[requestHeaderSize-1]
				size := requestHeaderSize + 4*int(flags/2)
				if len(rest) < size {
					break
				}
				request := Request{Key: RequestKey(rest), Fingerprint: binary.BigEndian.Uint32(rest[len(RequestKey{}):]), IsNew: flags%2 == 1}
				for member := range slices.Chunk(rest[requestHeaderSize:size], 4) {
					request.Members = append(request.Members, identity.MemberID(binary.BigEndian.Uint32(member)))
				}
				if rest = rest[size:]; !yield(request) {
					return
				}
			}
		}
	}
}

// AddRequest records request, whose key Base.Requests must lack.
func (t *Transaction) AddRequest(request Request) {
	t.change.Personal.RequestOffset, t.change.Personal.Requests = t.Base.Requests.size, request.appendTo(t.change.Personal.Requests)
}

// AddMissingRequests records each of requests whose key Base lacks.
func (t *Transaction) AddMissingRequests(requests Requests) {
	if requests.size == 0 {
		return
	}
	isKnown := map[RequestKey]bool{}
	for request := range t.Base.Requests.ListFrom(0) {
		isKnown[request.Key] = true
	}
	for request := range requests.ListFrom(0) {
		if !isKnown[request.Key] {
			t.AddRequest(request)
		}
	}
}
