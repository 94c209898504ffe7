package wire

import (
	"bytes"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"pollen/internal/protocol/presence"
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
	checkRoundTrip(t, expected)
	checkRoundTrip(t, &RelayedIntroductions{Recipient: 7, Introductions: *expected})
	checkRoundTrip(t, &SharedRecipients{Content: 3, Recipients: []SharedRecipient{{expected.Contacts[2], UnevenTerms{Shortfall: 1, HourlyCount: 2, Priority: 1 << 31}}}})
	if actual := len(appendCompactContact(nil, expected.Contacts[0])); actual != 10 {
		t.Errorf("actual %d bytes for a usual contact, expected 10", actual)
	}
}

func TestSwarmHoursKeepEverySlot(t *testing.T) {
	alternating := presence.Pattern{Online: presence.Slots{Low: 0x5555555555555555, High: 0x5555555555555555}, Offline: presence.Slots{Low: 0xaaaaaaaaaaaaaaaa}}
	checkRoundTrip(t, &SwarmHours{Swarm: presence.Swarm{{}, alternating, {Online: presence.Slots{Low: 0xff00}, Offline: presence.Slots{Low: 0xff, High: 1 << 63}}}})
	if _, err := Append(nil, &SwarmHours{Swarm: slices.Repeat(presence.Swarm{alternating}, presence.MaxSwarmSize)}); err != nil {
		t.Errorf("the largest message: %v", err)
	}
}

// checkRoundTrip also checks that no prefix of the payload is accepted.
func checkRoundTrip(t *testing.T, expected Message) {
	t.Helper()
	frame, err := Append(nil, expected)
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := new(Decoder).Decode(bytes.NewReader(frame)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("actual %+v and error %v, expected %+v", actual, err, expected)
	}
	for end := frameHeaderBytes; end < len(frame); end++ {
		if _, err := new(Decoder).Decode(bytes.NewReader(buildFrame(expected.Type(), frame[frameHeaderBytes:end]))); err == nil {
			t.Errorf("%T: the first %d of %d bytes were accepted", expected, end, len(frame))
		}
	}
}
