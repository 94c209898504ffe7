package wire

import (
	"bytes"
	"encoding/hex"
	"net/netip"
	"reflect"
	"testing"
	"time"
)

// Members of every release send and expect these frames under UpdateProtocol. A change here strands them, whatever Version is.
func TestUpdateProtocolKeepsItsFrames(t *testing.T) {
	contact := Contact{Member: 7, UploadRate: 1000, Route: Route{Reachability: Punchable, Public: netip.MustParseAddrPort("192.0.2.1:4000")}}
	for _, test := range []struct {
		message Message
		frame   string
	}{
		{&UpdateQuery{"1.0.0", UpdateState{"linux-arm", UpdateAwaitingPermit, 9, "0.9.0", "cause", "1.1.0"}, 5}, "f5000030a30165312e302e3002a601696c696e75782d61726d020603090465302e392e30056563617573650665312e312e300305"},
		{&UpdateAnswer{true, true, time.Second, []byte{1}, map[string]float64{"a:1": 0.5}, 1000}, "f6000021a601f502f5031a3b9aca0004410105a163613a31fb3fe0000000000000061903e8"},
		{&Rendezvous{Listing{Contact: contact, Pack: 1, Stream: 2, Build: 3}}, "aa000017a1018483071903e84b0106c0000201a00f000000010203"},
		{&RendezvousAddress{contact.Route.Public.Addr()}, "ab000007a10144c0000201"},
		{&CandidateRequest{Content: 3, Count: 8}, "27000005a201030208"},
		{&Candidates{Content: 3, Contacts: []Contact{contact}}, "28000016a20103028183071903e84b0106c0000201a00f000000"},
		{&Signal{Target: 8, Source: contact}, "29000015a201080283071903e84b0106c0000201a00f000000"},
		{&PackDemand{Content: 3, UploadRate: 1000, MissingCount: 2, IsEmpty: true, IsStarved: true, Candidates: []int{4}}, "40000010a60103021903e8030204f505f5078104"},
		{&PackStatus{IsSeeding: true, Rate: 1000, IsSwarmLarge: true, QueueTime: time.Second, RepeatDelay: time.Second}, "41000016a501f5031903e804f5051a3b9aca0018aa1a3b9aca00"},
		{&PackGrant{Piece: 4, EndsDemand: true}, "42000005a2010402f5"},
		{&Block{Index: 1, Proof: []byte{2}, Data: []byte{3}}, "050000050001010203"},
		{&PackReceipt{Piece: 4, IsDuplicate: true}, "43000005a2010402f5"},
		{&PackHoldingsRequest{}, "44000001a0"},
		{&Holdings{Data: []byte{1}}, "0200000101"},
		{&PackRelease{time.Second, true}, "45000009a2011a3b9aca0002f5"},
		{&PackUploadRequest{1000}, "96000005a1011903e8"},
		{&PackUpload{3}, "97000003a10103"},
	} {
		expected, _ := hex.DecodeString(test.frame)
		if actual := encodeFrame(t, test.message); !bytes.Equal(actual, expected) {
			t.Errorf("%T is encoded as %x, expected %x", test.message, actual, expected)
		}
		if actual, err := new(Decoder).Decode(bytes.NewReader(expected)); err != nil || !reflect.DeepEqual(actual, test.message) {
			t.Errorf("%x is decoded as %+v, %v; expected %+v", expected, actual, err, test.message)
		}
	}
}
