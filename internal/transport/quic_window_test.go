package transport

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/quic-go/quic-go"
)

func TestQUICWindowsShareOneBudgetUntilTheirSessionsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var endpoint Endpoint
		admitIncrease := endpoint.newQUICConfig().AllowConnectionWindowIncrease
		first, second := new(quic.Conn), new(quic.Conn)
		firstContext, endFirst := context.WithCancel(t.Context())
		endpoint.quicWindows.addSession(firstContext, first)
		endpoint.quicWindows.addSession(t.Context(), second)
		if !admitIncrease(first, maxQUICGrowthBytes-1) || !admitIncrease(second, 1) || admitIncrease(second, 1) {
			t.Error("the admitted increases do not add up to maxQUICGrowthBytes")
		}
		endFirst()
		synctest.Wait()
		if admitIncrease(first, 1) || !admitIncrease(second, maxQUICGrowthBytes-1) {
			t.Error("the ended session still has a share of the budget")
		}
	})
}
