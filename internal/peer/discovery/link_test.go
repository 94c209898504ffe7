package discovery

import (
	"slices"
	"testing"

	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

// A session that has been superseded can attach after its successor, and then closes its link.
func TestOpenLinkGossipsAfterALaterOneCloses(t *testing.T) {
	t.Parallel()
	member := newMember(t, identitytest.NewMember(t, identitytest.NewAuthority(t), 1, "127.0.0.1:1"), t.TempDir())
	t.Cleanup(func() { member.config.Endpoint.Close() })
	var announcedRate uint64
	first := member.addLink(2, packContent, func(message wire.Message) {
		if info, isInfo := message.(*wire.PeerInfo); isInfo {
			announcedRate = uint64(info.Contact.UploadRate)
		}
	})
	second, third := member.addLink(2, packContent, func(wire.Message) {}), member.addLink(2, packContent, func(wire.Message) {})
	member.self.UploadRate = 1000
	member.announcePeerInfo()
	second.Close()
	third.Close()
	if actual := member.listLinks(); !slices.Equal(actual, []*Link{first}) || announcedRate != 1000 {
		t.Errorf("%d links, and the first has announced the rate %d; expected that link alone and 1000", len(actual), announcedRate)
	}
	first.Close()
	if actual := member.listLinks(); len(actual) > 0 {
		t.Errorf("%d links after all have closed, expected 0", len(actual))
	}
}
