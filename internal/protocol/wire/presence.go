package wire

import (
	"time"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/presence"
)

// The messages about members' hours, and those with which coordinators share their recipients.
const (
	typeSwarmHours Type = 227 + iota
	typeSharedRecipients
	typeRelayedIntroductions
)

// The states of a run of slots in SwarmHours.
const (
	slotUnknown = iota
	slotOnline
	slotOffline
	slotStateCount
)

func init() { register[SwarmHours](8 + presence.MaxSwarmSize*presence.SlotCount) }

// SwarmHours is a coordinator's sample of when its members are online.
type SwarmHours struct{ Swarm presence.Swarm }

// Type implements Message.
func (*SwarmHours) Type() Type { return typeSwarmHours }

// appendPayload encodes each pattern as runs of equal slots, in about five bytes.
func (m *SwarmHours) appendPayload(buffer []byte) []byte {
	buffer = AppendUvarints(buffer, uint64(len(m.Swarm)))
	for _, pattern := range m.Swarm {
		getState := func(slot int64) uint64 {
			return selectFlag(pattern.Online.Has(slot), slotOnline) | selectFlag(pattern.Offline.Has(slot), slotOffline)
		}
		for first, end := int64(0), int64(1); end <= presence.SlotCount; end++ {
			if end == presence.SlotCount || getState(end) != getState(first) {
				buffer, first = AppendUvarints(buffer, uint64(end-first-1)*slotStateCount+getState(first)), end
			}
		}
	}
	return buffer
}

func (m *SwarmHours) parsePayload(payload *Cursor) {
	*m = SwarmHours{}
	for range payload.ReadUvarint(uint64(min(presence.MaxSwarmSize, payload.Len()))) {
		var pattern presence.Pattern
		for slot := int64(0); slot < presence.SlotCount; {
			run := payload.ReadUvarint(uint64(presence.SlotCount-slot)*slotStateCount - 1)
			for range run/slotStateCount + 1 {
				if state := run % slotStateCount; state != slotUnknown {
					pattern.SetSlot(slot, state == slotOnline)
				}
				slot++
			}
		}
		m.Swarm = append(m.Swarm, pattern)
	}
}

// BuildStatedSchedule returns the absences of OnlineHours from now on, or false unless the report states valid hours.
func (r *Report) BuildStatedSchedule(now time.Time) (completion.Schedule, bool) {
	var hours completion.Hours
	if r.OnlineHours == "" || hours.Set(r.OnlineHours) != nil {
		return nil, false
	}
	return hours.BuildSchedule(now.In(time.FixedZone("", int(r.UTCOffsetMinutes)*60))), true
}

// EstimateRemainingTime returns the online time in which swaps would complete a pack of packSize, or zero if that is unknown.
func (r *Report) EstimateRemainingTime(packSize int64) time.Duration {
	const maxSeconds = 1e8
	if r.SwapRate == 0 || r.SkipsFiles {
		return 0
	}
	missingBytes := float64(packSize) * float64(FullProgress-r.Progress) / FullProgress
	return time.Duration(min(missingBytes/float64(r.SwapRate), maxSeconds) * float64(time.Second))
}
