package catalogsync

import (
	"context"
	"slices"
	"sync"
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
	// confirmations has the latest one of each sequence, in ascending order.
	confirmations []confirmation
	// answerTimes has, for each server, the Host.LocalTime at which the last exchange that it answered began.
	answerTimes map[Server]time.Duration
	// pollTime is the Host.LocalTime at which waitForPoll last returned.
	pollTime      time.Duration
	pollRequested wait.Broadcast
}

// RecordCurrent states that Catalogs now has every catalog that the log's storage had at the Host.LocalTime checkTime.
// The caller has read that storage itself, or has the head of a writer that has just read it.
func (r *Replica) RecordCurrent(checkTime time.Duration) {
	c := &r.currency
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := r.Catalogs.Current()
	if current == nil {
		return
	}
	if last := len(c.confirmations) - 1; last >= 0 && c.confirmations[last].sequence == current.Sequence {
		c.confirmations[last].localTime = max(c.confirmations[last].localTime, checkTime)
		return
	}
	c.confirmations = append(c.confirmations[max(len(c.confirmations)+1-maxConfirmationCount, 0):], confirmation{checkTime, current.Sequence})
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

// confirmByAnswers calls RecordCurrent with the time since which every other server has answered. Without another server that is now.
func (r *Replica) confirmByAnswers() {
	checkTime, servers := r.Host.LocalTime(), r.listRemoteServers()
	r.currency.mutex.Lock()
	hasAllAnswers := true
	for _, server := range servers {
		askTime, hasAnswered := r.currency.answerTimes[server]
		checkTime, hasAllAnswers = min(checkTime, askTime), hasAllAnswers && hasAnswered
	}
	r.currency.mutex.Unlock()
	if hasAllAnswers {
		r.RecordCurrent(checkTime)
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
