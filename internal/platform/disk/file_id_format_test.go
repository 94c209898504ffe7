//go:build unix

package disk

import "testing"

func TestDarwinFileIDOutlastsTheFirstWrite(t *testing.T) {
	const emptyFileInode = 999999999 // of every empty file in msdosfs
	for _, name := range []string{"msdos", "exfat"} {
		if empty, written := formatDarwinFileID(name, emptyFileInode, 5), formatDarwinFileID(name, 7, 5); empty != written || written == formatDarwinFileID(name, 7, 6) {
			t.Errorf("%s: actual IDs %q and %q, expected equal ones that depend on the birth time", name, empty, written)
		}
	}
	if actual := formatDarwinFileID("apfs", 7, 5); actual != "7" {
		t.Errorf("apfs: actual %q, expected the inode number that earlier releases have stored", actual)
	}
}
