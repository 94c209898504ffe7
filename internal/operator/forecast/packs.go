package forecast

import (
	"math/rand/v2"

	"pollen/internal/protocol/catalog"
	"pollen/internal/testbed/scenario"
)

// EarlierPack is a pack that some of a release's members fetch first, because its deadline is earlier.
type EarlierPack struct {
	Size        int64
	MemberShare float64
}

// DescribeEarlierPack returns earlier as the audience of pack sees it.
func DescribeEarlierPack(current *catalog.Catalog, earlier, pack catalog.Pack) EarlierPack {
	described := EarlierPack{earlier.Manifest.TotalSize, 1}
	if earlier.Group != "" {
		commonCount := 0
		for _, member := range current.Groups[earlier.Group] {
			if current.IsInAudience(pack, member) && !current.IsRevoked(member) {
				commonCount++
			}
		}
		described.MemberShare = float64(commonCount) / float64(max(current.CountAudience(pack), 1))
	}
	return described
}

// sumEarlierBytes returns what member swaps before it starts on the release.
func (r *Release) sumEarlierBytes(member *scenario.Member) (byteCount float64) {
	random := rand.New(rand.NewPCG(uint64(member.Index), 0))
	for _, earlier := range r.earlierPacks {
		if random.Float64() < earlier.MemberShare {
			byteCount += float64(earlier.Size)
		}
	}
	return byteCount
}

// AddEarlierPack delays the members that fetch earlier, and deducts its forecast result from the
// limits on assist and egress, which all packs share.
func (r *Release) AddEarlierPack(earlier EarlierPack, result *Forecast) {
	r.earlierPacks = append(r.earlierPacks, earlier)
	r.spentAssist += int64(float64(result.AssistCopies) * originEfficiency * float64(earlier.Size))
	r.spentEgress += int64(result.EgressBytes)
}
