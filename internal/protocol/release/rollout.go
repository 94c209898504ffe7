package release

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/buildversion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// MaxBuildCount limits the platforms of one release.
const MaxBuildCount = 32

// ArchiveName is the only file of an Offer's pack: the executable file, compressed with gzip.
const ArchiveName = "program.gz"

// Members begin to ask the origins for a build once in each cohortInterval. An updated member uploads nothing, so each that
// arrived alone would cost a copy, while a cohort shares one. The first has the members that a catalog reaches within firstCohortWindow.
const (
	cohortInterval    = 2 * time.Minute
	firstCohortWindow = 20 * time.Second
)

const rolloutDomain = "rollout/1"

// Rollout is the operator's offer of one version to a share of the members.
type Rollout struct {
	// Time, in Unix milliseconds, increases with every change.
	Time    int64 `cbor:"1,keyasint"`
	Percent uint8 `cbor:"2,keyasint,omitempty"`
	// Offers have one version and distinct platforms. There is at least one.
	Offers []Offer `cbor:"3,keyasint"`
	// IgnoredFailureCount is deducted from the failures that a coordinator counts for each platform.
	IgnoredFailureCount uint32 `cbor:"4,keyasint,omitempty"`

	signed []byte
}

// Offer is one build as a pack.
type Offer struct {
	// Description is the result of Build.Signed.
	Description []byte          `cbor:"1,keyasint"`
	Manifest    manifest.Header `cbor:"2,keyasint"`
	// Build is Description, decoded without a check of its signature.
	Build *Build `cbor:"-"`
}

// SignRollout returns a signed copy of rollout.
func SignRollout(authority *identity.Authority, rollout Rollout) (*Rollout, error) {
	payload, err := cbor.Marshal(rollout)
	if err != nil {
		return nil, fmt.Errorf("encode the rollout: %w", err)
	}
	return DecodeRollout(authority.PublicKey(), authority.Sign(rolloutDomain, payload))
}

// DecodeRollout verifies and parses the result of Rollout.Signed. It does not keep signed.
func DecodeRollout(operatorKey ed25519.PublicKey, signed []byte) (*Rollout, error) {
	if len(signed) > wire.MaxRolloutBytes {
		return nil, fmt.Errorf("the rollout has %d bytes, more than the limit of %d", len(signed), wire.MaxRolloutBytes)
	}
	payload, err := identity.Verify(operatorKey, rolloutDomain, signed)
	if err != nil {
		return nil, err
	}
	rollout := &Rollout{signed: slices.Clone(signed)}
	if err = cbor.Unmarshal(payload, rollout); err == nil {
		err = rollout.decodeOffers()
	}
	if err != nil {
		return nil, fmt.Errorf("decode the rollout: %w", err)
	}
	return rollout, nil
}

func (r *Rollout) decodeOffers() (err error) {
	if len(r.Offers) == 0 || len(r.Offers) > MaxBuildCount || r.Percent > 100 {
		return fmt.Errorf("it has %d builds for %d%% of the members, expected 1 to %d for at most 100%%", len(r.Offers), r.Percent, MaxBuildCount)
	}
	for index := range r.Offers {
		offer := &r.Offers[index]
		if offer.Build, err = DecodeUnverified(offer.Description); err != nil {
			return err
		}
		if offer.Build.Version != r.Version() {
			return fmt.Errorf("it has the versions %s and %s, expected one", r.Version(), offer.Build.Version)
		}
		if r.FindOffer(offer.Build.Platform) != offer {
			return fmt.Errorf("it has two builds for %s", offer.Build.Platform)
		}
		if err := offer.validateManifest(); err != nil {
			return err
		}
	}
	return nil
}

// validateManifest keeps a genuine description from making members download much more than the build.
func (o *Offer) validateManifest() error {
	if o.Manifest.FileCount != 1 || o.Manifest.TotalSize > 2*(o.Build.Size+manifest.MaxPieceSize) {
		return errors.New("the pack of a build has other contents too")
	}
	return o.Manifest.Validate()
}

// Signed returns the bytes to store or send. The caller must not modify them.
func (r *Rollout) Signed() []byte { return r.signed }

// Version returns that of the builds.
func (r *Rollout) Version() buildversion.Version { return r.Offers[0].Build.Version }

// GetTime returns Time, or 0 if r is nil.
func (r *Rollout) GetTime() int64 {
	if r == nil {
		return 0
	}
	return r.Time
}

// ListOffers returns Offers, or none if r is nil.
func (r *Rollout) ListOffers() []Offer {
	if r == nil {
		return nil
	}
	return r.Offers
}

// FindOffer returns nil if r is nil or has no build for platform.
func (r *Rollout) FindOffer(platform string) *Offer {
	if index := slices.IndexFunc(r.ListOffers(), func(offer Offer) bool { return offer.Build.Platform == platform }); index >= 0 {
		return &r.Offers[index]
	}
	return nil
}

// IncludesMember reports whether member is in the share. A larger share keeps every member, and each version starts with other ones.
func (r *Rollout) IncludesMember(member identity.MemberID) bool {
	hash := sha256.Sum256(binary.BigEndian.AppendUint32([]byte(r.Version()), uint32(member)))
	return binary.BigEndian.Uint64(hash[:])%100 < uint64(r.Percent)
}

// ComputeCohortDelay returns how long a member that needs the build at now waits until it asks the origins.
// Members that poll learn of a rollout one by one, so they skip the first cohort.
func (r *Rollout) ComputeCohortDelay(now time.Time, isPolled bool) time.Duration {
	age := now.Sub(time.UnixMilli(r.Time))
	if !isPolled && age.Abs() < firstCohortWindow {
		return 0
	}
	return (cohortInterval - age%cohortInterval) % cohortInterval
}
