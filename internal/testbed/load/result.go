package load

import (
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/protocol/identity"
)

// Latency summarizes a distribution, in milliseconds.
type Latency struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

// Result is what the emulated members measured.
type Result struct {
	MemberCount int `json:"members"`
	// ServedCount counts the members that received candidates, or a verified first piece.
	ServedCount         int `json:"served_members"`
	PeakConnectionCount int `json:"peak_connections"`
	// Handshake runs from the start of a dial to the end of the client's TLS handshake.
	Handshake Latency `json:"handshake"`
	// Answer runs from a request to its candidates, or to the verified first piece.
	Answer Latency `json:"answer"`
	// Failover runs from the end of a registration to the next. LossCount also counts the ends without one.
	Failover  Latency `json:"failover"`
	LossCount int     `json:"loss_count"`
	// FailureCount counts failed dials and sessions that the server ended.
	FailureCount int    `json:"failure_count"`
	LastFailure  string `json:"last_failure,omitempty"`
}

type recorder struct {
	mutex           sync.Mutex
	result          Result
	connectionCount int
	handshakes      []time.Duration
	answers         []time.Duration
	failovers       []time.Duration
	served          []identity.MemberID
}

func (r *recorder) addConnection(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connectionCount++
	r.result.PeakConnectionCount = max(r.result.PeakConnectionCount, r.connectionCount)
	r.handshakes = append(r.handshakes, latency)
}

func (r *recorder) removeConnection() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connectionCount--
}

func (r *recorder) addAnswer(member identity.MemberID, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.answers, r.served = append(r.answers, latency), append(r.served, member)
}

func (r *recorder) addLoss() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.LossCount++
}

func (r *recorder) addFailover(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failovers = append(r.failovers, latency)
}

func (r *recorder) addFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.FailureCount++
	r.result.LastFailure = err.Error()
}

// buildResult must follow every other call.
func (r *recorder) buildResult(memberCount int) Result {
	slices.Sort(r.served)
	r.result.MemberCount, r.result.ServedCount = memberCount, len(slices.Compact(r.served))
	r.result.Handshake, r.result.Answer = summarizeLatency(r.handshakes), summarizeLatency(r.answers)
	r.result.Failover = summarizeLatency(r.failovers)
	return r.result
}

func summarizeLatency(samples []time.Duration) Latency {
	if len(samples) == 0 {
		return Latency{}
	}
	milliseconds := make([]float64, len(samples))
	for index, sample := range samples {
		milliseconds[index] = float64(sample.Microseconds()) / 1000
	}
	getPercentile := func(rank int) float64 { return float64(statistics.Percentile(milliseconds, rank)) }
	return Latency{len(samples), getPercentile(50), getPercentile(99), getPercentile(100)}
}
