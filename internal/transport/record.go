package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
)

// These values are from RFC 8446, sections 4 and 5.
const (
	recordHeaderBytes   = 5 // type, version and length
	maxRecordBytes      = recordHeaderBytes + 1<<14 + 256
	firstRecordType     = 20
	handshakeRecordType = 22
	lastRecordType      = 23
	clientHelloType     = 1
)

// recordHeaderError holds five bytes that start no acceptable TLS record.
type recordHeaderError [recordHeaderBytes]byte

func (e recordHeaderError) Error() string {
	return fmt.Sprintf("TLS record header %x has an invalid type or length", e[:])
}

// readRecord returns the next TLS record, of at most maxBytes with its header.
func readRecord(reader io.Reader, maxBytes int) ([]byte, error) {
	var header [recordHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	length := decodeRecordLength(header)
	if header[0] < firstRecordType || header[0] > lastRecordType || recordHeaderBytes+length > maxBytes {
		return nil, recordHeaderError(header)
	}
	record := append(header[:], make([]byte, length)...)
	if _, err := io.ReadFull(reader, record[recordHeaderBytes:]); err != nil {
		return nil, err
	}
	return record, nil
}

func decodeRecordLength(header [recordHeaderBytes]byte) int {
	return int(binary.BigEndian.Uint16(header[3:]))
}

// handshakeReader is the connection below a TLS server. During the handshake it
// passes on whole records, up to remainingBytes. crypto/tls alone would buffer 256 KiB.
type handshakeReader struct {
	net.Conn
	remainingBytes int
	record         []byte // the unread part
	beforeLoad     func() // nil after the handshake
}

func (r *handshakeReader) loadRecord() (err error) {
	r.record, err = readRecord(r.Conn, r.remainingBytes)
	r.remainingBytes -= len(r.record)
	return err
}

func (r *handshakeReader) removeLimit() { r.beforeLoad = nil }

func (r *handshakeReader) Read(buffer []byte) (int, error) {
	if len(r.record) == 0 {
		if r.beforeLoad == nil {
			return r.Conn.Read(buffer)
		}
		r.beforeLoad()
		if err := r.loadRecord(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.record)
	r.record = r.record[count:]
	return count, nil
}
