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

// requestUpload has m send what its demand requires.
func (o *origin) requestUpload(m *member) {
	session := &m.client.sessions[o.index]
	dueBytes := o.superSeeder.ComputeUploadDue(toTime(o.now), m.plan.ID()) - session.uploadingBytes
	if dueBytes <= 0 || m.behavior.uploadsNothing {
		return
	}
	o.controlBytes += acknowledgementBytes
	session.uploadingBytes += dueBytes
	session.unsentBytes += dueBytes
	o.sendUploads(m, o.now+o.computeUploadDelay(m))
}

func (o *origin) computeUploadDelay(m *member) time.Duration {
	return o.swarm.plan.ServerDelay() + m.plan.Delay + queueingDelay
}

// sendUploads gives the upload of m the part of the uplink that swaps have left in this step, from start on.
func (o *origin) sendUploads(m *member, start time.Duration) {
	s, session := o.swarm, &m.client.sessions[o.index]
	if session.unsentBytes == 0 {
		return
	}
	delay, end := o.computeUploadDelay(m), max(m.client.uploadingUntil, start)
	rate := min(m.capacity-m.stepBytes/s.step.Seconds(), wire.MaxUploadConnections*lossWindowBytes/math.Sqrt(m.loss)/(2*delay).Seconds())
	for stepEnd := s.now + s.step; end < stepEnd; {
		byteCount := min(session.unsentBytes, int64(s.pieceSize), int64(rate*(stepEnd-end).Seconds()))
		if byteCount <= 0 {
			break
		}
		session.unsentBytes -= byteCount
		m.client.stepUploadBytes += float64(byteCount)
		end += toDuration(float64(byteCount)/rate) + 1
		index := sort.Search(len(o.uploads), func(index int) bool { return o.uploads[index].arrival > end+delay })
		o.uploads = slices.Insert(o.uploads, index, upload{m, byteCount, end + delay, session.serial})
	}
	m.client.uploadingUntil = end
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
