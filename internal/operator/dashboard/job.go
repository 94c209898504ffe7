package dashboard

import (
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

// Job is what the operator has published, and the state of the servers.
type Job struct {
	Name      string         `json:"name"`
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
	// LacksEgress reports that the servers have stopped at the total, or will before the first copy is out.
	LacksEgress bool `json:"lacks_egress"`

	// BudgetRate is that of all origins, in bytes per second.
	BudgetRate int64 `json:"budget_rate"`
	// EgressBytes is what all servers have sent. It counts against EgressLimit, which is zero without
	// a total, as does LeasedBytes, which the other servers may still send.
	EgressBytes int64 `json:"egress_bytes"`
	EgressLimit int64 `json:"egress_limit"`
	LeasedBytes int64 `json:"leased_bytes"`
	// PricePerGB is the price of 10^9 bytes of egress.
	PricePerGB float64         `json:"price_per_gb"`
	Currency   string          `json:"currency"`
	Servers    []ServerSummary `json:"servers"`

	// Problem is why this server is not ready, or nil.
	Problem error `json:"-"`
	// Warnings describes the faults that leave this server ready.
	Warnings []string `json:"-"`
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

// countMembers leaves out revoked members, and so the earlier invitation of a replaced one.
func (j *Job) countMembers() int {
	memberCount := j.Catalog.MemberCount
	for _, member := range j.Catalog.Revoked {
		if j.Catalog.HasMember(member) {
			memberCount--
		}
	}
	return memberCount
}
