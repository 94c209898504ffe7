package serverfiles

import (
	"maps"
	"testing"

	"pollen/internal/protocol/catalog"
)

func TestMovedAssistIsCountedOnce(t *testing.T) {
	actual := map[string]int64{"a:1": 50, "moved a:1": 30, "b:1": 70, "moved b:1": 20}
	ConvertAssistCounts(actual, []catalog.Origin{{Address: "b:1", Share: 1}})
	if expected := map[string]int64{"a:1": 20, "b:1": 70}; !maps.Equal(actual, expected) {
		t.Errorf("actual %v, expected %v", actual, expected)
	}
}
