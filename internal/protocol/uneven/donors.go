package uneven

import (
	"math/bits"
	"net/netip"
	"slices"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/wire"
)

// pathClass is the part of a route that decides whom a member reaches: twice its reachability, plus 1 with IPv6.
type pathClass uint8

const pathClassCount = 2 * wire.ReachabilityCount

func classifyRoute(route wire.Route) pathClass {
	class := 2 * pathClass(route.Reachability)
	if route.IPv6.IsValid() {
		class++
	}
	return class
}

func (c pathClass) buildRoute() wire.Route {
	route := wire.Route{Reachability: wire.Reachability(c / 2)}
	if c%2 == 1 {
		route.IPv6 = netip.AddrPortFrom(netip.IPv6Loopback(), 1)
	}
	return route
}

// reachableClasses lists for each class those that it reaches without a port search. The classes that
// few others reach come first, which leaves public donors to the recipients that have no others.
var reachableClasses = func() (classes [pathClassCount][]pathClass) {
	for class := range pathClass(pathClassCount) {
		for other := range pathClass(pathClassCount) {
			if a, b := class.buildRoute(), other.buildRoute(); a.CanConnect(b) && !a.NeedsPortSearch(b) && !b.NeedsPortSearch(a) {
				classes[class] = append(classes[class], other)
			}
		}
	}
	for _, reachable := range classes {
		slices.SortStableFunc(reachable, func(a, b pathClass) int { return len(classes[a]) - len(classes[b]) })
	}
	return classes
}()

// donorPool finds the donors that a recipient has not met, 64 per operation.
type donorPool struct {
	entries []*entry
	// available has, for each class, a bit for the donorIndex of each donor with credit.
	available [pathClassCount][]uint64
}

func (p *donorPool) clear() {
	for class := range p.available {
		p.available[class] = p.available[class][:0]
	}
}

func (p *donorPool) addDonor(donor *entry) {
	if donor.donorIndex < 0 {
		donor.donorIndex, p.entries = len(p.entries), append(p.entries, donor)
	}
	words := growWords(p.available[donor.class], donor.donorIndex/bitmap.WordBits+1)
	words[donor.donorIndex/bitmap.WordBits] |= 1 << (donor.donorIndex % bitmap.WordBits)
	p.available[donor.class] = words
}

// takeDonors visits up to count donors that recipient has not met, and charges their credit. All
// searches of a round begin at the same start, so that few donors get a message, and those a full one.
func (p *donorPool) takeDonors(recipient *entry, count, start int, visit func(donor *entry)) {
	takenCount := 0
	for _, class := range reachableClasses[recipient.class] {
		available := p.available[class]
		recipient.metDonors = growWords(recipient.metDonors, len(available))
		wordIndex := start / bitmap.WordBits
		for remainingCount := len(available); remainingCount > 0 && takenCount < count; remainingCount, wordIndex = remainingCount-1, wordIndex+1 {
			if wordIndex >= len(available) {
				wordIndex = 0
			}
			for word := available[wordIndex] &^ recipient.metDonors[wordIndex]; word != 0 && takenCount < count; word &= word - 1 {
				donor, bit := p.entries[wordIndex*bitmap.WordBits+bits.TrailingZeros64(word)], word&-word
				if donor.credit--; donor.credit < 1 {
					available[wordIndex] &^= bit
				}
				recipient.metDonors[wordIndex] |= bit
				takenCount++
				visit(donor)
			}
		}
	}
}

func growWords(words []uint64, length int) []uint64 {
	return append(words, make([]uint64, max(length-len(words), 0))...)
}
