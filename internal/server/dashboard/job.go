package dashboard

import (
	"slices"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// Job is what the operator has published, and the state of the servers.
type Job struct {
	Name string `json:"name"`
	// Packs is in order of deadline. Pack is the one that the fields from Content to Deadline describe.
	Packs     []PackSummary  `json:"packs"`
	Pack      PackSummary    `json:"pack"`
	Content   wire.ContentID `json:"-"`
	Version   uint64         `json:"version"`
	PackBytes int64          `json:"pack_bytes"`
	FileCount int            `json:"file_count"`
	Published time.Time      `json:"published"`
	Deadline  time.Time      `json:"deadline"`
	// Catalog has the members and the revocations. It is never nil.
	Catalog *catalog.Catalog `json:"-"`
	// FirstCopyEnd is the earliest time by which the origins can have sent every piece once.
	FirstCopyEnd time.Time `json:"-"`
	PieceSize    int       `json:"-"`
	// HasUnevenSwaps reports that the estimate includes their gain.
	HasUnevenSwaps bool `json:"has_uneven_swaps"`
	// LacksEgress reports that the servers have stopped at the total, or will before the first copy is out.
	LacksEgress bool `json:"lacks_egress"`
	// LacksSource reports that the origin cannot read a source file before the first copy is out.
	LacksSource bool `json:"lacks_source"`

	// BudgetRate is that of all origins, in bytes per second.
	BudgetRate int64 `json:"budget_rate"`
	// OwnBudgetRate and OwnEgressBytes are those of this server, whose count has no delay.
	OwnBudgetRate  int64 `json:"own_budget_rate"`
	OwnEgressBytes int64 `json:"-"`
	// OtherAccountBytes has the count of each other server that answers or has been recorded, by the ID of its account.
	OtherAccountBytes map[string]int64 `json:"-"`
	// FirstOriginBytes is the count of all servers that the first origin has stated, or 0 if it is silent or in this process.
	FirstOriginBytes int64 `json:"-"`
	// FirstOriginAccount is then the key of that origin's own count in OtherAccountBytes.
	FirstOriginAccount string `json:"-"`
	// EgressBytes is what all servers have sent. It counts against EgressLimit, which is zero without
	// a total, as does LeasedBytes, which the other servers may still send.
	EgressBytes int64 `json:"egress_bytes"`
	EgressLimit int64 `json:"egress_limit"`
	LeasedBytes int64 `json:"leased_bytes"`
	// PricePerGB is the price of 10^9 bytes of egress.
	PricePerGB float64         `json:"price_per_gb"`
	Currency   string          `json:"currency"`
	Servers    []ServerSummary `json:"servers"`

	// Log is the state of the change log, which may be older or newer than Catalog. It is never nil.
	Log *state.State `json:"-"`
	// CoordinatorClocks has the last comparison with each coordinator of another process that answers, by its address.
	CoordinatorClocks map[string]catalogsync.ClockCheck `json:"-"`
	// HasOtherOrigin is set if the catalog lists an origin that is not in this process.
	HasOtherOrigin bool `json:"-"`
	// MayLackCatalog is server.Process.MayLackCatalog.
	MayLackCatalog bool `json:"-"`
	// OwnAddress is that of this process's coordinator.
	OwnAddress string `json:"-"`
	// ContactTime is the Unix time of the last answer or refusal of another server, or 0. IsIsolated is set
	// if there are other servers, and the last exchange with each has ended without either.
	ContactTime int64 `json:"-"`
	IsIsolated  bool  `json:"-"`

	// Problem is why this server is not ready, or nil.
	Problem error `json:"-"`
	// Warnings describes the faults that leave this server ready.
	Warnings []string `json:"-"`
}

// PackSummary identifies the current version of a pack.
type PackSummary struct {
	// Name, Group and Key are those of catalog.Pack.
	Name    string         `json:"name"`
	Group   string         `json:"group"`
	Key     uint32         `json:"-"`
	Content wire.ContentID `json:"-"`
	Bytes   int64          `json:"bytes"`
}

// ServerSummary describes one origin or coordinator of the catalog.
type ServerSummary struct {
	Role    string      `json:"role"`
	Address string      `json:"address"`
	State   ServerState `json:"state"`
	// MemberCount is the number of members that are connected to it.
	MemberCount int `json:"member_count"`
	// EgressBytes is zero for a coordinator that an origin's process counts.
	EgressBytes int64 `json:"egress_bytes"`
}

// ServerState is the health of a server.
type ServerState string

// The states of a server. It is ServerUnknown until it has been asked.
const (
	ServerReady    ServerState = "ready"
	ServerNotReady ServerState = "not ready"
	ServerDown     ServerState = "down"
	ServerUnknown  ServerState = "unknown"
)

func (j *Job) isInAudience(member identity.MemberID) bool {
	return j.Pack.Group == "" || j.Catalog.Groups[j.Pack.Group].Contains(member)
}

// listInvited returns the audience with its revoked members, in ascending order.
func (j *Job) listInvited() catalog.MemberSet {
	if j.Pack.Group != "" {
		return slices.Clone(j.Catalog.Groups[j.Pack.Group])
	}
	return slices.Sorted(j.Catalog.Members())
}

// findBlockingCause returns why nobody more can finish, or "".
func (j *Job) findBlockingCause() string {
	switch {
	case j.LacksEgress:
		return causeTotal
	case j.LacksSource:
		return causeSource
	default:
		return ""
	}
}

// countAudience counts the earlier invitation of a replaced member as revoked.
func (j *Job) countAudience() (memberCount, revokedCount int) {
	memberCount = j.Catalog.MemberCount
	if j.Pack.Group != "" {
		memberCount = len(j.Catalog.Groups[j.Pack.Group])
	}
	for _, member := range j.Catalog.Revoked {
		if j.Catalog.HasMember(member) && j.isInAudience(member) {
			revokedCount++
		}
	}
	return memberCount - revokedCount, revokedCount
}

// listEarlierPacks returns the packs that members fetch before Pack.
func (j *Job) listEarlierPacks() []PackSummary {
	return j.Packs[:max(slices.Index(j.Packs, j.Pack), 0)]
}
