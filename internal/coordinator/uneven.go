package coordinator

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/metadata"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

// unevenSwaps introduces the donors among this coordinator's members to the recipients among them.
type unevenSwaps struct {
	mutex        sync.Mutex
	scheduler    *uneven.Scheduler
	participants map[identity.MemberID]*participant
}

// participant is a session that has stated its terms.
type participant struct {
	session *session
	contact wire.Contact
}

func newUnevenSwaps(random *rand.Rand) *unevenSwaps {
	return &unevenSwaps{scheduler: uneven.NewScheduler(random), participants: map[identity.MemberID]*participant{}}
}

// setTerms must be called by the goroutine that receives for session.
func (u *unevenSwaps) setTerms(session *session, terms wire.UnevenTerms) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if session.hasRoute {
		u.participants[session.member] = &participant{session, session.getContact()}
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
func (u *unevenSwaps) planRound(current *catalog.Catalog) map[*participant]*wire.UnevenIntroductions {
	content, messages := wire.ContentID(current.ContentID()), map[*participant]*wire.UnevenIntroductions{}
	addContact := func(receiver, other *participant, isDonor bool) {
		if messages[receiver] == nil {
			messages[receiver] = &wire.UnevenIntroductions{Content: content, IsDonor: isDonor}
		}
		messages[receiver].Contacts = append(messages[receiver].Contacts, other.contact)
	}
	pairLimit := uneven.ComputePairLimit(current.MemberCount) / max(len(current.Coordinators), 1)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.scheduler.PlanRound(time.Now(), current.Manifest, pairLimit, func(donorID, recipientID identity.MemberID) {
		donor, recipient := u.participants[donorID], u.participants[recipientID]
		addContact(donor, recipient, true)
		if uneven.NeedsDonorContact(recipient.contact.Route) {
			addContact(recipient, donor, false)
		}
	})
	return messages
}

// introduceDonors runs the rounds while the catalog enables uneven swaps, until ctx is done.
func (u *unevenSwaps) introduceDonors(ctx context.Context, documents *metadata.Cache) {
	for ctx.Err() == nil {
		changed := documents.Changed()
		current := documents.Snapshot().Catalog
		if current == nil || current.Manifest == nil || current.DonorPercent == 0 {
			select {
			case <-ctx.Done():
			case <-changed:
			}
			continue
		}
		for receiver, message := range u.planRound(current) {
			receiver.session.outbox.Enqueue(message)
		}
		wait.Sleep(ctx, uneven.ComputeInterval(current.Manifest))
	}
}
