package coordinator

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pollen/internal/coordinator/evidence"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

// unevenSwaps introduces the donors among this coordinator's members to recipients: its own, and those that
// other coordinators share with it. Each round shares them anew, so a lost message costs one round.
type unevenSwaps struct {
	claims claimChecker

	mutex        sync.Mutex
	scheduler    *uneven.Scheduler
	participants map[identity.MemberID]*participant
}

// participant is a session that has stated its terms, or a recipient that arrived over link at sharedTime.
type participant struct {
	session    *session
	link       *shardLink
	sharedTime time.Time
	contact    wire.Contact
	terms      wire.UnevenTerms
}

func newUnevenSwaps(day presence.Day, random *rand.Rand) *unevenSwaps {
	return &unevenSwaps{
		claims:    claimChecker{packs: map[wire.ContentID]*packEvidence{}, census: presence.Census{Day: day}},
		scheduler: uneven.NewScheduler(random), participants: map[identity.MemberID]*participant{},
	}
}

// setTerms must be called by the goroutine that receives for session.
func (u *unevenSwaps) setTerms(session *session, terms wire.UnevenTerms) {
	if terms.Shortfall > 0 {
		u.claims.recordStatement(session)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if current := u.participants[session.member]; current != nil && current.terms.Content != terms.Content && terms.HourlyCount == 0 {
		return // The member has already moved on to another pack.
	}
	if session.hasRoute {
		u.putParticipantLocked(&participant{session: session, contact: session.getContact(), terms: terms})
	}
}

// addSharedRecipients ignores a member that has stated its terms here, since it has then left the other coordinator.
func (u *unevenSwaps) addSharedRecipients(link *shardLink, message *wire.SharedRecipients) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, shared := range message.Recipients {
		if current := u.participants[shared.Contact.Member]; shared.Terms.Shortfall > 0 && (current == nil || current.session == nil) {
			shared.Terms.Content = message.Content
			u.putParticipantLocked(&participant{link: link, sharedTime: time.Now(), contact: shared.Contact, terms: shared.Terms})
		}
	}
}

func (u *unevenSwaps) putParticipantLocked(p *participant) {
	u.participants[p.contact.Member] = p
	u.scheduler.SetTerms(p.contact.Member, p.contact.Route, p.terms)
}

func (u *unevenSwaps) removeSession(session *session) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if current := u.participants[session.member]; current != nil && current.session == session {
		u.removeParticipantLocked(current)
	}
}

func (u *unevenSwaps) removeParticipantLocked(p *participant) {
	delete(u.participants, p.contact.Member)
	u.scheduler.SetTerms(p.contact.Member, p.contact.Route, wire.UnevenTerms{})
}

// checkRecipients gives the scheduler what the evidence supports of the own recipients' terms, divided among
// poolSize coordinators, and returns the same for the others. It removes the shared recipients of earlier rounds.
func (u *unevenSwaps) checkRecipients(current *catalog.Catalog, pack catalog.Pack, poolSize int) (recipients []wire.SharedRecipient) {
	content, now := wire.ContentID(pack.Manifest.ContentID()), time.Now()
	expiry := now.Add(-uneven.ComputeInterval(&pack.Manifest) * 3 / 2)
	u.claims.useTable(current, content, func(table *evidence.Table) {
		for member, p := range u.participants {
			switch {
			case p.terms.Content != content || p.terms.Shortfall == 0:
			case p.session != nil:
				terms := uneven.DivideRequest(table.LimitTerms(now, member, p.terms), poolSize)
				if u.scheduler.SetTerms(member, p.contact.Route, terms); terms.HourlyCount > 0 {
					recipients = append(recipients, wire.SharedRecipient{Contact: p.contact, Terms: terms})
				}
			case p.sharedTime.Before(expiry):
				u.removeParticipantLocked(p)
			}
		}
	})
	return recipients
}

// planRound returns the message for each participant that has an uneven swap in the next interval, and the recipients to share.
func (u *unevenSwaps) planRound(current *catalog.Catalog, pack catalog.Pack, poolSize int) (map[*participant]*wire.UnevenIntroductions, []wire.SharedRecipient) {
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
	recipients := u.checkRecipients(current, pack, poolSize)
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
	return messages, recipients
}

func (c *Coordinator) runUnevenRound(current *catalog.Catalog, pack catalog.Pack) {
	linkMessages := map[*shardLink][]wire.Message{}
	links := map[string]*shardLink{}
	pool := uneven.ListPool(current.Coordinators, c.config.Address, func(address string) bool {
		link, _ := c.shardLinks.Load(address)
		links[address], _ = link.(*shardLink)
		return links[address] != nil
	})
	messages, recipients := c.unevenSwaps.planRound(current, pack, len(pool))
	for receiver, message := range messages {
		if receiver.session != nil {
			receiver.session.outbox.Enqueue(message)
		} else {
			linkMessages[receiver.link] = append(linkMessages[receiver.link], &wire.RelayedIntroductions{Recipient: receiver.contact.Member, Introductions: *message})
		}
	}
	for _, address := range pool[1:] {
		for part := range slices.Chunk(recipients, wire.MaxSharedRecipientCount) {
			linkMessages[links[address]] = append(linkMessages[links[address]], &wire.SharedRecipients{Content: wire.ContentID(pack.Manifest.ContentID()), Recipients: part})
		}
	}
	for link, queued := range linkMessages {
		link.outbox.Enqueue(queued...)
	}
}

// introduceDonors runs each pack's rounds while the catalog enables uneven swaps, until ctx is done.
func (c *Coordinator) introduceDonors(ctx context.Context) {
	nextRounds := map[string]time.Time{}
	for ctx.Err() == nil {
		changed, current, delay := c.documents.Changed(), c.documents.Snapshot().Catalog, time.Hour
		for _, pack := range current.ListPacks() {
			if current.DonorPercent == 0 || time.Now().After(pack.Manifest.Deadline) {
				continue
			}
			if time.Until(nextRounds[pack.Name]) <= 0 {
				nextRounds[pack.Name] = time.Now().Add(uneven.ComputeInterval(&pack.Manifest))
				c.runUnevenRound(current, pack)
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
