package wire

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
)

func TestShortfallTicketIsValidOnlyAsACoordinatorSignedIt(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	coordinator, origin := identitytest.NewServer(t, authority, identity.RoleCoordinator), identitytest.NewServer(t, authority, identity.RoleOrigin)
	valid := SignShortfall(coordinator, 1, 2, 3)
	if err := valid.Verify(origin, 1, 2); err != nil {
		t.Error(err)
	}
	for name, ticket := range map[string]*ShortfallTicket{
		"other member":   SignShortfall(coordinator, 9, 2, 3),
		"other content":  SignShortfall(coordinator, 1, 9, 3),
		"other count":    {PieceCount: 9, Proof: valid.Proof},
		"member's own":   SignShortfall(identitytest.NewMember(t, authority, 1), 1, 2, 3),
		"other operator": SignShortfall(identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleCoordinator), 1, 2, 3),
		"no proof":       {PieceCount: 3},
	} {
		if ticket.Verify(origin, 1, 2) == nil {
			t.Errorf("%s: the ticket is valid", name)
		}
	}
}

func TestLargestEvidenceMessagesFitTheirFrames(t *testing.T) {
	coordinator := identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleCoordinator)
	ticket := SignShortfall(coordinator, math.MaxUint32, math.MaxUint64, math.MaxInt32)
	deliveries := slices.Repeat([]Delivery{{Partner: math.MaxUint32, ByteCount: math.MaxInt64, IsUneven: true}}, MaxDeliveryCount)
	for _, expected := range []Message{
		ticket,
		&DeliveryReport{Content: math.MaxUint64, Deliveries: deliveries},
		&PackDemand{Content: math.MaxUint64, Candidates: slices.Repeat([]int{math.MaxInt32}, 512), Ticket: *ticket},
	} {
		frame, err := Append(nil, expected)
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := new(Decoder).Decode(bytes.NewReader(frame)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%T differs after decoding, with error %v", expected, err)
		}
	}
}
