package scenario

import (
	"fmt"
	"time"

	"pollen/internal/platform/units"
)

// Role is the kind of process that a Node runs.
type Role string

// The roles.
const (
	RoleMember      Role = "member"
	RoleOrigin      Role = "origin"
	RoleCoordinator Role = "coordinator"
)

// Node identifies one process of the swarm. Index counts from 0 in each role.
type Node struct {
	Role  Role
	Index int
}

// String returns a name such as "origin-0". A member is named by its number in
// the roster, as it is in logs and traces: the first is "member-1".
func (n Node) String() string {
	if n.Role == RoleMember {
		n.Index++
	}
	return fmt.Sprintf("%s-%d", n.Role, n.Index)
}

// FaultKind is what a fault does to a node.
type FaultKind string

// The fault kinds. A clock step and the corruption of a member are
// instantaneous; every other fault is undone at the end of its interval.
const (
	FaultCrash      FaultKind = "crash"       // SIGKILL
	FaultShutdown   FaultKind = "shutdown"    // SIGTERM
	FaultPause      FaultKind = "pause"       // SIGSTOP
	FaultPowerLoss  FaultKind = "power-loss"  // crash, then restart without the unsynced writes
	FaultWipe       FaultKind = "wipe"        // crash, then restart with an empty disk
	FaultRollback   FaultKind = "rollback"    // crash, then restart with the disk as it was Age earlier
	FaultCorrupt    FaultKind = "corrupt"     // change stored bytes, keeping size and modification time
	FaultDiskFull   FaultKind = "disk-full"   // writes that need new space fail
	FaultOutage     FaultKind = "outage"      // the node reaches no other node
	FaultPartition  FaultKind = "partition"   // the node reaches only nodes of the same Group
	FaultClockStep  FaultKind = "clock-step"  // the wall clock jumps by Step
	FaultSlowUpload FaultKind = "slow-upload" // the upload rate is multiplied by Factor
)

// StopsProcess reports whether the fault ends the node's process, which is
// started again at the end of the fault's interval.
func (k FaultKind) StopsProcess() bool {
	return k == FaultCrash || k == FaultShutdown || k == FaultPowerLoss || k == FaultWipe || k == FaultRollback
}

// AffectsNetwork reports whether the fault drops packets.
func (k FaultKind) AffectsNetwork() bool { return k == FaultOutage || k == FaultPartition }

// IsDowntime reports whether the fault's interval is excluded from a member's
// online time.
func (k FaultKind) IsDowntime() bool {
	return k.StopsProcess() || k == FaultPause || k == FaultOutage
}

// FaultRule is one [[faults]] table. It applies to every node of Role unless
// Region, Indexes, Share or Count narrows the selection.
type FaultRule struct {
	Kind FaultKind `toml:"kind"`
	// Role defaults to RoleMember.
	Role    Role  `toml:"role"`
	Region  int   `toml:"region"`
	Indexes []int `toml:"indexes"`
	// Share and Count draw a new random subset for every repetition.
	Share float64 `toml:"share"`
	Count int     `toml:"count"`

	// Each selected node's fault begins at its own time in [Start, Start+Over].
	Start    units.Duration `toml:"start"`
	Over     units.Duration `toml:"over"`
	Duration units.Duration `toml:"duration"`
	// Permanent replaces Duration: the fault is never undone.
	Permanent bool `toml:"permanent"`
	// Repeat is the total number of repetitions, Period apart.
	Repeat int            `toml:"repeat"`
	Period units.Duration `toml:"period"`

	// Age is the age of the disk that a rollback restores.
	Age units.Duration `toml:"age"`
	// Step is negative for a backward clock step.
	Step units.Duration `toml:"step"`
	// Factor multiplies the upload rate during a slow-upload.
	Factor float64 `toml:"factor"`
}

// Fault is one fault of one node. Faults that stop or pause the same node's
// process never overlap, and none begins before a member's arrival. A member
// that has completed and left ignores its remaining faults.
type Fault struct {
	Interval
	Kind FaultKind
	Node Node
	// Group is shared by the faults of one repetition of a rule and counts
	// from 1. For a partition it identifies the separated side.
	Group int
	// Age is set for FaultRollback.
	Age time.Duration
	// Step is set for FaultClockStep and is negative for a backward step.
	Step time.Duration
	// Factor is set for FaultSlowUpload.
	Factor float64
}
