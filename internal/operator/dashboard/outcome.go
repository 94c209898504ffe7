package dashboard

import "pollen/internal/protocol/wire"

// deadlineOutcome keeps what a pack reached by its deadline, which a later correction does not change.
type deadlineOutcome struct {
	_ struct{} `cbor:",toarray"`
	// Deadline is in Unix seconds, and Content is the last version that was published before it.
	Deadline int64
	Content  wire.ContentID
	// IsFinal is set once a later version exists, whose completions replace those that OnTimeCount counts.
	IsFinal     bool
	OnTimeCount int64
}

// recordOutcomesLocked must run before the first report on a new catalog is applied. job is any of that catalog.
func (d *Dashboard) recordOutcomesLocked(job *Job, now int64) {
	if d.outcomeCatalog == job.Catalog {
		return
	}
	d.outcomeCatalog = job.Catalog
	d.recordOutcomeLocked(*job, now)
	for _, pack := range job.Packs {
		d.recordOutcomeLocked(d.config.GetJob(&pack.Name), now)
	}
}

func (d *Dashboard) recordOutcomeLocked(job Job, now int64) {
	outcome := d.outcomes[job.Pack.Name]
	switch {
	case !job.Published.After(job.Deadline):
		outcome = deadlineOutcome{Deadline: job.Deadline.Unix(), Content: job.Content}
	case outcome.Deadline == job.Deadline.Unix() && !outcome.IsFinal:
		job.Content, outcome.IsFinal = outcome.Content, true
		for member, record := range d.members {
			if !job.Catalog.IsRevoked(member) && job.isInAudience(member) && record.hadPackAtDeadline(&job, max(now, outcome.Deadline+1)) {
				outcome.OnTimeCount++
			}
		}
	}
	d.outcomes[job.Pack.Name] = outcome
}
