package ledger

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPositionFilesShowARestoreAfterAReboot(t *testing.T) {
	copyCache := func(d *memberDisk) string {
		saved := t.TempDir()
		d.requireSuccess(os.CopyFS(saved, os.DirFS(d.cacheDirectory)))
		return saved
	}
	for name, test := range map[string]struct {
		runHistory func(d *memberDisk)
		expected   uint32
	}{
		"reboot": {func(d *memberDisk) { d.runProcess(true) }, 0},
		"power loss that discards the position": {func(d *memberDisk) {
			saved := copyCache(d)
			d.runProcess(true)
			d.cacheDirectory = saved
		}, 0},
		"damaged position": {func(d *memberDisk) {
			paths, _ := filepath.Glob(filepath.Join(d.cacheDirectory, "*", "*"))
			for _, path := range paths {
				d.requireSuccess(os.WriteFile(path, []byte("twenty damaged bytes"), 0o600))
			}
		}, 0},
		"backup of the same run, written in place": {func(d *memberDisk) {
			ledger := d.openLedger()
			backupPath := d.copyFile(d.path, d.path+".backup")
			syncRecord(d.t, ledger)
			d.requireSuccess(ledger.Close())
			d.copyFile(backupPath, d.path)
		}, 1},
		"return to the original of a copy": {func(d *memberDisk) {
			originalPath := d.path
			d.path = d.copyFile(d.path, d.path+".moved")
			d.runProcess(true)
			d.path = originalPath
		}, 1},
		"wipe that includes an identity": {func(d *memberDisk) { d.requireSuccess(os.Remove(d.path)) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			d := &memberDisk{t: t, path: filepath.Join(t.TempDir(), "ledger"), cacheDirectory: t.TempDir()}
			d.rebootMachine()
			d.runProcess(true)
			test.runHistory(d)
			for _, ordinal := range []string{"first", "second"} {
				d.rebootMachine()
				if actual := d.runProcess(false); actual != test.expected {
					t.Errorf("%s start: actual LossCount %d, expected %d", ordinal, actual, test.expected)
				}
			}
		})
	}
}

func TestPositionFileDoesNotConfirmACopy(t *testing.T) {
	d := &memberDisk{t: t, path: filepath.Join(t.TempDir(), "ledger"), cacheDirectory: t.TempDir()}
	d.rebootMachine()
	d.runProcess(true)
	d.path = d.copyFile(d.path, d.path+".moved")
	d.rebootMachine()
	ledger := d.openLedger()
	defer ledger.Close()
	if !ledger.IsUnconfirmedCopy() {
		t.Error("the copy is confirmed, although a loss of power can leave the position behind")
	}
}
