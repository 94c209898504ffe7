package load_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/identity"
	"pollen/internal/server"
	"pollen/internal/server/dashboard"
	"pollen/internal/testbed/freeport"
	"pollen/internal/testbed/load"
)

// eventLog is a load.Config.EventLog that another goroutine can search.
type eventLog struct {
	mutex sync.Mutex
	text  []byte
}

func (l *eventLog) Write(data []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.text = append(l.text, data...)
	return len(data), nil
}

func (l *eventLog) countEvents(name string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return bytes.Count(l.text, []byte(" "+name+"\n"))
}

// serverCosts are in bytes. connectedHeap includes the emulated members and their side of each connection.
type serverCosts struct{ connectedHeap, departedHeap, stored int64 }

func readHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// readHeapGrowth returns the heap beyond startBytes. Above maxBytes it reads again, because connections that are closing still hold buffers.
func readHeapGrowth(startBytes, maxBytes int64) int64 {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		if growth := readHeapBytes() - startBytes; growth <= maxBytes || time.Now().After(deadline) {
			return growth
		}
	}
}

// measureServerCosts takes memberCount members with packCount packs through a correction and a takedown. limits are for readHeapGrowth.
func measureServerCosts(t *testing.T, memberCount, packCount int, limits serverCosts) (costs serverCosts) {
	addresses, err := freeport.FindLoopbackAddresses(2)
	operatortest.RequireNoError(t, err)
	directory, err := operator.Init(t.TempDir(), operator.InitOptions{Budget: "100MB/s", Coordinators: addresses[:1], Origins: addresses[1:]})
	operatortest.RequireNoError(t, err)
	directory, err = operator.Open(directory.Path) // It loads the server's key.
	operatortest.RequireNoError(t, err)
	_, err = roster.AddMembers(directory, memberCount)
	operatortest.RequireNoError(t, err)
	files := operatortest.SourceFiles{"film": "film", "licensed": "licensed"}
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, files)
	for number := 1; number < packCount; number++ {
		operatortest.PublishFiles(t, directory, publish.PackOptions{Name: fmt.Sprint("Day ", number)}, operatortest.SourceFiles{"film": fmt.Sprint(number)})
	}
	authority, err := directory.LoadAuthority()
	operatortest.RequireNoError(t, err)

	startBytes, stateDirectory, logger := readHeapBytes(), t.TempDir(), slog.New(slog.DiscardHandler)
	process, err := server.Open(t.Context(), server.Config{
		Directory: directory, StateDirectory: stateDirectory, Origin: &server.OriginConfig{}, Coordinator: &server.CoordinatorConfig{}, Logger: logger,
	})
	operatortest.RequireNoError(t, err)
	board := dashboard.Open(directory, process, host.Host{}, logger)
	stopServer := sync.OnceFunc(wait.StartTask(t.Context(), func(ctx context.Context) {
		defer wait.StartTask(ctx, board.Run)()
		if err := process.Run(ctx, board); err != nil {
			t.Error(err)
		}
	}))
	defer stopServer()
	events := &eventLog{}
	config := load.Config{
		Authority: authority, Catalog: directory.Catalog(), Target: identity.RoleCoordinator, OnlineLimit: memberCount,
		HoldPeriod: time.Hour, RequestInterval: time.Hour, DialLimit: 4, EventLog: events, CompletePercent: 100,
		RepeatsPatchRequests: true, // A loaded machine needs more than a member's timeout for all handshakes.
	}
	stopMembers := sync.OnceFunc(wait.StartTask(t.Context(), func(ctx context.Context) { load.Run(ctx, config) }))
	defer stopMembers()
	waittest.Until(t, "every member is complete", func() bool { return board.Summarize().CompletedCount == memberCount })

	files["poster"] = operatortest.GenerateContents(1, 20_000)
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, files)
	waittest.Until(t, "every member has its patch", func() bool { return events.countEvents("patch") == memberCount })
	operatortest.TakeDown(t, directory, "licensed", time.Time{})
	waittest.Until(t, "every member has confirmed the takedown", func() bool {
		takedowns := board.Summarize().Takedowns
		return len(takedowns) == 1 && takedowns[0].ConfirmedCount == memberCount
	})
	costs.connectedHeap = readHeapGrowth(startBytes, limits.connectedHeap)
	stopMembers()
	waittest.Until(t, "every member is offline", func() bool { return board.Summarize().OnlineCount == 0 })
	costs.departedHeap = readHeapGrowth(startBytes, limits.departedHeap)

	stopServer()
	operatortest.RequireNoError(t, board.Save())
	operatortest.RequireNoError(t, filepath.Walk(stateDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			costs.stored += info.Size()
		}
		return err
	}))
	return costs
}

// It is not parallel, because it reads the heap of the process.
func TestHeapAndStoredBytesForEachMemberAreBounded(t *testing.T) {
	const smallCount, largeCount, packCount = 50, 200, 10
	maxFixed, maxPerMember := serverCosts{3_000_000, 3_000_000, 200_000}, serverCosts{56_000, 20_000, 1500}
	addMembers := func(base serverCosts, count int64) serverCosts {
		return serverCosts{connectedHeap: base.connectedHeap + count*maxPerMember.connectedHeap, departedHeap: base.departedHeap + count*maxPerMember.departedHeap}
	}
	small := measureServerCosts(t, smallCount, packCount, addMembers(maxFixed, smallCount))
	large := measureServerCosts(t, largeCount, packCount, addMembers(small, largeCount-smallCount))
	for name, figure := range map[string]struct{ small, large, maxPerMember, maxFixed int64 }{
		"heap with all connected":  {small.connectedHeap, large.connectedHeap, maxPerMember.connectedHeap, maxFixed.connectedHeap},
		"heap after all have left": {small.departedHeap, large.departedHeap, maxPerMember.departedHeap, maxFixed.departedHeap},
		"state directory":          {small.stored, large.stored, maxPerMember.stored, maxFixed.stored},
	} {
		t.Logf("%s: %d bytes with %d members, %d with %d", name, figure.small, smallCount, figure.large, largeCount)
		if perMember := (figure.large - figure.small) / (largeCount - smallCount); perMember <= 0 || perMember > figure.maxPerMember {
			t.Errorf("%s: each further member takes %d bytes, expected 1 to %d", name, perMember, figure.maxPerMember)
		}
		if maxBytes := figure.maxFixed + smallCount*figure.maxPerMember; figure.small > maxBytes {
			t.Errorf("%s: %d members take %d bytes, expected at most %d", name, smallCount, figure.small, maxBytes)
		}
	}
}
