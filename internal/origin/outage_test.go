package origin

import (
	"testing"

	"pollen/internal/peer/originclient"
	"pollen/internal/protocol/wire"
)

func TestSecondMemberMakesTheOriginRepeatItsStatus(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 2)
	server, stopOrigin := f.startOrigin(Config{})
	member := f.startMember(1, nil, originclient.Demand{UploadRate: 1})
	conn, err := f.openEndpoint(2).Dial(t.Context(), server.Endpoint().Address().String())
	f.checkError(err)
	f.checkError(conn.Send(f.newDemand()))
	for repeatCount := 0; repeatCount < 2; {
		message, err := conn.Receive()
		f.checkError(err)
		if status, isStatus := message.(*wire.PackStatus); isStatus && status.RepeatDelay > 0 {
			repeatCount++
		}
	}
	stopOrigin()
	f.waitUntil("the member has lost every origin", func() bool {
		defer member.lock()()
		return member.isOriginLost
	})
}
