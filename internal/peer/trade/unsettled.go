package trade

import (
	"context"
	"maps"
	"slices"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// OpenSwaps describes the unsettled swaps of one content with all partners, connected or not.
// It includes a swap twice if both a session and the ledger have it.
type OpenSwaps struct {
	Count int
	// Unacknowledged lists the pieces that partners may still ask this peer to upload.
	Unacknowledged []wire.PieceID
	// Unanswered lists the pieces that were requested without a known answer. A later
	// session may reveal one, and so an upload that Unacknowledged does not list.
	Unanswered []wire.PieceID
}

// FindOpenSwaps takes time in proportion to the unsettled pairs, not to the ledger.
func (e *Engine) FindOpenSwaps(content wire.ContentID) (open OpenSwaps) {
	selectContent := func(swaps []swap.Swap) []swap.Swap {
		return slices.DeleteFunc(slices.Clone(swaps), func(entry swap.Swap) bool { return entry.Content != content })
	}
	addAccount := func(account *swap.Account) {
		open.Count += len(selectContent(account.Unsettled()))
		for _, unacknowledged := range selectContent(account.Unacknowledged()) {
			piece := unacknowledged.UploadPiece
			if _, isRetained := account.FindRetainedFragment(piece); piece.IsFragment() && !isRetained {
				index, _ := piece.SplitFragment()
				piece = wire.PieceID(index)
			}
			open.Unacknowledged = append(open.Unacknowledged, piece)
		}
		for _, request := range selectContent(account.Unanswered()) {
			open.Unanswered = append(open.Unanswered, request.DownloadPiece)
		}
	}
	e.mutex.Lock()
	for _, s := range e.listOpenSessionsLocked() { // They are ahead of the ledger during a slow sync.
		addAccount(&s.swaps.Account)
	}
	members := slices.Sorted(maps.Keys(e.unsettledMembers))
	e.mutex.Unlock()
	for _, member := range members {
		if account, err := swap.DecodeAccount(e.config.Ledger.Get(member)); err == nil { // No swap of a damaged record can resume.
			addAccount(&account)
		}
	}
	return open
}

// Creditor is a partner that has not acknowledged a piece of Content.
type Creditor struct {
	Member  identity.MemberID
	Content wire.ContentID
}

// ListCreditors returns those without a session whose oldest unacknowledged piece is of a swarm of this engine.
func (e *Engine) ListCreditors() (creditors []Creditor) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, member := range slices.Sorted(maps.Keys(e.unsettledMembers)) {
		account, _ := swap.DecodeAccount(e.config.Ledger.Get(member)) // A damaged record has no swap.
		if owed := account.Unacknowledged(); len(owed) > 0 && e.swarms[owed[0].Content] != nil && e.sessions[member] == nil && !e.isRevoked(member) {
			creditors = append(creditors, Creditor{member, owed[0].Content})
		}
	}
	return creditors
}

// SettleSwaps is Serve for a connection that this peer has opened to a Creditor.
func (e *Engine) SettleSwaps(ctx context.Context, conn Conn, content wire.ContentID) {
	s := e.newSession(conn)
	s.run(ctx, func() error {
		e.mutex.Lock()
		swarm, err := e.findSwarmLocked(content)
		e.mutex.Unlock()
		if err != nil {
			return err
		}
		return s.initiateHandshake(swarm)
	})
}

// deferOutstandingLocked reports the pieces that the partner of account has yet to deliver.
func (s *swarmState) deferOutstandingLocked(account *swap.Account) {
	policy, isDeferring := s.Swarm.(DeferringPolicy)
	for _, entry := range account.Outstanding() {
		if isDeferring && entry.Content == s.info.Content && entry.DownloadPiece != swap.NoPiece {
			policy.DeferPiece(time.Now(), entry.DownloadPiece)
		}
	}
}

// awaitsOwedPieceLocked reports whether a session with the partner of account would end at a piece that this peer cannot read.
func (e *Engine) awaitsOwedPieceLocked(account *swap.Account) bool {
	return slices.ContainsFunc(account.Unacknowledged(), func(entry swap.Swap) bool {
		swarm := e.swarms[entry.Content]
		if swarm == nil {
			return false
		}
		policy, isOwing := swarm.Swarm.(OwingPolicy)
		return isOwing && policy.IsAwaited(entry.UploadPiece)
	})
}

// loadAccounts derives the engine's summaries of its ledger.
func (e *Engine) loadAccounts() {
	for _, member := range e.config.Ledger.Members() {
		account, _ := swap.DecodeAccount(e.config.Ledger.Get(member)) // A handshake reports the error.
		e.replaceDonationsLocked(pairDonations{}, getDonations(&account))
		e.markUnsettledLocked(member, &account)
		e.recordFragmentsLocked(e.config.Ledger.Get(member))
	}
}

// putRecordLocked stores record, which encodes the session's account.
func (s *session) putRecordLocked(record []byte) {
	if s.swaps.IsProvisional() {
		return
	}
	s.engine.config.Ledger.Put(s.member, record)
	s.engine.markUnsettledLocked(s.member, &s.swaps.Account)
	s.engine.recordFragmentsLocked(record)
}

func (e *Engine) markUnsettledLocked(member identity.MemberID, account *swap.Account) {
	if len(account.Unsettled()) > 0 {
		e.unsettledMembers[member] = struct{}{}
	} else {
		delete(e.unsettledMembers, member)
	}
}
