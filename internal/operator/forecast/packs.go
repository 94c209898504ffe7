package forecast

import (
	"math/rand/v2"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/scenario"
)

// EarlierPack is a pack that some of a release's members fetch first, because its deadline is earlier.
type EarlierPack struct {
	Size        int64
	MemberShare float64

	firstCopyEnd time.Duration
}

// DescribeEarlierPack returns earlier as the audience of pack sees it.
func DescribeEarlierPack(current *catalog.Catalog, earlier, pack catalog.Pack) EarlierPack {
	described := EarlierPack{Size: earlier.Manifest.TotalSize, MemberShare: 1}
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

// sumEarlierBytes returns what member swaps before it starts on the release, and when the origins have sent all of that.
func (r *Release) sumEarlierBytes(member *scenario.Member) (byteCount float64, firstCopyEnd time.Duration) {
	random := rand.New(rand.NewPCG(uint64(member.Index), 0))
	for _, earlier := range r.earlierPacks {
		if random.Float64() < earlier.MemberShare {
			byteCount, firstCopyEnd = byteCount+float64(earlier.Size), max(firstCopyEnd, earlier.firstCopyEnd)
		}
	}
	return byteCount, firstCopyEnd
}

// sumAllEarlierBytes returns the most that any member swaps before it starts on the release.
func (r *Release) sumAllEarlierBytes() (byteCount float64) {
	for _, earlier := range r.earlierPacks {
		if earlier.MemberShare > 0 {
			byteCount += float64(earlier.Size)
		}
	}
	return byteCount
}

// AddEarlierPack delays the members that fetch earlier, and deducts its forecast result from the
// budget and the limits on assist and egress, which all packs share.
func (r *Release) AddEarlierPack(earlier EarlierPack, result *Forecast) {
	earlier.firstCopyEnd = result.firstCopyEnd
	r.SpentAssist += int64(float64(result.AssistCopies) * originEfficiency * float64(earlier.Size))
	r.spentMatched += int64(float64(result.MatchedCopies) * float64(earlier.Size))
	r.SpentEgress += int64(result.EgressBytes)
	r.earlierEgress += int64(result.EgressBytes)
	earlier.Size -= computeOmittedSize(earlier.Size, result.paddingShare)
	r.earlierPacks = append(r.earlierPacks, earlier)
}
