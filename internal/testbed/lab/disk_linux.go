package lab

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// corruptedFileCount is the number of files in which one fault inverts a byte.
const corruptedFileCount = 4

// getDiskDirectory is named by the start time, which keeps different runs apart.
func (m *machine) getDiskDirectory() string {
	return filepath.Join(m.DataDirectory, fmt.Sprint(m.Start.UnixNano()))
}

func (n *node) getOutputDirectory() string { return filepath.Join(n.disk, "output") }
func (n *node) getStateDirectory() string  { return filepath.Join(n.disk, "state") }

func (n *node) wipeDisk() error {
	return errors.Join(os.RemoveAll(n.getOutputDirectory()), os.RemoveAll(n.getStateDirectory()))
}

func (m *machine) removeDisks() error {
	for _, n := range m.nodes {
		_ = syscall.Unmount(n.disk, syscall.MNT_DETACH) // fails unless the node has a file system of its own
	}
	return os.RemoveAll(m.getDiskDirectory())
}

// runWhilePaused calls action while the node's process cannot change its disk.
func (n *node) runWhilePaused(action func() error) error {
	defer n.setPaused(n.isPaused)
	n.setPaused(true)
	if process := n.process.Load(); process != nil {
		// This returns once every thread has stopped, and fails if the process has exited.
		_ = unix.Waitid(unix.P_PID, process.Pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
	return action()
}

func (n *node) saveSnapshot(snapshot string) error {
	return n.runWhilePaused(func() error { return copyDirectory(n.disk, snapshot) })
}

func (n *node) restoreSnapshot(snapshot string) error {
	return errors.Join(n.wipeDisk(), copyDirectory(snapshot, n.disk), os.RemoveAll(snapshot))
}

// copyDirectory keeps holes and modification times, which os.CopyFS does not.
func copyDirectory(source, destination string) error {
	return runCommand("cp", "-a", source+"/.", destination)
}

func runCommand(arguments ...string) error {
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output)
	}
	return nil
}

// mountDisk gives the node a file system of its own, which fillDisk can shrink.
func (n *node) mountDisk() error { return mountTmpfs(n.disk, 0, unlimitedTmpfsSize) }

func (n *node) freeDisk() error { return mountTmpfs(n.disk, syscall.MS_REMOUNT, unlimitedTmpfsSize) }

// fillDisk shrinks the node's file system to the space in use.
func (n *node) fillDisk() error {
	return n.runWhilePaused(func() error {
		var usage syscall.Statfs_t
		if err := syscall.Statfs(n.disk, &usage); err != nil {
			return fmt.Errorf("measure %s: %w", n.disk, err)
		}
		return mountTmpfs(n.disk, syscall.MS_REMOUNT, max(1, int64(usage.Blocks-usage.Bfree))*int64(usage.Bsize)) //nolint:unconvert // Bsize has 32 bits on ARM.
	})
}

// corruption maps the path of each damaged file to the offset of its damaged byte.
type corruption map[string]int64

// damageFiles inverts one byte in each of a few random files under directory.
func (c *corruption) damageFiles(directory string, random *rand.Rand) error {
	var paths []string
	sizes := make(map[string]int64)
	// A running node renames files during the walk, so errors only shorten the list.
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths, sizes[path] = append(paths, path), info.Size()
		}
		return nil
	})
	*c = make(corruption)
	for _, index := range random.Perm(len(paths))[:min(len(paths), corruptedFileCount)] {
		(*c)[paths[index]] = random.Int64N(sizes[paths[index]])
	}
	return c.invertBytes()
}

// invertBytes is its own inverse.
func (c *corruption) invertBytes() error {
	for path, offset := range *c {
		// A byte in a hole of a sparse file cannot be written on a full disk.
		err := invertByte(path, offset)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ENOSPC) {
			return err
		}
	}
	return nil
}

// invertByte keeps the file's size and modification time.
func invertByte(path string, offset int64) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var value [1]byte
	if _, err := file.ReadAt(value[:], offset); err != nil {
		return err
	}
	if _, err := file.WriteAt([]byte{^value[0]}, offset); err != nil {
		return err
	}
	return os.Chtimes(path, time.Time{}, info.ModTime())
}
