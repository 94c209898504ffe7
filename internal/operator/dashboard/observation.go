package dashboard

import (
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

// maxRebootDuration is the longest outage across which the reversal of a clock step is recognized.
const maxRebootDuration = 15 * time.Minute

// observationTime is a reading of the server's clock that follows later steps of that clock.
type observationTime struct {
	_ struct{} `cbor:",toarray"`
	// Milli and BootMilli, the wall time less the uptime, are in Unix milliseconds.
	Milli, BootMilli int64
	BootID           string
	// OriginalMilli is Milli before any step, and ConversionMilli is the clock's reading at the last convertTo.
	OriginalMilli, ConversionMilli int64
}

func (d *Dashboard) readObservationTime() observationTime {
	uptime, now := d.config.GetUptime(), d.config.Now() // In this order, a delay between the calls predates nothing.
	milli := now.UnixMilli()
	return observationTime{Milli: milli, BootMilli: now.Add(-uptime).UnixMilli(), BootID: d.config.BootID, OriginalMilli: milli, ConversionMilli: milli}
}

// convertTo returns t by the clock of now. After a reboot, only isStepReverted or a time in the future shows a step.
func (t observationTime) convertTo(now observationTime) observationTime {
	switch {
	case t.BootID == now.BootID:
		t.Milli, t.BootMilli = t.Milli+now.BootMilli-t.BootMilli, now.BootMilli
	case t.isStepReverted(now):
		t.Milli = t.OriginalMilli
	}
	if t.Milli > now.Milli {
		t.Milli, t.BootMilli, t.BootID = now.Milli, now.BootMilli, now.BootID
	}
	t.ConversionMilli = now.Milli
	return t
}

// isStepReverted reports whether the clock was still before OriginalMilli at the last conversion,
// and has since advanced by its backward step plus at most maxRebootDuration.
func (t observationTime) isStepReverted(now observationTime) bool {
	outageMilli := now.Milli - t.ConversionMilli - (t.OriginalMilli - t.Milli)
	return t.ConversionMilli < t.OriginalMilli && outageMilli >= 0 && outageMilli <= maxRebootDuration.Milliseconds()
}

type observedVersion struct {
	_       struct{} `cbor:",toarray"`
	Content wire.ContentID
	Time    observationTime
}

// observations has when this server first saw each change that by its signer's clock followed a deadline or a takedown.
// If that was earlier, the signer's clock was ahead. The times are compared at each use, so a clock that is briefly slow leaves no trace.
type observations struct {
	// Versions has current versions, by the key of the pack.
	Versions map[uint32]observedVersion `cbor:"1,keyasint,omitempty"`
	// Takedowns has those with OmitsLaterFiles, by ID.
	Takedowns map[uint32]observationTime `cbor:"2,keyasint,omitempty"`
}

func newObservations() observations {
	return observations{map[uint32]observedVersion{}, map[uint32]observationTime{}}
}

func (o observations) convertTimes(now observationTime) {
	for key, version := range o.Versions {
		version.Time = version.Time.convertTo(now)
		o.Versions[key] = version
	}
	for id, observed := range o.Takedowns {
		o.Takedowns[id] = observed.convertTo(now)
	}
}

func (o observations) recordVersion(job *Job, now observationTime) {
	if !job.Published.After(job.Deadline) {
		delete(o.Versions, job.Pack.Key)
	} else if o.Versions[job.Pack.Key].Content != job.Content {
		o.Versions[job.Pack.Key] = observedVersion{Content: job.Content, Time: now}
	}
}

func (o observations) recordTakedowns(takedowns []catalog.Takedown, now observationTime) {
	for _, takedown := range takedowns {
		if _, exists := o.Takedowns[takedown.ID]; !takedown.OmitsLaterFiles {
			delete(o.Takedowns, takedown.ID)
		} else if !exists {
			o.Takedowns[takedown.ID] = now
		}
	}
}

// findPostdatedContent returns the recorded version of the job's pack if it was seen before the deadline, or else 0.
func (o observations) findPostdatedContent(job *Job) wire.ContentID {
	if version := o.Versions[job.Pack.Key]; version.Time.Milli < job.Deadline.UnixMilli() {
		return version.Content
	}
	return 0
}

// mayLackFiles reports whether takedown has MayLackFiles, or omits files that were seen before its time.
func (o observations) mayLackFiles(takedown catalog.Takedown) bool {
	observed, exists := o.Takedowns[takedown.ID]
	return takedown.MayLackFiles || exists && !takedown.IsDue(time.UnixMilli(observed.Milli))
}
