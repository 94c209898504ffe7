package systemsim

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/playback"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/testbed/filmplayer"
	"pollen/internal/testbed/report"
	"pollen/internal/testbed/simnet"
)

var (
	comparesViewing  = flag.Bool("viewing", false, "run TestViewingComparison")
	viewMemberCount  = flag.Int("members", 30, "")
	viewFilmCount    = flag.Int("films", 7, "")
	viewFilmTime     = flag.Duration("film-time", 240*time.Second, "")
	viewPieceSize    = flag.Int("piece", 128<<10, "")
	viewStart        = flag.Duration("view-start", 25*time.Second, "")
	viewOver         = flag.Duration("view-over", 20*time.Second, "")
	viewSeekCount    = flag.Int("seeks", 4, "")
	viewSegment      = flag.Duration("segment", 20*time.Second, "")
	viewEvery        = flag.Int("every", 3, "")
	viewRatio        = flag.Float64("ratio", 1.5, "")
	viewIndexSeconds = flag.Float64("index", 0, "")
	viewsLate        = flag.Bool("late", false, "")
	viewCompletes    = flag.Bool("complete", false, "")
	viewHolderCount  = flag.Int("holders", 8, "")
	viewCrashCount   = flag.Int("crashes", 0, "")
)

// TestViewingComparison prints the waits of members that play one film, at the festival's 0.37 s for each piece.
func TestViewingComparison(t *testing.T) {
	if !*comparesViewing {
		t.Skip("it needs -viewing")
	}
	uplink := float64(*viewPieceSize) / 0.37
	bitrate := uplink / *viewRatio
	filmSize := int(bitrate*viewFilmTime.Seconds()) / *viewPieceSize * *viewPieceSize
	server := []MachinePlan{{Link: simnet.Link{Delay: 20 * time.Millisecond}}}
	plan := Plan{Seed: *selectedSeed, PackSize: filmSize * *viewFilmCount * 2, PieceSize: *viewPieceSize, EqualSizeFileCount: *viewFilmCount, Origins: server, Coordinators: server}
	plan.Budget = int(4 * uplink)
	random := rand.New(rand.NewPCG(plan.Seed, 1))
	starts := make([]time.Duration, *viewMemberCount)
	for index := range starts {
		starts[index] = *viewStart + drawInstant(random, *viewOver)
		member := MachinePlan{Link: simnet.Link{UplinkBytesPerSecond: uplink, QueueDuration: 200 * time.Millisecond, Delay: 20 * time.Millisecond}, HasSparseFiles: true}
		if *viewsLate && index%*viewEvery == 0 {
			member.Arrival = starts[index]
		}
		plan.Members = append(plan.Members, member)
	}
	for range *viewCrashCount {
		target := 2 + 3*random.IntN(*viewMemberCount/3)
		plan.Faults = append(plan.Faults, Fault{Kind: Offline, Machine: formatName(memberRole, target), Start: *viewStart + drawInstant(random, 120*time.Second), Duration: 20 * time.Second})
	}
	plan.sortFaults()
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		paths := s.versions[0].listPaths()
		slices.Reverse(paths) // The origin seeds this film last.
		filmPath, film := paths[0], s.versions[0][paths[0]]
		// No viewer has the film, and each of the first holderCount others has it. Members also have two of the other films.
		holderCount := *viewHolderCount
		for index, m := range s.members {
			var held []string
			for _, other := range random.Perm(len(paths) - 1)[:2] {
				held = append(held, paths[1+other])
			}
			if index%*viewEvery == 0 && *viewsLate {
				continue
			} else if index%*viewEvery != 0 && holderCount > 0 {
				held[0], holderCount = filmPath, holderCount-1
			}
			for _, name := range held {
				target := filepath.Join(directory, m.name, name)
				if err := cmp.Or(os.MkdirAll(filepath.Dir(target), 0o777), os.Link(filepath.Join(directory, "source1", name), target)); err != nil {
					t.Fatal(err)
				}
			}
		}
		var tasks sync.WaitGroup
		var mutex sync.Mutex
		var startSeconds, seekSeconds, stretches []float64
		var played, stalled time.Duration
		for index, m := range s.members {
			m.runNode = func(ctx context.Context, nodeHost host.Host) error { // Sparse files on the real disk need no memory.
				nodeHost.FileSystem = disktest.UnsyncedOS{}
				node, err := peer.New(peer.Config{Invitation: m.invitation, OutputDirectory: filepath.Join(directory, m.name), Host: nodeHost})
				if err != nil {
					return err
				}
				m.node.Store(node)
				return node.Run(ctx)
			}
			tasks.Go(func() {
				s.sleepUntil(starts[index] + 100*time.Millisecond)
				for _, err := m.node.Load().Playback().FindFile(filmPath); err != nil && !*viewsLate; _, err = m.node.Load().Playback().FindFile(filmPath) {
					time.Sleep(time.Second)
					if index == 0 {
						fmt.Print(".")
					}
				}
				isViewer := index%*viewEvery == 0
				if isViewer && *viewSeekCount >= 0 {
					result := filmplayer.Play(t.Context(), filmplayer.Config{
						Size: int64(len(film)), Bitrate: bitrate, IndexSize: int64(bitrate * *viewIndexSeconds), SeekCount: *viewSeekCount, SegmentTime: *viewSegment,
						Random: rand.New(rand.NewPCG(plan.Seed, uint64(index))),
						Open: func(ctx context.Context, offset int64) (io.ReadCloser, error) {
							if m.node.Load() == nil {
								return nil, playback.ErrUnavailable
							}
							reader, err := m.node.Load().Playback().Open(ctx, playback.File{Path: filmPath})
							if err == nil {
								_, err = reader.Seek(offset, io.SeekStart)
							}
							return reader, err
						},
						Check: func(offset int64, data []byte) {
							if !bytes.HasPrefix(film[offset:], data) {
								t.Errorf("%s read wrong bytes at offset %d", m.name, offset)
							}
						},
					})
					mutex.Lock()
					startSeconds, played, stalled = append(startSeconds, result.Waits[0].Seconds()), played+result.Played, stalled+result.Stalled
					for _, wait := range result.Waits[1:] {
						seekSeconds = append(seekSeconds, wait.Seconds())
					}
					mutex.Unlock()
					if os.Getenv("PLAY_DETAIL") != "" {
						t.Log(m.name, starts[index], result)
					}
				}
				if *viewCompletes {
					for !m.node.Load().CachedStatus().IsComplete() {
						time.Sleep(pollInterval)
					}
					mutex.Lock()
					stretches = append(stretches, (time.Since(s.start)-m.plan.Arrival).Seconds()*uplink/float64(plan.PackSize/2))
					mutex.Unlock()
				}
			})
		}
		s.runSchedule()
		tasks.Wait()
		for _, m := range s.machines {
			m.process.cancel()
		}
		for _, m := range s.machines {
			m.stopProcess()
		}
		s.network.Close()
		samples := s.egress[0].Samples
		fmt.Printf("n %d start %.1f %.1f %.1f seek %.1f %.1f %.1f stalled %.2f%% stretch %.3f %.3f copies %.2f\n",
			len(startSeconds), report.Percentile(startSeconds, 50), report.Percentile(startSeconds, 90), report.Percentile(startSeconds, 100),
			report.Percentile(seekSeconds, 50), report.Percentile(seekSeconds, 90), report.Percentile(seekSeconds, 100), 100*stalled.Seconds()/(played+stalled).Seconds(),
			report.Percentile(stretches, 50), report.Percentile(stretches, 90), float64(samples[len(samples)-1].Bytes)/float64(plan.PackSize/2))
	})
}
