// Package download downloads one version of the pack on one member.
//
// A Download joins the durable store to the scheduling policy. The trading
// engine sees it as a trade.Swarm and the origin client as a supply.Consumer.
// It announces and offers a piece only after the store has reported it durable,
// and has no state of its own that must survive a crash.
//
// A Download is safe for concurrent use.
package download

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
	"pollen/internal/peer/store"
	"pollen/internal/platform/trace"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// Uplink describes the member's upload link.
type Uplink interface {
	// Rate returns the capacity in bytes per second, or zero if it is unknown.
	Rate() float64
	// Utilization returns the share of the capacity recently in use.
	Utilization() float64
}

// Config holds a Download's dependencies. Trace and DecisionLock may be nil.
type Config struct {
	Header          manifest.Header
	StateDirectory  string
	OutputDirectory string
	// BudgetRate is the origins' total budget in bytes per second.
	BudgetRate float64
	Uplink     Uplink
	Topology   Topology
	Trace      *trace.Recorder
	// DecisionLock is the engine's. Holdings do not change while it is held.
	DecisionLock sync.Locker
	// OnHoldingsChange is called when there may be something new to announce or
	// request, and OnStatusChange when the state or the stall cause has changed.
	// Neither may block or call the Download.
	OnHoldingsChange func()
	OnStatusChange   func()
}

// Download is one member's progress on one version of the pack.
type Download struct {
	config        Config
	store         *store.Store
	demandChanged wait.Signal

	mutex                            sync.Mutex
	picker                           *picker.Picker
	partnerSet                       *partners.Set
	partners                         map[*partner]struct{}
	guessedRate                      float64 // stands in for the upload rate until the uplink has been full
	backlogCount                     int     // pieces promised and not sent, as of this round
	backlogLimit, answerBacklogLimit int
	heldRate                         rateMeter
	storeStatus                      store.Status // as of the last OnStateChange
	userPaused                       bool
	starved                          bool
}

// Open opens the store. The caller must call Run and then Close.
func Open(config Config) (*Download, error) {
	d := &Download{config: config, demandChanged: wait.NewSignal(), partners: map[*partner]struct{}{}}
	var err error
	d.store, err = store.Open(store.Config{
		StateDirectory:  config.StateDirectory,
		OutputDirectory: config.OutputDirectory,
		Header:          config.Header,
		CommitInterval:  d.describeJob().Timers().Round,
		Trace:           config.Trace,
		HoldingsLock:    config.DecisionLock,
		OnHeld:          d.markHeld,
		OnWithdrawn:     d.withdrawPieces,
		OnStateChange:   d.setStoreStatus,
	})
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	d.picker = picker.New(d.store.Held(), config.Header.TablePieceCount(), random)
	d.partnerSet = partners.NewSet(time.Now(), d.describeJob())
	d.storeStatus = d.store.Status()
	return d, nil
}

// Run commits pieces and maintains the output files until ctx is done.
func (d *Download) Run(ctx context.Context) { d.store.Run(ctx) }

// Close commits the pieces written so far and closes the store.
func (d *Download) Close() error { return d.store.Close() }

// Store returns the store, which also has the pieces of superseded versions.
func (d *Download) Store() *store.Store { return d.store }

// SetPaused stops or resumes the agreement of swaps and requests to the origin.
// Swaps that are already agreed still finish.
func (d *Download) SetPaused(paused bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.userPaused = paused
	d.notifyStatusChange()
}

// SetBudgetRate replaces Config.BudgetRate with the budget that an origin states.
func (d *Download) SetBudgetRate(bytesPerSecond float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.config.BudgetRate = bytesPerSecond
	d.config.OnHoldingsChange()
}

func (d *Download) describeJob() partners.Job {
	return partners.Job{
		PackSize:   d.config.Header.TotalSize,
		PieceSize:  d.config.Header.PieceSize,
		UploadRate: cmp.Or(d.config.Uplink.Rate(), max(d.guessedRate, wire.AssumedUploadRate)),
		BudgetRate: d.config.BudgetRate,
	}
}

// raiseGuessedRate keeps the guess above the rate achieved. A member that has
// never filled its uplink is then matched with ever faster partners until it does.
func (d *Download) raiseGuessedRate(now time.Time) {
	achievedRate := d.heldRate.readRate(now, d.partnerSet.Timers().Rotation)
	if d.config.Uplink.Rate() == 0 && achievedRate > d.guessedRate*0.75 {
		d.guessedRate = 2 * achievedRate
		d.config.OnStatusChange()
	}
}

func (d *Download) markHeld(pieces []int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, piece := range pieces {
		d.picker.MarkHeld(piece)
	}
	d.heldRate.addBytes(time.Now(), int64(len(pieces)*d.config.Header.PieceSize), d.partnerSet.Timers().Rotation)
	d.announceChanges(pieces, changeGained)
	if d.picker.Held().IsFull() {
		d.notifyStatusChange()
	}
}

func (d *Download) withdrawPieces(pieces []int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, piece := range pieces {
		d.picker.Withdraw(piece)
		d.picker.Release(piece)
	}
	d.announceChanges(pieces, changeLost)
	d.notifyStatusChange()
}

func (d *Download) setStoreStatus(status store.Status) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.storeStatus = status
	d.notifyStatusChange()
}

func (d *Download) notifyStatusChange() {
	d.demandChanged.Notify()
	d.config.OnHoldingsChange()
	d.config.OnStatusChange()
}

// isPaused and isTrading require d.mutex.
func (d *Download) isPaused() bool { return d.userPaused || d.storeStatus.State == store.Paused }

func (d *Download) isTrading() bool { return !d.isPaused() && !d.picker.Held().IsFull() }
