// Package screens serves a member's other devices over its local network.
//
// A Switch is off until the member turns it on. It then records the network, by the hardware
// address of its router, and has a socket only while the computer is on that network. It checks
// that again for each connection, and admits only clients of the subnet. A network that cannot be
// identified gets nothing. Each change is durable before it is confirmed, and a Switch is safe for
// concurrent use.
package screens

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"pollen/internal/platform/wait"
)

// checkInterval separates the checks of the network while a Switch is on.
const checkInterval = time.Second

var errOtherNetwork = errors.New("this computer is not on the network where this was turned on, so nothing is shared")

// Endpoint is where one run of a server answers.
type Endpoint struct {
	Listener       net.Listener
	InterfaceIndex int
	// Token is random, and lasts until the member revokes it or turns the switch off.
	Token string
	// IsAdmitted reports whether the computer is on the granted network, and client in its subnet.
	IsAdmitted func(client net.IP) bool
}

// Config configures a Switch. Every field but RefusalPeriod is required.
type Config struct {
	StateDirectory string
	// Name is part of the name of the switch's file.
	Name     string
	Networks NetworkFinder
	// RefusalPeriod is how long TurnOff runs Serve with a token that nobody has. A client cannot tell a closed port from a restart.
	RefusalPeriod time.Duration
	// Serve answers until ctx is done, and closes the listener and every connection before it returns.
	Serve func(ctx context.Context, endpoint Endpoint) error
}

// Status is a snapshot of a Switch.
type Status struct {
	IsOn bool
	// Address, as HOST:PORT, and Token are empty unless the server answers.
	Address, Token string
	// Problem says why it does not, or why the switch could not stay on.
	Problem error
}

// Switch runs one server while the member allows it.
type Switch struct {
	config  Config
	path    string
	changed wait.Signal

	mutex    sync.Mutex // serializes changes, including their I/O
	grant    *grant     // nil while off
	server   *server    // nil unless it answers
	problem  error
	isClosed bool
}

type server struct {
	attachment Attachment
	address    *net.TCPAddr
	stop       func()
	result     chan error
}

// NewSwitch returns a Switch in the state that it last had. It answers only during Run.
func NewSwitch(config Config) *Switch {
	s := &Switch{config: config, path: getGrantPath(config.StateDirectory, config.Name), changed: wait.NewSignal()}
	s.grant, s.problem = readGrant(s.path)
	return s
}

// Run follows the network until ctx is done. While the switch is off, it reads nothing and sets no timer.
func (s *Switch) Run(ctx context.Context) {
	for ctx.Err() == nil {
		var nextCheck <-chan time.Time
		s.mutex.Lock()
		if s.grant != nil {
			s.problem, nextCheck = s.followNetworkLocked(), time.After(checkInterval)
		}
		s.mutex.Unlock()
		select {
		case <-nextCheck:
		case <-s.changed:
		case <-ctx.Done():
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.stopServerLocked()
}

// Status returns the current state.
func (s *Switch) Status() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := Status{IsOn: s.grant != nil, Problem: s.problem}
	if s.server != nil {
		status.Address, status.Token = netip.AddrPortFrom(s.server.attachment.Address, uint16(s.grant.Port)).String(), s.grant.Token
	}
	return status
}

// TurnOn grants the current network in place of any other. The token stays only if the network does.
func (s *Switch) TurnOn() error {
	network, err := identifyNetwork(s.config.Networks)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.grant != nil && s.grant.Network == network {
		s.problem = s.followNetworkLocked()
		return nil
	}
	return s.replaceGrantLocked(&grant{Format: grantFormat, Network: network, Token: rand.Text()})
}

// RevokeToken ends every response, and continues on the granted network with a new token.
func (s *Switch) RevokeToken() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.grant == nil {
		return errNoToken
	}
	next := *s.grant
	next.Token = rand.Text()
	return s.replaceGrantLocked(&next)
}

// TurnOff ends every response, and revokes the token.
func (s *Switch) TurnOff() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	former := s.server
	err := s.replaceGrantLocked(nil)
	if former == nil || s.isClosed || s.config.RefusalPeriod == 0 {
		return err
	}
	if listener, err := net.ListenTCP("tcp4", former.address); err == nil {
		s.serveLocked(listener, former.attachment, rand.Text())
		time.Sleep(s.config.RefusalPeriod)
		s.stopServerLocked()
	}
	return err
}

// replaceGrantLocked ends the old grant first, so that the switch is off after any failure.
func (s *Switch) replaceGrantLocked(next *grant) error {
	if s.isClosed {
		return errors.New("the member is stopping; try again in a moment")
	}
	s.stopServerLocked()
	s.grant, s.problem = nil, nil
	if err := TurnOffStopped(s.config.StateDirectory, s.config.Name); err != nil {
		s.problem = fmt.Errorf("sharing has stopped, but resumes at the next start: %w", err)
		return s.problem
	}
	if next == nil {
		return nil
	}
	if err := next.writeFile(s.path); err != nil {
		return err
	}
	s.grant = next
	s.problem = s.followNetworkLocked()
	s.changed.Notify()
	return nil
}

// followNetworkLocked starts, stops or moves the server, and returns why there is none.
func (s *Switch) followNetworkLocked() error {
	attachment, err := s.config.Networks.FindAttachment(s.grant.Network.Router)
	switch {
	case err != nil || attachment.Network != s.grant.Network || s.isClosed:
		s.stopServerLocked()
		return errOtherNetwork
	case s.server == nil || s.server.attachment != attachment:
		s.stopServerLocked()
		return s.startServerLocked(attachment)
	}
	select {
	case err := <-s.server.result:
		s.stopServerLocked()
		return err
	default:
		return nil
	}
}

func (s *Switch) startServerLocked(attachment Attachment) error {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: attachment.Address.AsSlice(), Port: s.grant.Port})
	if err != nil {
		if listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: attachment.Address.AsSlice()}); err != nil {
			return err
		}
	}
	if port := listener.Addr().(*net.TCPAddr).Port; port != s.grant.Port {
		s.grant.Port = port
		_ = s.grant.writeFile(s.path) // After a failure the next start has another port.
	}
	s.serveLocked(listener, attachment, s.grant.Token)
	return nil
}

func (s *Switch) serveLocked(listener *net.TCPListener, attachment Attachment, token string) {
	isAdmitted := func(client net.IP) bool {
		if !attachment.Prefix.Contains(convertAddress(client)) {
			return false
		}
		current, err := s.config.Networks.FindAttachment(attachment.Router)
		return err == nil && current == attachment
	}
	result := make(chan error, 1)
	s.server = &server{attachment: attachment, address: listener.Addr().(*net.TCPAddr), result: result, stop: wait.StartTask(context.Background(), func(ctx context.Context) {
		result <- s.config.Serve(ctx, Endpoint{guardedListener{listener, ctx, isAdmitted}, attachment.InterfaceIndex, token, isAdmitted})
	})}
}

func (s *Switch) stopServerLocked() {
	if s.server != nil {
		s.server.stop()
		s.server = nil
	}
}
