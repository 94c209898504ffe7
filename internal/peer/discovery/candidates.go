package discovery

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

const (
	// introductionBurst lets a new member fill its partner set without waiting.
	introductionBurst = 4
	// candidatePollInterval is how soon a waiting Connect notices that a retry
	// delay has ended or that skip has changed.
	candidatePollInterval = 250 * time.Millisecond
	// lateAnswerDelay is the wait for a coordinator after which the address book is used meanwhile.
	lateAnswerDelay = time.Second
	// streamRetryInterval spaces the attempts at a member that is not known to watch, since each ends its session of a pack.
	streamRetryInterval = 2 * time.Minute
	// unlimitedAge is the result of requestIntroductions while no coordinator answers.
	unlimitedAge time.Duration = math.MaxInt64
)

// candidateQueue holds the introduced members of one content that have not been tried.
type candidateQueue struct {
	// semaphore lets one call of Connect select at a time.
	semaphore chan struct{}

	// These fields are guarded by Service.mutex.
	requested time.Time // of the unanswered request, or zero
	members   []identity.MemberID
	expires   time.Time
	requestPacer
}

// requestPacer spaces the requests for candidates, and more so after short answers.
type requestPacer struct {
	limiter          *rate.Limiter
	shortAnswerCount int
}

func newRequestPacer() requestPacer {
	return requestPacer{limiter: rate.NewLimiter(1, introductionBurst)}
}

func (p *requestPacer) recordAnswer(answer *wire.Candidates, uptime, minInterval time.Duration) {
	p.shortAnswerCount++
	if len(answer.Contacts) >= match.CandidateBatchSize {
		p.shortAnswerCount = 0
	}
	p.limiter.SetLimit(rate.Every(max(match.ComputeIntroductionInterval(uptime, p.shortAnswerCount), minInterval)))
}

// selection is the input of one attempt to select a candidate.
type selection struct {
	content  wire.ContentID
	report   wire.Report
	self     wire.Contact
	excluded map[identity.MemberID]bool
}

func (s *Service) getQueue(content wire.ContentID) *candidateQueue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queues[content] == nil {
		s.queues[content] = &candidateQueue{semaphore: make(chan struct{}, 1), requestPacer: newRequestPacer()}
	}
	return s.queues[content]
}

// waitForCandidate returns a member to connect to, for which it has called beginAttempt.
func (s *Service) waitForCandidate(ctx context.Context, content wire.ContentID, skip func(identity.MemberID) bool) (wire.Contact, error) {
	queue := s.getQueue(content)
	select {
	case queue.semaphore <- struct{}{}:
		defer func() { <-queue.semaphore }()
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		sourcesChanged := s.sourcesChanged.Changed()
		selection := s.prepareSelection(content, skip)
		if candidate, found := s.takeFromQueue(queue, selection); found {
			return candidate, nil
		}
		if maximumAge := s.requestIntroductions(queue, selection); maximumAge > 0 {
			s.requestGossip(content)
			s.requestFromStandIn(selection)
			if candidate, found := s.takeFromAddressBook(selection, maximumAge); found {
				return candidate, nil
			}
		}
		s.mutex.Lock()
		s.attempts.waitStart = cmp.Or(s.attempts.waitStart, time.Now())
		s.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-sourcesChanged:
		case <-time.After(candidatePollInterval):
		}
	}
	return wire.Contact{}, ctx.Err()
}

// prepareSelection decides for every member in the address book whether it is excluded.
func (s *Service) prepareSelection(content wire.ContentID, skip func(identity.MemberID) bool) selection {
	report, self := s.describeSelf()
	now, snapshot := time.Now(), s.documents.Snapshot()
	s.mutex.Lock()
	excluded := make(map[identity.MemberID]bool, len(s.book.entries))
	for member, entry := range s.book.entries {
		excluded[member] = now.Before(entry.retryAt) || (self.Route.NeedsPortSearch(entry.contact.Route) && !s.config.Endpoint.CanSearchPorts())
	}
	s.mutex.Unlock()
	for member, isDelayed := range excluded {
		excluded[member] = isDelayed || snapshot.Catalog.IsRevoked(member) || skip(member)
	}
	return selection{content, report, self, excluded}
}

// isEligible is false for a member that entered the address book after prepareSelection.
func (s selection) isEligible(member identity.MemberID) bool {
	isExcluded, isKnown := s.excluded[member]
	return isKnown && !isExcluded
}

func (s selection) buildRequest() *wire.CandidateRequest {
	excluded := slices.DeleteFunc(slices.Collect(maps.Keys(s.excluded)), s.isEligible)
	return &wire.CandidateRequest{Content: s.content, Count: match.CandidateBatchSize, Excluded: excluded}
}

func (s *Service) takeFromQueue(queue *candidateQueue, selection selection) (wire.Contact, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().After(queue.expires) {
		queue.members = nil
	}
	for index, member := range queue.members {
		if entry := s.book.entries[member]; entry != nil && selection.isEligible(member) {
			queue.members = slices.Delete(queue.members, index, index+1)
			return beginAttempt(entry), true
		}
	}
	return wire.Contact{}, false
}

// takeFromAddressBook selects from the members in the address book that were
// seen within maximumAge, the recent ones first. In an outage nobody tells who has gone
// on to a new pack, version or stream, so the members of other contents follow.
func (s *Service) takeFromAddressBook(selection selection, maximumAge time.Duration) (wire.Contact, bool) {
	requester, now := selection.self, time.Now()
	isStream := selection.content == selection.report.Stream
	if isStream {
		requester.UploadRate = 0 // An unknown rate is matched randomly, as a stream requires.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRecent := func(ageLimit time.Duration) func(*bookEntry) bool {
		return func(entry *bookEntry) bool {
			return now.Sub(entry.lastSeen) <= ageLimit && entry.tradesContent(selection.content)
		}
	}
	// A viewer with a partner learns of others from that one.
	hasPartner := slices.ContainsFunc(slices.Collect(maps.Values(s.links)), func(link *Link) bool { return link.content == selection.content })
	isInOutage := func(entry *bookEntry) bool {
		return maximumAge == unlimitedAge && (!isStream || !hasPartner && now.Sub(entry.lastStreamAttempt) >= streamRetryInterval)
	}
	for _, isAccepted := range []func(*bookEntry) bool{isRecent(match.ComputeCandidateLifetime(now.Sub(s.started))), isRecent(maximumAge), isInOutage} {
		candidate, found := s.book.matcher.PickCandidate(requester, func(member identity.MemberID) bool {
			entry := s.book.entries[member]
			needsSignal := entry.contact.Route.Reachability != wire.Public && !requester.Route.SharesRouter(entry.contact.Route)
			return !isAccepted(entry) || !selection.isEligible(member) || (needsSignal && len(s.listSignalPathsLocked(member)) == 0)
		})
		if found {
			entry := s.book.entries[candidate.Member]
			if isStream {
				entry.lastStreamAttempt = now
			}
			return beginAttempt(entry), true
		}
	}
	return wire.Contact{}, false
}

// beginAttempt excludes entry from selection for the duration of a connection attempt.
func beginAttempt(entry *bookEntry) wire.Contact {
	entry.retryAt = time.Now().Add(connectTimeout)
	return entry.contact
}

// requestIntroductions asks the coordinator to refill queue, if the interval
// allows it. It returns the age up to which the address book may be used
// meanwhile: zero if an answer is due soon, because many members in the book
// have completed or left, and unlimited if the coordinator does not answer.
func (s *Service) requestIntroductions(queue *candidateQueue, selection selection) (maximumAge time.Duration) {
	s.mutex.Lock()
	session := s.session
	isDue := session != nil && queue.requested.IsZero() && queue.limiter.Allow()
	if isDue {
		queue.requested = time.Now()
	}
	switch isPending := !queue.requested.IsZero(); {
	case session == nil || (isPending && time.Since(queue.requested) >= lateAnswerDelay):
		maximumAge = unlimitedAge
	case !isPending && queue.limiter.Limit() < rate.Every(lateAnswerDelay):
		maximumAge = match.ComputeCandidateLifetime(time.Since(s.started))
	}
	s.mutex.Unlock()
	if isDue {
		timeout := answerTimeout
		if selection.content == wire.LiveContent { // Viewers ask together, and their reconnections would take the budget from the seeds.
			timeout = max(timeout, s.Catalog().ComputeRetrySpread()/2)
		}
		session.sendRequestWithin(timeout, &selection.report, selection.buildRequest())
	}
	return maximumAge
}

func (s *Service) acceptIntroductions(answer *wire.Candidates) {
	now, uptime, current := time.Now(), time.Since(s.started), s.documents.Snapshot().Catalog
	var minInterval time.Duration
	if pack, isPack := current.FindContent(uint64(answer.Content)); isPack && current.UsesEntrySwaps(pack) {
		minInterval = match.ComputeIntroductionFloor(current.CountAudience(pack), float64(current.Budget))
	}
	s.updateSources(func() {
		if answer.Content == 0 {
			s.book.pollContacts = answer.Contacts
		}
		queue := s.queues[answer.Content]
		if queue == nil {
			return
		}
		queue.recordAnswer(answer, uptime, minInterval)
		queue.members, queue.requested, queue.expires = nil, time.Time{}, now.Add(match.ComputeCandidateLifetime(uptime))
		for _, contact := range answer.Contacts {
			s.book.addContact(contact, answer.Content, now)
			queue.members = append(queue.members, contact.Member)
		}
	})
}

// addFallbackContacts adds contacts for the member's first pack as old entries, which are used only without a coordinator.
func (s *Service) addFallbackContacts(contacts []wire.Contact) {
	packs := s.documents.Snapshot().Catalog.ListPacksOf(s.config.Identity.Member())
	if len(packs) == 0 {
		return
	}
	s.updateSources(func() {
		for _, contact := range contacts {
			if s.book.entries[contact.Member] == nil {
				s.book.addContact(contact, wire.ContentID(packs[0].Manifest.ContentID()), time.Now().Add(-match.MaximumControlInterval))
			}
		}
	})
}
