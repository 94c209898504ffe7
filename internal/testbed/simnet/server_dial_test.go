package simnet_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/testbed/simnet"
)

func TestServersCanDialEachOtherAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, authority := simnet.New(1), identitytest.NewAuthority(t)
		t.Cleanup(network.Close)
		var dials sync.WaitGroup
		bothListening := make(chan struct{})
		for name, otherName := range map[string]string{"first.test": "second.test", "second.test": "first.test"} {
			machine := network.AddHost(simnet.HostConfig{Name: name, Link: simnet.Link{Delay: 10 * time.Millisecond}})
			endpoint := startEndpoint(t, machine, identitytest.NewServer(t, authority, identity.RoleOrigin))
			dials.Go(func() {
				<-bothListening
				if _, err := endpoint.DialServer(t.Context(), otherName+":7400", identity.RoleOrigin); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
		close(bothListening)
		dials.Wait()
	})
}
