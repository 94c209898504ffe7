package catalogsync

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

// maxConfirmationCount limits currency.confirmations. Dropping the oldest only raises the result of FindSequenceBound.
const maxConfirmationCount = 1024

// confirmation states that no server had a catalog above sequence before localTime, which is a Host.LocalTime.
type confirmation struct {
	localTime time.Duration
	sequence  uint64
}

// currency records when a Replica had evidence that it lacked no catalog. The zero value has none.
type currency struct {
	mutex sync.Mutex
	// confirmations is in the order of arrival. Of consecutive ones with one sequence it has the latest.
	confirmations []confirmation
	// answerTimes has, for each server, the Host.LocalTime at which the last exchange that it answered began.
	answerTimes map[Server]time.Duration
	// pollTime is the Host.LocalTime at which waitForPoll last returned.
	pollTime           time.Duration
	pollRequested      wait.Broadcast
	mayHaveLostCatalog atomic.Bool
}

// RecordCurrent states that the log's storage had no catalog above sequence at the Host.LocalTime checkTime.
// The caller has read that storage itself, or has heard from a command that has just read it.
func (r *Replica) RecordCurrent(checkTime time.Duration, sequence uint64) {
	r.currency.mayHaveLostCatalog.Store(false)
	r.addConfirmation(checkTime, sequence)
}

// RecordPossibleLoss states that the server may have started from an old disk. If it is the only one, it is not current until RecordCurrent.
func (r *Replica) RecordPossibleLoss() { r.currency.mayHaveLostCatalog.Store(true) }

// MayHaveLostCatalog reports whether this is the only server, and RecordPossibleLoss has not been followed by RecordCurrent.
func (r *Replica) MayHaveLostCatalog() bool {
	return r.currency.mayHaveLostCatalog.Load() && len(r.listRemoteServers()) == 0
}

// addConfirmation raises sequence to that of Catalogs.
func (r *Replica) addConfirmation(checkTime time.Duration, sequence uint64) {
	c := &r.currency
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := r.Catalogs.Current()
	if current == nil {
		return
	}
	sequence = max(sequence, current.Sequence)
	if last := len(c.confirmations) - 1; last >= 0 && c.confirmations[last].sequence == sequence {
		c.confirmations[last].localTime = max(c.confirmations[last].localTime, checkTime)
		return
	}
	c.confirmations = append(c.confirmations[max(len(c.confirmations)+1-maxConfirmationCount, 0):], confirmation{checkTime, sequence})
}

// recordAnswer notes that server has sent its catalogs in an exchange that began at the Host.LocalTime askTime.
func (r *Replica) recordAnswer(server Server, askTime time.Duration) {
	r.currency.mutex.Lock()
	if r.currency.answerTimes == nil {
		r.currency.answerTimes = map[Server]time.Duration{}
	}
	r.currency.answerTimes[server] = max(r.currency.answerTimes[server], askTime)
	r.currency.mutex.Unlock()
	r.confirmByAnswers()
}

// confirmByAnswers adds a confirmation for the time since which every other server has answered. Without another server that is now.
func (r *Replica) confirmByAnswers() {
	checkTime, servers := r.Host.LocalTime(), r.listRemoteServers()
	r.currency.mutex.Lock()
	hasAllAnswers := !r.MayHaveLostCatalog()
	for _, server := range servers {
		askTime, hasAnswered := r.currency.answerTimes[server]
		checkTime, hasAllAnswers = min(checkTime, askTime), hasAllAnswers && hasAnswered
	}
	r.currency.mutex.Unlock()
	if hasAllAnswers {
		r.addConfirmation(checkTime, 0)
	}
}

// FindSequenceBound returns an upper bound on the sequence of every catalog that any server had at the Host.LocalTime
// localTime. Until there is evidence from then or later, it returns false, and makes PollServers ask once without delay.
func (r *Replica) FindSequenceBound(localTime time.Duration) (sequence uint64, isKnown bool) {
	r.confirmByAnswers()
	c := &r.currency
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pollTime < localTime {
		c.pollRequested.Notify()
	}
	if index := slices.IndexFunc(c.confirmations, func(confirmed confirmation) bool { return confirmed.localTime >= localTime }); index >= 0 {
		return c.confirmations[index].sequence, true
	}
	return 0, false
}

// FindLastCurrentTime returns the latest Host.LocalTime until which no server is known to have had a catalog above sequence.
func (r *Replica) FindLastCurrentTime(sequence uint64) (localTime time.Duration, isKnown bool) {
	r.currency.mutex.Lock()
	defer r.currency.mutex.Unlock()
	for _, confirmed := range r.currency.confirmations {
		if confirmed.sequence <= sequence {
			localTime, isKnown = max(localTime, confirmed.localTime), true
		}
	}
	return localTime, isKnown
}

// waitForPoll returns true after interval or a request of FindSequenceBound, and false once ctx is done.
func (r *Replica) waitForPoll(ctx context.Context, interval time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(interval):
	case <-r.currency.pollRequested.Changed():
	}
	r.currency.mutex.Lock()
	defer r.currency.mutex.Unlock()
	r.currency.pollTime = r.Host.LocalTime()
	return ctx.Err() == nil
}

// ClockCheck compares another server's clock with this one's. Its zero value is no comparison.
type ClockCheck struct {
	// Time is this server's clock at the answer, in Unix seconds.
	Time int64
	// MinOffset is the number of seconds by which the other clock was at least ahead or, if negative, behind.
	MinOffset int64
}

// compareClock takes a status that has arrived within roundTrip of its request. status may be nil.
func (r *Replica) compareClock(status *wire.ServerStatus, roundTrip time.Duration) ClockCheck {
	if status == nil || status.Time == 0 {
		return ClockCheck{}
	}
	now := r.Host.WallTime()
	return ClockCheck{Time: now.Unix(), MinOffset: max(status.Time-now.Unix(), 0) + min(status.Time-now.Add(-roundTrip).Unix(), 0)}
}
