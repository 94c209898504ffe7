package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"pollen/internal/protocol/identity/identitytest"
)

// segmentedConn returns its input in reads of at most segmentSize bytes.
type segmentedConn struct {
	net.Conn
	input       *bytes.Reader
	segmentSize int
}

func newSegmentedConn(input []byte, segmentSize uint8) segmentedConn {
	return segmentedConn{input: bytes.NewReader(input), segmentSize: int(segmentSize) + 1}
}

func (c segmentedConn) Read(buffer []byte) (int, error) {
	return c.input.Read(buffer[:min(len(buffer), c.segmentSize)])
}

// splitRecords returns the whole records of a known type with which input starts.
func splitRecords(input []byte) (records [][]byte) {
	for len(input) >= 5 && input[0] >= 20 && input[0] <= 23 {
		size := 5 + int(input[3])<<8 + int(input[4])
		if size > min(len(input), maxRecordBytes) {
			break
		}
		records, input = append(records, input[:size]), input[size:]
	}
	return records
}

func addRecordSeeds(f *testing.F, parameter any) {
	hello := recordClientHello(f, identitytest.NewMember(f, identitytest.NewAuthority(f), 1).TLSConfig())
	for _, input := range [][]byte{hello[:9], slices.Concat(hello, hello), {22, 3, 3, 0, 1, 2, 23}, {22, 3, 3, 0, 0, 1}, {0, 1, 2, 3, 4}} {
		f.Add(input, uint8(2), parameter)
	}
}

func FuzzHelloFilter(f *testing.F) {
	addRecordSeeds(f, true)
	addRecordSeeds(f, false)
	f.Fuzz(func(t *testing.T, input []byte, segmentSize uint8, shouldYield bool) {
		records, expected := splitRecords(input), input
		hasHello := len(records) > 0 && len(records[0]) > 5 && input[0] == 22 && input[5] == 1
		if len(records) == 0 {
			expected = nil
		} else if hasHello && !shouldYield {
			expected = input[len(records[0]):]
		}
		filter := &helloFilter{Conn: newSegmentedConn(input, segmentSize), shouldYield: shouldYield}
		actual, err := io.ReadAll(filter)
		hasYielded := errors.Is(err, errSimultaneousOpen)
		if hasYielded {
			actual, err = io.ReadAll(filter)
		}
		if !bytes.Equal(actual, expected) || hasYielded != (hasHello && shouldYield) {
			t.Errorf("read %x with error %v and hasYielded = %t, expected %x", actual, err, hasYielded, expected)
		}
	})
}

func FuzzHandshakeReader(f *testing.F) {
	addRecordSeeds(f, uint16(300))
	f.Fuzz(func(t *testing.T, input []byte, segmentSize uint8, limit uint16) {
		limit = min(limit, maxHandshakeBytes)
		var expected []byte
		for _, record := range splitRecords(input[:min(len(input), int(limit))]) {
			expected = append(expected, record...)
		}
		actual, err := io.ReadAll(&handshakeReader{Conn: newSegmentedConn(input, segmentSize), remainingBytes: int(limit), beforeLoad: func() {}})
		if !bytes.Equal(actual, expected) {
			t.Errorf("read %x with error %v, expected %x", actual, err, expected)
		}
	})
}
