package keyrelease

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// clockTolerance covers the resolution of another server's stated time, and the delay until it is recorded.
const clockTolerance = 3 * time.Second

// Witnesses decides from the other servers whether a key that is due by this one's clock may be released.
// Only RecordClock and KeepServers are safe for concurrent use.
type Witnesses struct {
	// AskServers takes the catalogs of every other server, passes their clocks to RecordClock, and reports whether all have answered.
	AskServers func() bool
	// ReadBucket takes the entries of the bucket that this server follows, and reports false if it cannot. It may be nil.
	ReadBucket func() bool
	// IsCurrentSince reports whether other evidence shows that this server has every catalog that was signed before localTime.
	IsCurrentSince func(localTime time.Duration) bool

	ownMachine    string
	readLocalTime func() time.Duration
	mutex         sync.Mutex
	clocks        map[string]clockReading // by server
}

// clockReading is the last known clock of a server. It stays valid if that falls silent, or if this server's clock is set.
type clockReading struct {
	machine string
	// bootTime is that server's clock when the local time was zero.
	bootTime time.Time
}

// holdWait is the wait of one due key for evidence that it is not held. Its zero value has not begun.
type holdWait struct {
	start                        time.Duration // a local time
	hasBegun, hasEnded           bool
	hasAllAnswers, hasReadBucket bool
}

// NewWitnesses takes the host name of this server, and a clock that cannot be set. The caller sets the exported fields.
func NewWitnesses(ownMachine string, readLocalTime func() time.Duration) *Witnesses {
	return &Witnesses{ownMachine: ownMachine, readLocalTime: readLocalTime, clocks: map[string]clockReading{}}
}

// RecordClock states that the clock of server, which runs on the host called machine, now shows unixTime.
func (w *Witnesses) RecordClock(server, machine string, unixTime int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.clocks[server] = clockReading{machine, time.Unix(unixTime, 0).Add(-w.readLocalTime())}
}

// KeepServers forgets the clock of every server that servers lacks.
func (w *Witnesses) KeepServers(servers []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.clocks, func(server string, _ clockReading) bool { return !slices.Contains(servers, server) })
}

// checkClocks returns an error unless more machines, this one included, have reached releaseTime than have not.
// One that is within clockTolerance of wallTime, which is this one's, counts as having reached it.
func (w *Witnesses) checkClocks(releaseTime, wallTime time.Time) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	reached, behind := map[string]bool{w.ownMachine: true}, map[string]bool{}
	var slowServers []string
	for server, clock := range w.clocks {
		if now := clock.bootTime.Add(w.readLocalTime()); now.Before(releaseTime) && now.Add(clockTolerance).Before(wallTime) {
			behind[clock.machine], slowServers = true, append(slowServers, server)
		} else {
			reached[clock.machine] = true
		}
	}
	if len(reached) > len(behind) {
		return nil
	}
	return fmt.Errorf(`is due by this server's clock, but not by that of %s; set the clocks, or end it with "pollen release"`, slices.Min(slowServers))
}

// checkRelease returns an error, whose subject is the embargo, while its key must be withheld. It advances wait.
// askServers and readBucket stand for the fields with those names.
//
// The wait begins when the clocks agree. It ends with evidence from then on, or else with one more attempt after Delay.
func (w *Witnesses) checkRelease(releaseTime, wallTime time.Time, wait *holdWait, askServers, readBucket func() bool) error {
	if now := w.readLocalTime(); w.checkClocks(releaseTime, wallTime) == nil && !wait.hasEnded {
		if !wait.hasBegun {
			*wait = holdWait{start: now, hasBegun: true, hasAllAnswers: askServers()}
		} else if wait.hasEnded = now-wait.start >= Delay; wait.hasEnded && !wait.hasAllAnswers {
			askServers()
		}
		wait.hasReadBucket = wait.hasReadBucket || w.ReadBucket == nil || readBucket()
	}
	switch err := w.checkClocks(releaseTime, wallTime); {
	case err != nil:
		*wait = holdWait{}
		return err
	case wait.hasEnded || wait.hasReadBucket && (wait.hasAllAnswers || w.IsCurrentSince(wait.start)):
		return nil
	}
	return fmt.Errorf("waits up to %v for another server or a bucket that does not answer, because that may have a hold", Delay)
}
