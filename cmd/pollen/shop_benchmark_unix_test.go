//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/demo"
	"pollen/internal/testbed/localswarm"
)

// newBenchmarkSwarm has a pack, a shop key and memberCount addresses. location is nil for a local log.
func newBenchmarkSwarm(b *testing.B, memberCount int, location *bucket.Config) *localswarm.Swarm {
	executable, err := os.Executable()
	requireNoError(b, err)
	swarm, err := localswarm.New(executable, b.TempDir(), "20MB/s")
	requireNoError(b, err)
	b.Cleanup(swarm.Close)
	source, labels := b.TempDir(), make([]string, memberCount)
	requireNoError(b, demo.WriteSample(source, 1e6))
	for index := range labels {
		labels[index] = fmt.Sprintf("member%d@example.org", index)
	}
	_, err = roster.Edit(swarm.Operator, func(e *roster.Editor) ([]identity.MemberID, error) { return e.RegisterLabels(labels) })
	requireNoError(b, err)
	runCommand(b, exitSuccess, "publish", swarm.Operator.Path, source, "--yes")
	runCommand(b, exitSuccess, "shop", "issue-key", swarm.Operator.Path)
	if location != nil {
		requireNoError(b, swarm.Operator.MoveLogToBucket(b.Context(), *location))
	}
	return swarm
}

// runForEachStorage passes a nil location for the directory.
func runForEachStorage(b *testing.B, run func(b *testing.B, newLocation func() *bucket.Config)) {
	b.Run("directory", func(b *testing.B) { run(b, func() *bucket.Config { return nil }) })
	b.Run("bucket", func(b *testing.B) {
		server := buckettest.Start(b)
		run(b, func() *bucket.Config { return new(server.NewConfig()) })
	})
}

// BenchmarkSales sells from 50 clients over TLS to 120,000 members, beside a running "pollen serve". Use -benchtime 1x.
func BenchmarkSales(b *testing.B) {
	runForEachStorage(b, func(b *testing.B, newLocation func() *bucket.Config) {
		for _, load := range []salesLoad{{"200 a second", 200, 1, false}, {"200 a second with commands", 200, 1, true}, {"200 a second at two servers", 200, 2, false}, {"unlimited", 0, 1, false}} {
			b.Run(load.name, func(b *testing.B) { load.measureSales(b, newBenchmarkSwarm(b, 120_000, newLocation())) })
		}
	})
}

type salesLoad struct {
	name string
	// rate is in sales per second. If it is 0, each client sends as soon as it has an answer.
	rate, serverCount int
	hasCommands       bool
}

// measureSales counts each latency from when the sale was due, so a client that is late hides nothing.
func (l salesLoad) measureSales(b *testing.B, swarm *localswarm.Swarm) {
	const clientCount, duration = 50, 15 * time.Second
	path := swarm.Operator.Path
	requireNoError(b, swarm.StartServer(b.Context()))
	var shops []*shopServer
	for index := range l.serverCount {
		shops = append(shops, newShopServer(b, swarm, path))
		shops[index].start()
	}
	var mutex sync.Mutex
	var latencies []time.Duration
	var lastAnswerTime time.Time
	var saleCount atomic.Int64
	var clients sync.WaitGroup
	sold, start := map[identity.MemberID]string{}, time.Now()
	for client := range clientCount {
		clients.Go(func() {
			for {
				index, dueTime := saleCount.Add(1), time.Now()
				if l.rate > 0 {
					dueTime = start.Add(time.Duration(index) * time.Second / time.Duration(l.rate))
				}
				if dueTime.Sub(start) > duration {
					return
				}
				time.Sleep(time.Until(dueTime))
				address := fmt.Sprintf("buyer%d@example.org", index)
				answer := shops[client%len(shops)].sendRequest(testTimeout, address, "invitations", fmt.Sprintf(`{"email": %q, "name": "Buyer %d"}`, address, index))
				mutex.Lock()
				if latencies = append(latencies, time.Since(dueTime)); answer.status != http.StatusOK || sold[answer.Member] != "" {
					b.Errorf("actual answer %d %s, expected a new member", answer.status, answer.text)
				}
				sold[answer.Member], lastAnswerTime = address, time.Now()
				mutex.Unlock()
			}
		})
	}
	var slowestCommand time.Duration
	for index := 0; l.hasCommands && time.Since(start) < duration; index++ {
		commandStart := time.Now()
		runCommand(b, exitSuccess, "revoke", path, fmt.Sprintf("member%d@example.org", index))
		slowestCommand = max(slowestCommand, time.Since(commandStart))
		time.Sleep(time.Second)
	}
	clients.Wait()
	b.ReportMetric(float64(len(latencies))/lastAnswerTime.Sub(start).Seconds(), "sales/s")
	slices.Sort(latencies)
	for unit, latency := range map[string]time.Duration{
		"p50-ms": latencies[len(latencies)/2], "p99-ms": latencies[len(latencies)*99/100], "max-ms": latencies[len(latencies)-1], "command-ms": slowestCommand,
	} {
		b.ReportMetric(float64(latency.Milliseconds()), unit)
	}
	stored, err := operator.Open(path)
	requireNoError(b, err)
	for member, address := range sold {
		if label, _ := stored.State().FindLabel(member); label.Text != address {
			b.Fatalf("the log has %q for member %d, expected %q", label.Text, member, address)
		}
	}
}

// appendSingleSales writes entryCount sales as one entry each, with their summaries, as a shop with a buyer every few
// seconds would. It stores only the entries that a reader needs, because a million files take 4 GB.
func appendSingleSales(b *testing.B, directory *operator.Directory, entryCount int) {
	authority, err := directory.LoadAuthority()
	requireNoError(b, err)
	key, keyErr := operator.LoadShopKey(directory.Path)
	storage, storageErr := operator.OpenStorage(directory.Path)
	directory.RefreshCatalog()
	requireNoError(b, errors.Join(keyErr, storageErr))
	keys, chain := changelog.NewDelegateKeys(authority.PublicKey(), key.PrivateKey(), changelog.NewOperatorKeys(authority).PersonalKey()), directory.Log.Highest()
	requestOffset := 0
	for index := range entryCount {
		sale, draft := directory.State().Begin(), chain.NewDraft()
		numbers := catalog.MemberRange{First: 1e9, Count: index + 1, IsDelegated: true}
		sale.SetLabel(state.Label{Member: numbers.End() - 1, Text: fmt.Sprintf("buyer%d@example.org", index), Columns: state.Columns(nil).Set(roster.NameColumn, fmt.Sprint("Buyer ", index))})
		sale.AddRequest(state.Request{Key: state.RequestKey(fmt.Appendf(nil, "%016d", index)), Members: []identity.MemberID{numbers.End() - 1}})
		change := sale.BuildChange(time.Now().Unix(), nil)
		change.Public.Membership.GrownRanges, change.Personal.RequestOffset = []catalog.MemberRange{numbers}, requestOffset
		requestOffset += len(change.Personal.Requests)
		if draft.Payload, err = change.Encode(); index < entryCount-64 {
			chain, keyErr = draft.Sign(keys)
		} else {
			chain, keyErr = changelog.Append(b.Context(), storage, keys, draft)
		}
		requireNoError(b, errors.Join(err, keyErr))
		summary, replaced, err := chain.NewSummary(keys, 0)
		if requireNoError(b, err); summary != nil {
			summary.Payload, keyErr = state.Summarize(replaced, nil)
			chain, err = changelog.Append(b.Context(), storage, keys, summary)
			requireNoError(b, errors.Join(err, keyErr))
		}
	}
}

// BenchmarkStartOnAMillionEntries starts each program on a log of a million single sales that no command has followed. Use -benchtime 1x.
func BenchmarkStartOnAMillionEntries(b *testing.B) {
	const entryCount = 1_000_063 // The last summary is as old as it can be.
	swarm := newBenchmarkSwarm(b, 1, nil)
	path, lastAddress := swarm.Operator.Path, fmt.Sprintf("buyer%d@example.org", entryCount-1)
	appendSingleSales(b, swarm.Operator, entryCount)
	runForEachStorage(b, func(b *testing.B, newLocation func() *bucket.Config) {
		if location := newLocation(); location != nil {
			requireNoError(b, swarm.Operator.MoveLogToBucket(b.Context(), *location))
		}
		durations := map[string][]time.Duration{}
		measure := func(name string, run func()) {
			start := time.Now()
			run()
			durations[name] = append(durations[name], time.Since(start))
		}
		for range 3 {
			measure("server", func() { requireNoError(b, swarm.StartServer(b.Context())) })
			shop := newShopServer(b, swarm, path)
			measure("shop", func() { shop.start(); shop.requireSuccess("members?email="+lastAddress, "") })
			measure("lookup", func() {
				lookup, err := swarm.Start("lookup", "lookup", path, lastAddress)
				requireNoError(b, err)
				requireNoError(b, localswarm.WaitUntil(context.WithoutCancel(b.Context()), func() (bool, error) { return lookup.HasExited(), nil }))
				if !strings.Contains(lookup.ReadLog(), "pollen1") {
					b.Fatalf("actual output %q, expected an invitation", lookup.ReadLog())
				}
			})
			shop.Stop()
			swarm.Server.Stop()
		}
		for name, values := range durations {
			b.ReportMetric(float64(slices.Min(values).Milliseconds()), name+"-min-ms")
			b.ReportMetric(float64(slices.Max(values).Milliseconds()), name+"-max-ms")
		}
	})
}
