package dashboard

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/operator/forecast"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
)

const (
	// minAbsence is the shortest offline time that is expected to recur daily. A member that
	// has been offline for less may only be restarting.
	minAbsence = time.Hour
	// An estimate draws about totalDrawCount futures, and at most maxDrawCount for each member.
	totalDrawCount = 10_000
	maxDrawCount   = 100
	// maxArrivalFactor limits how many more members each one that has joined stands for.
	maxArrivalFactor = 9
	// The rate of arrivals is measured over the last arrivalWindowShare of the release so far, and at most a day.
	arrivalWindowShare = 0.75
)

// estimator draws the futures of a sample of the incomplete members. What has been observed of a member
// is used as it is. The rest is drawn: a rate from those of the other members, and hours by package presence.
type estimator struct {
	job    *Job
	now    time.Time
	day    presence.Day
	random *rand.Rand
	// weight is the number of members for which one future stands.
	weight float64
	// assumed is a sample of the forecast's audience. It counts while the observed hours agree with it.
	assumed []scenario.Member

	// arrivalCount has those of joinedCount that joined after the publication, and recentCount those within arrivalWindow.
	memberCount, joinedCount, arrivalCount, recentCount int
	arrivalWindow                                       time.Duration
	sample                                              []sampledMember
	hasRates                                            bool
}

// sampledMember has a zero Rate where that is unknown, and no Schedule.
type sampledMember struct {
	forecast.PendingMember
	id    identity.MemberID
	hours presence.Model
	// isPending is false for a member that has finished, or that no rate would make finish.
	isPending, isOnline bool
	// rate is one that a member of the audience has, or zero.
	rate float64
}

func newEstimator(job *Job, memberCount, joinedCount int, now int64, day presence.Day, assumed []scenario.Member) *estimator {
	futureCount := max(min(memberCount, (1+maxArrivalFactor)*joinedCount), 1)
	e := &estimator{
		job: job, memberCount: memberCount, now: time.Unix(now, 0), day: day, random: rand.New(rand.NewPCG(uint64(job.Content), 0)),
		weight: 1 / min(math.Ceil(totalDrawCount/float64(futureCount)), maxDrawCount), assumed: assumed,
	}
	e.weight = max(e.weight, float64(futureCount/totalDrawCount))
	e.arrivalWindow = max(min(time.Duration(arrivalWindowShare*float64(e.now.Sub(job.Published))), day.Length()), time.Second)
	return e
}

func (e *estimator) addMember(id identity.MemberID, record *memberRecord, result assessment) {
	e.joinedCount++
	e.arrivalCount += countIf(record.JoinTime >= e.job.Published.Unix())
	e.recentCount += countIf(record.JoinTime >= max(e.now.Add(-e.arrivalWindow).Unix(), e.job.Published.Unix()))
	if e.weight > 1 && rand.NewPCG(uint64(id), 0).Uint64()%uint64(e.weight) != 0 {
		return
	}
	download := record.describeDownload(e.job, e.now.Unix())
	member := sampledMember{
		PendingMember: forecast.PendingMember{Download: download, Arrival: time.Unix(record.JoinTime, 0), Reachability: record.Reachability},
		id:            id, hours: record.describeHours(e.day, e.now), isOnline: record.isOnline(),
		// What the origin adds to one member's rate, it cannot add to everybody's.
		rate: min(download.Rate, cmp.Or(float64(record.Report.UploadRate), download.Rate)),
	}
	isTrading := record.Report.State == wire.StateDownloading || record.Report.State == wire.StateStarting
	mayReturn := result.status == StatusOffline && isTrading && e.now.Sub(time.Unix(record.LastSeen, 0)) < e.day.Length()
	member.isPending = !record.Report.SkipsFiles && (result.status == StatusDownloading || mayReturn)
	e.sample, e.hasRates = append(e.sample, member), e.hasRates || member.rate > 0
}

// addEstimator adds the members that were added to other, a copy of e from before its first member.
func (e *estimator) addEstimator(other *estimator) {
	e.joinedCount += other.joinedCount
	e.arrivalCount += other.arrivalCount
	e.recentCount += other.recentCount
	e.sample, e.hasRates = append(e.sample, other.sample...), e.hasRates || other.hasRates
}

// drawFutures returns the pending members with their schedules, and those that are yet to join. Equal inputs give equal draws.
func (e *estimator) drawFutures() (futures []forecast.PendingMember) {
	if !e.hasRates || e.job.findBlockingCause() != "" || e.job.Published.IsZero() {
		return nil
	}
	slices.SortFunc(e.sample, func(a, b sampledMember) int { return cmp.Compare(a.id, b.id) })
	rated, swarm := slices.DeleteFunc(slices.Clone(e.sample), func(member sampledMember) bool { return member.rate == 0 }), e.selectSwarm()
	var schedules []completion.Schedule
	for index := range min(len(e.assumed), presence.MaxSwarmSize) {
		schedules = append(schedules, e.assumed[index].BuildSchedule(e.job.Published))
	}
	audience := e.day.CheckAudience(e.now, schedules, swarm)
	drawRated := func() *sampledMember { return &rated[e.random.IntN(len(rated))] }
	for _, member := range e.sample {
		member.hours.Swarm = swarm
		for range countIf(member.isPending) * int(max(math.Round(1/e.weight), 1)) {
			future := member.PendingMember
			future.Rate, future.Schedule = cmp.Or(future.Rate, drawRated().rate), member.hours.DrawSchedule(e.now, member.isOnline, audience, e.random)
			futures = append(futures, future)
		}
	}
	missingBytes := e.job.PackBytes
	for _, earlier := range e.job.listEarlierPacks() {
		if earlier.Group == "" || earlier.Group == e.job.Pack.Group {
			missingBytes += earlier.Bytes
		}
	}
	arrivals := e.drawAssumedArrivals()
	if audience.IsEmpty() || len(arrivals) == 0 {
		arrivals = e.drawSteadyArrivals(&presence.Model{Day: e.day, Swarm: swarm}, audience)
	}
	for _, future := range arrivals {
		similar := drawRated()
		future.Missing, future.Rate, future.Reachability = float64(missingBytes), similar.rate, similar.Reachability
		futures = append(futures, future)
	}
	return futures
}

// countArrivals returns the number of futures for factor more members for each that has joined since the publication.
func (e *estimator) countArrivals(factor float64) int {
	return int(min(float64(e.memberCount-e.joinedCount), min(factor, maxArrivalFactor)*float64(e.arrivalCount)) / e.weight)
}

// drawAssumedArrivals expects as many more members as the assumed audience has for each one that has joined.
func (e *estimator) drawAssumedArrivals() (arrivals []forecast.PendingMember) {
	late := slices.DeleteFunc(slices.Clone(e.assumed), func(member scenario.Member) bool { return member.Arrival <= e.now.Sub(e.job.Published) })
	for index := range e.countArrivals(float64(len(late)) / float64(max(len(e.assumed)-len(late), 1))) {
		member := &late[index%len(late)]
		arrivals = append(arrivals, forecast.PendingMember{Download: completion.Download{Schedule: member.BuildSchedule(e.job.Published)}, Arrival: e.job.Published.Add(member.Arrival)})
	}
	return arrivals
}

// drawSteadyArrivals expects members to continue to join at their recent rate.
func (e *estimator) drawSteadyArrivals(hours *presence.Model, audience presence.Audience) (arrivals []forecast.PendingMember) {
	rate := float64(e.recentCount) / e.arrivalWindow.Seconds()
	for index := range e.countArrivals(rate * e.job.Deadline.Sub(e.now).Seconds() / float64(max(e.arrivalCount, 1))) {
		arrival := e.now.Add(time.Duration((float64(index) + 0.5) * e.weight / rate * float64(time.Second)))
		arrivals = append(arrivals, forecast.PendingMember{Download: completion.Download{Schedule: hours.DrawSchedule(e.now, false, audience, e.random)}, Arrival: arrival})
	}
	return arrivals
}

// selectSwarm takes the members that are too slow to have finished whatever their hours, as a presence.Census does.
func (e *estimator) selectSwarm() presence.Swarm {
	var patterns []presence.Pattern
	for _, member := range e.sample {
		seconds := min(e.now.Sub(member.Arrival), e.now.Sub(e.job.Published)).Seconds()
		if member.isPending && member.Rate > 0 && member.Rate*seconds < float64(e.job.PackBytes) {
			patterns = append(patterns, member.hours.History.Days[0])
		}
	}
	return presence.SelectSwarm(patterns)
}

// listFinishTimes returns the Unix time of each of futures, one for one.
func (e *estimator) listFinishTimes(futures []forecast.PendingMember) (finishTimes []int64) {
	for _, future := range futures {
		finishTimes = append(finishTimes, e.job.estimateFinishTime(future.Download, time.Unix(max(future.Arrival.Unix(), e.now.Unix()), 0)))
	}
	return finishTimes
}

// recordHours extends the member's history to seenTime, before the row of that time is applied.
func (r *memberRecord) recordHours(day presence.Day, seenTime time.Time) {
	if !r.isOnline() && !r.hasLeft || isFinished(describeCurrentPack(&r.Report)) {
		r.Hours.EndObservation()
	}
	r.Hours.RecordUntil(day, seenTime, r.isOnline())
}

func (r *memberRecord) describeHours(day presence.Day, now time.Time) presence.Model {
	current := *r
	current.recordHours(day, now)
	model := presence.Model{Day: day, History: current.Hours, Stated: r.statedSchedule}
	if r.Report.OnlineHours != "" {
		model.StatedTrust = 1
	}
	return model
}
