package uplink

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	megabit      = 125_000 // bytes per second
	millisecond  = time.Millisecond
	partnerCount = 8
)

// linkScenario describes an uplink with an unbounded FIFO queue and eight
// partners, each of which is replaced after about 8 seconds or 200 blocks.
type linkScenario struct {
	rate, laterRate float64 // laterRate applies after a quarter of the run
	roundTrip       time.Duration
	noise           time.Duration // mean scheduling delay of the receivers
	interval        time.Duration // mean pause of the application after each write
	duration        time.Duration
	requiredRate    float64
	// otherQueue is the queue at which another upload, which starts after a quarter of the run, loses a packet.
	otherQueue   time.Duration
	isOtherFirst bool // starts it before the member instead
	// maxQueue, unless zero, is the queue at which the flows wait, as losses would make them.
	maxQueue time.Duration
	// burst is the time that a token-bucket shaper gains while it is idle.
	burst time.Duration
	// The member and its partners all pause for about this long, three times a second.
	pause time.Duration
	// For slowStart the application sends a tenth of rate, and the receivers' CPUs are overloaded.
	slowStart time.Duration
}

// simulatedLink records the second half of a run.
type simulatedLink struct {
	linkScenario
	pacer *Pacer

	mutex             sync.Mutex
	emptyAt           time.Duration
	busy              time.Duration
	delays            []time.Duration
	lastContendedTime time.Duration
}

// transmitBlock returns the queueing delay of a new block.
func (l *simulatedLink) transmitBlock() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.pacer.readClock()
	rate := l.rate
	if now > l.duration/4 {
		rate = cmp.Or(l.laterRate, rate)
	}
	delay, transmission := max(l.emptyAt-now, 0), computeDuration(blockBytes, rate)
	l.emptyAt = max(l.emptyAt, now-l.burst) + transmission
	if l.pacer.IsContended() {
		l.lastContendedTime = now
	}
	if now > l.duration/2 {
		l.busy, l.delays = l.busy+transmission, append(l.delays, delay+transmission)
	}
	return delay
}

func (l *simulatedLink) isQueueFull() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.maxQueue > 0 && l.emptyAt-l.pacer.readClock() > l.maxQueue
}

// computeResumeTime returns the end of the pause that contains instant, or else instant.
func (l *simulatedLink) computeResumeTime(instant time.Duration) time.Duration {
	const cycle = time.Second / 3
	random := rand.New(rand.NewPCG(uint64(instant/cycle), 0))
	length := time.Duration((0.5 + random.Float64()) * float64(l.pause))
	start := instant.Truncate(cycle) + time.Duration(random.Float64()*float64(cycle-length))
	if instant >= start && instant < start+length {
		return start + length + (instant-start)/1000 // Simultaneous events would run in a random order.
	}
	return instant
}

func (l *simulatedLink) waitUntilResumed() {
	now := l.pacer.readClock()
	time.Sleep(l.computeResumeTime(now) - now)
}

// runFlow keeps up to 32 blocks unanswered, like a pair with two pieces in flight.
func (l *simulatedLink) runFlow(ctx context.Context, random *rand.Rand) {
	sender, receiver := l.pacer.NewFlow(true), NewPacer().NewFlow(true)
	window := make(chan struct{}, 32)
	// Simultaneous events would run in an order that differs between runs.
	separateEvents := func() { time.Sleep(time.Duration(random.IntN(20_000))) }
	var arrival time.Duration
	blockCount := max(200, int(cmp.Or(l.laterRate, l.rate)/blockBytes))
	for index := range blockCount/2 + random.IntN(blockCount) {
		for len(window) > min(index/4, cap(window)-1) || l.isQueueFull() {
			time.Sleep(l.duration / 20_000)
		}
		l.waitUntilResumed()
		separateEvents()
		record, _ := sender.Wait(blockBytes, Pack, ctx.Done())
		if ctx.Err() != nil {
			return
		}
		separateEvents()
		window <- struct{}{}
		var feedback [FeedbackBytes]byte
		sender.WriteFeedback(&feedback, record)
		now := l.pacer.readClock()
		noise, interval := l.noise, l.interval
		if now < l.slowStart {
			noise, interval = 150*millisecond, computeDuration(partnerCount*blockBytes, l.rate/10)
		}
		arrival = max(arrival+1, l.computeResumeTime(now+l.transmitBlock()+l.roundTrip/2+time.Duration(random.ExpFloat64()*float64(noise))))
		time.AfterFunc(arrival-now, func() {
			receiver.ReadFeedback(&feedback)
			receiver.WriteFeedback(&feedback, SendRecord{})
			time.Sleep(l.roundTrip/2 + minTargetDelay)
			l.waitUntilResumed()
			sender.ReadFeedback(&feedback)
			<-window
		})
		time.Sleep(time.Duration(random.ExpFloat64() * float64(interval)))
	}
}

// runOtherUpload keeps the queue between 70% and 100% of otherQueue, in cycles like those of CUBIC.
func (l *simulatedLink) runOtherUpload(ctx context.Context) {
	const cycle, burstDuration = 10 * time.Second, 10 * time.Millisecond
	if !l.isOtherFirst {
		time.Sleep(l.duration / 4)
	}
	for ; ctx.Err() == nil; time.Sleep(burstDuration) {
		l.mutex.Lock()
		now := l.pacer.readClock()
		l.emptyAt = max(l.emptyAt, now+time.Duration(float64(l.otherQueue)*(0.7+0.3*float64(now%cycle)/float64(cycle))))
		l.mutex.Unlock()
	}
}

func simulateLink(scenario linkScenario) *simulatedLink {
	link := &simulatedLink{linkScenario: scenario, pacer: NewPacer()}
	ctx, cancel := context.WithTimeout(context.Background(), scenario.duration)
	defer cancel()
	var partners sync.WaitGroup
	link.pacer.SetRequiredRate(scenario.requiredRate)
	if scenario.otherQueue > 0 {
		partners.Go(func() { link.runOtherUpload(ctx) })
	}
	for seed := range uint64(partnerCount) {
		partners.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil; {
				link.runFlow(ctx, random)
			}
		})
	}
	partners.Wait()
	time.Sleep(time.Hour) // Feedback is still on its way.
	slices.Sort(link.delays)
	return link
}

func TestUtilizationAndDelayInVirtualTime(t *testing.T) {
	for name, test := range map[string]struct {
		linkScenario
		minUtilization float64
		maxDelay       time.Duration // at the 95th percentile
	}{
		"5 Mbit":           {linkScenario{rate: 5 * megabit, duration: 2 * time.Minute}, 0.98, 100 * millisecond},
		"5 Mbit, far":      {linkScenario{rate: 5 * megabit, roundTrip: 300 * millisecond, duration: 2 * time.Minute}, 0.98, 100 * millisecond},
		"200 Mbit":         {linkScenario{rate: 200 * megabit, roundTrip: 20 * millisecond, duration: 5 * time.Second}, 0.98, 100 * millisecond},
		"0.1 Mbit":         {linkScenario{rate: megabit / 10, duration: 20 * time.Minute}, 0.98, 4 * time.Second},
		"capacity falls":   {linkScenario{rate: 20 * megabit, laterRate: 5 * megabit, duration: time.Minute}, 0.98, 100 * millisecond},
		"capacity rises":   {linkScenario{rate: 2 * megabit, laterRate: 20 * megabit, duration: time.Minute}, 0.98, 100 * millisecond},
		"noisy":            {linkScenario{rate: 5 * megabit, noise: 80 * millisecond, duration: 2 * time.Minute}, 0.96, 500 * millisecond},
		"noisy, fast":      {linkScenario{rate: 50 * megabit, noise: 30 * millisecond, duration: 20 * time.Second}, 0.96, 300 * millisecond},
		"noisy, half idle": {linkScenario{rate: 5 * megabit, noise: 80 * millisecond, interval: 420 * millisecond, duration: 4 * time.Minute}, 0.47, 300 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := simulateLink(test.linkScenario)
				utilization, delay := 2*link.busy.Seconds()/test.duration.Seconds(), link.delays[len(link.delays)*95/100]
				rateRatio := link.pacer.Rate() / cmp.Or(link.laterRate, link.rate)
				t.Logf("utilization %.3f, delay p95 %v, measured rate %.2f of the capacity", utilization, delay.Round(millisecond), rateRatio)
				if utilization < test.minUtilization || delay > test.maxDelay {
					t.Errorf("expected a utilization of at least %v and a delay of at most %v", test.minUtilization, test.maxDelay)
				}
				if test.interval == 0 && (rateRatio < 0.8 || rateRatio > 1.2) {
					t.Error("expected Rate within 20% of the capacity")
				}
			})
		})
	}
}
