package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

var errNoSession = errors.New("the member has no session with a coordinator")

// HasOtherWireVersion reports whether the member has no session, and the servers answer with another wire version.
func (s *Service) HasOtherWireVersion() bool {
	return !s.IsRegistered() && s.config.Endpoint.CheckServerVersions() != nil
}

// QueryUpdate asks the member's coordinator, under wire.UpdateProtocol if HasOtherWireVersion. Calls must not overlap.
func (s *Service) QueryUpdate(ctx context.Context, query *wire.UpdateQuery) (answer *wire.UpdateAnswer, err error) {
	if session := s.getSession(); session != nil {
		return session.queryUpdate(ctx, query)
	}
	if !s.HasOtherWireVersion() {
		return nil, errNoSession
	}
	for _, address := range s.listCoordinators() {
		if answer, err = s.queryUpdateAt(ctx, address, query); err == nil {
			return answer, nil
		}
	}
	return nil, cmp.Or(err, errNoSession)
}

// queryUpdate has no timeout, so that no late answer is taken for that of the next query. The session has its own.
func (s *session) queryUpdate(ctx context.Context, query *wire.UpdateQuery) (*wire.UpdateAnswer, error) {
	s.sendRequestWithin(MaximumRegistrationTimeout, query)
	select {
	case answer := <-s.updateAnswers:
		return answer, nil
	case <-s.closed:
		return nil, errNoSession
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Service) queryUpdateAt(ctx context.Context, address string, query *wire.UpdateQuery) (*wire.UpdateAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	conn, err := s.config.Endpoint.DialServer(transport.WithUpdateProtocol(ctx), address, identity.RoleCoordinator)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := conn.Send(query); err != nil {
		return nil, err
	}
	message, err := conn.Receive()
	if answer, isAnswer := message.(*wire.UpdateAnswer); isAnswer {
		return answer, nil
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: %T answers an update query", wire.ErrMalformed, message))
}
