package systemsim

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// DrawRemuxPlan returns a plan whose corrections move the bytes of large files, so that members make delta transfers. Crashes,
// full disks and choices follow each correction closely, and some members miss a version or arrive without one.
func DrawRemuxPlan(seed uint64) Plan {
	const rate, period = 500e3, 30 * time.Second
	random := rand.New(rand.NewPCG(seed, math.MaxUint64-190))
	plan := Plan{
		Seed: seed, PackSize: 2 << 20, PieceSize: 16 << 10 << random.IntN(3), FileCount: 1 + random.IntN(3), EqualSizeFileCount: 1 + random.IntN(2),
		Budget: 2 * rate, Origins: []MachinePlan{drawServer(random)}, Coordinators: make([]MachinePlan, 1), SharesFirstServer: true,
	}
	for index := range 3 + random.IntN(3) {
		member := drawMember(random, rate, period)
		member.ExitsOnComplete, member.HasSeparateState, member.HasSparseFiles = false, true, index > 0
		plan.Members = append(plan.Members, member)
	}
	kinds := []FaultKind{Crash, PowerLoss, PowerLoss, DiskFull, Offline, FileChoice, FileChoice, Move}
	for range 2 + random.IntN(3) {
		start := period/6 + drawInstant(random, period)
		plan.addAction(random, Remux, "", start)
		for range 1 + random.IntN(3) {
			plan.addAction(random, drawElement(random, kinds), formatName(memberRole, 1+random.IntN(len(plan.Members))), start+drawInstant(random, 3*time.Second))
		}
	}
	if random.IntN(4) == 0 {
		plan.addAction(random, Crash, formatName(originRole, 0), drawInstant(random, period))
	}
	switch seed % 3 {
	case 1:
		plan.addTakedowns(random, period)
	case 2:
		plan.addEmbargoes(random, period)
	}
	plan.sortFaults()
	return plan
}

// remuxFile publishes one of the two largest files with short insertions, cuts and moved parts, and sometimes under a new name.
func (s *swarm) remuxFile(random *rand.Rand) {
	const maxEditCount, maxEditSize = 6, 20_000
	packName, versions := s.drawPack(random)
	files := maps.Clone(versions[len(versions)-1])
	paths := slices.SortedStableFunc(slices.Values(files.listPaths()), func(left, right string) int { return len(files[right]) - len(files[left]) })
	name := drawElement(random, paths[:min(len(paths), 2)])
	data := files[name]
	for range 1 + random.IntN(maxEditCount) {
		offset, size := random.IntN(len(data)+1), drawLogUniform(random, 1, maxEditSize)
		switch random.IntN(4) {
		case 0:
			data = slices.Concat(data[:offset], data[min(offset+size, len(data)):])
		case 1:
			data = slices.Concat(data[offset:], data[:offset])
		default:
			data = slices.Concat(data[:offset], drawBytes(random, size), data[offset:])
		}
	}
	if files[name] = data; random.IntN(4) == 0 && !hasTitle(name) {
		files.renameFile(name, drawPath(random, 100+len(versions)))
	}
	s.publishVersion(packName, files)
}
