package coordinator_test

import (
	"context"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/exchange/catalogsync"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestServerOfEveryRoleCanExchangeCatalogs(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	server := catalogsync.Server{Role: identity.RoleCoordinator, Address: cluster.Addresses[0]}
	ctx, cancel := context.WithTimeout(t.Context(), coordinatortest.Timeout)
	defer cancel()
	for _, role := range []identity.Role{identity.RoleCoordinator, identity.RoleOrigin, identity.RoleFeed} {
		key, err := cluster.Authority.NewServer(role)
		if err != nil {
			t.Fatal(err)
		}
		endpoint, catalogCount := coordinatortest.Listen(t, key, "127.0.0.1:0"), 0
		_, err = catalogsync.Exchange(ctx, endpoint, server, &wire.Document{Kind: wire.CatalogDocument}, func(*wire.Document) error {
			catalogCount++
			return nil
		})
		if err != nil || catalogCount != 1 {
			t.Errorf("%v: received %d catalogs and error %v, expected 1 catalog", role, catalogCount, err)
		}
	}
}
