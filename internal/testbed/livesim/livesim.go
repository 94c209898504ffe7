// Package livesim simulates a live stream with the product's own policy and swap
// code: policy.Picker, policy.Seeder and swap.Session.
//
// Time advances in ticks of one trading round. Viewers know of each other only
// through messages, which keep their order on a connection and take the sender's
// upload queue and delay, rounded up to a tick. A crashed viewer closes nothing, so
// its partners time out. NAT only decides which pairs can connect. Packet loss and
// download limits are not modelled. Viewers that arrive before the stream's start are taken to be
// connected by then.
//
// Viewers are divided into a fixed number of shards that run in parallel, so the
// result depends on the seed and not on the number of cores.
package livesim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/peer/swap"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

const (
	viewersPerShard = 256
	// listingTimeout is how long coordinators keep introducing a crashed viewer.
	listingTimeout = 10 * time.Second
)

// runState is the state of a run. Shards only read it, apart from their own viewers.
type runState struct {
	plan       *scenario.Plan
	stream     live.Stream
	parameters policy.Parameters
	// chunks is indexed by sequence number minus one.
	chunks             []live.ChunkInfo
	firstMeasuredIndex int
	publications       []time.Duration

	// start is when the pre-roll and the simulation begin.
	start   time.Duration
	tick    int
	now     time.Duration
	viewers []*viewer
	shards  []*shard
	origins []*origin
	// publishedCount is the number of chunks that the origins have.
	publishedCount int
	// fullAnnouncement lists all pieces of the unexpired chunks, for free riders.
	fullAnnouncement *policy.Announcement
	// listed holds the viewers that coordinators introduce.
	listed []*viewer
}

// Run simulates the live stream of plan.
func Run(ctx context.Context, plan *scenario.Plan) (*report.Measurements, error) {
	r, err := newRunState(plan)
	if err != nil {
		return nil, err
	}
	for listedAt := r.now; r.now < plan.Deadline(); r.tick, r.now = r.tick+1, r.now+r.parameters.RoundInterval {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if r.now-listedAt >= r.parameters.AnnounceInterval {
			listedAt = r.now
			r.listViewers()
		}
		r.runTick()
	}
	return r.collectMeasurements(), nil
}

func (r *runState) runTick() {
	r.publishChunks()
	for _, o := range r.origins {
		o.refillCredit()
	}
	for _, s := range r.shards {
		for _, m := range s.originOutbox {
			m.sender.origin.handleMessage(m)
		}
		s.originOutbox = s.originOutbox[:0]
	}
	for _, o := range r.origins {
		o.assignPieces()
	}
	var group sync.WaitGroup
	for _, s := range r.shards {
		group.Go(s.runViewers)
	}
	group.Wait()
}

func newRunState(plan *scenario.Plan) (*runState, error) {
	settings := plan.Scenario.Live
	r := &runState{plan: plan, stream: live.Stream{
		Epoch: 1, NextSequence: 1, NextSegment: 1,
		ChunkDuration: time.Duration(settings.ChunkDuration), Deadline: time.Duration(settings.ChunkDeadline),
	}}
	if err := r.stream.SetRates(settings.ListRates()); err != nil {
		return nil, err
	}
	if err := errors.Join(r.stream.Validate(), checkModelled(plan)); err != nil {
		return nil, err
	}
	r.parameters, r.start = policy.NewParameters(r.stream), time.Duration(settings.Start)
	r.now = r.start
	r.parameters.DialSpread = (&catalog.Catalog{MemberCount: len(plan.Members), Budget: int64(plan.Scenario.BudgetRate())}).ComputeRetrySpread()
	if !plan.Scenario.Policy.LivePacing {
		r.parameters.Ramp = 0
	}
	r.planChunks()
	r.fullAnnouncement = &policy.Announcement{}
	random := rand.New(plan.Scenario.NewSource("live/origin"))
	for range plan.Scenario.Origin.Count {
		r.origins = append(r.origins, newOrigin(r, random))
	}
	for index := range plan.Members {
		if !plan.Members[index].Viewer {
			continue
		}
		if len(r.viewers)%viewersPerShard == 0 {
			r.shards = append(r.shards, newShard(r))
		}
		r.viewers = append(r.viewers, r.shards[len(r.shards)-1].addViewer(&plan.Members[index]))
	}
	return r, nil
}

// checkModelled refuses a scenario of which a part would be silently ignored.
func checkModelled(plan *scenario.Plan) error {
	s := plan.Scenario
	if s.HasPack() {
		return errors.New(`the live simulation does not model a pack; use "pollen-lab run"`)
	}
	for _, misbehavior := range s.Misbehavior {
		if misbehavior.Kind != scenario.FreeRider {
			return fmt.Errorf("the live simulation does not model misbehavior %q", misbehavior.Kind)
		}
	}
	for _, fault := range plan.Faults {
		if fault.Node.Role != scenario.RoleMember || !fault.Kind.IsDowntime() {
			return fmt.Errorf("the live simulation does not model fault %q of a %s", fault.Kind, fault.Node.Role)
		}
	}
	return nil
}

// planChunks lists the pre-roll, the measured chunks and the padding that ends them.
func (r *runState) planChunks() {
	settings, random := r.plan.Scenario.Live, rand.New(r.plan.Scenario.NewSource("live/chunks"))
	r.publications, r.firstMeasuredIndex = report.ListPublications(settings), int(settings.PreRoll/settings.ChunkDuration)
	for index := -r.firstMeasuredIndex; index <= len(r.publications); index++ {
		sizeFactor, isLast := 1.0, index == len(r.publications)
		if index >= 0 && !isLast {
			sizeFactor += settings.SizeSpread * (2*random.Float64() - 1)
		}
		for rendition := range r.stream.RenditionCount() {
			selected := r.stream.SelectRendition(rendition)
			dataPieceCount := selected.CountDataPieces(int(sizeFactor * float64(selected.NominalChunkSize())))
			r.chunks = append(r.chunks, live.ChunkInfo{
				Sequence:       uint64(len(r.chunks) + 1),
				Rendition:      rendition,
				DataPieceCount: dataPieceCount,
				PieceCount:     live.CountPieces(dataPieceCount),
				Published:      r.publications[0] + time.Duration(index)*r.stream.ChunkDuration,
				IsPadding:      index < 0 || isLast,
				IsLast:         isLast,
				HasEntryPieces: index < 0,
			})
		}
	}
}

func (r *runState) getPieceSize(piece wire.PieceID) int {
	chunk := &r.chunks[live.DecodePieceID(piece).Sequence-1]
	if chunk.HasEntryPieces {
		return live.EntryPieceSize
	}
	return r.stream.SelectRendition(chunk.Rendition).PieceSize()
}

func (r *runState) publishChunks() {
	for ; r.publishedCount < len(r.chunks) && r.chunks[r.publishedCount].Published <= r.now; r.publishedCount++ {
		chunk := r.chunks[r.publishedCount]
		for _, o := range r.origins {
			o.seeder.AddChunk(chunk)
		}
		newest := []policy.Holding{{Sequence: chunk.Sequence, Pieces: bitmap.NewFull(chunk.PieceCount)}}
		older := r.fullAnnouncement.Holdings
		older = older[:min(len(older), r.stream.RenditionCount()*int(r.stream.Deadline/r.stream.ChunkDuration))]
		r.fullAnnouncement = &policy.Announcement{Holdings: slices.Concat(newest, older)}
	}
}

func (r *runState) listViewers() {
	r.listed = slices.DeleteFunc(append(r.listed[:0], r.viewers...), func(v *viewer) bool { return v.listedUntil <= r.now })
}

func (r *runState) collectMeasurements() *report.Measurements {
	total := &report.Measurements{Mode: report.ModeSimulated}
	for _, o := range r.origins {
		total.Merge(&o.measurements)
	}
	for _, s := range r.shards {
		total.Merge(s.collectMeasurements())
	}
	if total.MaxPairImbalance > swap.MaxBalance {
		total.AddViolation(fmt.Sprintf("a viewer gave a partner %d pieces more than it received", total.MaxPairImbalance))
	}
	return total
}
