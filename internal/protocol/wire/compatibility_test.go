package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

func buildFrame(messageType Type, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(messageType)<<24|uint32(len(payload))), payload...)
}

func buildCBORFrame(t *testing.T, messageType Type, fields map[int]any) []byte {
	t.Helper()
	payload, err := cbor.Marshal(fields)
	if err != nil {
		t.Fatal(err)
	}
	return buildFrame(messageType, payload)
}

func TestProtocolNamesVersion(t *testing.T) {
	if expected := fmt.Sprintf("pollen/%d", Version); Protocol != expected {
		t.Errorf("Protocol = %q, expected %q", Protocol, expected)
	}
}

func TestDecoderAcceptsTheAdditionsOfALaterRelease(t *testing.T) {
	address := netip.MustParseAddrPort("192.0.2.1:7400")
	route, err := Route{Reachability: ReachabilityCount, Public: address}.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	document := encodeFrame(t, &Document{Kind: DocumentKindCount, Data: []byte("signed")})
	for name, test := range map[string]struct {
		frame    []byte
		expected Message
	}{
		"message":          {buildFrame(255, make([]byte, 1<<20)), &Unknown{255, frameHeaderBytes + 1<<20}},
		"document kind":    {document, &Unknown{typeDocument, len(document)}},
		"document version": {buildCBORFrame(t, typeRegister, map[int]any{1: append(new(Versions)[:], Versions{}[0])}), &Register{}},
		"field":            {buildCBORFrame(t, typeClose, map[int]any{1: 5, 99: make([]byte, 1000)}), &Close{Received: 5}},
		"route":            {buildCBORFrame(t, typeRouteUpdate, map[int]any{1: append(route, 1, 2)}), &RouteUpdate{Route: Route{Reachability: Restricted, Public: address}}},
	} {
		var decoder Decoder
		reader := bytes.NewReader(test.frame)
		actual, err := decoder.Decode(reader)
		if difference := cmp.Diff(test.expected, actual, cmpopts.EquateComparable(Route{})); err != nil || difference != "" || reader.Len() > 0 {
			t.Errorf("%s: error %v, %d unread bytes, difference (-expected +actual):\n%s", name, err, reader.Len(), difference)
		}
	}
}

func TestReportMayHaveTheValuesOfALaterRelease(t *testing.T) {
	report := Report{State: 200, Stall: 200}
	if err := report.Validate(); err != nil || report.State.String() != "unknown" || report.Stall.String() != "unknown" {
		t.Errorf(`state %q, stall %q and error %v; expected "unknown" twice and no error`, report.State, report.Stall, err)
	}
}

// bufferMeter records the largest buffer that it was asked to fill.
type bufferMeter struct {
	input       *bytes.Reader
	largestSize int
}

func (m *bufferMeter) Read(buffer []byte) (int, error) {
	m.largestSize = max(m.largestSize, cap(buffer))
	return m.input.Read(buffer)
}

func TestUnknownPayloadIsNotBuffered(t *testing.T) {
	meter := &bufferMeter{input: bytes.NewReader(buildFrame(255, make([]byte, maxFramePayloadBytes)))}
	if _, err := new(Decoder).Decode(meter); err != nil || meter.largestSize > retainedBufferBytes {
		t.Errorf("error %v and a buffer of %d bytes, expected at most %d", err, meter.largestSize, retainedBufferBytes)
	}
}

func TestDecoderRejectsAnArrayThatWouldExpand(t *testing.T) {
	frame := buildCBORFrame(t, typeShardUpdate, map[int]any{2: make([]any, maxArrayLength+1)})
	if _, err := new(Decoder).Decode(bytes.NewReader(frame)); !errors.Is(err, ErrMalformed) {
		t.Errorf("actual error %v, expected ErrMalformed", err)
	}
}
