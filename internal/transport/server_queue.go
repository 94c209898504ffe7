package transport

import (
	"errors"
	"net"
	"net/netip"

	"golang.org/x/time/rate"
)

const (
	// maxServerSourceCount bounds the kernel's filter. Further addresses use the members' queue.
	maxServerSourceCount = 256
	// An address is no proof, and behind a proxy all members have a server's. So beyond urgentAcceptBurst, the servers' queue has
	// the members' limits, except for maxUrgentAcceptsPerSecond or one accept for each budgetBytesPerUrgentAccept, if that is less.
	urgentAcceptBurst          = 128
	maxUrgentAcceptsPerSecond  = 50
	budgetBytesPerUrgentAccept = 40_000
)

// SetServerSources gives the connections from sources an accept queue of their own, on Linux, and lets their
// handshakes go before those of members. budgetRate is in bytes per second. It does nothing on a simulated network.
func (e *Endpoint) SetServerSources(sources []netip.Addr, budgetRate int64) error {
	e.urgentAccepts.SetLimit(min(rate.Limit(budgetRate)/budgetBytesPerUrgentAccept, maxUrgentAcceptsPerSecond))
	listener, isSystemSocket := e.listener.(*net.TCPListener)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !isSystemSocket || e.ctx.Err() != nil || len(sources) == 0 && e.serverListener == nil {
		return nil
	}
	err := steerSources(listener, sources[:min(len(sources), maxServerSourceCount)])
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	if err != nil || e.serverListener != nil {
		return err
	}
	added, err := ListenSharedTCP(listener.Addr().String())
	if err == nil {
		e.serverListener = added
		waiting := newBacklog(added, e.config.Meter)
		waiting.urgentAccepts = e.urgentAccepts
		e.tasks.Go(func() { e.acceptFromBacklog(added, waiting) })
	}
	return err
}

// CloseListeners ends all accepts of a server, ahead of Close. e may be nil.
func (e *Endpoint) CloseListeners() error {
	if e == nil {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.serverListener != nil {
		_ = e.serverListener.Close() // Nothing was written.
	}
	return e.listener.Close()
}
