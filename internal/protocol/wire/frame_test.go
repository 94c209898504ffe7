package wire

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"pollen/internal/protocol/delta"

	"github.com/google/go-cmp/cmp"
)

func listPeerMessages() []Message {
	return []Message{
		&Handshake{Content: 1 << 63, Account: []byte{1, 2}, UploadRate: 625_000},
		&Holdings{Data: bytes.Repeat([]byte{7}, 100_000)},
		&Request{Sequence: 9, Piece: 183_105, Received: 7},
		&Request{Sequence: 9, Piece: 1, IsDelta: true},
		&Request{Sequence: 9, Piece: 1, OmittedSize: 1<<20 - 1},
		&DeltaOffer{Transfer: 9, Proof: []byte("proof"), Fingerprints: []delta.Fingerprint{{Offset: 2048, Value: 1 << 31}, {Offset: 1 << 20, Value: 7}}},
		&DeltaReply{Transfer: 9, Local: 1<<63 | 1},
		&Reject{Sequence: 300},
		&Confirm{Sequence: 299},
		&Block{Sequence: 2, Proof: []byte("proof"), Data: make([]byte, BlockSize)},
		&Block{Sequence: 2, Index: 15, Data: []byte("tail")},
		&Close{Received: 12},
	}
}

func encodeFrame(t testing.TB, message Message) []byte {
	t.Helper()
	frame, err := Append(nil, message)
	if err != nil {
		t.Fatal(err)
	}
	return frame
}

func TestDecoderReturnsEachMessageOfAStream(t *testing.T) {
	var stream bytes.Buffer
	for _, message := range listPeerMessages() {
		stream.Write(encodeFrame(t, message))
	}
	var decoder Decoder
	for _, expected := range listPeerMessages() {
		actual, err := decoder.Decode(&stream)
		if difference := cmp.Diff(expected, actual, cmp.Comparer(bytes.Equal)); err != nil || difference != "" {
			t.Fatalf("%T: error %v, difference (-expected +actual):\n%s", expected, err, difference)
		}
	}
	if _, err := decoder.Decode(&stream); !errors.Is(err, io.EOF) {
		t.Fatalf("end of stream: actual error %v, expected io.EOF", err)
	}
}

func TestDecoderRejectsInvalidFrames(t *testing.T) {
	for name, test := range map[string]struct {
		frame    []byte
		expected error
	}{
		"reserved type":     {[]byte{0, 0, 0, 0}, ErrMalformed},
		"truncated unknown": {[]byte{255, 0, 0, 2, 1}, io.ErrUnexpectedEOF},
		"over the limit":    {[]byte{byte(typeReject), 255, 255, 255}, ErrMalformed},
		"trailing bytes":    {[]byte{byte(typeReject), 0, 0, 2, 1, 1}, ErrMalformed},
		"proof beyond end":  {[]byte{byte(typeBlock), 0, 0, 4, 1, 0, 9, 0}, ErrMalformed},
		"invalid CBOR":      {[]byte{byte(typeHandshake), 0, 0, 1, 0xff}, ErrMalformed},
		"truncated payload": {[]byte{byte(typeReject), 0, 0, 1}, io.ErrUnexpectedEOF},
	} {
		if _, err := new(Decoder).Decode(bytes.NewReader(test.frame)); !errors.Is(err, test.expected) {
			t.Errorf("%s: actual error %v, expected %v", name, err, test.expected)
		}
	}
}

func TestAppendRefusesAnOversizedMessage(t *testing.T) {
	buffer, err := Append([]byte("kept"), &Handshake{Account: make([]byte, 1<<20)})
	if err == nil || string(buffer) != "kept" {
		t.Fatalf("actual buffer of %d bytes and error %v, expected the original buffer and an error", len(buffer), err)
	}
}

func TestDecodingABlockDoesNotAllocate(t *testing.T) {
	frame := encodeFrame(t, &Block{Sequence: 1, Data: make([]byte, BlockSize)})
	var decoder Decoder
	var reader bytes.Reader
	allocations := testing.AllocsPerRun(10, func() {
		reader.Reset(frame)
		if _, err := decoder.Decode(&reader); err != nil {
			t.Fatal(err)
		}
	})
	if allocations != 0 {
		t.Fatalf("actual %v allocations per block, expected 0", allocations)
	}
}

func FuzzDecodeFrame(f *testing.F) {
	for _, message := range listPeerMessages() {
		f.Add(encodeFrame(f, message))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		expected, err := new(Decoder).Decode(bytes.NewReader(frame))
		if _, binary := expected.(binaryMessage); err != nil || !binary {
			return
		}
		actual, err := new(Decoder).Decode(bytes.NewReader(encodeFrame(t, expected)))
		if difference := cmp.Diff(expected, actual, cmp.Comparer(bytes.Equal)); err != nil || difference != "" {
			t.Fatalf("round trip: error %v, difference (-expected +actual):\n%s", err, difference)
		}
	})
}
