package coordinator_test

import (
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/wire"
)

func TestUnknownDocumentKindKeepsTheSession(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	registerMember(t, cluster, 0, 1, tradingReport)
	sender := registerMember(t, cluster, 0, 2, tradingReport)
	sender.sendMessages(&wire.Document{Kind: wire.DocumentKindCount})
	sender.waitForCandidates(packContent, 1)
}
