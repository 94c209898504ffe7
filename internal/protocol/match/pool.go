package match

import (
	"math"
	"sort"

	"pollen/internal/protocol/wire"
)

// Upload rates from 4 KiB/s to 256 MiB/s map to logarithmic buckets that are
// 9% wide. Members in one bucket count as equally fast.
const (
	rateBucketCount    = 128
	bucketsPerDoubling = 8
	lowestBucketRate   = 4 << 10
)

func computeRateBucket(bytesPerSecond int64) int {
	if bytesPerSecond <= lowestBucketRate {
		return 0
	}
	doublingCount := math.Log2(float64(bytesPerSecond) / lowestBucketRate)
	return min(int(doublingCount*bucketsPerDoubling), rateBucketCount-1)
}

// matchEntry is a member and its position in a ratePool.
type matchEntry struct {
	missing       int // of wire.FullProgress; 0 until SetProgress
	contact       wire.Contact
	bucket        int
	indexInBucket int
}

// ratePool keeps members ordered by upload rate. The cost of every operation
// is independent of the member count.
type ratePool struct {
	buckets [rateBucketCount][]*matchEntry
	// firstRank[b] is the number of members in the buckets below b.
	firstRank [rateBucketCount + 1]int32
}

func (p *ratePool) size() int { return int(p.firstRank[rateBucketCount]) }

func (p *ratePool) addEntry(entry *matchEntry) {
	entry.bucket = computeRateBucket(entry.contact.UploadRate)
	entry.indexInBucket = len(p.buckets[entry.bucket])
	p.buckets[entry.bucket] = append(p.buckets[entry.bucket], entry)
	p.shiftRanks(entry.bucket, 1)
}

func (p *ratePool) removeEntry(entry *matchEntry) {
	bucket := p.buckets[entry.bucket]
	last := len(bucket) - 1
	bucket[last].indexInBucket = entry.indexInBucket
	bucket[entry.indexInBucket] = bucket[last]
	bucket[last] = nil
	p.buckets[entry.bucket] = bucket[:last]
	p.shiftRanks(entry.bucket, -1)
}

func (p *ratePool) shiftRanks(bucket int, delta int32) {
	for index := bucket + 1; index <= rateBucketCount; index++ {
		p.firstRank[index] += delta
	}
}

// findGroup returns the ranks [first, first+size) of the narrowest rate
// interval centred on bucket that has at least minimumSize members, or of the
// whole pool if it has fewer.
func (p *ratePool) findGroup(bucket, minimumSize int) (first, size int) {
	measure := func(radius int) (int, int) {
		low := p.firstRank[max(bucket-radius, 0)]
		return int(low), int(p.firstRank[min(bucket+radius+1, rateBucketCount)] - low)
	}
	return measure(sort.Search(rateBucketCount, func(radius int) bool {
		_, count := measure(radius)
		return count >= minimumSize
	}))
}

// getEntry returns the member at rank, where rank 0 is the slowest.
func (p *ratePool) getEntry(rank int) *matchEntry {
	bucket := sort.Search(rateBucketCount, func(index int) bool { return int(p.firstRank[index+1]) > rank })
	return p.buckets[bucket][rank-int(p.firstRank[bucket])]
}
