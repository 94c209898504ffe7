package transport

import (
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

func TestRevokedServerGetsTheNoticeAtALimitedRate(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	server := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleCoordinator)})
	revoked := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleOrigin)})
	const noticeSize = 60 << 10
	server.SetRevocationNotice(&wire.Document{Data: make([]byte, noticeSize)})
	server.SetRevokedKeys([]identity.DeviceKey{revoked.Identity().DeviceKey()})
	start, receivedBytes := time.Now(), 0
	for range 10 {
		conn, err := revoked.DialServer(newTestContext(t), server.Address().String(), identity.RoleCoordinator)
		requireNoError(t, err)
		if message, err := conn.Receive(); err == nil {
			receivedBytes += len(message.(*wire.Document).Data)
		}
		conn.Close()
	}
	if limit := copyBurstBytes + int(time.Since(start).Seconds()*noticeBytesPerSecond); receivedBytes < noticeSize || receivedBytes > limit {
		t.Errorf("actual %d bytes, expected %d to %d", receivedBytes, noticeSize, limit)
	}
}
