package transport

import (
	"net"
	"os"
	"syscall"
	"testing"

	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

// setDescriptorLimit changes the limit of the whole process until restore is called.
func setDescriptorLimit(t *testing.T, count uint64) (restore func()) {
	t.Helper()
	var previous syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &previous))
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: count, Max: previous.Max}))
	restore = func() { requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &previous)) }
	t.Cleanup(restore)
	return restore
}

func TestAcceptEvictsAndContinuesWithoutDescriptors(t *testing.T) {
	members := startMembers(t, wire.Public, wire.Public)
	stalled := openRawSocket(t, members[1], recordClientHello(t, members[0].tlsConfig))
	_, err := readRecord(stalled, maxRecordBytes)
	requireNoError(t, err)

	var restore func()
	dialer := net.Dialer{Control: func(string, string, syscall.RawConn) error {
		restore = setDescriptorLimit(t, 0)
		return nil
	}}
	unaccepted, err := dialer.Dial("tcp", members[1].Address().String())
	requireNoError(t, err)
	defer unaccepted.Close()
	if !waitForClose(stalled) {
		t.Error("the pending socket stayed open although accept had no descriptor")
	}
	restore()
	dialEndpoint(t, members[0], members[1])
}

func TestInboundSocketsLeaveDescriptorsToFiles(t *testing.T) {
	open, err := os.ReadDir("/proc/self/fd")
	requireNoError(t, err)
	descriptorLimit := len(open) + 256
	restore := setDescriptorLimit(t, uint64(descriptorLimit))
	target := startEndpoint(t, Config{Identity: identitytest.NewMember(t, identitytest.NewAuthority(t), 1)})
	restore()
	if actual := target.config.Limits.PendingSockets; actual != descriptorLimit/8 {
		t.Errorf("PendingSockets = %d with %d descriptors, expected an eighth", actual, descriptorLimit)
	}
	for range 222 {
		descriptor, err := syscall.Dup(syscall.Stderr)
		requireNoError(t, err)
		defer syscall.Close(descriptor)
	}
	// accept(2) reserves a descriptor even if it fails, so the endpoint's first call can leave
	// a gap among the duplicates. The two ends of this connection fill it.
	openRawSocket(t, target, nil)
	if !waitForClose(openRawSocket(t, target, nil)) {
		t.Error("an inbound socket kept one of the last 32 descriptors")
	}
}
