package discovery

import (
	"context"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/identity/identitytest"
)

func TestRetryRegistrationEndsTheRetryDelay(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	cluster.Stop(0)
	member := newMember(t, identitytest.NewMember(t, cluster.Authority, 1, cluster.Addresses...), "")
	defer member.config.Endpoint.Close()
	member.config.OnUnreachable = member.RetryRegistration
	ctx, cancel := context.WithTimeout(t.Context(), coordinatortest.Timeout)
	defer cancel()
	if err := member.registerUntilNetworkChanges(ctx); err != nil || ctx.Err() != nil {
		t.Errorf("actual error %v and context error %v, expected a return after which Run registers again", err, ctx.Err())
	}
}
