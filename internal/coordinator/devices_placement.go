package coordinator

import (
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// replicaCount coordinators keep each device record: the first that its member tries (journal/device-replicas.md).
const replicaCount = 3

// coordinatorSet has one bit for each index of placement.addresses, of which pollen.toml allows 64.
type coordinatorSet uint64

// placement assigns the members to their replicas under one list of coordinators.
type placement struct {
	addresses []string // sorted
	// own is empty for a coordinator that is not listed.
	own      coordinatorSet
	checksum uint32 // not zero
	start    time.Time
}

func newPlacement(addresses []string, ownAddress string) placement {
	p := placement{addresses: slices.Sorted(slices.Values(addresses)), start: time.Now()}
	p.own, p.checksum = p.findCoordinator(ownAddress), max(crc32.ChecksumIEEE([]byte(strings.Join(p.addresses, "\n"))), 1)
	return p
}

// findCoordinator returns the empty set for an address that is not listed.
func (p *placement) findCoordinator(address string) coordinatorSet {
	if index, isListed := slices.BinarySearch(p.addresses, address); isListed {
		return 1 << index
	}
	return 0
}

func (p *placement) listAll() coordinatorSet { return 1<<len(p.addresses) - 1 }

func (p *placement) findReplicas(member identity.MemberID) (replicas coordinatorSet) {
	if len(p.addresses) <= replicaCount {
		return p.listAll()
	}
	for _, address := range catalog.RankCoordinators(member, p.addresses)[:replicaCount] {
		replicas |= p.findCoordinator(address)
	}
	return replicas
}
