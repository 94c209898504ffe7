package systemsim

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/peer"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

// Revocations is the rule that every running member enforces a revocation within documentBound.
const Revocations audit.Rule = "revocations"

// documentBound is the time within which a revocation or a key must arrive.
const documentBound = 2 * time.Minute

// revocation is one command of the operator.
type revocation struct {
	members []identity.MemberID
	time    time.Time
}

// DrawCatalogPlan returns the pack plan of seed with thousands of absent members, of which the operator
// revokes any share. So the catalog is too large for a push, and travels between members.
func DrawCatalogPlan(seed uint64) Plan {
	plan, random := DrawPackPlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint64-232))
	plan.AbsentMemberCount = 24_000
	for index := range plan.Members {
		plan.Members[index].ExitsOnComplete = false
	}
	plan.addAction(random, BulkRevocation, "", 0)
	for range 1 + random.IntN(4) {
		plan.addAction(random, BulkRevocation, "", drawElement(random, plan.Faults).Start+drawInstant(random, crashWindow))
	}
	plan.sortFaults()
	return plan
}

// selectMembers returns the list of members as an operator's file.
func (s *swarm) selectMembers(members []identity.MemberID) (*roster.MemberList, error) {
	const column = "pollen_member"
	path, text := filepath.Join(s.directory, "selection.csv"), []byte(column+"\n")
	for _, member := range members {
		text = fmt.Appendf(text, "%d\n", member)
	}
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return nil, err
	}
	return roster.LoadMemberList(path, column)
}

func (s *swarm) revokeMembers(members ...identity.MemberID) {
	s.runCommand(fmt.Sprintf("revoke %d members, the first of which is %d", len(members), members[0]), func() error {
		list, err := s.selectMembers(members)
		if err == nil {
			_, err = roster.Edit(s.operator, func(editor *roster.Editor) ([]identity.MemberID, error) { return editor.RevokeMembers(list) })
		}
		s.revocations.Store(new(append(slices.Clip(s.listRevocations()), revocation{members, time.Now()})))
		return err
	})
}

func (s *swarm) listRevocations() []revocation {
	if revocations := s.revocations.Load(); revocations != nil {
		return *revocations
	}
	return nil
}

// revokeAbsentMembers revokes one, or a random share. It spares the number of the outsider.
func (s *swarm) revokeAbsentMembers(random *rand.Rand) {
	count := drawElement(random, []int{1, s.plan.AbsentMemberCount / 20, s.plan.AbsentMemberCount / 3})
	var members []identity.MemberID
	for _, index := range random.Perm(s.plan.AbsentMemberCount - 1)[:count] {
		members = append(members, identity.MemberID(len(s.members)+2+index))
	}
	s.revokeMembers(members...)
}

func lacksRevocation(node *peer.Peer, made revocation) bool {
	current := node.Catalog()
	return slices.ContainsFunc(made.members, func(member identity.MemberID) bool { return !current.IsRevoked(member) })
}

// revocationCheck is the state of checkRevocations for one process.
type revocationCheck struct {
	// registrationTime is the last time at which the member knew that it had no coordinator.
	processStart, registrationTime time.Time
	// The first checkedCount revocations are known to hold.
	checkedCount int
}

// checkRevocations requires each revocation that node has had documentBound to get, without a fault of its machine or a server.
// That time starts when node has registered, but at most the catalog's retry spread after it could have.
func (m *member) checkRevocations(node *peer.Peer, check *revocationCheck) {
	if check.processStart = cmp.Or(check.processStart, time.Now()); !m.status.Load().IsRegistered {
		check.registrationTime = time.Now()
	}
	for _, made := range m.swarm.listRevocations()[check.checkedCount:] {
		start := time.Now().Add(-documentBound)
		faultlessStart := start
		if check.registrationTime.After(start) {
			faultlessStart = start.Add(-m.swarm.computeRetrySpread())
		}
		if !m.swarm.plan.hasFault(BulkRevocation) || made.time.After(start) || check.processStart.After(faultlessStart) || m.hasOutageSince(faultlessStart) {
			break
		}
		if check.checkedCount++; lacksRevocation(node, made) {
			m.swarm.evidence.addViolation(Revocations, "%s at %v lacks the revocation at %v", m.name, time.Since(m.swarm.start), made.time.Sub(m.swarm.start))
		}
	}
}

// computeRetrySpread returns how long a member waits after a failed registration, so that the audience's attempts fit the budget.
func (s *swarm) computeRetrySpread() time.Duration {
	return (&catalog.Catalog{MemberCount: len(s.members) + s.plan.AbsentMemberCount, Budget: int64(s.plan.Budget)}).ComputeRetrySpread()
}

func (m *member) hasOutageSince(start time.Time) bool {
	evidence := &m.swarm.evidence
	evidence.mutex.Lock()
	defer evidence.mutex.Unlock()
	return slices.ContainsFunc(evidence.outages, func(fault outage) bool {
		return fault.end.After(start) && (fault.machine == nil || fault.machine == m.machine || fault.machine.role != memberRole)
	})
}

// revokeDuringOutage follows the last fault. One member hears of a revocation, and then no server answers for documentBound.
func (s *swarm) revokeDuringOutage() {
	time.Sleep(documentBound + s.computeRetrySpread() + 2*pollInterval) // checkRevocations covers the earlier ones.
	running := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.node.Load() == nil })
	if len(running) == 0 {
		return
	}
	random := rand.New(rand.NewPCG(s.plan.Seed, math.MaxUint64-233))
	informed := drawElement(random, running)
	side := []*simnet.Host{informed.network}
	for _, server := range s.servers {
		side = append(side, server.network)
	}
	s.evidence.addOutage(nil, 3*documentBound)
	s.network.Partition(side...)
	s.revokeAbsentMembers(random)
	made := s.listRevocations()[len(s.listRevocations())-1]
	isLacking := func(m *member) bool {
		node := m.node.Load()
		return node != nil && lacksRevocation(node, made)
	}
	waitUntilEnforced := func(members []*member, condition string) {
		for deadline := time.Now().Add(documentBound); slices.ContainsFunc(members, isLacking) && time.Now().Before(deadline); {
			time.Sleep(pollInterval)
		}
		if index := slices.IndexFunc(members, isLacking); index >= 0 {
			s.evidence.addViolation(Revocations, "%s lacks a revocation after %v %s", members[index].name, documentBound, condition)
		}
	}
	waitUntilEnforced([]*member{informed}, "with only the servers")
	s.network.Partition(side[1:]...)
	waitUntilEnforced(running, "without servers, although "+informed.name+" has it")
	s.network.Heal()
}
