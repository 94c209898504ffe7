package ledger

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
)

// memberDisk is a member's ledger on a real disk, which has file IDs.
type memberDisk struct {
	t              *testing.T
	machine        host.Host
	path           string
	cacheDirectory string
}

func (d *memberDisk) openLedger() *Ledger {
	d.t.Helper()
	ledger, _, err := openWitnessed(&witness{machine: d.machine, cacheDirectory: d.cacheDirectory}, d.path, "member 1")
	d.requireSuccess(err)
	return ledger
}

func (d *memberDisk) rebootMachine() { d.machine.VolatileFileSystem = disktest.New() }

// runProcess returns the count of losses, including that of a copy which no coordinator confirms. It records a swap if hasSwap is set.
func (d *memberDisk) runProcess(hasSwap bool) uint32 {
	d.t.Helper()
	ledger := d.openLedger()
	ledger.ResolveCopy(false)
	if hasSwap {
		syncRecord(d.t, ledger)
	}
	d.requireSuccess(ledger.Close())
	return ledger.LossCount()
}

func (d *memberDisk) requireSuccess(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d *memberDisk) copyFile(source, destination string) string {
	d.t.Helper()
	contents, err := os.ReadFile(source)
	d.requireSuccess(errors.Join(err, os.WriteFile(destination, contents, 0o600)))
	return destination
}

func TestMachineShowsALossWithoutAnotherNode(t *testing.T) {
	restore := func(d *memberDisk, backupPath string) { d.copyFile(backupPath, d.path) }
	restoreElsewhere := func(d *memberDisk, backupPath string) { d.path = backupPath }
	move := func(d *memberDisk, _ string) { d.path = d.copyFile(d.path, d.path+".moved") }
	rename := func(d *memberDisk, _ string) {
		d.requireSuccess(os.Rename(d.path, d.path+".renamed"))
		d.path += ".renamed"
	}
	for name, test := range map[string]struct {
		changeDisk func(d *memberDisk, backupPath string)
		isRebooted bool
		expected   uint32
	}{
		"restart":                        {func(*memberDisk, string) {}, false, 0},
		"reboot":                         {func(*memberDisk, string) {}, true, 0},
		"rename and reboot":              {rename, true, 0},
		"move to another drive":          {move, false, 0},
		"move to another machine":        {move, true, 1},
		"restore":                        {restore, false, 1},
		"restore and reboot":             {restore, true, 1},
		"restore elsewhere":              {restoreElsewhere, false, 1},
		"restore elsewhere and reboot":   {restoreElsewhere, true, 1},
		"wipe that includes an identity": {func(d *memberDisk, _ string) { d.requireSuccess(os.Remove(d.path)) }, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			d := &memberDisk{t: t, path: filepath.Join(t.TempDir(), "ledger")}
			d.rebootMachine()
			d.runProcess(true)
			backupPath := d.copyFile(d.path, d.path+".backup")
			d.runProcess(true)
			test.changeDisk(d, backupPath)
			if test.isRebooted {
				d.rebootMachine()
			}
			for _, ordinal := range []string{"first", "second"} {
				if actual := d.runProcess(false); actual != test.expected {
					t.Errorf("%s start: actual LossCount %d, expected %d", ordinal, actual, test.expected)
				}
			}
		})
	}
}

func TestMarkerShowsASnapshotThatKeepsTheFileID(t *testing.T) {
	fileSystem := disktest.New()
	d := &memberDisk{t: t, machine: host.Host{FileSystem: fileSystem, VolatileFileSystem: disktest.New()}, path: "/ledger"}
	d.runProcess(true)
	snapshot := fileSystem.Clone()
	for restoreIndex := range 2 {
		d.runProcess(true)
		d.machine.FileSystem = snapshot.Clone()
		if actual := d.runProcess(false); actual != 1 {
			t.Errorf("restore %d: actual LossCount %d, expected 1", restoreIndex, actual)
		}
	}
}

func TestLossOfTheFileSurvivesACrashAtTheStart(t *testing.T) {
	fileSystem := disktest.New()
	if _, foundLoss, err := OpenMember(host.Host{FileSystem: fileSystem, VolatileFileSystem: disktest.New()}, "/ledger", "member 1", true); err != nil || !foundLoss {
		t.Fatalf("OpenMember = %t, %v, expected a loss", foundLoss, err)
	}
	fileSystem.LosePower(nil)
	expectLossCount(t, "restarted", openLedger(t, fileSystem, "/ledger"), 1)
}

func TestSyncLeavesTheSharedVolatileDirectoryUnchanged(t *testing.T) {
	machine := host.Host{FileSystem: disktest.New(), VolatileFileSystem: disktest.New()}
	ledger, _, err := OpenMember(machine, "/ledger", "member 1", false)
	if err != nil {
		t.Fatal(err)
	}
	expected := slices.Sorted(slices.Values(machine.ListMarkers("")))
	syncRecord(t, ledger)
	if actual := slices.Sorted(slices.Values(machine.ListMarkers(""))); !slices.Equal(actual, expected) {
		t.Errorf("actual entries %q, expected %q", actual, expected)
	}
}

func TestCopyStaysUnconfirmedUntilItIsResolved(t *testing.T) {
	d := &memberDisk{t: t, path: filepath.Join(t.TempDir(), "ledger")}
	d.rebootMachine()
	d.runProcess(true)
	d.path = d.copyFile(d.path, d.path+".moved")
	d.rebootMachine()
	for startIndex, expected := range []bool{true, true, false} {
		ledger, _, err := OpenMember(d.machine, d.path, "member 1", true)
		d.requireSuccess(err)
		if actual := ledger.IsUnconfirmedCopy(); actual != expected || ledger.LossCount() != 0 {
			t.Errorf("start %d: actual IsUnconfirmedCopy %t and LossCount %d, expected %t and 0", startIndex, actual, ledger.LossCount(), expected)
		}
		if startIndex == 1 {
			ledger.ResolveCopy(true)
		}
		d.requireSuccess(ledger.Close())
	}
}
