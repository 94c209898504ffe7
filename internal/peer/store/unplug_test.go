package store

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// unpluggingDisk calls unplug before the Lstat or ListDirectory that ends the countdown.
type unpluggingDisk struct {
	disk.OS
	directory string // whose calls count
	countdown *int
	unplug    func()
}

func (d unpluggingDisk) countCall(path string) {
	if strings.HasPrefix(path, d.directory) {
		if *d.countdown--; *d.countdown == 0 {
			d.unplug()
		}
	}
}

func (d unpluggingDisk) Lstat(path string) (disk.Info, error) {
	d.countCall(path)
	return d.OS.Lstat(path)
}

func (d unpluggingDisk) ListDirectory(path string) ([]string, error) {
	d.countCall(path)
	return d.OS.ListDirectory(path)
}

func TestDriveThatIsUnpluggedDuringAStartLosesNoPiece(t *testing.T) {
	t.Parallel()
	m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	output := m.settings.OutputDirectory
	for callNumber := 1; ; callNumber++ {
		var reconnect func()
		m.settings.FileSystem = unpluggingDisk{directory: output, countdown: new(callNumber), unplug: func() { reconnect = unplugDirectory(t, output) }}
		_ = m.openStore() // It may succeed, and pause later.
		if m.closeStore(); reconnect == nil {
			return
		}
		if _, err := os.Lstat(output); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("unplugged at call %d: Lstat(%s) = %v, expected it to be absent", callNumber, output, err)
		}
		reconnect()
		m.settings.FileSystem = disk.OS{}
		m.reopenStore()
		if m.closeStore(); !m.Held().Equal(expected) {
			t.Fatalf("unplugged at call %d: %d pieces are held, expected %d", callNumber, m.Held().Count(), expected.Count())
		}
	}
}

func TestCopyByHandDuringACorrectionKeepsTheUnverifiedFiles(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.switchVersion(m.source.publishChange(t, "a.srt", generateBytes("replaced", 700)))
	m.deliverTable()
	expected := m.Held()
	m.moveByCopying()
	m.reopenStore()
	if !m.Held().Equal(expected) {
		t.Errorf("%d pieces are held, expected %d", m.Held().Count(), expected.Count())
	}
}

func TestLeftoverWithholdsTheConfirmationOfAnEarlierTakedown(t *testing.T) {
	fileSystem := disktest.New()
	m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
	m.closeStore()
	m.takeDown(m.source.getDigest(filmPath))
	fileSystem.OpenElsewhere(m.getPath(filmPath), false)
	requireSuccess(t, m.moveOutput(m.settings.OutputDirectory+"-new"))
	m.reopenStore()
	requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
	m.expectTakedown(false, false)
	fileSystem.OpenElsewhere("", false)
	requireSuccess(t, m.Flush())
	m.expectTakedown(true, true)
}

func TestDriveThatIsUnpluggedDuringAMoveHidesNoOwnCopy(t *testing.T) {
	t.Parallel()
	source := publishPack(t, map[string][]byte{filmPath: generateFiles()[filmPath]}, manifest.BuildOptions{})
	for callNumber, isUnplugged := 1, true; isUnplugged; callNumber++ {
		m := newCompleteMember(t, disk.OS{}, source)
		m.saveFilmCopy("saved")
		m.closeStore()
		former, target := m.settings.OutputDirectory, t.TempDir()
		isUnplugged = false
		m.settings.FileSystem = unpluggingDisk{directory: former, countdown: new(callNumber), unplug: func() { unplugDirectory(t, former); isUnplugged = true }}
		_ = m.moveOutput(target) // The next call continues it.
		if m.moveOutput(target) != nil {
			continue // It waits for the drive.
		}
		m.takeDown(source.getDigest(filmPath))
		if err := m.applyTakedowns(target); err == nil && m.isConfirmed() {
			t.Fatalf("unplugged at call %d: the takedown is confirmed beside the copy", callNumber)
		}
	}
}
