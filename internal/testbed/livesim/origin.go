package livesim

import (
	"math/rand/v2"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/origin/budget"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/report"
)

// The egress, in bytes, of an origin and of a coordinator that shares its budget.
const (
	originJoinBytes      = 2000 // a handshake and the stream's description
	coordinatorJoinBytes = 4000 // a handshake and the catalog
	// The rest was measured with the product's code, by TestViewerAdmission of systemsim.
	startBytes           = 780 // the announcement, the notice of the stream and the probe that follows
	introductionBytes    = 190 // with the signal for a hole punch
	probeBytes           = 240
	acknowledgementBytes = 66
)

type originMessageKind uint8

const (
	originJoin originMessageKind = iota
	originDemand
	originReceipt
	originIntroduction
)

// originMessage reaches the sender's origin in the next tick.
type originMessage struct {
	kind   originMessageKind
	sender *viewer
	demand policy.Demand
}

// origin serves the viewers that prefer it, from an equal share of the budget.
type origin struct {
	*runState
	seeder     *policy.Seeder
	joined     map[identity.MemberID]*viewer
	refillRate float64
	// credit is the unspent budget in bytes. Control traffic can make it negative.
	credit       float64
	measurements report.Measurements
}

func newOrigin(r *runState, random *rand.Rand) *origin {
	share := 1 / float64(r.plan.Scenario.Origin.Count)
	o := &origin{
		runState:   r,
		seeder:     policy.NewSeeder(r.parameters, random),
		joined:     map[identity.MemberID]*viewer{},
		refillRate: budget.ComputeLimits(int64(share * r.plan.Scenario.BudgetRate())).RefillRate,
	}
	o.seeder.SetBudget(policy.ComputePieceRate(r.stream, o.refillRate, share), share)
	return o
}

// refillCredit adds the budget of one tick, less the replies to clock probes.
func (o *origin) refillCredit() {
	seconds := o.parameters.RoundInterval.Seconds()
	o.credit = min(o.credit, o.stream.PieceCost()) + o.refillRate*seconds
	o.spendBytes(float64(len(o.joined)) * probeBytes * seconds / live.MaxProbeInterval.Seconds())
}

func (o *origin) assignPieces() {
	pieceCost := o.stream.PieceCost()
	for {
		assignPiece := o.seeder.Next
		if o.credit < pieceCost {
			assignPiece = o.seeder.NextSeed // Seeds precede all other egress.
		}
		assignment, ok := assignPiece(o.now)
		if !ok {
			break
		}
		piece := live.EncodePieceID(assignment.Piece)
		o.spendBytes(live.EstimatePieceCost(o.getPieceSize(piece)))
		if assignment.IsGrant {
			o.measurements.AddDetail("granted_pieces", 1)
		}
		target := o.joined[assignment.Member]
		target.inbox = append(target.inbox, message{kind: kindPiece, arrival: o.now + o.plan.ServerDelay() + 1, piece: piece})
	}
}

func (o *origin) handleMessage(m originMessage) {
	member := m.sender.member.ID()
	switch m.kind {
	case originJoin:
		o.joined[member] = m.sender
		o.seeder.RemoveViewer(member)
		o.seeder.AddViewer(member)
		o.spendBytes(originJoinBytes)
		o.spendCoordinatorBytes(coordinatorJoinBytes)
		if o.tick == 1 && m.sender.member.Arrival < o.start {
			o.credit += originJoinBytes + coordinatorJoinBytes // The budget before the stream has paid for those.
			o.spendBytes(startBytes)
		}
	case originDemand:
		o.seeder.SetDemand(member, m.demand)
		o.spendBytes(acknowledgementBytes)
	case originReceipt:
		o.seeder.Acknowledge(o.now, member)
	case originIntroduction:
		o.spendCoordinatorBytes(introductionBytes)
	}
}

func (o *origin) spendBytes(byteCount float64) {
	o.credit -= byteCount
	o.measurements.OriginBytes += int64(byteCount)
}

func (o *origin) spendCoordinatorBytes(byteCount float64) {
	o.credit -= byteCount
	o.measurements.CoordinatorBytes += int64(byteCount)
}
