package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

const (
	// contentionPeriod is how long the shop queues for each write after another shop server has written, or may be about to.
	contentionPeriod = 2 * time.Second
	// maxCheckCount allows for commands that end between the shop's reading of the log and of their checkpoint.
	maxCheckCount = 3
)

// ShopLog appends the entries of one server of the ticket shop. It stores nothing else, and is not safe for concurrent use.
type ShopLog struct {
	// WritesWholeAmendments is set while a server would ignore state.PublicChange.AmendmentDelta.
	WritesWholeAmendments bool

	directory *Directory
	members   roster.Shop
	// requests and members index the state of chain.
	chain         *changelog.Chain
	requests      map[state.RequestKey]state.Request
	requestOffset int
	// lastTurnTime is that of the last call that could write.
	contentionEnd, lastTurnTime time.Time
}

// ShopTransaction is one entry of the shop before it is signed.
type ShopTransaction struct {
	*state.Transaction
	roster.ShopEditor
	// Key signs the entry. It must be active, unless nothing is changed.
	Key *ShopKey

	stored, added map[state.RequestKey]state.Request
}

// FindRequest returns the request with key, or false.
func (t *ShopTransaction) FindRequest(key state.RequestKey) (state.Request, bool) {
	request, exists := t.stored[key]
	if !exists {
		request, exists = t.added[key]
	}
	return request, exists
}

// AddRequest is state.Transaction.AddRequest.
func (t *ShopTransaction) AddRequest(request state.Request) {
	t.added[request.Key] = request
	t.Transaction.AddRequest(request)
}

// OpenForShop is Open for a server of the shop, which needs the shop key and the storage.
func OpenForShop(path string) (*Directory, error) {
	directory, err := Open(path)
	if err != nil {
		return nil, err
	}
	if _, err := LoadShopKey(path); err != nil {
		return nil, err
	}
	if directory.isLogLocal() && directory.own.Load().Chain == nil {
		return nil, fmt.Errorf("%s has neither the change log nor %s, so the shop cannot write there", path, BucketFileName)
	}
	if directory.SelectClientKey().Role() == identity.RoleFeed {
		return nil, fmt.Errorf("%s has only a feed's key; the shop needs an origin's or a coordinator's to give the servers its entries", path)
	}
	return directory, nil
}

// NewShopLog returns the writer for a directory from OpenForShop.
func (d *Directory) NewShopLog() *ShopLog { return &ShopLog{directory: d} }

// Update calls edit with the newest state in the storage, appends what it changes as one entry, and returns the result. It calls
// edit again if another writer was first. After an error other than changelog.ErrUnknownOutcome, nothing is changed.
func (s *ShopLog) Update(ctx context.Context, mayWrite bool, edit func(*ShopTransaction)) (*state.View, error) {
	return s.runTurn(ctx, mayWrite, func(own *state.View) (err error) {
		s.indexRequests(own)
		t := &ShopTransaction{Transaction: own.Begin(), stored: s.requests, added: map[state.RequestKey]state.Request{}}
		t.ShopEditor = s.members.Begin(t.Transaction)
		defer func() { t.End(err == nil || errors.Is(err, changelog.ErrUnknownOutcome)) }()
		if edit(t); t.IsEmpty() {
			return nil
		}
		if err := own.Chain.CheckDelegateRoom(); err != nil {
			return err
		}
		draft, change := own.Chain.NewDraft(), t.BuildChange(time.Now().Unix(), nil)
		amendment, err := signAmendment(t, change.Public.Membership, draft.Stamp())
		if err != nil {
			return err
		}
		if s.WritesWholeAmendments {
			change.Public.Amendment = amendment
		} else {
			change.Public.SetAmendment(own.Catalog, amendment)
		}
		if draft.Payload, err = change.Encode(); err != nil {
			return err
		}
		return s.appendEntry(ctx, own, draft, t.Key)
	})
}

// signAmendment returns nil if members need no new catalog for change.
func signAmendment(t *ShopTransaction, change catalog.Membership, stamp changelog.Stamp) ([]byte, error) {
	if len(change.Revoked)+len(change.Sets) == 0 && !t.Base.Catalog.Published().IsFarBelow(t.Catalog.MemberCount) {
		return nil, nil
	}
	envelope, err := catalog.SignAmendment(t.Key.PrivateKey(), t.Base.Catalog, *t.Catalog, stamp)
	if err != nil {
		return nil, err
	}
	amended, err := t.Base.Catalog.Amend(envelope)
	if err == nil && len(change.Sets) > 0 {
		err = roster.CheckRevocationRoom(amended)
	}
	return envelope, err
}

// AppendSummary shortens the chain, if that is due.
func (s *ShopLog) AppendSummary(ctx context.Context, key *ShopKey) error {
	if !s.directory.own.Load().Chain.NeedsSummary() {
		return nil
	}
	_, err := s.runTurn(ctx, true, func(own *state.View) error {
		amendment := own.Catalog.GetAmendment()
		draft, replaced, err := own.Chain.NewSummary(s.directory.keys, len(amendment))
		if draft == nil {
			return err
		}
		if draft.Payload, err = state.Summarize(replaced, amendment); err != nil {
			return err
		}
		return s.appendEntry(ctx, own, draft, key)
	})
	return err
}

func (s *ShopLog) indexRequests(own *state.View) {
	if s.chain == nil || !own.Chain.Includes(s.chain) || own.Chain.FindOperatorEntry() != s.chain.FindOperatorEntry() {
		s.members.Reset()
		s.requests, s.requestOffset = map[state.RequestKey]state.Request{}, 0
	}
	for request := range own.Requests.ListFrom(s.requestOffset) {
		s.requests[request.Key] = request
	}
	s.chain, s.requestOffset = own.Chain, own.Requests.Size()
}

// runTurn calls write with the newest view until it loses no race, and returns the view after that.
func (s *ShopLog) runTurn(ctx context.Context, mayWrite bool, write func(own *state.View) error) (*state.View, error) {
	if now := time.Now(); mayWrite {
		if now.Sub(s.lastTurnTime) > contentionPeriod { // Only a server that writes steadily would have noticed another.
			s.contentionEnd = now.Add(contentionPeriod)
		}
		s.lastTurnTime = now
	}
	for {
		err := s.tryTurn(ctx, mayWrite, write)
		if !errors.Is(err, changelog.ErrConflict) {
			return s.directory.own.Load(), err
		}
		s.contentionEnd = time.Now().Add(contentionPeriod)
	}
}

func (s *ShopLog) tryTurn(ctx context.Context, mayWrite bool, write func(own *state.View) error) error {
	d, known := s.directory, s.directory.own.Load().Chain
	hasQueue, err := time.Now().Before(s.contentionEnd), d.checkNotMoved()
	if err == nil && mayWrite && !hasQueue {
		hasQueue, err = changelog.HasQueue(ctx, d.storage)
	}
	if err != nil {
		return err
	}
	if mayWrite && hasQueue {
		endTurn, err := changelog.WaitForTurn(ctx, d.storage)
		if err != nil {
			return err
		}
		defer endTurn()
	}
	own, err := s.readCurrentView()
	if err != nil {
		return err
	}
	if head := own.Chain.Head(); head.Delegate != nil && head.ID != known.Head().ID {
		s.contentionEnd = time.Now().Add(contentionPeriod)
	}
	return write(own)
}

// readCurrentView fails where a command would refuse to sign.
func (s *ShopLog) readCurrentView() (own *state.View, err error) {
	d := s.directory
	for range maxCheckCount {
		// After the read, so that a lookup never rests on a log that has moved. Log keeps what the storage has lost.
		if err := errors.Join(d.reloadLog(), d.checkNotMoved()); err != nil {
			return nil, err
		}
		if err = d.checkOriginal(); err != nil {
			continue
		}
		if err := d.fastForwardStorage(); err != nil && !errors.Is(err, changelog.ErrConflict) {
			return nil, err
		}
		if own = d.own.Load(); own.Chain == nil {
			return nil, fmt.Errorf(`%w: %v has no change log; start the servers, and run "pollen recover"`, ErrOutdated, d.storage)
		}
		if err = d.checkIncluded(own); err == nil {
			return own, nil
		}
	}
	return nil, err
}

// appendEntry passes the epoch's marker on, so that the next command need not start one.
func (s *ShopLog) appendEntry(ctx context.Context, own *state.View, draft *changelog.Draft, key *ShopKey) error {
	d, operatorKey := s.directory, s.directory.Catalogs.OperatorKey()
	hasMarker := d.isLogLocal() && d.getEpochMarker(own.Chain).claim()
	chain, err := changelog.Append(ctx, d.storage, key.newLogKeys(operatorKey), draft)
	if err != nil {
		return err
	}
	if hasMarker {
		d.getEpochMarker(chain).create()
	}
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	if own, err = own.Advance(operatorKey, d.keys, chain); err == nil {
		err = d.setOwnViewLocked(own)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", changelog.ErrUnknownOutcome, err)
	}
	return nil
}
