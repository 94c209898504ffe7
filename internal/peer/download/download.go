// Package download downloads one version of the pack on one member.
//
// A Download joins the durable store to the scheduling policy. It announces and offers
// a piece only after the store has reported it durable, and has no state of its own that
// must survive a crash.
//
// The trading engine owns the policy's state, which is in type swarm. The store and the
// origin client reach it through engine events, and Status reads a snapshot. A Download is
// safe for concurrent use. The engine must run from Open until Close returns.
package download

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"pollen/internal/peer/originclient"
	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
	"pollen/internal/peer/store"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/trade"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

// Uplink describes the member's upload link.
type Uplink interface {
	// Rate returns the capacity in bytes per second, or zero if it is unknown.
	Rate() float64
	// Utilization returns the share of the capacity recently in use.
	Utilization() float64
	// IsMeasured is false while Rate is only a lower bound.
	IsMeasured() bool
}

// Engine is the part of trade.Engine that a Download calls.
type Engine interface {
	Submit(event func())
	Wake()
	IsOverloaded() bool
}

// Config holds a Download's dependencies. Trace may be nil.
type Config struct {
	Header               manifest.Header // GetHeader has its current Deadline and Published
	PackName             string          // see store.Config
	Member               identity.MemberID
	Host                 host.Host
	StateDirectory       string
	OutputDirectory      string
	Order                []string // see store.Config
	EmbargoKeys          []embargo.Key
	FindOwedPieces       purge.OwedPieceFinder
	HasUnansweredRequest func(manifest.Header) bool
	LacksSpace           func() bool
	Cache                *store.Cache
	// IsInAudience, unless nil, reports whether a member may have the pack. It must not block.
	IsInAudience func(identity.MemberID) bool
	// UsesEntrySwaps is the result of that method of Header.
	UsesEntrySwaps bool
	IsPreferred    bool // see trade.SwarmInfo
	// BudgetRate is the origins' total budget in bytes per second.
	BudgetRate float64
	Uplink     Uplink
	Topology   Topology
	Trace      *trace.Recorder
	Engine     Engine
	// Random is used by Open and in the engine's rounds and events, which may run concurrently.
	Random *rand.Rand
	// ListPositions, unless nil, is playback.Library.ListPositions for Header. It is called in each round.
	ListPositions func() []Position
	// OnStatusChange is called when the state or the stall cause has changed. It must not block.
	OnStatusChange func()
}

// Download is one member's progress on one version of the pack.
type Download struct {
	config        Config
	store         *store.Store
	swarm         *swarm // owned by the engine
	demandChanged wait.Signal
	seedRequests  chan originclient.SeedRequest
	isUserPaused  atomic.Bool
	snapshot      atomic.Pointer[progress]
	header        atomic.Pointer[manifest.Header]
	headerChanged wait.Broadcast
}

// Open opens the store. The caller must call Run and then Close.
func Open(config Config) (*Download, error) {
	d := &Download{config: config, demandChanged: wait.NewSignal(), seedRequests: make(chan originclient.SeedRequest, 1)}
	d.header.Store(&config.Header)
	s := &swarm{Download: d, budgetRate: config.BudgetRate, grantedPieces: map[int]bool{}}
	var err error
	d.store, err = store.Open(store.Config{
		Host:                 config.Host,
		StateDirectory:       config.StateDirectory,
		OutputDirectory:      config.OutputDirectory,
		Header:               config.Header,
		PackName:             config.PackName,
		Member:               config.Member,
		CommitInterval:       s.buildParameters().Timers().Round,
		Trace:                config.Trace,
		GrowthTimeout:        store.DefaultGrowthTimeout,
		ApplyChange:          d.applyEvent,
		Order:                config.Order,
		EmbargoKeys:          config.EmbargoKeys,
		FindOwedPieces:       config.FindOwedPieces,
		HasUnansweredRequest: config.HasUnansweredRequest,
		LacksSpace:           config.LacksSpace,
		Cache:                config.Cache,
		OnSelection:          s.applySelection,
		OnHeld:               s.markHeld,
		OnRestored:           s.markRestored,
		OnWithdrawn:          s.withdrawPieces,
		OnStateChange:        func(status store.Status) { d.applyEvent(func() { s.setStoreStatus(status) }) },
	})
	if err != nil {
		return nil, err
	}
	s.picker = picker.New(d.store.Held(), config.Header.TablePieceCount(), config.Random)
	s.partnerSet = partners.NewSet(time.Now(), s.buildParameters())
	d.swarm, s.storeStatus = s, d.store.Status()
	if selection := d.store.Selection(); selection != nil {
		s.applySelection(selection)
	}
	s.publishProgress()
	return d, nil
}

// applyEvent submits event to the engine and waits until it has run.
func (d *Download) applyEvent(event func()) {
	done := make(chan struct{})
	d.config.Engine.Submit(func() {
		event()
		close(done)
	})
	<-done
}

// Swarm returns the swarm to add to the engine.
func (d *Download) Swarm() trade.Swarm { return d.swarm }

// Run commits pieces and maintains the output files until ctx is done.
func (d *Download) Run(ctx context.Context) { d.store.Run(ctx) }

// Close commits the pieces written so far and closes the store.
func (d *Download) Close() error { return d.store.Close() }

// Store returns the store, which also has the pieces of superseded versions.
func (d *Download) Store() *store.Store { return d.store }

// GetHeader returns Config.Header with its latest deadline and time of publication. The caller must not modify it.
func (d *Download) GetHeader() *manifest.Header { return d.header.Load() }

// HeaderChanged returns a channel that the next change of GetHeader closes.
func (d *Download) HeaderChanged() <-chan struct{} { return d.headerChanged.Changed() }

// SetHeader takes the header of a later catalog, which must have the same content. It never blocks.
func (d *Download) SetHeader(header manifest.Header) {
	if previous := d.header.Swap(&header); !previous.Deadline.Equal(header.Deadline) || !previous.Published.Equal(header.Published) {
		d.headerChanged.Notify()
		d.demandChanged.Notify()
	}
}

// SetPaused stops or resumes the agreement of swaps and requests to the origin.
// Swaps that are already agreed still finish.
func (d *Download) SetPaused(paused bool) {
	d.isUserPaused.Store(paused)
	d.notifyStatusChange()
}

// SetBudgetRate replaces Config.BudgetRate with the budget that an origin states.
func (d *Download) SetBudgetRate(bytesPerSecond float64) {
	d.applyEvent(func() { d.swarm.budgetRate = bytesPerSecond })
	d.config.Engine.Wake()
}

func (d *Download) notifyStatusChange() {
	d.demandChanged.Notify()
	d.config.Engine.Wake()
	d.config.OnStatusChange()
}
