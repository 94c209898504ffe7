//go:build unix

package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func appendRecord(stream []byte, payloadLength int) []byte {
	stream = binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), uint16(payloadLength))
	return append(stream, bytes.Repeat([]byte{0xff}, payloadLength)...)
}

func (r *recordScanner) scanBytes(data []byte) {
	for len(data) > 0 {
		data = data[r.scanRecord(data):]
	}
}

func TestRecordScannerCountsMissingPayloadAtEveryOffset(t *testing.T) {
	var stream []byte
	var expected []int // by the offset of the last byte scanned
	for _, payloadLength := range []int{24, 0, 300, 1} {
		stream, expected = appendRecord(stream, payloadLength), append(expected, 0, 0, 0, 0)
		for missingCount := payloadLength; missingCount >= 0; missingCount-- {
			expected = append(expected, missingCount)
		}
	}
	for chunkLength := 1; chunkLength <= len(stream); chunkLength++ {
		var scanner recordScanner
		offset := -1
		for chunk := range slices.Chunk(stream, chunkLength) {
			scanner.scanBytes(chunk)
			offset += len(chunk)
			if scanner.missingCount != expected[offset] {
				t.Fatalf("chunkLength %d, offset %d: missingCount = %d, expected %d", chunkLength, offset, scanner.missingCount, expected[offset])
			}
		}
	}
}

func TestLowWaterMarkFollowsRecordsAndDoesNotHideEndOfStream(t *testing.T) {
	sender, receiver := connectSockets(t)
	received := make(chan []byte)
	go func() {
		data, _ := io.ReadAll(newEnabledReader(receiver)) // A failure truncates data.
		received <- data
	}()
	stream := appendRecord(appendRecord(nil, 9000), 5000)
	offset := 0
	for _, step := range []struct{ end, expectedMark int }{{1005, 8000}, {9005, 1}, {9110, 4900}, {9200, 4900}} {
		if _, err := sender.Write(stream[offset:step.end]); err != nil {
			t.Fatal(err)
		}
		offset = step.end
		waitForLowWaterMark(t, receiver, step.expectedMark)
	}
	if err := sender.Close(); err != nil {
		t.Fatal(err)
	}
	if actual := <-received; !bytes.Equal(actual, stream[:offset]) {
		t.Errorf("received %d bytes, expected the first %d of the stream", len(actual), offset)
	}
}

func TestBatchSocketWaitsForAWholeWriteAndReturnsSingleRecords(t *testing.T) {
	sender, receiver := connectSockets(t)
	stream := appendRecord(appendRecord(appendRecord(nil, 20), 9000), 5000)
	lengths := make(chan int, len(stream))
	go func() {
		defer close(lengths)
		reader, buffer := newEnabledReader(receiver), make([]byte, len(stream))
		for offset := 0; offset < len(stream); {
			count, err := reader.Read(buffer)
			if err != nil {
				return
			}
			if offset == 0 {
				reader.expectBytes(len(stream) - count)
			}
			offset += count
			lengths <- count
		}
	}()
	_, err := sender.Write(stream[:1000])
	requireNoError(t, err)
	waitForLowWaterMark(t, receiver, len(stream)-1000)
	_, err = sender.Write(stream[1000:])
	requireNoError(t, err)
	for index, expected := range []int{25, 975, 8030, 5005} {
		if actual := <-lengths; actual != expected {
			t.Fatalf("read %d returned %d bytes, expected %d", index, actual, expected)
		}
	}
}

func TestBatchSocketHoldsNoBufferDuringTheHandshake(t *testing.T) {
	sender, receiver := connectSockets(t)
	_, err := sender.Write(appendRecord(appendRecord(nil, 20), 20))
	requireNoError(t, err)
	reader := newBatchSocket(receiver).(*batchSocket)
	_, err = readRecord(reader, maxRecordBytes)
	if err != nil || reader.buffer != nil {
		t.Errorf("error %v and %d buffered bytes, expected neither", err, len(reader.unread))
	}
}

func newEnabledReader(socket net.Conn) *batchSocket {
	reader := newBatchSocket(socket).(*batchSocket)
	reader.expectBytes(0)
	return reader
}

func connectSockets(t *testing.T) (dialed net.Conn, accepted *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err == nil {
		accepted, err = listener.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func waitForLowWaterMark(t *testing.T, socket *net.TCPConn, expected int) {
	t.Helper()
	raw, err := socket.SyscallConn()
	actual := 0
	for deadline := time.Now().Add(10 * time.Second); actual != expected; time.Sleep(time.Millisecond) {
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("SO_RCVLOWAT = %d (error %v), expected %d", actual, err, expected)
		}
		err = raw.Control(func(descriptor uintptr) {
			actual, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT)
		})
	}
}

// A missingCount above the true one would make a read wait for bytes that never come.
func FuzzRecordScanner(f *testing.F) {
	addRecordSeeds(f, uint8(0))
	f.Fuzz(func(t *testing.T, input []byte, firstSize, sizeStep uint8) {
		var scanner recordScanner
		recordEnd := 0
		for offset, size := 0, firstSize; offset < len(input); size += sizeStep {
			segment := input[offset:min(offset+int(size)+1, len(input))]
			scanner.scanBytes(segment)
			offset += len(segment)
			for recordEnd+5 <= offset {
				recordEnd += 5 + int(input[recordEnd+3])<<8 + int(input[recordEnd+4])
			}
			if expected := max(recordEnd-offset, 0); scanner.missingCount != expected {
				t.Fatalf("missingCount = %d at offset %d, expected %d", scanner.missingCount, offset, expected)
			}
		}
	})
}
