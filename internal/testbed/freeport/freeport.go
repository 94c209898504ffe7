// Package freeport chooses ports for servers whose addresses are signed before they
// start, as in the demo.
package freeport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"
)

// reservationPeriod is how long a found port is withheld from other callers.
const reservationPeriod = 10 * time.Minute

// FindLoopbackAddresses returns count distinct addresses on which a node can
// listen later. They are below every system's range of ephemeral ports, so no
// outgoing connection takes one in the meantime or while its node restarts.
func FindLoopbackAddresses(count int) ([]string, error) {
	const firstPort, pairCount = 12000, 10000
	var addresses []string
	start := rand.N(pairCount)
	for offset := 0; len(addresses) < count; offset++ {
		address, err := reservePort(firstPort + 2*((start+offset)%pairCount))
		if err == nil {
			addresses = append(addresses, address)
		} else if offset >= pairCount {
			return nil, fmt.Errorf("find a free port: %w", err)
		}
	}
	return addresses, nil
}

// reservePort checks that the even port is free. It binds the next port as a lock,
// which excludes callers in every process until this one exits or reservationPeriod ends.
func reservePort(port int) (address string, err error) {
	lock, err := net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", port+1))
	if err != nil {
		return "", err
	}
	address = fmt.Sprintf("127.0.0.1:%d", port)
	if err := checkBindable(address); err != nil {
		return "", errors.Join(err, lock.Close())
	}
	time.AfterFunc(reservationPeriod, func() { _ = lock.Close() }) // It carries no data.
	return address, nil
}

func checkBindable(address string) error {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err == nil {
		err = listener.Close()
	}
	return errors.Join(err, socket.Close())
}
