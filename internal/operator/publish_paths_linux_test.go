package operator

import (
	"strings"
	"testing"
)

func TestNewPathLeavesRoomForAMembersDirectory(t *testing.T) {
	directory, path := initDirectory(t), strings.Repeat(strings.Repeat("d", 222)+"/", 4)+"film"
	publishFiles(t, directory, PackOptions{}, sourceFiles{path: "896 bytes"})
	for name, path := range map[string]string{"": path + "2", "Day 1": path} {
		_, err := publishEmbargoed(t, directory, PackOptions{Name: name}, sourceFiles{path: "film"})
		assertErrorContains(t, err, "too long for macOS")
	}
	_, err := publishEmbargoed(t, directory, PackOptions{Name: "POLLEN~1"}, sourceFiles{"film": "film"})
	assertErrorContains(t, err, "short name")
}
