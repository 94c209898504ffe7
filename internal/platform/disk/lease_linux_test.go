package disk

import (
	"os"
	"os/signal"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOpenWaitsForALease(t *testing.T) {
	path := filepath.Join(t.TempDir(), "film")
	holder, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	breaks := make(chan os.Signal, 1)
	signal.Notify(breaks, unix.SIGIO)
	defer close(breaks)
	defer signal.Stop(breaks)
	_, err = unix.FcntlInt(holder.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	go func() {
		<-breaks
		holder.Close()
	}()
	if err != nil {
		t.Skipf("the volume has no leases: %v", err)
	}
	file, err := OS{}.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		t.Fatalf("actual error %v, expected the file once its lease has ended", err)
	}
	file.Close()
}
