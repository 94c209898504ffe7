package ui

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/platform/page/pagetest"
	"pollen/internal/platform/wait/waittest"
)

func TestPositionOutlastsAChangeOfThePort(t *testing.T) {
	t.Parallel()
	const importModule = `import("./assets/positions.js").then((module) => { globalThis.positions = module; }); null`
	profileDirectory := t.TempDir()
	openPage := func(t *testing.T) *pagetest.Browser { // Each browser has an empty storage.
		baseURL, token := startPage(t, profileDirectory)
		browser := pagetest.Open(t, baseURL+"#"+token)
		pagetest.Evaluate[any](browser, importModule)
		browser.WaitUntil("globalThis.positions !== undefined")
		return browser
	}
	t.Run("first port", func(t *testing.T) {
		pagetest.Evaluate[any](openPage(t), `positions.savePosition({ id: "moth" }, 60, 120); null`)
		waittest.Until(t, "the profile has the position", func() bool {
			data, _ := os.ReadFile(filepath.Join(profileDirectory, positionsFileName))
			return strings.Contains(string(data), "moth")
		})
	})
	t.Run("second port", func(t *testing.T) { openPage(t).WaitUntil(`positions.loadPosition({ id: "moth" }).seconds === 60`) })
}

func TestProfileKeepsOnlyTheNewestPositions(t *testing.T) {
	a, given := &api{config: Config{ProfileDirectory: t.TempDir()}}, map[string]filmPosition{}
	for index := range int64(maxPositionCount + 1) {
		given[fmt.Sprint(index)] = filmPosition{Seconds: 60, Time: 2 + index}
	}
	_, err := a.mergePositions(t.Context(), given)
	requireSuccess(t, err)
	result, err := a.mergePositions(t.Context(), map[string]filmPosition{"1": {Seconds: 30, Time: 1}})
	requireSuccess(t, err)
	if actual := result.(map[string]filmPosition); len(actual) != maxPositionCount || actual["0"].Time != 0 || actual["1"].Seconds != 60 {
		t.Errorf("actual %d positions, with %v and %v, expected all but the oldest, unchanged", len(actual), actual["0"], actual["1"])
	}
}
