package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
	"pollen/internal/transport/nat/entries"
)

// member is one simulated device.
type member struct {
	node
	process
	index    int // in swarm.members
	plan     *scenario.Member
	behavior behaviorModel
	route    wire.Route
	random   *rand.Rand
	origins  []*origin // most preferred first
	// capacity is the payload rate of the slower direction, since every swap uses both.
	capacity float64
	loss     float64 // the probability for each packet
	bound    time.Duration
	// statedSchedule is empty unless the member says when its computer is on.
	statedSchedule completion.Schedule

	// The pieces received from partners and from origins.
	swappedCount, grantedCount int
	// assistedCount is the part of grantedCount that is deadline assist.
	assistedCount int
	// The extra pieces of uneven swaps that it has given and taken, and its hole punches as a donor.
	donatedCount, extraCount, unevenPunchCount int
	isComplete                                 bool
	completion                                 time.Duration
	wholeFileShares                            report.WholeFileShares
	timing                                     report.Timing
	entries                                    entries.Table
	refusedFlowCount                           int
	searchedPortCount                          float64
	// neighbors is the partner set under scenario.MatchingFixed.
	neighbors []*member
	backoffs  []backoff
}

// process is the state that a member loses when it stops.
type process struct {
	started time.Duration
	// announced is the same bitmap as held, unless the member misbehaves.
	heldOrReserved, announced *bitmap.Bitmap
	fileOrder                 *picker.FileOrder

	// links, edges and holders have one entry per partner. A holder is what the partner announces.
	links   []*link
	edges   []edge
	holders [][]uint64
	// fairShare is the rate that the member can give one partner.
	fairShare float64
	// In this step the member has sent stepBytes, and gained swapBytes one for one.
	stepBytes, swapBytes float64
	// meanRate is a moving average of the swap rate. measuredRate is zero until a probe or an upload.
	meanRate, measuredRate float64
	// setupDelay is the member's part in the time from storing a piece to starting a swap of it.
	setupDelay time.Duration
	// The most swaps that may be open at the start of a step, for requesting and for accepting one.
	proposalLimit, answerLimit int

	partners *partners.Set
	refusals partners.RefusalMeter
	// needsMaintenance is set if a partner is to be dropped or looked for.
	needsMaintenance bool
	// mayDropPartner is set if a partner was due to be dropped after the last step, or one has
	// been added since. It spares the serial phase a cache miss for every other link.
	mayDropPartner bool
	formerPartners []*member // most recent first
	discovery      discovery
	client         originClient
	entry          entryState
	uneven         unevenState
	deliveries     deliveryState
}

func (s *swarm) newMember(plan *scenario.Member) member {
	loss := s.plan.Scenario.Links[plan.Class].Impairment.ApplyDefaults(s.plan.Scenario.Network.Impairment).Loss
	return member{
		index: plan.Index, plan: plan, route: s.plan.DescribeRoute(plan), behavior: describeBehavior(plan.Behavior, s.pieceSize), origins: s.rankOrigins(plan.ID()),
		entries: entries.Table{Scale: s.plan.Scenario.NAT.EntryRateScale}, searchedPortCount: s.countSearchedPorts(plan),
		random:   rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64())),
		capacity: min(plan.Upload, plan.Download) * payloadShare * (1 - loss), loss: loss, bound: s.plan.Bound(plan),
	}
}

func (s *swarm) getMember(id identity.MemberID) *member { return &s.members[id-1] }

// startMember starts the process of m on what its disk holds.
func (s *swarm) startMember(m *member) {
	if m.held == nil {
		m.held = bitmap.New(s.pieceCount)
	}
	m.isRunning = true
	m.process = process{
		started: s.now, heldOrReserved: m.held.Clone(), announced: m.behavior.chooseAnnounced(m.held),
		fairShare: m.capacity, partners: partners.NewSet(toTime(s.now), s.parameters), needsMaintenance: true,
		discovery: newDiscovery(), client: originClient{sessions: make([]originSession, len(s.origins))},
	}
	m.fileOrder = s.newFileOrder(m)
	s.setMeasuredRate(m, 0)
}

// stopMember ends the process of m. The kernel closes its connections, so others notice at once.
func (s *swarm) stopMember(m *member) {
	s.dropAllPartners(m)
	s.coordination.unregisterMember(m)
	for _, o := range s.origins {
		o.closeSession(m)
	}
	m.isRunning, m.process = false, process{}
}

func (s *swarm) setMeasuredRate(m *member, bytesPerSecond float64) {
	parameters := s.parameters
	parameters.UploadRate, m.measuredRate = bytesPerSecond, bytesPerSecond
	parameters.IsSymmetric = m.plan.NAT == scenario.NATSymmetric
	m.partners.SetParameters(parameters)
	s.updateBacklogLimits(m)
	// On average one round passes before a commit, and half of one before a request.
	m.setupDelay = m.partners.Timers().Round*3/2 + 2*syncDelay
}

func (s *swarm) updateBacklogLimits(m *member) {
	// The product agrees further swaps as others end, so those of one step come on top of its limit.
	stepCount := int(math.Ceil(m.capacity * s.step.Seconds() / s.pieceSize))
	requestLimit, answerLimit := m.partners.BacklogLimits()
	m.proposalLimit, m.answerLimit = requestLimit+stepCount, answerLimit+stepCount
}

// finishIfComplete stops m and frees its holdings if it has the whole pack.
func (s *swarm) finishIfComplete(m *member) bool {
	m.wholeFileShares.ObserveHeld(m.held, &s.header, s.files)
	if !m.held.IsFull() {
		return false
	}
	s.checkPieceBalance(m)
	s.stopMember(m)
	m.isComplete, m.completion, m.held = true, s.now, nil
	return true
}

// computeProgress returns what m announces, from 0 to wire.FullProgress.
func (m *member) computeProgress() int {
	return wire.FullProgress * m.announced.Count() / m.announced.Len()
}

func (m *member) countOpenSwaps() int { return m.heldOrReserved.Count() - m.held.Count() }

// getReportedRate returns the upload rate that m states to servers.
func (m *member) getReportedRate() int64 { return int64(m.measuredRate * m.behavior.rateFactor) }

func (m *member) canTradeWith(other *member) bool {
	return m.canReach(&other.node) && m.diskFullCount+other.diskFullCount == 0
}
