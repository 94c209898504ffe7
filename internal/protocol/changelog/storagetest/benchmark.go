package storagetest

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// RunBenchmarks measures appends of 200 bytes by competing writers, each of which loads the log again after
// a conflict. newLocation is that of RunContract.
func RunBenchmarks(b *testing.B, newLocation func(testing.TB) func() changelog.Storage) {
	b.Helper()
	for _, count := range []int{1, 2, writerCount} {
		b.Run(fmt.Sprintf("writers=%d", count), func(b *testing.B) { measureAppends(b, newLocation(b), count) })
	}
}

func measureAppends(b *testing.B, open func() changelog.Storage, count int) {
	authority, err := identity.NewAuthority(rand.Reader)
	if err != nil {
		b.Fatal(err)
	}
	keys, latencies := changelog.NewOperatorKeys(authority), make([]time.Duration, b.N)
	var conflictCount atomic.Int64
	var writers sync.WaitGroup
	for writerIndex := range count {
		storage := open()
		writers.Go(func() {
			var chain *changelog.Chain
			for index, start := writerIndex, time.Now(); index < b.N; {
				loaded, err := changelog.Load(b.Context(), storage, authority.PublicKey(), chain)
				if chain = loaded; err == nil {
					draft := chain.NewDraft()
					draft.Payload.Personal = make([]byte, 200)
					draft.IsSnapshot = chain.NeedsSnapshot(draft.Payload)
					loaded, err = changelog.Append(b.Context(), storage, keys, draft)
				}
				switch {
				case errors.Is(err, changelog.ErrConflict):
					conflictCount.Add(1)
				case err != nil:
					b.Error(err)
					return
				default:
					latencies[index] = time.Since(start)
					chain, index, start = loaded, index+count, time.Now()
				}
			}
		})
	}
	writers.Wait()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "appends/s")
	b.ReportMetric(float64(conflictCount.Load())/float64(b.N), "conflicts/op")
	for _, percent := range []int{50, 99, 100} {
		b.ReportMetric(latencies[(b.N-1)*percent/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percent))
	}
}
