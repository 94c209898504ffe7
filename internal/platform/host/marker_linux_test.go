package host

import (
	"cmp"
	"os"
	"os/exec"
	"slices"
	"testing"
)

// Each step is a process on a machine whose volatile directories are private mounts.
func TestMarkersSurviveALogoutButNoReboot(t *testing.T) {
	const stepVariable = "POLLEN_TEST_MARKER"
	if expected, isStep := os.LookupEnv(stepVariable); isStep {
		for _, prefix := range []string{"", "directory/"} {
			if actual := (Host{}).ListMarkers(prefix + "marker"); !slices.Equal(actual, slices.DeleteFunc([]string{expected}, func(name string) bool { return name == "" })) {
				t.Errorf("prefix %q: actual markers %q, expected %q", prefix, actual, expected)
			}
			Host{}.ReplaceMarker(prefix+cmp.Or(expected, "none"), prefix+"marker+"+expected)
		}
		return
	}
	const reboot = "mount -t tmpfs tmpfs /dev/shm && mount -t tmpfs tmpfs /run"
	if output, err := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", reboot).CombinedOutput(); err != nil {
		t.Skipf("no mount namespace: %v: %s", err, output)
	}
	script := `step() { ` + stepVariable + `=$1 "$0" -test.run "^` + t.Name() + `$"; }
		` + reboot + ` && step "" && rm -r /dev/shm/* && step marker+ && step marker+marker+ && ` + reboot + ` && step ""`
	if output, err := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", script, os.Args[0]).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
