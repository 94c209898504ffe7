package disk

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestFileIDSurvivesEverythingButACopy(t *testing.T) {
	const (
		mountOverlay = "mount -t overlay overlay -o lowerdir=lower,upperdir=upper,workdir=work volume"
		mountExFAT   = `device=$(losetup --find --show image) && mount.exfat-fuse "$device" volume && losetup --detach "$device"`
		// A mount namespace that another test has created meanwhile keeps the volume mounted, and its writes cached, until rmdir.
		unmountExFAT = `umount volume && rmdir volume && mkdir volume && while [ -n "$(losetup --associated image)" ]; do sleep 0.01; done`
	)
	for _, test := range []struct {
		name, setup, change string
		detectsCopy         bool
	}{
		{"plain", "touch volume/file", "echo text >> volume/file && chmod 600 volume/file", true},
		{"overlay", "mkdir lower upper work && touch lower/file && " + mountOverlay, "chown 1 volume/file", true},
		{"image", "touch volume/file", "mv volume lower && mkdir volume upper work && (" + mountOverlay + " || mv lower/file volume) && touch volume/file", true},
		{
			"exFAT", "truncate -s 8M image && mkfs.exfat image && " + mountExFAT + " && touch volume/a volume/b volume/file",
			unmountExFAT + " && " + mountExFAT, false,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			directory := t.TempDir()
			path := filepath.Join(directory, "volume", "file")
			runScript := func(script string) error {
				command := exec.Command("sh", "-c", script)
				command.Dir, command.Stderr = directory, os.Stderr
				return command.Run()
			}
			if err := runScript("mkdir volume && " + test.setup); err != nil {
				t.Skipf("cannot mount the file system: %v", err)
			}
			t.Cleanup(func() { _ = runScript("umount --quiet volume") })
			savedID, err := ReadFileID(path)
			if err != nil {
				t.Fatal(err)
			}
			checkAfter := func(script string, expected bool) {
				if err := runScript(script); err != nil {
					t.Fatal(err)
				}
				if actual, err := HasFileID(path, savedID); actual != expected || err != nil {
					t.Errorf("after %q: actual %v, %v, expected %v", script, actual, err, expected)
				}
			}
			checkAfter(test.change, true)
			if test.detectsCopy {
				checkAfter("cp -a volume/file volume/copy && mv volume/copy volume/file", false)
			}
		})
	}
}
