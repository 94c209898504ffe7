// Package livesim simulates a live stream with the product's own policy and swap
// code: schedule.LivePicker, schedule.LiveSeeder and swap.Session.
//
// Time advances in ticks of one trading round. Viewers know of each other only
// through messages, which keep their order on a connection and take the sender's
// upload queue and delay, rounded up to a tick. A crashed viewer closes nothing, so
// its partners time out. Packet loss, download limits and NAT are not modelled.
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

	"pollen/internal/bitmap"
	"pollen/internal/live"
	"pollen/internal/report"
	"pollen/internal/scenario"
	"pollen/internal/schedule"
	"pollen/internal/swap"
)

const (
	viewersPerShard = 256
	// listingTimeout is how long coordinators keep introducing a crashed viewer.
	listingTimeout = 10 * time.Second
)

// world is the state of a run. Shards only read it, apart from their own viewers.
type world struct {
	plan       *scenario.Plan
	stream     live.Stream
	parameters schedule.LiveParameters
	// chunks is indexed by sequence number minus one.
	chunks             []schedule.LiveChunkInfo
	firstMeasuredIndex int
	publications       []time.Duration

	tick    int
	now     time.Duration
	viewers []*viewer
	shards  []*shard
	origins []*origin
	// publishedCount is the number of chunks that the origins have.
	publishedCount int
	// fullAnnouncement lists all pieces of the unexpired chunks, for free riders.
	fullAnnouncement *schedule.LiveAnnouncement
	// listed holds the viewers that coordinators introduce.
	listed []*viewer
}

// Run simulates the live stream of plan.
func Run(ctx context.Context, plan *scenario.Plan) (*report.Measurements, error) {
	w, err := newWorld(plan)
	if err != nil {
		return nil, err
	}
	for listedAt := w.now; w.now < plan.Deadline(); w.tick, w.now = w.tick+1, w.now+w.parameters.RoundInterval {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if w.now-listedAt >= w.parameters.AnnounceInterval {
			listedAt = w.now
			w.listViewers()
		}
		w.runTick()
	}
	return w.collectMeasurements(), nil
}

func (w *world) runTick() {
	w.publishChunks()
	for _, o := range w.origins {
		o.refillCredit()
	}
	for _, s := range w.shards {
		for _, m := range s.originOutbox {
			m.sender.origin.handleMessage(m)
		}
		s.originOutbox = s.originOutbox[:0]
	}
	for _, o := range w.origins {
		o.dealPieces()
	}
	var group sync.WaitGroup
	for _, s := range w.shards {
		group.Go(s.runViewers)
	}
	group.Wait()
}

func newWorld(plan *scenario.Plan) (*world, error) {
	settings := plan.Scenario.Live
	w := &world{plan: plan, stream: live.Stream{
		Epoch: 1, NextSequence: 1, NextSegment: 1, Rate: int64(settings.Bitrate),
		ChunkDuration: time.Duration(settings.ChunkDuration), Deadline: time.Duration(settings.ChunkDeadline),
	}}
	if err := errors.Join(w.stream.Validate(), checkModelled(plan)); err != nil {
		return nil, err
	}
	if w.parameters = w.stream.Parameters(); !plan.Scenario.Policy.LivePacing {
		w.parameters.Ramp = 0
	}
	w.planChunks()
	w.fullAnnouncement = &schedule.LiveAnnouncement{}
	random := rand.New(plan.Scenario.NewSource("live/origin"))
	for range plan.Scenario.Origin.Count {
		w.origins = append(w.origins, newOrigin(w, random))
	}
	for index := range plan.Members {
		if !plan.Members[index].Viewer {
			continue
		}
		if len(w.viewers)%viewersPerShard == 0 {
			w.shards = append(w.shards, newShard(w))
		}
		w.viewers = append(w.viewers, w.shards[len(w.shards)-1].addViewer(&plan.Members[index]))
	}
	return w, nil
}

// checkModelled refuses a scenario of which a part would be silently ignored.
func checkModelled(plan *scenario.Plan) error {
	s := plan.Scenario
	if s.HasPack() || s.HasNAT() {
		return errors.New(`the live simulation models neither a pack nor NAT; use "pollen-lab run"`)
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
func (w *world) planChunks() {
	settings, random := w.plan.Scenario.Live, rand.New(w.plan.Scenario.NewSource("live/chunks"))
	w.publications, w.firstMeasuredIndex = report.ListPublications(settings), int(settings.PreRoll/settings.ChunkDuration)
	for index := -w.firstMeasuredIndex; index <= len(w.publications); index++ {
		size, isLast := float64(w.stream.NominalChunkSize()), index == len(w.publications)
		if index >= 0 && !isLast {
			size *= 1 + settings.SizeSpread*(2*random.Float64()-1)
		}
		w.chunks = append(w.chunks, schedule.LiveChunkInfo{
			Sequence:       uint64(len(w.chunks) + 1),
			DataPieceCount: w.stream.CountDataPieces(int(size)),
			Published:      w.publications[0] + time.Duration(index)*w.stream.ChunkDuration,
			IsPadding:      index < 0 || isLast,
			IsLast:         isLast,
		})
	}
}

func (w *world) publishChunks() {
	for ; w.publishedCount < len(w.chunks) && w.chunks[w.publishedCount].Published <= w.now; w.publishedCount++ {
		chunk := w.chunks[w.publishedCount]
		for _, o := range w.origins {
			o.seeder.AddChunk(chunk)
		}
		newest := []schedule.LiveHolding{{Sequence: chunk.Sequence, Pieces: bitmap.NewFull(2 * chunk.DataPieceCount)}}
		older := w.fullAnnouncement.Holdings
		older = older[:min(len(older), int(w.stream.Deadline/w.stream.ChunkDuration))]
		w.fullAnnouncement = &schedule.LiveAnnouncement{Holdings: slices.Concat(newest, older)}
	}
}

func (w *world) listViewers() {
	w.listed = slices.DeleteFunc(append(w.listed[:0], w.viewers...), func(v *viewer) bool { return v.listedUntil <= w.now })
}

func (w *world) collectMeasurements() *report.Measurements {
	total := &report.Measurements{Mode: report.ModeSimulated}
	for _, o := range w.origins {
		total.Merge(&o.measurements)
	}
	for _, s := range w.shards {
		total.Merge(s.collectMeasurements())
	}
	if total.MaxPairImbalance > swap.MaxBalance {
		total.AddViolation(fmt.Sprintf("a viewer gave a partner %d pieces more than it received", total.MaxPairImbalance))
	}
	return total
}
