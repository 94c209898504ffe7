package dashboard

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"pollen/internal/operator/forecast"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/scenario"
)

const (
	// minAbsence is the shortest offline time that is expected to recur daily. A member that
	// has been offline for less may only be restarting.
	minAbsence = time.Hour
	// An estimate draws about totalDrawCount futures, and 1 to maxDrawCount for each member.
	totalDrawCount = 20_000
	maxDrawCount   = 100
	// minArrivedPercent limits how many more members each one that has joined stands for.
	minArrivedPercent = 10
	// maxDrawAttempts limits the search for a household that fits what was observed.
	maxDrawAttempts = 32
)

// loadHouseholds returns a sample of the forecast's default audience, in order of arrival.
var loadHouseholds = sync.OnceValue(func() []scenario.Member {
	households := forecast.LoadHouseholds().Expand().Members
	slices.SortStableFunc(households, func(a, b scenario.Member) int { return cmp.Compare(a.Arrival, b.Arrival) })
	return households
})

// estimator draws finish times for the incomplete members. What has been observed of a member is
// used as it is. The rest is drawn: a rate from those of the other members, and an arrival and
// offline hours from the household audience.
type estimator struct {
	job    *Job
	now    time.Time
	random *rand.Rand
	// drawCount is the number of futures drawn for each member.
	drawCount int

	// arrivalCount has those of joinedCount that joined after the publication.
	memberCount, joinedCount, arrivalCount int
	rates                                  []float64 // bytes per second
	pending                                []pendingMember
}

// pendingMember is an incomplete member that is downloading or offline.
type pendingMember struct {
	id       identity.MemberID
	download completion.Download // with a zero Rate or an empty Schedule where unknown
	// It was online from firstSeen to lastSeen.
	firstSeen, lastSeen time.Time
}

func newEstimator(job *Job, memberCount int, now int64) *estimator {
	return &estimator{
		job: job, memberCount: memberCount, now: time.Unix(now, 0), random: rand.New(rand.NewPCG(uint64(job.Content), 0)),
		drawCount: min(max(totalDrawCount/max(memberCount, 1), 1), maxDrawCount),
	}
}

func (e *estimator) addMember(id identity.MemberID, record *memberRecord, result assessment) {
	e.joinedCount++
	e.arrivalCount += countIf(record.JoinTime >= e.job.Published.Unix())
	download := record.describeDownload(e.job, e.now.Unix())
	if download.Rate > 0 {
		// What the origin adds to one member's rate, it cannot add to everybody's.
		e.rates = append(e.rates, min(download.Rate, cmp.Or(float64(record.Report.UploadRate), download.Rate)))
	}
	member := pendingMember{id, download, time.Unix(cmp.Or(record.firstSeen, record.LastSeen)-1, 0), e.now}
	if result.status == StatusOffline {
		member.lastSeen = time.Unix(min(record.LastSeen, e.now.Unix()-1), 0)
	}
	isTrading := record.Report.State == wire.StateDownloading || record.Report.State == wire.StateStarting
	if !record.Report.SkipsFiles && (result.status == StatusDownloading || result.status == StatusOffline && isTrading) {
		e.pending = append(e.pending, member)
	}
}

// drawFinishTimes returns up to drawCount Unix times for each member. Equal inputs give equal draws.
func (e *estimator) drawFinishTimes() (finishTimes []int64) {
	if len(e.rates) == 0 || e.job.findBlockingCause() != "" || e.job.Published.IsZero() {
		return nil
	}
	slices.Sort(e.rates)
	slices.SortFunc(e.pending, func(a, b pendingMember) int { return cmp.Compare(a.id, b.id) })
	for _, member := range e.pending {
		for range e.drawCount {
			if schedule, ok := e.drawSchedule(member); ok {
				download := completion.Download{Missing: member.download.Missing, Rate: cmp.Or(member.download.Rate, e.drawRate()), Schedule: schedule}
				finishTimes = append(finishTimes, e.job.estimateFinishTime(download, e.now))
			}
		}
	}
	return append(finishTimes, e.drawLateArrivals()...)
}

func (e *estimator) drawRate() float64 { return e.rates[e.random.IntN(len(e.rates))] }

// drawSchedule returns false for an offline member that no known habit would bring back.
func (e *estimator) drawSchedule(member pendingMember) (_ completion.Schedule, ok bool) {
	offlineTime, households := e.now.Sub(member.lastSeen), loadHouseholds()
	observed := member.download.Schedule
	if len(observed) > 0 && observed.ComputeOnlineTime(member.lastSeen, e.now) < minAbsence {
		return observed, true
	}
	for range maxDrawAttempts {
		schedule := households[e.random.IntN(len(households))].BuildSchedule(e.job.Published)
		if offlineTime == 0 && schedule.ComputeOnlineTime(member.firstSeen, e.now) >= e.now.Sub(member.firstSeen) {
			return schedule, true
		}
		for _, absence := range slices.Backward(schedule) {
			if offlineTime > 0 && offlineTime < absence.Duration {
				absence.Start = member.lastSeen
				return completion.Schedule{absence}, true
			}
		}
	}
	return nil, offlineTime == 0
}

// drawLateArrivals expects as many more members as the household audience has for each one that
// has joined since the publication, and at most those that are invited.
func (e *estimator) drawLateArrivals() (finishTimes []int64) {
	households, elapsed := loadHouseholds(), e.now.Sub(e.job.Published)
	arrivedCount := sort.Search(len(households), func(index int) bool { return households[index].Arrival > elapsed })
	late := households[arrivedCount:]
	ratio := float64(len(late)) / float64(max(arrivedCount, len(households)*minArrivedPercent/100))
	expectedCount := min(float64(e.memberCount-e.joinedCount), float64(e.arrivalCount)*ratio)
	missingBytes := e.job.PackBytes
	for _, earlier := range e.job.listEarlierPacks() {
		if earlier.Group == "" || earlier.Group == e.job.Pack.Group {
			missingBytes += earlier.Bytes
		}
	}
	for range int(expectedCount * float64(e.drawCount)) {
		household := &late[e.random.IntN(len(late))]
		download := completion.Download{Missing: float64(missingBytes), Rate: e.drawRate(), Schedule: household.BuildSchedule(e.job.Published)}
		finishTimes = append(finishTimes, e.job.estimateFinishTime(download, e.job.Published.Add(household.Arrival)))
	}
	return finishTimes
}
