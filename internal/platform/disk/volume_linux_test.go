package disk

import "testing"

// Without that figure a download would silently sync each file.
func TestVolumeMeasuresDirtyBytes(t *testing.T) {
	volume := OpenVolume(OS{}, t.TempDir())
	if volume == nil {
		t.Skip("the temporary directory or the kernel allows no sync of the volume")
	}
	defer volume.Close()
	if dirtyBytes, err := volume.MeasureDirtyBytes(); err != nil || dirtyBytes < 0 {
		t.Errorf("actual %d dirty bytes and error %v, expected a count", dirtyBytes, err)
	}
}
