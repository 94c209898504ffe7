package sim

import (
	"math"
	"slices"
	"sort"
	"time"

	"pollen/internal/protocol/wire"
)

// uploadAcknowledgementShare is the origin's egress for each byte that it receives.
const uploadAcknowledgementShare = 0.023

// upload is up to one piece's worth of the bytes that match an origin's pieces.
type upload struct {
	member    *member
	byteCount int64
	arrival   time.Duration
	serial    int // of the session
}

// requestUpload has m send what its demand requires. In the current step that gets the part of the
// uplink which swaps have left, and in later ones it goes first.
func (o *origin) requestUpload(m *member) {
	s, session := o.swarm, &m.client.sessions[o.index]
	dueBytes := o.superSeeder.ComputeUploadDue(toTime(o.now), m.plan.ID()) - session.uploadingBytes
	if dueBytes <= 0 || m.behavior.uploadsNothing {
		return
	}
	o.controlBytes += acknowledgementBytes
	session.uploadingBytes += dueBytes
	delay := s.plan.ServerDelay() + m.plan.Delay + queueingDelay
	end, stepEnd := max(m.client.uploadingUntil, o.now+delay), s.now+s.step
	rate := min(m.capacity, wire.MaxUploadConnections*lossWindowBytes/math.Sqrt(m.loss)/(2*delay).Seconds())
	spareRate := min(max(m.capacity-m.stepBytes/s.step.Seconds(), 0), rate)
	for ; dueBytes > 0; dueBytes -= int64(s.pieceSize) {
		byteCount := min(float64(dueBytes), s.pieceSize)
		if spareBytes := spareRate * max(stepEnd-end, 0).Seconds(); byteCount <= spareBytes {
			end += toDuration(byteCount / spareRate)
		} else {
			end = max(end, stepEnd) + toDuration((byteCount-spareBytes)/rate)
		}
		index := sort.Search(len(o.uploads), func(index int) bool { return o.uploads[index].arrival > end+delay })
		o.uploads = slices.Insert(o.uploads, index, upload{m, int64(byteCount), end + delay, session.serial})
	}
	m.client.uploadingUntil = end
}

// computeOriginUploadShare returns the part of this step in which the uplink of m carries uploads to an origin.
func (s *swarm) computeOriginUploadShare(m *member) float64 {
	return min(max(m.client.uploadingUntil-s.now, 0).Seconds()/s.step.Seconds(), 1)
}

func (o *origin) settleUploads() {
	for ; len(o.uploads) > 0 && o.uploads[0].arrival <= o.now; o.uploads = o.uploads[1:] {
		arrived, m := o.uploads[0], o.uploads[0].member
		if m.isRunning && m.client.sessions[o.index].serial == arrived.serial {
			m.client.sessions[o.index].uploadingBytes -= arrived.byteCount
			o.controlBytes += int(uploadAcknowledgementShare * float64(arrived.byteCount))
			o.superSeeder.RecordUpload(m.plan.ID(), int(arrived.byteCount))
		}
	}
}
