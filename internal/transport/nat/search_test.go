package nat

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/transport/nat/entries"
)

func (m *testMember) searchSilentMember(ctx context.Context) error {
	_, _, err := m.Search(ctx, 2, func(context.Context, PortRange) (netip.AddrPort, error) { return originAddress, nil })
	return err
}

func TestFailedSearchLeavesDescriptorsForFilesAndNoLastingPenalty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := newMember(t)
		for range 20 {
			if err := member.searchSilentMember(t.Context()); err == nil {
				t.Fatal("the search succeeded without probes")
			}
			if actual, expected := int(member.socketCount.Swap(0)), member.config.MaxSearchSockets; actual != expected {
				t.Fatalf("actual sockets %d, expected %d", actual, expected)
			}
			time.Sleep(entries.Lifetime)
		}
	})
}

func TestDisabledSearchesSendNothing(t *testing.T) {
	member := newMember(t)
	member.SetPortSearch(false)
	if err := member.searchSilentMember(t.Context()); !errors.Is(err, entries.ErrLimit) || member.CanSearch() {
		t.Errorf("Search() error = %v, CanSearch() = %t; expected ErrLimit and false", err, member.CanSearch())
	}
	_, _ = member.AnswerSearch(t.Context(), 2, originAddress.Addr(), PortRange{2000, 8}, func(isAccepted bool) {
		if isAccepted {
			t.Error("a request for probes was accepted")
		}
	})
	if actual := member.config.Entries.CountFree(entries.Server); actual != entries.Limit {
		t.Errorf("actual free entries %d, expected %d", actual, entries.Limit)
	}
}
