package match

import "time"

// The intervals of control traffic. Every message to a coordinator costs paid
// egress, if only its TCP acknowledgement, so they grow with the time that the
// member has been running: a 20-second job reacts in fractions of a second and
// a 36-hour job sends about one message a minute.

// CandidateBatchSize is the number of candidates in one introduction.
const CandidateBatchSize = 8

// MaximumControlInterval is the upper limit of the intervals that grow with the uptime.
const MaximumControlInterval = time.Minute

// IdleReportInterval keeps the NAT mapping of a member that does not trade.
const IdleReportInterval = 4 * time.Minute

// ComputeIntroductionInterval returns the sustained interval between a member's
// requests for candidates. shortAnswerCount is the number of consecutive answers
// with fewer candidates than requested: the swarm then has nobody else to offer,
// and a newcomer dials the member by itself.
func ComputeIntroductionInterval(uptime time.Duration, shortAnswerCount int) time.Duration {
	interval := max(uptime/128, 250*time.Millisecond)
	backoff := min(interval<<min(shortAnswerCount, 8), ComputeCandidateLifetime(uptime))
	return min(max(interval, backoff), MaximumControlInterval)
}

// ComputeCandidateLifetime returns how long a prefetched candidate stays usable.
func ComputeCandidateLifetime(uptime time.Duration) time.Duration {
	return min(max(uptime/16, time.Second), MaximumControlInterval)
}

// ComputeReportInterval returns the interval between a member's progress reports. minInterval is the result of ComputeMinReportInterval.
func ComputeReportInterval(uptime, minInterval time.Duration) time.Duration {
	return min(max(uptime/8, 2*time.Second, minInterval), MaximumControlInterval)
}

// ComputeMinReportInterval returns the interval at which the reports of memberCount members take a twentieth of budgetRate
// bytes per second. Members that register together, as at a release or after a failover, would otherwise all report every 2 s.
func ComputeMinReportInterval(memberCount int, budgetRate float64) time.Duration {
	const reportBytes, budgetShare = 160, 0.05 // The bytes are those of the acknowledgement and of the copy for a dashboard.
	if budgetRate <= 0 {
		return 0
	}
	seconds := float64(memberCount) * reportBytes / (budgetShare * budgetRate)
	return time.Duration(min(seconds, MaximumControlInterval.Seconds()) * float64(time.Second))
}

// ComputeIntroductionFloor returns the least sustained interval between the requests for candidates of an audience that
// barters. Its members replace partners often until the first copy has spread, and find most of them through gossip.
func ComputeIntroductionFloor(memberCount int, budgetRate float64) time.Duration {
	const introductionBytes, budgetShare = 300, 0.05
	return time.Duration(float64(memberCount) * introductionBytes / (budgetShare * budgetRate) * float64(time.Second))
}
