package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/peer/store/correction"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

const (
	defaultCommitInterval = 250 * time.Millisecond
	defaultWorkerCount    = 8
)

// Errors of ReadPiece and WritePiece. None is a partner's fault.
var (
	ErrPaused  = errors.New("storage is paused")
	ErrNotHeld = errors.New("piece is not held")
	// ErrUnreadable is an ErrNotHeld that may be transient: Run reads the piece again
	// before it withdraws it.
	ErrUnreadable = fmt.Errorf("%w until it is checked", ErrNotHeld)
)

// Config configures a Store. Only the directories and Header are required.
type Config struct {
	host.Host
	// StateDirectory must exist and be locked by the caller.
	StateDirectory  string
	OutputDirectory string
	// PackName is empty for the default pack. Calls of Open for one state directory must not overlap.
	PackName string
	Header   manifest.Header
	// Member tells this member's entries in the written list from a copy of another member's.
	Member identity.MemberID
	// Order is the operator's order of the files, for manifest.RankFiles.
	Order []string
	// EmbargoKeys are the keys that the operator has released.
	EmbargoKeys    []embargo.Key
	FindOwedPieces purge.OwedPieceFinder
	// HasUnansweredRequest, unless nil, reports whether a partner has yet to answer a request for a piece of a version.
	HasUnansweredRequest func(manifest.Header) bool
	// LacksSpace, unless nil, reports whether any pack of the member is paused by space.ErrNoSpace.
	LacksSpace func() bool
	Cache      *Cache

	// CommitInterval is the least time between two commits, except for the
	// first and the last pieces of the pack.
	CommitInterval time.Duration
	// GrowthTimeout is the time after its last write for which a shortened file is not repaired.
	GrowthTimeout time.Duration
	// WorkerCount limits the goroutines that hash files at once. Below its default, it also limits those that sync them.
	WorkerCount int
	Trace       *trace.Recorder

	// ApplyChange must call change, on any goroutine, and wait for it. change marks pieces
	// as held or withdrawn, traces them and calls OnHeld or OnWithdrawn. It does no disk I/O.
	ApplyChange func(change func())
	// OnHeld receives written pieces that have become held.
	OnHeld func(pieces []int)
	// OnRestored receives the pieces that were found on disk after Open. It defaults to OnHeld.
	OnRestored func(pieces []int)
	// OnWithdrawn receives held or written pieces that must be fetched again.
	OnWithdrawn func(pieces []int)
	// OnStateChange is called when Status.State, IsImporting, IsBusy, TakedownsID, TakedownsAwaitTable or UnreadablePieces has changed, and when the file table is whole.
	OnStateChange func(Status)
	// OnSelection receives, through ApplyChange, each Selection that follows the one of Open.
	OnSelection func(*selection.Selection)
}

// pieceStorage is the spool or, once the file table is whole, the pack.
type pieceStorage interface {
	// ReadPiece fills and verifies data.
	ReadPiece(pieceIndex int, data []byte) (proof []byte, err error)
	WritePiece(pieceIndex int, proof, data []byte) error
	// CommitPieces makes written pieces durable.
	CommitPieces(pieces []int) error
	Close() error
}

// Store is the open storage of one version of a pack.
type Store struct {
	config      Config
	version     *layout.Version
	wakeup      wait.Signal
	scanRequest wait.Signal

	archive correction.Archive

	order         atomic.Pointer[[]string]
	embargoKeys   atomic.Pointer[[]embargo.Key]
	reloadCount   atomic.Int64 // calls of ReloadPreferences
	selection     atomic.Pointer[selection.Selection]
	listedLayout  atomic.Pointer[layout.Layout] // the previous one until the file table is whole
	deltaBase     atomic.Pointer[deltaBase]
	hasCandidates atomic.Bool // for CountLocalPieces

	// Set by Open.
	mayReuseFiles     bool
	supersededHeaders []manifest.Header

	// ioMutex is held shared during piece I/O, and exclusively to rename files or
	// to set the two fields below. It is taken before mutex.
	ioMutex sync.RWMutex
	storage pieceStorage // nil while paused
	pack    *pack        // storage, if that is a pack

	mutex            sync.Mutex
	held             *bitmap.Bitmap
	accepted         *bitmap.Bitmap // held, pending or being written
	pending          []int          // written and not yet committed
	backlogTaken     sync.Cond      // is signalled when pending is emptied or awaitsTable changes
	awaitsTable      bool           // Run is active and not paused, and has not published a status with the file table
	commitRate       float64        // of the last commit, in bytes per second
	deferred         []deferredPiece
	drainableCount   int   // of spooled extents, before the last drainSpool
	failedReadPieces []int // await their check by Run
	failure          error // of a write
	status           Status

	slowConfirmationTime atomic.Pointer[time.Time] // of the last timeout of ConfirmComplete

	// Owned by Run.
	removalInputs             selectionInputs // of the last removeFilesWithoutPack
	formerRemovalStart        time.Time       // of the first removeFormerFiles
	selectionInputs           selectionInputs
	appliedKeys               *[]embargo.Key
	inherited                 inventory.Progress   // of the previous version
	patchContents             map[int][]byte       // during ApplyPatch
	takedownsID               uint64               // Status.TakedownsID
	takedownsAwaitTable       bool                 // Status.TakedownsAwaitTable
	deletedSelection          *selection.Selection // see deleteUnownedFiles
	purgedInputs              purgeInputs          // of the last runPurge that succeeded
	tracedRemovals            map[int]bool         // the pieces of traceRemoval since the last load
	lastFailedPurge           time.Time
	isRemovalDue              bool              // after a scan or a change of the selection
	superseded                []*layout.Version // oldest first
	lastCommit                time.Time
	requiredSpace             int64 // bytes, as of the last checkRequiredSpace
	nextQuotaProbe            time.Time
	shortage                  error                // set while requiredSpace is not available
	removedSelection          *selection.Selection // the last one whose removed files were all trimmed
	trimmedOwedCount          int                  // pieces of retained files that were owed at trimmedSelection
	retainsOwedTakenDownPiece bool                 // One of those may have taken-down bytes.
	trimmedSelection          *selection.Selection // the last one that was applied to retained files
	skippedImportSelection    *selection.Selection // the last one whose skipped files were imported
	isTrimDeferred            bool                 // trimmedSelection was applied without findSettledLayout
	leftoverPaths             []string             // of the last output.RemoveLeftovers
	awaitsLeftover            bool                 // the delaysExit of that call
	suspendedCount            int                  // pieces, after the last updateSuspendedPieces
	unskippedPieces           []int                // that the selection would skip if they were not suspended
	purgeStart                time.Time            // of the wait for answers and owed pieces, or zero
	purgeStartID              uint64               // of the takedowns at purgeStart
	scrubIndex                int                  // of the next piece
}

// Open loads the store, reading no piece that was committed to a pack file.
// Any header but the stored one is a correction, whatever its version number.
func Open(config Config) (*Store, error) {
	store := newStore(config)
	if err := store.loadInitialState(); err != nil {
		return nil, fmt.Errorf("open storage: %w", space.ExplainNoSpace(errors.Join(err, store.unloadStorage())))
	}
	return store, nil
}

func newStore(config Config) *Store {
	if config.ApplyChange == nil {
		config.ApplyChange = func(change func()) { change() }
	}
	if config.FindOwedPieces == nil {
		config.FindOwedPieces = purge.FindNoOwedPieces
	}
	if config.OnRestored == nil {
		config.OnRestored = config.OnHeld
	}
	config.Cache = cmp.Or(config.Cache, new(Cache))
	if config.Cache.hashedFiles == nil {
		config.Cache.hashedFiles = map[string]hashedFile{}
	}
	config.CommitInterval = cmp.Or(config.CommitInterval, defaultCommitInterval)
	config.WorkerCount = cmp.Or(config.WorkerCount, defaultWorkerCount)
	store := &Store{config: config, wakeup: wait.NewSignal(), scanRequest: wait.NewSignal(), tracedRemovals: map[int]bool{}}
	store.backlogTaken.L = &store.mutex
	store.order.Store(&config.Order)
	store.embargoKeys.Store(&config.EmbargoKeys)
	return store
}

// SetCommitInterval replaces Config.CommitInterval.
func (s *Store) SetCommitInterval(interval time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.config.CommitInterval = interval
	if len(s.pending) > 0 {
		s.wakeup.Notify()
	}
}

// MayReuseFiles reports whether Open found an older version or an output directory
// that is not empty.
func (s *Store) MayReuseFiles() bool { return s.mayReuseFiles }

// Held returns a copy of the set of held pieces.
func (s *Store) Held() *bitmap.Bitmap {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.held.Clone()
}

// CloneAccepted is Held with the pieces that wait for a commit.
func (s *Store) CloneAccepted() *bitmap.Bitmap {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.accepted.Clone()
}

// WritePiece stores a verified piece and retains neither slice. Unless the
// piece is already held, it is later passed to OnHeld or OnWithdrawn. A piece
// refused with ErrPaused may be passed to neither.
func (s *Store) WritePiece(pieceIndex int, proof, data []byte) error {
	header := s.config.Header
	if len(data) == 0 || len(data) != header.PieceLength(pieceIndex) || len(proof) != header.ProofSize(pieceIndex) {
		return fmt.Errorf("write piece %d: %d data bytes and %d proof bytes do not fit the manifest", pieceIndex, len(data), len(proof))
	}
	s.ioMutex.RLock()
	defer s.ioMutex.RUnlock()
	if s.storage == nil {
		return ErrPaused
	}
	s.mutex.Lock()
	isNew := s.accepted.Set(pieceIndex)
	s.mutex.Unlock()
	if !isNew {
		return nil
	}
	err := s.storage.WritePiece(pieceIndex, proof, data)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isMismatch(err) {
		s.deferPieceLocked(pieceIndex, data)
		return nil
	}
	if err != nil {
		s.failure = err
		s.wakeup.Notify()
		return fmt.Errorf("write piece %d: %w: %w", pieceIndex, ErrPaused, err)
	}
	s.pending = append(s.pending, pieceIndex)
	if len(s.pending) == 1 || s.isCommitUrgent() {
		s.wakeup.Notify()
	}
	return nil
}

// ReadPiece returns a held piece and its proof; data uses buffer if that has
// the capacity. A piece that fails verification is an error and is withdrawn.
func (s *Store) ReadPiece(pieceIndex int, buffer []byte) (proof, data []byte, err error) {
	s.ioMutex.RLock()
	defer s.ioMutex.RUnlock()
	if s.storage == nil {
		return nil, nil, ErrPaused
	}
	s.mutex.Lock()
	isHeld, hasFailed := s.held.Has(pieceIndex), slices.Contains(s.failedReadPieces, pieceIndex)
	s.mutex.Unlock()
	if !isHeld {
		return nil, nil, fmt.Errorf("read piece %d: %w", pieceIndex, ErrNotHeld)
	}
	if hasFailed {
		return nil, nil, fmt.Errorf("read piece %d: %w", pieceIndex, ErrUnreadable)
	}
	length := s.config.Header.PieceLength(pieceIndex)
	data = slices.Grow(buffer[:0], length)[:length]
	if proof, err = s.storage.ReadPiece(pieceIndex, data); err == nil {
		return proof, data, nil
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failedReadPieces = append(s.failedReadPieces, pieceIndex)
	s.wakeup.Notify()
	return nil, nil, fmt.Errorf("read piece %d: %w: %w", pieceIndex, ErrUnreadable, err)
}

// Close commits the written pieces and closes all files.
func (s *Store) Close() error {
	if s.storage == nil {
		return nil
	}
	return space.ExplainNoSpace(errors.Join(s.commitPending(), s.unloadStorage()))
}
