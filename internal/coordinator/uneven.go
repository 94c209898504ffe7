package coordinator

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"pollen/internal/coordinator/evidence"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/metadata"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

// unevenSwaps introduces the donors among this coordinator's members to the recipients among them.
type unevenSwaps struct {
	claims claimChecker

	mutex        sync.Mutex
	scheduler    *uneven.Scheduler
	participants map[identity.MemberID]*participant
}

// participant is a session that has stated its terms.
type participant struct {
	session *session
	contact wire.Contact
	terms   wire.UnevenTerms
}

func newUnevenSwaps(random *rand.Rand) *unevenSwaps {
	return &unevenSwaps{
		claims:    claimChecker{packs: map[wire.ContentID]*packEvidence{}},
		scheduler: uneven.NewScheduler(random), participants: map[identity.MemberID]*participant{},
	}
}

// setTerms must be called by the goroutine that receives for session.
func (u *unevenSwaps) setTerms(session *session, terms wire.UnevenTerms) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if current := u.participants[session.member]; current != nil && current.terms.Content != terms.Content && terms.HourlyCount == 0 {
		return // The member has already moved on to another pack.
	}
	if session.hasRoute {
		u.participants[session.member] = &participant{session, session.getContact(), terms}
		u.scheduler.SetTerms(session.member, session.route, terms)
	}
}

func (u *unevenSwaps) removeSession(session *session) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if current := u.participants[session.member]; current != nil && current.session == session {
		delete(u.participants, session.member)
		u.scheduler.SetTerms(session.member, session.route, wire.UnevenTerms{})
	}
}

// planRound returns the message for each participant that has an uneven swap in the next interval.
func (u *unevenSwaps) planRound(current *catalog.Catalog, pack catalog.Pack) map[*participant]*wire.UnevenIntroductions {
	content, messages := wire.ContentID(pack.Manifest.ContentID()), map[*participant]*wire.UnevenIntroductions{}
	addContact := func(receiver, other *participant, isDonor bool) {
		if messages[receiver] == nil {
			messages[receiver] = &wire.UnevenIntroductions{Content: content, IsDonor: isDonor}
		}
		messages[receiver].Contacts = append(messages[receiver].Contacts, other.contact)
	}
	share := float64(pack.Manifest.TotalSize) / float64(current.TotalPackSize()) / float64(max(len(current.Coordinators), 1))
	pairLimit := int(share * float64(uneven.ComputePairLimit(current.MemberCount)))
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.claims.useTable(current, content, func(table *evidence.Table) {
		for member, p := range u.participants {
			if p.terms.Content == content && p.terms.Shortfall > 0 {
				u.scheduler.SetTerms(member, p.contact.Route, table.LimitTerms(time.Now(), member, p.terms))
			}
		}
	})
	u.scheduler.PlanRound(time.Now(), &pack.Manifest, pairLimit, func(donorID, recipientID identity.MemberID) {
		if !current.IsInAudience(pack, donorID) || !current.IsInAudience(pack, recipientID) {
			return
		}
		donor, recipient := u.participants[donorID], u.participants[recipientID]
		addContact(donor, recipient, true)
		if uneven.NeedsDonorContact(recipient.contact.Route) {
			addContact(recipient, donor, false)
		}
	})
	return messages
}

// introduceDonors runs each pack's rounds while the catalog enables uneven swaps, until ctx is done.
func (u *unevenSwaps) introduceDonors(ctx context.Context, documents *metadata.Cache) {
	nextRounds := map[string]time.Time{}
	for ctx.Err() == nil {
		changed, current, delay := documents.Changed(), documents.Snapshot().Catalog, time.Hour
		for _, pack := range current.ListPacks() {
			if current.DonorPercent == 0 || time.Now().After(pack.Manifest.Deadline) {
				continue
			}
			if time.Until(nextRounds[pack.Name]) <= 0 {
				nextRounds[pack.Name] = time.Now().Add(uneven.ComputeInterval(&pack.Manifest))
				for receiver, message := range u.planRound(current, pack) {
					receiver.session.outbox.Enqueue(message)
				}
			}
			delay = min(delay, time.Until(nextRounds[pack.Name]))
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(delay):
		}
	}
}
