package operator_test

import (
	"strings"
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
)

func TestNewPathLeavesRoomForAMembersDirectory(t *testing.T) {
	directory, path := operatortest.InitDirectory(t), strings.Repeat(strings.Repeat("d", 222)+"/", 4)+"film"
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{path: "896 bytes"})
	for name, path := range map[string]string{"": path + "2", "Day 1": path} {
		_, err := operatortest.PublishEmbargoed(t, directory, publish.PackOptions{Name: name}, operatortest.SourceFiles{path: "film"})
		operatortest.AssertErrorContains(t, err, "too long for macOS")
	}
	_, err := operatortest.PublishEmbargoed(t, directory, publish.PackOptions{Name: "POLLEN~1"}, operatortest.SourceFiles{"film": "film"})
	operatortest.AssertErrorContains(t, err, "short name")
}
