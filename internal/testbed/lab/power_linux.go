package lab

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pollen/internal/scenario"
)

const (
	// shutdownRequest is EXT4_IOC_SHUTDOWN. With EXT4_GOING_FLAGS_NOLOGFLUSH the file
	// system stops at once, and writes neither its journal nor dirty pages.
	shutdownRequest    = 0x8004587d
	shutdownNoLogFlush = 2
	// spareImageBytes is the size of a disk image beyond twice the pack. The image is sparse.
	spareImageBytes = 2 << 30

	unmountTimeout       = 2 * statusTimeout
	unmountRetryInterval = 10 * time.Millisecond
)

func (n *node) getImagePath() string { return n.disk + ".ext4" }

// mountImages gives each node that will lose power an ext4 file system on a loop device.
func (m *machine) mountImages() error {
	var group errgroup.Group
	for _, n := range m.nodes {
		if _, err := os.Stat(n.getImagePath()); !errors.Is(err, fs.ErrNotExist) {
			group.Go(n.mountImage) // The run is resumed.
		} else if n.hasFault(scenario.FaultPowerLoss) {
			group.Go(n.createImage)
		}
	}
	return group.Wait()
}

func (n *node) createImage() error {
	if n.hasFault(scenario.FaultDiskFull) {
		return fmt.Errorf("%s has both a power-loss and a disk-full fault, which need different file systems; separate them with indexes or region", n.name)
	}
	size := fmt.Sprintf("%dk", (2*int64(n.machine.Plan.Scenario.Pack.Size)+spareImageBytes)>>10)
	if err := runCommand("mkfs.ext4", "-q", "-J", "size=4", "-E", "lazy_itable_init=1", n.getImagePath(), size); err != nil {
		return fmt.Errorf("a power-loss fault needs e2fsprogs: %w", err)
	}
	return n.mountImage()
}

// mountImage turns off the periodic commit and the flush at a rename, which would hide a missing sync.
func (n *node) mountImage() error {
	if err := runCommand("mount", "-o", "loop,commit=3600,noauto_da_alloc,noinit_itable", n.getImagePath(), n.disk); err != nil {
		return fmt.Errorf("a power-loss fault needs root and a loop device: %w", err)
	}
	return nil
}

// dropUnsyncedWrites leaves the disk of a stopped node as a loss of power would.
func (n *node) dropUnsyncedWrites() error {
	if err := abortFileSystem(n.disk); err != nil {
		return fmt.Errorf("shut down the file system on %s: %w", n.disk, err)
	}
	return n.mountImage()
}

func abortFileSystem(mountPoint string) error {
	root, err := os.Open(mountPoint)
	if err != nil {
		return err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, shutdownNoLogFlush), root.Close()); err != nil {
		return err
	}
	// An observer may have a file open, and so may any new process until its exec.
	for deadline := time.Now().Add(unmountTimeout); ; time.Sleep(unmountRetryInterval) {
		if err := syscall.Unmount(mountPoint, 0); !errors.Is(err, syscall.EBUSY) || time.Now().After(deadline) {
			return err
		}
	}
}
