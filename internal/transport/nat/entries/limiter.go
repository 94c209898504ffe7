package entries

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"pollen/internal/platform/host"
)

// ErrLimit reports that a flow was not started, to leave room in the router's table.
var ErrLimit = errors.New("reached the limit of new router entries")

// Limiter admits the flows of one member. A nil Limiter, which a server has, admits all.
type Limiter struct {
	// bootTime is the origin of the table's times. Go's monotonic clock may stop during
	// a suspend, which only keeps entries for longer.
	bootTime time.Time
	file     *slotFile

	mutex sync.Mutex
	table Table
}

// OpenLimiter returns a limiter with the entries that earlier processes recorded in
// stateDirectory; "" records nothing. scale is Table.Scale. The caller must Close it.
func OpenLimiter(machine host.Host, stateDirectory string, scale float64) *Limiter {
	file, slots := openSlotFile(machine, stateDirectory)
	return &Limiter{bootTime: time.Now().Add(-machine.LocalTime()), file: file, table: Table{Scale: scale, slots: slots}}
}

// IdentifyFlow returns the ID of a flow. network is "tcp" or "udp", and localPort 0 is a new port.
func IdentifyFlow(network string, localPort uint16, remote netip.AddrPort) FlowID {
	if localPort == 0 {
		return UniqueFlow
	}
	// Other members choose remote, and must not be able to give many flows one ID.
	digest := sha256.Sum256(fmt.Appendln(nil, network, localPort, remote))
	return FlowID(binary.BigEndian.Uint64(digest[:]))
}

// AdmitFlow must precede the first packet of flow. It returns ErrLimit if that may not be sent.
func (l *Limiter) AdmitFlow(purpose Purpose, flow FlowID) error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	slotIndex, isAdmitted := l.table.AdmitFlow(time.Since(l.bootTime), purpose, flow)
	l.mutex.Unlock()
	if !isAdmitted {
		return ErrLimit
	}
	if isRecorded := l.file.recordFlow(slotIndex, flow); !isRecorded && purpose == Search {
		return ErrLimit // The next process would not count the rest of this search.
	}
	return nil
}

// CountFree returns the number of new flows that purpose may start now. While the disk
// refuses the record, a member still connects but has no entries for a search.
func (l *Limiter) CountFree(purpose Purpose) int {
	if l == nil {
		return int(purpose)
	}
	if purpose == Search && l.file.hasFailed.Load() {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.table.CountFree(time.Since(l.bootTime), purpose)
}

// Close closes the record.
func (l *Limiter) Close() {
	if l != nil {
		l.file.close()
	}
}
