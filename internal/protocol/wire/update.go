package wire

import (
	"fmt"
	"time"

	"pollen/internal/protocol/identity"
)

// UpdateProtocol is the ALPN name with which a member of any wire version reaches a server for a newer build. It carries
// UpdateQuery, a session with a stand-in, and a build's session with an origin. Those messages have their encoding
// of wire version 4, which every release must keep for this name (docs/design/updates.md).
const UpdateProtocol = "pollen/update/1"

const (
	typeUpdateQuery Type = 245 + iota
	typeUpdateAnswer
)

// Limits of the messages about updates, in bytes.
const (
	MaxUpdateCauseBytes = 160
	MaxRolloutBytes     = 32 << 10
	maxPlatformBytes    = 32
	maxUpdateStateBytes = 32 + maxPlatformBytes + 2*MaxClientVersionBytes + MaxUpdateCauseBytes
)

func init() {
	register[UpdateQuery](32 + MaxClientVersionBytes + maxUpdateStateBytes)
	register[UpdateAnswer](2 * MaxRolloutBytes)
}

// UpdatePhase is how far a member is with the build that the operator offers.
type UpdatePhase uint8

// The phases, in their usual order.
const (
	// UpdateUnavailable means that the operator offers no build for the member's platform.
	UpdateUnavailable UpdatePhase = iota
	// UpdateRefused means that the build is not genuine, or that the member has no release key.
	UpdateRefused
	// UpdateDisabled means that the member has turned updates off, or cannot replace its program.
	UpdateDisabled
	// UpdateLaterStage means that the operator's share does not include the member.
	UpdateLaterStage
	UpdateHalted
	UpdateDownloading
	UpdateAwaitingPermit
	// UpdateInstalling lasts from the permit until the build's first start.
	UpdateInstalling
	UpdateFailed
	// UpdateCurrent means that the member runs the offered version or a later one.
	UpdateCurrent
)

// String returns the phase as a short lower-case phrase.
func (p UpdatePhase) String() string {
	return lookUpName(p, "no build", "refused", "turned off", "later stage", "halted", "downloading", "awaiting permit", "installing", "failed", "current")
}

// UpdateState is a member's own, unverified account of its update.
type UpdateState struct {
	Platform string      `cbor:"1,keyasint,omitempty"`
	Phase    UpdatePhase `cbor:"2,keyasint,omitempty"`
	// Content is the build for which the member accepts partners, or 0.
	Content ContentID `cbor:"3,keyasint,omitempty"`
	// FailedVersion is the highest version that has failed its first start on the member, for FailureCause.
	FailedVersion string `cbor:"4,keyasint,omitempty"`
	FailureCause  string `cbor:"5,keyasint,omitempty"`
	// Version is that of the rollout to which Phase refers.
	Version string `cbor:"6,keyasint,omitempty"`
}

func (s UpdateState) isOutOfRange() bool {
	return len(s.Platform) > maxPlatformBytes || max(len(s.Version), len(s.FailedVersion)) > MaxClientVersionBytes || len(s.FailureCause) > MaxUpdateCauseBytes
}

// UpdateQuery asks a coordinator about the rollout. In UpdateAwaitingPermit it also asks for a permit.
type UpdateQuery struct {
	ClientVersion string      `cbor:"1,keyasint,omitempty"`
	State         UpdateState `cbor:"2,keyasint"`
	// RolloutTime identifies the member's rollout, or is 0.
	RolloutTime int64 `cbor:"3,keyasint,omitempty"`
}

// Validate returns an error that wraps ErrMalformed if a field is too long.
func (q *UpdateQuery) Validate() error {
	if len(q.ClientVersion) > MaxClientVersionBytes || q.State.isOutOfRange() {
		return fmt.Errorf("%w: update query %+v has a field out of range", ErrMalformed, *q)
	}
	return nil
}

// UpdateAnswer answers an UpdateQuery.
type UpdateAnswer struct {
	// IsHalted means that too many members of this platform have failed to start the build.
	IsHalted  bool `cbor:"1,keyasint,omitempty"`
	HasPermit bool `cbor:"2,keyasint,omitempty"`
	// RetryAfter is the least time until the member repeats the query.
	RetryAfter time.Duration `cbor:"3,keyasint,omitempty"`
	// The other fields replace the catalog, and are set only under UpdateProtocol. Rollout is set only if the member's is older.
	Rollout []byte `cbor:"4,keyasint,omitempty"`
	// OriginShares has the share of Budget, which is in bytes per second, for the address of each origin.
	OriginShares map[string]float64 `cbor:"5,keyasint,omitempty"`
	Budget       int64              `cbor:"6,keyasint,omitempty"`
}

// UpdateRow is the last query of a member that has no session, as one of another wire version. Age is the time since then.
type UpdateRow struct {
	_      struct{} `cbor:",toarray"`
	Member identity.MemberID
	Query  UpdateQuery
	Age    time.Duration
}

// Type implements Message.
func (*UpdateQuery) Type() Type { return typeUpdateQuery }

// Type implements Message.
func (*UpdateAnswer) Type() Type { return typeUpdateAnswer }
