package disk

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAllocationUnitOfBigallocIsItsCluster(t *testing.T) {
	const clusterSize = 128 << 10
	directory := t.TempDir()
	runScript := func(script string) ([]byte, error) {
		command := exec.Command("sh", "-c", script)
		command.Dir = directory
		return command.CombinedOutput()
	}
	if output, err := runScript("truncate -s 16M image && mkfs.ext4 -q -O bigalloc,^has_journal -b 4096 -C 131072 image && mkdir volume && mount -o loop image volume"); err != nil {
		t.Skipf("cannot mount the file system: %v: %s", err, output)
	}
	t.Cleanup(func() { _, _ = runScript("umount volume") })
	path := filepath.Join(directory, "volume", "marker")
	if err := WriteFile(path, []byte("marker"), 0o600); err != nil {
		t.Fatal(err)
	}
	if actual := (OS{}).AllocationUnit(path); actual != clusterSize {
		t.Errorf("actual %d, expected %d", actual, clusterSize)
	}
}
