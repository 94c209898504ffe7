package transport

import (
	"testing"

	"pollen/internal/protocol/wire"
)

func TestSearchesLeaveDescriptorsForFiles(t *testing.T) {
	const descriptorLimit = 128
	member := startMembers(t, wire.Symmetric)[0]
	member.searchLimits = newSearchLimits(descriptorLimit)
	group := member.newSocketGroup(member.Address(), datagramID{kind: kindOpen}, datagramID{kind: kindReady})
	defer group.closeExcept(nil)
	for range descriptorLimit {
		requireNoError(t, group.addSocket())
	}
	if actual := len(group.sockets) * cap(member.searchLimits.dialSlots); actual != descriptorLimit/4 {
		t.Errorf("actual sockets %d, expected %d", actual, descriptorLimit/4)
	}
}
