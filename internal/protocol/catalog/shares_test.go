package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"pollen/internal/protocol/identity/identitytest"
)

func drawOrigins(random *rand.Rand, addresses []string) (origins []Origin) {
	remainingShare := 1.0
	for _, index := range random.Perm(len(addresses))[:1+random.IntN(len(addresses))] {
		share := remainingShare * (0.1 + 0.9*random.Float64())
		origins, remainingShare = append(origins, Origin{addresses[index], share}), remainingShare-share
	}
	return origins
}

// Each origin follows its own catalog, and gets a later one only by chance. Removed origins are off.
func TestUsableSharesNeverExceedTheBudget(t *testing.T) {
	addresses := []string{"a", "b", "c", "d"}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		newest := &Catalog{Sequence: 1, Origins: drawOrigins(random, addresses)}
		followed, confirmed := map[string]*Catalog{}, map[string]map[string]uint64{}
		for _, address := range addresses {
			followed[address], confirmed[address] = newest, map[string]uint64{}
		}
		for step := range 200 {
			address, other := addresses[random.IntN(4)], addresses[random.IntN(4)]
			switch event := random.IntN(10); event {
			case 0:
				next := *newest
				next.Sequence, next.Origins = newest.Sequence+1, drawOrigins(random, addresses)
				next.RecordShareChange(newest)
				for _, candidate := range addresses {
					if FindShare(newest.Origins, candidate) == 0 {
						followed[candidate] = &next // It starts from a new copy.
					}
				}
				newest = &next
			case 1, 2:
				followed[address] = newest
			case 3:
				clear(confirmed[address])
			default:
				if offered := followed[address]; offered.Sequence > followed[other].Sequence {
					followed[other] = offered
				}
				confirmed[address][other] = followed[address].Sequence
			}
			var sum float64
			for _, listed := range newest.Origins {
				share, _ := followed[listed.Address].FindUsableShare(listed.Address, confirmed[listed.Address])
				sum += share
			}
			if sum > 1+1e-9 {
				t.Fatalf("seed %d, step %d: the usable shares add up to %v, expected at most 1", seed, step, sum)
			}
		}
	}
}

func TestRepeatedReweightingKeepsTwoShareChanges(t *testing.T) {
	current := Catalog{Origins: []Origin{{"a", 0.1}, {"b", 0.9}}}
	for range 100 {
		former := current
		current.Sequence, current.Origins = former.Sequence+1, []Origin{{"a", former.Origins[1].Share}, {"b", former.Origins[0].Share}}
		current.RecordShareChange(&former)
	}
	if actual := current.ShareChanges; len(actual) != 2 {
		t.Errorf("actual %+v, expected 2 changes", actual)
	}
}

func TestShareChangesLeaveRoomInTheCatalog(t *testing.T) {
	current := Catalog{Origins: []Origin{{"origin-0.example.org:7401", 1}}}
	for count := 2; count <= 64; count++ {
		former := current
		current.Sequence, current.Origins = former.Sequence+1, nil
		for index := range count {
			current.Origins = append(current.Origins, Origin{fmt.Sprintf("origin-%d.example.org:7401", index), 1 / float64(count)})
		}
		current.RecordShareChange(&former)
	}
	if size := len(signCatalog(t, identitytest.NewAuthority(t), current)); size > 15<<10 {
		t.Errorf("actual %d bytes, expected at most %d", size, 15<<10)
	}
	if share, _ := current.FindUsableShare(current.Origins[63].Address, nil); share != 0 {
		t.Errorf("the added origin has the share %v without a confirmation, expected 0", share)
	}
}
