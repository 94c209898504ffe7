package coordinator

import (
	"maps"
	"sync"
	"time"

	"pollen/internal/coordinator/evidence"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/wire"
)

// claimChecker holds the evidence about each current pack, and the members' hours.
type claimChecker struct {
	mutex  sync.Mutex
	census presence.Census
	packs  map[wire.ContentID]*packEvidence
}

type packEvidence struct {
	header manifest.Header
	table  *evidence.Table
}

// useTable calls use, under the mutex, unless content is not a pack of current.
func (c *claimChecker) useTable(current *catalog.Catalog, content wire.ContentID, use func(*evidence.Table)) {
	pack, isCurrent := current.FindContent(uint64(content))
	if !isCurrent {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known := c.packs[content]
	if known == nil {
		maps.DeleteFunc(c.packs, func(content wire.ContentID, _ *packEvidence) bool {
			_, isCurrent := current.FindContent(uint64(content))
			return !isCurrent
		})
		known = new(packEvidence)
		known.table, c.packs[content] = evidence.NewTable(&known.header, &c.census), known
	}
	known.header = pack.Manifest
	use(known.table)
}

// resetRates keeps the downtime of a member that registers from counting as a low rate.
func (c *claimChecker) resetRates(member identity.MemberID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, known := range c.packs {
		known.table.ResetRate(member)
	}
}

// handleDeliveryReport counts or forwards each entry, and answers with the reporter's own ticket if that has changed.
func (c *Coordinator) handleDeliveryReport(reporter *session, report *wire.DeliveryReport) {
	current, ticketCount := c.config.Catalogs.Current(), 0
	var deliveries []wire.Delivery
	c.unevenSwaps.claims.useTable(current, report.Content, func(table *evidence.Table) {
		deliveries, ticketCount = table.FilterReport(reporter.member, report.Deliveries), table.ComputeTicket(time.Now(), reporter.member)
	})
	if ticketCount > 0 && current.AssistLimit > 0 && (ticketCount != reporter.ticketCount || report.Content != reporter.ticketContent) {
		reporter.ticketContent, reporter.ticketCount = report.Content, ticketCount
		reporter.outbox.Enqueue(wire.SignShortfall(c.config.Endpoint.Identity(), reporter.member, report.Content, ticketCount))
	}
	c.routeDeliveries(report.Content, deliveries, false)
}

// routeDeliveries passes each delivery down its partner's ranking of the coordinators, as the partner itself
// fails over, until it reaches the one with the partner's session. Each coordinator on the way counts it.
func (c *Coordinator) routeDeliveries(content wire.ContentID, deliveries []wire.Delivery, isForwarded bool) {
	current := c.config.Catalogs.Current()
	var counted []wire.Delivery
	forwarded := map[*shardLink][]wire.Delivery{}
	for _, delivery := range deliveries {
		if !current.HasMember(delivery.Partner) {
			continue
		}
		isCounted, next := true, (*shardLink)(nil)
		if c.directory.findOutbox(delivery.Partner, false) == nil {
			isCounted, next = c.findNextHop(catalog.RankCoordinators(delivery.Partner, current.Coordinators), isForwarded)
		}
		if isCounted {
			counted = append(counted, delivery)
		}
		if next != nil {
			forwarded[next] = append(forwarded[next], delivery)
		}
	}
	for link, part := range forwarded {
		link.outbox.EnqueueRelayed(&wire.DeliveryReport{Content: content, Deliveries: part})
	}
	c.unevenSwaps.claims.useTable(current, content, func(table *evidence.Table) {
		for _, delivery := range counted {
			table.AddDelivery(time.Now(), delivery)
		}
	})
}

// findNextHop returns the first linked coordinator of ranking, and whether this one precedes it. A forwarded
// delivery only moves down the ranking, so it reaches no coordinator twice.
func (c *Coordinator) findNextHop(ranking []string, isForwarded bool) (isOwnTurn bool, next *shardLink) {
	for _, address := range ranking {
		isOwnTurn = isOwnTurn || address == c.config.Address
		if link, isLinked := c.shardLinks.Load(address); isLinked && (isOwnTurn || !isForwarded) {
			return isOwnTurn, link.(*shardLink)
		}
	}
	return true, nil
}
