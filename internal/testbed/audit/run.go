package audit

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

const (
	runFileName    = "run.json"
	runFormat      = 1
	maxRunFileSize = 256 << 20
)

// Run is what the test bed observed on one machine, from outside the nodes.
type Run struct {
	Format int `json:"format"`
	// Deadline is the default pack's deadline.
	Deadline time.Time `json:"deadline"`
	// RequireCompletion says that the scenario is within the conditions of the
	// completion promise, so that under 90% by Deadline is a violation.
	RequireCompletion bool `json:"require_completion"`
	// UnevenSwapsPercent is the highest cap on a donor's extra pieces that the operator signed.
	UnevenSwapsPercent int         `json:"uneven_swaps_percent,omitempty"`
	Rescue             RescueLimit `json:"rescue,omitzero"`
	// Files is the source of the default pack's last version.
	Files []File `json:"files"`
	// NamedPacks are the other packs. A member is complete once it has all that it may have.
	NamedPacks []NamedPack `json:"named_packs,omitempty"`
	// Members are the members on this machine.
	Members []Member `json:"members"`
	// Misbehaving lists the dishonest members of all machines. Their own traces
	// are not checked.
	Misbehaving []identity.MemberID `json:"misbehaving"`
	// Origins are the origins on this machine.
	Origins []Origin `json:"origins"`
	// Servers is the whole budget, and the sum of the egress of all origins and coordinators on this machine.
	Servers Origin `json:"servers,omitzero"`
	// Stream is zero without a planned broadcast.
	Stream Stream `json:"stream,omitzero"`
	// Observed is the result of the checks that the test bed made during the run.
	Observed Result `json:"observed"`
}

// Stream is the broadcast as the scenario plans it.
type Stream struct {
	// SegmentHashes holds the SHA-256 of each segment, in order.
	SegmentHashes []string `json:"segment_hashes"`
	// LastPublication is the earliest time at which the last segment can be published.
	LastPublication time.Time `json:"last_publication"`
	// OutcomeTimeout is the longest time in which a connected viewer may have no outcome.
	OutcomeTimeout time.Duration `json:"outcome_timeout_nanoseconds"`
}

// Member describes one member. Its trace is in MemberDirectory.
type Member struct {
	ID              identity.MemberID `json:"id"`
	OutputDirectory string            `json:"output_directory"`
	// OutputVerified says that the test bed has already found the output
	// identical to the source, so it may have been deleted since.
	OutputVerified bool        `json:"output_verified"`
	DiskFaults     []DiskFault `json:"disk_faults,omitempty"`
	// FullDiskPeriods are those in which the test bed made every write of data fail.
	FullDiskPeriods []Period `json:"full_disk_periods,omitempty"`
	// PartialFiles has those of groups' packs at the start of each of FullDiskPeriods.
	PartialFiles []PartialFile `json:"partial_files,omitempty"`
	// ImportablePieces are those of the files that the member has saved itself, or that another pack has too.
	ImportablePieces []PieceRange `json:"importable_pieces,omitempty"`
	// GroupAbsences has an entry for each removal of the member from the group of a pack.
	GroupAbsences []GroupAbsence `json:"group_absences,omitempty"`
	// RemovesFiles says that the test bed told the member to remove files.
	RemovesFiles bool `json:"removes_files,omitempty"`
	// HasRun says that the member was seen running, so it must have a trace.
	HasRun bool `json:"has_run"`
	// WatchingSince is the time from which the stream was on air and no fault kept
	// the member from watching it. It is zero for a member that is not a viewer.
	WatchingSince time.Time `json:"watching_since,omitzero"`
	// Player is zero unless the test bed played this member's stream.
	Player Player `json:"player,omitzero"`
}

// Period includes both of its ends.
type Period struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

func (m *Member) isDiskFull(instant time.Time) bool {
	return slices.ContainsFunc(m.FullDiskPeriods, func(p Period) bool { return !instant.Before(p.Start) && !instant.After(p.End) })
}

// findDevice numbers the device whose disk the member had at instant, from 0. A
// wipe, or a rollback to an empty disk, begins a new device. Any other rollback returns
// to the device of its snapshot.
func (m *Member) findDevice(instant time.Time) uint16 {
	for index, fault := range slices.Backward(m.DiskFaults) {
		switch {
		case fault.Time.After(instant):
		case fault.Kind == DiskWiped, fault.IsAtomic && fault.SnapshotTime.IsZero():
			return uint16(index + 1)
		case fault.Kind == DiskRolledBack:
			instant = fault.SnapshotTime
		}
	}
	return 0
}

// IsCorrupted reports whether the test bed has changed the contents of the member's files.
func (m *Member) IsCorrupted() bool {
	return slices.ContainsFunc(m.DiskFaults, func(fault DiskFault) bool { return fault.Kind == DiskCorrupted })
}

// DiskFaultKind says what the test bed did to a member's disk.
type DiskFaultKind string

// The disk faults that excuse a loss of pieces.
const (
	DiskWiped      DiskFaultKind = "wiped"
	DiskRolledBack DiskFaultKind = "rolled_back"
	DiskCorrupted  DiskFaultKind = "corrupted"
)

// DiskFault is one injected fault. Faults are listed in order of Time.
type DiskFault struct {
	Time time.Time     `json:"time"`
	Kind DiskFaultKind `json:"kind"`
	// SnapshotTime is the time of the disk that a rollback restored.
	SnapshotTime time.Time `json:"snapshot_time,omitzero"`
	// IsAtomic says that the snapshot is of one instant, so that its files are consistent.
	IsAtomic bool `json:"atomic,omitempty"`
	// DetectionDeadline is the time by which a coordinator can have shown a rollback to the member.
	DetectionDeadline time.Time `json:"detection_deadline,omitzero"`
}

// Origin is the budget of one origin and the kernel's count of its egress.
type Origin struct {
	Name           string  `json:"name"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// Window is the shortest sliding window over which the budget must hold.
	Window  time.Duration   `json:"window_nanoseconds"`
	Samples []CounterSample `json:"samples"`
}

// CounterSample is a cumulative byte count, read at some instant between
// Before and After.
type CounterSample struct {
	Before time.Time `json:"before"`
	After  time.Time `json:"after"`
	Bytes  int64     `json:"bytes"`
}

// MemberDirectory returns the --trace directory for a member of the run whose
// records are in directory.
func MemberDirectory(directory string, member identity.MemberID) string {
	return filepath.Join(directory, "members", strconv.FormatUint(uint64(member), 10))
}

// WriteRun stores run in directory, beside the members' traces.
func WriteRun(directory string, run Run) error {
	run.Format = runFormat
	encoded, err := json.Marshal(run)
	if err != nil {
		return fmt.Errorf("encode %s: %w", runFileName, err)
	}
	return disk.WriteFile(filepath.Join(directory, runFileName), encoded, 0o600)
}

func readRun(directory string) (*Run, error) {
	path := filepath.Join(directory, runFileName)
	encoded, err := disk.ReadFile(disk.OS{}, path, maxRunFileSize)
	if err != nil {
		return nil, fmt.Errorf("%s is not the trace directory of a run: %w", directory, err)
	}
	var run Run
	if err := json.Unmarshal(encoded, &run); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	if run.Format != runFormat {
		return nil, fmt.Errorf("%s has format %d, expected %d", path, run.Format, runFormat)
	}
	return &run, nil
}

// PieceRange is the pieces of Content from Start up to but excluding End.
type PieceRange struct {
	Content uint64 `json:"content"`
	Start   uint64 `json:"start"`
	End     uint64 `json:"end"`
}
