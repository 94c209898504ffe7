package download

import (
	"testing"
	"time"

	"pollen/internal/peer/trade"
	"pollen/internal/protocol/identity"
)

// introducePair returns each side's partner after the two announcements.
func introducePair(t *testing.T, donor, recipient *swarm) (atDonor, atRecipient trade.Partner) {
	t.Helper()
	atDonor = donor.AddUnevenPartner(time.Now(), &trade.PartnerStats{})
	atRecipient = recipient.AddUnevenPartner(time.Now(), &trade.PartnerStats{IsInbound: true})
	if err := atRecipient.ApplyAnnouncement(atDonor.Announce()); err != nil {
		t.Fatal(err)
	}
	if err := atDonor.ApplyAnnouncement(atRecipient.Announce()); err != nil {
		t.Fatal(err)
	}
	return atDonor, atRecipient
}

func TestEachSideOfAnUnevenSwapPicksPiecesThatItLacks(t *testing.T) {
	donor, recipient := openHolding(t, 0, 30), openHolding(t, 3, 31)
	atDonor, atRecipient := introducePair(t, donor, recipient)
	if piece, ok := atDonor.Pick(time.Now(), false); !ok || piece != 30 {
		t.Errorf("donor: actual piece %d and %t, expected 30", piece, ok)
	}
	for range 3 {
		if piece, ok := atRecipient.Pick(time.Now(), true); !ok || piece >= 3 {
			t.Errorf("recipient: actual piece %d and %t, expected one below 3", piece, ok)
		}
	}
	if extraCount, slotCount := len(recipient.grantedPieces), recipient.partnerSet.Len(); extraCount != 2 || slotCount != 0 {
		t.Errorf("actual %d pieces outside the swap rate and %d slots in use, expected 2 and 0", extraCount, slotCount)
	}
}

func TestDonorOffersNothingAfterItsAnnouncementBecameFalse(t *testing.T) {
	donor := openHolding(t, 0, 30)
	atDonor, _ := introducePair(t, donor, openHolding(t, 3, 31))
	donor.withdrawPieces([]int{1})
	if !atDonor.ShouldDrain(time.Now()) {
		t.Error("ShouldDrain is false, expected true")
	}
}

func TestCompleteMemberHasNoUnevenSwap(t *testing.T) {
	if p := openHolding(t, 0, buildSource(t).Header().PieceCount()).AddUnevenPartner(time.Now(), &trade.PartnerStats{}); p != nil {
		t.Error("the partner was admitted")
	}
}

func TestOnlyMembersOfTheAudienceArePartners(t *testing.T) {
	download, isInAudience := openHolding(t, 0, 30), true
	download.config.IsInAudience = func(identity.MemberID) bool { return isInAudience }
	for _, addPartner := range []func(time.Time, *trade.PartnerStats) trade.Partner{download.AddPartner, download.AddUnevenPartner} {
		isInAudience = true
		admitted := addPartner(time.Now(), &trade.PartnerStats{})
		isInAudience = false
		if !admitted.ShouldDrain(time.Now()) || addPartner(time.Now(), &trade.PartnerStats{}) != nil {
			t.Errorf("%T: a member outside the audience was kept or admitted", admitted)
		}
	}
}
