package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/manifest"
)

// publishSkewedPack returns 600 files with log-normal sizes.
func publishSkewedPack(b *testing.B, packSize float64) *testPack {
	random := rand.New(rand.NewPCG(1, 0))
	weights, total := make([]float64, 600), 0.0
	for index := range weights {
		weights[index] = math.Exp(2 * random.NormFloat64())
		total += weights[index]
	}
	files := map[string][]byte{}
	for index, weight := range weights {
		path := fmt.Sprint(index%20, "/", index)
		files[path] = generateBytes(path, int(packSize*weight/total))
	}
	return publishPack(b, files, manifest.BuildOptions{})
}

// BenchmarkDownload writes a pack in random order to the disk under TMPDIR, at
// the given rate or unpaced, and reports the time from the last piece to Complete.
func BenchmarkDownload(b *testing.B) {
	for name, test := range map[string]struct{ packSize, bytesPerSecond float64 }{
		"96MB-20Mbit": {96e6, 2.5e6}, "96MB-200Mbit": {96e6, 25e6}, "2GB-unpaced": {2e9, math.Inf(1)},
	} {
		b.Run(name, func(b *testing.B) {
			source := publishSkewedPack(b, test.packSize)
			b.SetBytes(source.Header().TotalSize)
			var tail time.Duration
			for b.Loop() {
				tail += measureDownload(b, source, test.bytesPerSecond)
			}
			b.ReportMetric(tail.Seconds()*1000/float64(b.N), "ms-to-complete")
		})
	}
}

func measureDownload(b *testing.B, source *testPack, bytesPerSecond float64) time.Duration {
	m := newMember(b, disk.OS{}, source)
	ended := make(chan Status, 1)
	m.settings.WorkerCount = 0
	m.settings.OnStateChange = func(status Status) {
		if status.State == Complete || status.State == Paused {
			ended <- status
		}
	}
	m.reopenStore()
	start := time.Now()
	for piece := range source.Header().TablePieceCount() {
		requireSuccess(b, m.deliverPieces(piece))
	}
	defer m.startRun()()
	order := source.shufflePieces(1)
	requireSuccess(b, parallel.Run(8, len(order), func(_, index int) error {
		arrival := float64(source.Header().PieceOffset(index)) / bytesPerSecond
		time.Sleep(time.Until(start.Add(time.Duration(arrival * float64(time.Second)))))
		return m.writePiece(order[index])
	}))
	lastPiece := time.Now()
	requireSuccess(b, (<-ended).Cause)
	return time.Since(lastPiece)
}
