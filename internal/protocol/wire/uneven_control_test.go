package wire

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"
)

func TestUnevenIntroductionsKeepEveryAddressAndRejectTruncation(t *testing.T) {
	parse := netip.MustParseAddrPort
	ipv4, ipv6 := parse("192.0.2.1:7400"), parse("[2001:db8::1]:7400")
	expected := &UnevenIntroductions{Content: 1 << 63, IsDonor: true}
	for _, route := range []Route{
		{Public: ipv4, UDP: ipv4},
		{Public: ipv6, UDP: ipv6},
		{Reachability: Permissive, Public: ipv4, UDP: parse("192.0.2.1:65535"), IPv6: ipv6},
		{Reachability: Symmetric, Public: ipv4, UDP: parse("192.0.2.2:9")},
	} {
		expected.Contacts = append(expected.Contacts, Contact{Member: 120_000, Route: route})
	}
	frame, err := Append(nil, expected)
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := new(Decoder).Decode(bytes.NewReader(frame)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("actual %+v and error %v, expected %+v", actual, err, expected)
	}
	for end := frameHeaderBytes; end < len(frame); end++ {
		if _, err := new(Decoder).Decode(bytes.NewReader(buildFrame(typeUnevenIntroductions, frame[frameHeaderBytes:end]))); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", end, len(frame))
		}
	}
	if actual := len(appendCompactContact(nil, expected.Contacts[0])); actual != 10 {
		t.Errorf("actual %d bytes for a usual contact, expected 10", actual)
	}
}
