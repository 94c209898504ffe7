package state

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
)

// Encode returns the payload of an entry with c.
func (c Change) Encode() (payload changelog.Payload, err error) {
	c.Public.FormatVersion = formatVersion
	var privateErr, personalErr error
	payload.Public, err = cbor.Marshal(c.Public)
	if len(c.Private.Records) > 0 {
		payload.Private, privateErr = cbor.Marshal(c.Private)
	}
	if len(c.Personal.Labels)+len(c.Personal.FormerAddresses)+len(c.Personal.Requests) > 0 {
		payload.Personal, personalErr = cbor.Marshal(c.Personal)
	}
	if err := errors.Join(err, privateErr, personalErr); err != nil {
		return payload, fmt.Errorf("encode a change: %w", err)
	}
	return payload, nil
}

// decodePart leaves target as it is if encoded is empty. Text from a member list need not be valid UTF-8.
func decodePart(encoded []byte, target any) error {
	if len(encoded) == 0 {
		return nil
	}
	options := cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}
	decoder, _ := options.DecMode() // The options are valid.
	return decoder.Unmarshal(encoded, target)
}

func decodeChange(record changelog.Record) (change Change, err error) {
	if err := decodePart(record.Payload.Public, &change.Public); err != nil {
		return change, err
	}
	if version := change.Public.FormatVersion; version != formatVersion {
		return change, fmt.Errorf("format version is %d, expected %d; a newer program may have written it", version, formatVersion)
	}
	err = errors.Join(decodePart(record.Payload.Private, &change.Private), decodePart(record.Payload.Personal, &change.Personal))
	if record.Delegate != nil && err != nil { // Servers cannot see this fault, so the public part must count.
		return Change{Public: change.Public}, nil
	}
	return change, err
}

// ApplyRecords returns the state after records, which follow s or start with a snapshot.
func (s *State) ApplyRecords(operatorKey ed25519.PublicKey, records []changelog.Record) (*State, error) {
	var entries []Entry
	changes, errs := make([]Change, len(records)), make([]error, len(records))
	_ = parallel.Run(runtime.GOMAXPROCS(0), len(records), func(_, index int) error {
		changes[index], errs[index] = decodeChange(records[index])
		return nil
	})
	for index, record := range records {
		change, err := changes[index], errs[index]
		switch {
		case err != nil && record.Delegate != nil:
			continue
		case err == nil && record.IsSnapshot:
			s, err = restoreSnapshot(operatorKey, change)
		case err == nil:
			entries = append(entries, Entry{record.Stamp(), record.Delegate != nil, change})
		}
		if err != nil {
			return nil, fmt.Errorf("decode entry %v of the change log: %w", record.Position, err)
		}
	}
	return s.Apply(operatorKey, entries...)
}

// EncodeSnapshot returns the payload of a snapshot of s, which must have been read with the operator's keys.
func (s *State) EncodeSnapshot(operatorKey ed25519.PublicKey) (changelog.Payload, error) {
	signed, err := catalog.Decode(operatorKey, s.Catalog.Signed())
	if err != nil {
		return changelog.Payload{}, err
	}
	public := PublicChange{
		Time: s.Time, Catalog: signed.Signed(), Membership: catalog.DiffMembership(signed, s.Catalog), Links: s.Links,
		Exclusions: encodeExclusions(s.Exclusions), Records: s.Records, Revisions: s.Revisions,
		MembershipEntry: s.Catalog.Entry,
	}
	personal := PersonalChange{Labels: s.Labels, FormerAddresses: s.FormerAddresses, Requests: slices.Concat(s.Requests.chunks...)}
	return Change{Public: public, Private: PrivateChange{s.PrivateRecords}, Personal: personal}.Encode()
}

func restoreSnapshot(operatorKey ed25519.PublicKey, snapshot Change) (*State, error) {
	public := snapshot.Public
	signed, err := catalog.Decode(operatorKey, public.Catalog)
	if err != nil {
		return nil, err
	}
	s := &State{
		Time: public.Time, Catalog: applyMembership(signed, public.Membership, public.MembershipEntry), Links: public.Links, Requests: Requests{}.extend(0, snapshot.Personal.Requests), Records: public.Records, Revisions: public.Revisions,
		PrivateRecords: snapshot.Private.Records, Labels: snapshot.Personal.Labels, FormerAddresses: snapshot.Personal.FormerAddresses,
		Exclusions: make(map[ExclusionKey]Exclusion, len(public.Exclusions)),
	}
	applyExclusions(s.Exclusions, public, 0)
	return s, nil
}
