package systemsim

import (
	"context"
	"path/filepath"

	"pollen/internal/operator/delivery"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/simnet"
)

// separateServers gives each server a directory with only its keys. The operator's commands then
// run on a machine of their own, and only they and the other servers deliver the change log.
func (s *swarm) separateServers() error {
	for _, m := range s.servers {
		m.keysPath = filepath.Join(s.directory, m.name)
		if err := s.operator.IssueServerKeys(m.name, []identity.Role{identity.RoleOrigin, identity.RoleCoordinator}, filepath.Join(m.keysPath, "keys")); err != nil {
			return err
		}
	}
	s.operatorHost = s.network.AddHost(simnet.HostConfig{Name: "operator" + domain, Link: s.servers[0].plan.Link})
	return nil
}

// beginCommand contacts the servers as a command does before it signs, and its result as it does afterwards. Both wait for
// the network, so the caller must not hold operatorMutex.
func (s *swarm) beginCommand() (finish func()) {
	if s.operatorHost == nil {
		return func() {}
	}
	sockets := s.operatorHost.NewProcess()
	session, _ := delivery.Begin(context.Background(), s.operator, delivery.Config{Host: host.Host{Network: sockets}, Logger: s.logger})
	return func() {
		_ = session.Finish(context.Background())
		sockets.Crash()
	}
}
