package wire

import (
	"fmt"
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
)

// MemberState is the phase of a member's download.
type MemberState uint8

const (
	// StateStarting means that the member has no manifest or has not opened its store.
	StateStarting MemberState = iota
	// StateDownloading means that the member lacks pieces.
	StateDownloading
	// StateVerifying means that the member holds every piece and is hashing its files.
	StateVerifying
	// StateComplete means that every file is durably in place and verified.
	StateComplete
	// StatePaused means that the user or a storage fault has stopped the member.
	StatePaused
	// StatePartial means that the member has every file except some that it skips or has removed.
	StatePartial
	// StatePreloaded is StateComplete, except that some whole files await the key of their embargo.
	StatePreloaded
)

// String returns the lower-case name of the state.
func (s MemberState) String() string {
	return lookUpName(s, "starting", "downloading", "verifying", "complete", "paused", "partial", "preloaded")
}

// StallCause is the reason why a member makes no progress.
type StallCause uint8

const (
	// StallNone means that the member is not stalled.
	StallNone StallCause = iota
	// StallNoPartners means that the member is connected to no other member.
	StallNoPartners
	// StallStarved means that no partner can swap, so the member waits for the origin.
	StallStarved
	// StallUserPaused means that the user paused the download.
	StallUserPaused
	// StallDiskFull means that the output volume has no free space.
	StallDiskFull
	// StallStorageUnavailable means that the output directory cannot be read or written.
	StallStorageUnavailable
	// StallNameConflict means that a file of the member has a path of the pack.
	StallNameConflict
	// StallOutdatedProgram means that the member has paused because its program is older than the operator requires.
	StallOutdatedProgram
)

// String returns the cause as a short lower-case phrase, empty for StallNone.
func (c StallCause) String() string {
	return lookUpName(c, "", "no partners", "waiting for origin", "paused by user", "disk full", "storage unavailable", "own file in the way", "outdated program")
}

// IsStorageFault reports whether the cause lies in the member's disk or files.
func (c StallCause) IsStorageFault() bool {
	return c == StallDiskFull || c == StallStorageUnavailable || c == StallNameConflict
}

// FullProgress is the Report.Progress of a member that holds every piece.
const FullProgress = 1000

// The limits of a Report's texts and list.
const (
	maxOtherPackCount     = 32
	maxOnlineHoursBytes   = 144
	MaxClientVersionBytes = 32
)

// Report is a member's own, unverified account of its state. Coordinators use
// it for matching and for the operator's dashboard.
type Report struct {
	// Content is the version of the pack that Progress and State refer to, or 0.
	Content ContentID `cbor:"1,keyasint,omitempty"`
	// Progress is the share of pieces held, from 0 to FullProgress.
	Progress uint16      `cbor:"2,keyasint,omitempty"`
	State    MemberState `cbor:"3,keyasint,omitempty"`
	Stall    StallCause  `cbor:"4,keyasint,omitempty"`
	// UploadRate is the capacity of the uplink in bytes per second, or 0 if unknown.
	UploadRate int64 `cbor:"5,keyasint,omitempty"`
	// TradesPack is set while the member accepts new partners for Content.
	TradesPack bool `cbor:"6,keyasint,omitempty"`
	// Stream is the live stream for which the member accepts new partners, or 0.
	Stream ContentID `cbor:"7,keyasint,omitempty"`
	// OnTimeChunkCount and MissedChunkCount cover the stream watched last.
	OnTimeChunkCount uint32 `cbor:"8,keyasint,omitempty"`
	MissedChunkCount uint32 `cbor:"9,keyasint,omitempty"`
	// WasComplete is set if the member completed Content and has removed files since.
	WasComplete bool `cbor:"20,keyasint,omitempty"`
	// DownloadRate is the recent gain of pieces in bytes per second, or 0 if unknown.
	DownloadRate int64 `cbor:"15,keyasint,omitempty"`
	// SwapRate is the mean gain from swaps in bytes per second, or 0 if the member has no partner or has yet to measure it.
	SwapRate int64 `cbor:"16,keyasint,omitempty"`
	// SkipsFiles is set if the member has chosen not to fetch some files.
	SkipsFiles bool `cbor:"17,keyasint,omitempty"`
	// OnlineHours is the text of the member's completion.Hours, in the time zone of UTCOffsetMinutes.
	OnlineHours      string `cbor:"18,keyasint,omitempty"`
	UTCOffsetMinutes int16  `cbor:"19,keyasint,omitempty"`
	// ClientVersion is that of the member's program.
	ClientVersion string `cbor:"21,keyasint,omitempty"`
	// Pack is the catalog.Pack.Key of the pack that the other fields describe. OtherPacks has the member's other packs.
	Pack       uint32       `cbor:"22,keyasint,omitempty"`
	OtherPacks []PackReport `cbor:"23,keyasint,omitempty"`
	// Takedowns has a bit for the index of each of the catalog's takedowns that the member has carried out.
	Takedowns bitmap.Mask `cbor:"14,keyasint,omitzero"`
	// Keys has a bit for the index of each of the catalog's embargoes whose key the member has.
	Keys bitmap.Mask `cbor:"13,keyasint,omitzero"`
	// TakedownList and EmbargoList are the checksums of the catalog's entries to which those bits refer.
	TakedownList uint32 `cbor:"24,keyasint,omitempty"`
	EmbargoList  uint32 `cbor:"25,keyasint,omitempty"`
	// Details has at most one entry for each pack.
	Details []PackDetail `cbor:"26,keyasint,omitempty"`
	// Sequence increases with each report of one process.
	Sequence uint64 `cbor:"28,keyasint,omitempty"`
	// ProcessID is random, or 0 if unknown. A process can have several generations, of which a later one may answer an earlier Register.
	ProcessID uint32 `cbor:"31,keyasint,omitempty"`
	// A coordinator sets these in a StatusRow: the generation of the member's process, and the time since it read the report.
	Generation uint64        `cbor:"29,keyasint,omitempty"`
	Age        time.Duration `cbor:"30,keyasint,omitempty"`
	// LocationID identifies the member's state and output directories while they stay mounted, or is 0. No copy or disk image shares it.
	LocationID uint64 `cbor:"34,keyasint,omitempty"`
	// Periods has the last periods of each pack. Those of one pack are consecutive and in order.
	Periods []Period `cbor:"40,keyasint,omitempty"`
	// HasExited is set by a member in the last report of its process, and by a coordinator in a StatusRow if that process has ended.
	HasExited bool `cbor:"41,keyasint,omitempty"`
	// LacksLastReport is set by a coordinator in a StatusRow with HasExited if the process sent none, as in a kill. It may have stored more since.
	LacksLastReport bool `cbor:"43,keyasint,omitempty"`
	// IsPreview is set by a process that only fetches the catalog. A coordinator keeps no session and no record of it.
	IsPreview bool `cbor:"42,keyasint,omitempty"`
	// IsStreamInterrupted reports that the stream watched last had a gap which MissedChunkCount omits.
	IsStreamInterrupted bool `cbor:"90,keyasint,omitempty"`
	// CountedStream is the live.Stream.ID of that stream plus one, or 0 if unknown.
	CountedStream uint64 `cbor:"91,keyasint,omitempty"`
	// Obstacle explains StallNoPartners and StallStarved.
	Obstacle Obstacle `cbor:"170,keyasint,omitempty"`
	// Update is nil while the member knows no rollout. It is immutable.
	Update *UpdateState `cbor:"260,keyasint,omitempty"`
}

// UnknownAge marks the empty report of a member of which a coordinator knows only that it has joined.
const UnknownAge = time.Duration(math.MaxInt64)

// PackDetail adds to what a Report says about one pack.
type PackDetail struct {
	Pack uint32 `cbor:"1,keyasint,omitempty"`
	// Stall is a fault of the storage, for an entry of Report.OtherPacks.
	Stall StallCause `cbor:"2,keyasint,omitempty"`
	// IsOverdue is set if the member has lacked the pack at or after its deadline, so that this is reported at once.
	IsOverdue bool `cbor:"40,keyasint,omitempty"`
	// Edition concerns the pack's smaller edition, which is otherwise in a Report only while the member trades it, and never as finished.
	Edition EditionState `cbor:"246,keyasint,omitempty"`
	// HasOrderedFiles is set if the member lacks the pack, but has every file that the operator's order selects.
	HasOrderedFiles bool `cbor:"247,keyasint,omitempty"`
}

// EditionState is what a member that lacks a pack has of its smaller edition.
type EditionState uint8

// The states of an edition.
const (
	EditionUnused EditionState = iota
	EditionDownloading
	// EditionHeld means that the member has each file of the edition, or the file that it stands for.
	EditionHeld
)

// FindDetail returns the zero value if the pack with key has none.
func (r *Report) FindDetail(key uint32) PackDetail {
	if index := slices.IndexFunc(r.Details, func(detail PackDetail) bool { return detail.Pack == key }); index >= 0 {
		return r.Details[index]
	}
	return PackDetail{}
}

// PackReport has the fields of the same names in Report, for one pack.
type PackReport struct {
	_                       struct{} `cbor:",toarray"`
	Pack                    uint32
	Content                 ContentID
	Progress                uint16
	State                   MemberState
	WasComplete, SkipsFiles bool
}

// Validate returns an error that wraps ErrMalformed if a field is out of range.
// State and Stall may have values of a later release, whose name is "unknown".
func (r *Report) Validate() error {
	isOutOfRange := func(other PackReport) bool { return other.Progress > FullProgress }
	if r.Progress > FullProgress || len(r.OtherPacks) > maxOtherPackCount || len(r.Details) > 1+maxOtherPackCount || slices.ContainsFunc(r.OtherPacks, isOutOfRange) ||
		min(r.UploadRate, r.DownloadRate, r.SwapRate, int64(r.Age)) < 0 || len(r.OnlineHours) > maxOnlineHoursBytes || len(r.ClientVersion) > MaxClientVersionBytes || r.GetUpdate().isOutOfRange() {
		return fmt.Errorf("%w: report %+v has a field out of range", ErrMalformed, *r)
	}
	if len(r.Periods) > maxReportPeriodCount || slices.ContainsFunc(r.Periods, Period.isOutOfRange) || CountTakedownIDs(r.Periods) > MaxTakedownIDCount {
		return fmt.Errorf("%w: the report has %d periods, of which the limit is %d, or one with a field out of range", ErrMalformed, len(r.Periods), maxReportPeriodCount)
	}
	return nil
}

// IsTrading reports whether the member accepts partners for any content.
func (r *Report) IsTrading() bool { return r.TradesPack || r.Stream != 0 || r.GetUpdate().Content != 0 }

// GetUpdate returns Update, or the zero value.
func (r *Report) GetUpdate() UpdateState {
	if r.Update == nil {
		return UpdateState{}
	}
	return *r.Update
}

// AssumedUploadRate, in bytes per second, replaces an upload rate of zero, which a
// member states until it has measured its uplink.
const AssumedUploadRate = 1 << 20
