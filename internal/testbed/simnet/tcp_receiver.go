package simnet

import (
	"cmp"
	"slices"
)

const receiveBufferBytes = 1 << 20

// tcpReceiver reassembles the input of a tcpSocket.
type tcpReceiver struct {
	outOfOrder       []*segment // by offset
	readable         [][]byte
	readOffset       int64
	receivedOffset   int64 // the end of the contiguous input
	advertisedOffset int64 // the end of the receive window, as last sent
	hasReceivedFIN   bool
}

func (s *tcpSocket) receiveSegment(received *packet) {
	if added := received.segment; !added.isReceived {
		added.isReceived = true
		index, _ := slices.BinarySearchFunc(s.outOfOrder, added, func(left, right *segment) int { return cmp.Compare(left.offset, right.offset) })
		s.outOfOrder = slices.Insert(s.outOfOrder, index, added)
	}
	contiguousCount := 0
	for _, next := range s.outOfOrder {
		if next.offset != s.receivedOffset {
			break
		}
		contiguousCount++
		s.receivedOffset, s.hasReceivedFIN = next.getEndOffset(), len(next.payload) == 0
		if !s.hasReceivedFIN {
			s.readable = append(s.readable, next.payload)
		}
		s.readers.Broadcast()
	}
	s.outOfOrder = slices.Delete(s.outOfOrder, 0, contiguousCount)
	// Every second packet of a burst is acknowledged.
	s.sendPackets(tcpHeader{kind: kindACK, transmission: received.transmission}, nil, (received.packetCount+1)/2)
}

// consumeInput moves readable bytes to buffer, and sends a window update if one is due.
func (s *tcpSocket) consumeInput(buffer []byte) (readBytes int) {
	for len(s.readable) > 0 && readBytes < len(buffer) {
		readBytes += copy(buffer[readBytes:], takeBytes(&s.readable, len(buffer)-readBytes))
	}
	s.readOffset += int64(readBytes)
	if s.state == stateEstablished && s.advertisedOffset-s.readOffset < receiveBufferBytes/2 {
		s.sendControl(kindACK)
	}
	return readBytes
}

// takeBytes removes up to maxBytes from the first slice of queue.
func takeBytes(queue *[][]byte, maxBytes int) []byte {
	first := (*queue)[0]
	if len(first) > maxBytes {
		(*queue)[0] = first[maxBytes:]
		return first[:maxBytes]
	}
	*queue = slices.Delete(*queue, 0, 1)
	return first
}
