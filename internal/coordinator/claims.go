package coordinator

import (
	"maps"
	"sync"
	"time"

	"pollen/internal/coordinator/evidence"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// claimChecker holds the evidence about each current pack.
type claimChecker struct {
	mutex sync.Mutex
	packs map[wire.ContentID]*packEvidence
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
		known.table, c.packs[content] = evidence.NewTable(&known.header), known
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
	for address, part := range c.groupByCoordinator(current, deliveries) {
		partReport := &wire.DeliveryReport{Content: report.Content, Deliveries: part}
		if link, isRemote := c.shardLinks.Load(address); isRemote {
			link.(*shardLink).outbox.EnqueueRelayed(partReport)
		} else {
			c.addDeliveries(partReport)
		}
	}
}

// groupByCoordinator assumes that a partner without a session here has one at its first choice.
func (c *Coordinator) groupByCoordinator(current *catalog.Catalog, deliveries []wire.Delivery) map[string][]wire.Delivery {
	groups := map[string][]wire.Delivery{}
	for _, delivery := range deliveries {
		address := c.config.Address
		if len(current.Coordinators) > 1 && c.directory.findOutbox(delivery.Partner, false) == nil {
			address = catalog.RankCoordinators(delivery.Partner, current.Coordinators)[0]
		}
		if current.HasMember(delivery.Partner) {
			groups[address] = append(groups[address], delivery)
		}
	}
	return groups
}

func (c *Coordinator) addDeliveries(report *wire.DeliveryReport) {
	c.unevenSwaps.claims.useTable(c.config.Catalogs.Current(), report.Content, func(table *evidence.Table) {
		for _, delivery := range report.Deliveries {
			table.AddDelivery(time.Now(), delivery)
		}
	})
}
