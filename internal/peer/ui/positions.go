package ui

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
)

const (
	// positionsFileName has a copy of the page's positions, because a browser keeps its storage apart for each port.
	positionsFileName = "positions-1.json"
	// maxPositionCount is two keys for each of 300 films, which fit in maxRequestSize. positions.js has the same value.
	maxPositionCount = 600
)

// filmPosition is where a film was stopped. Time is in Unix milliseconds.
type filmPosition struct {
	Seconds float64 `json:"seconds"`
	Share   float64 `json:"share"`
	Time    int64   `json:"time"`
}

// mergePositions saves the newer of the stored and the given position for each key, and returns the result.
func (a *api) mergePositions(_ context.Context, given map[string]filmPosition) (any, error) {
	a.positionsMutex.Lock()
	defer a.positionsMutex.Unlock()
	path := filepath.Join(a.config.ProfileDirectory, positionsFileName)
	var stored map[string]filmPosition
	data, _ := disk.ReadFile(disk.OS{}, path, 2*maxRequestSize)
	_ = json.Unmarshal(data, &stored) // The browser's positions replace a missing or damaged copy.
	merged := map[string]filmPosition{}
	maps.Copy(merged, stored)
	for key, position := range given {
		if position.Time > merged[key].Time {
			merged[key] = position
		}
	}
	keys := slices.SortedFunc(maps.Keys(merged), func(first, second string) int {
		return cmp.Or(cmp.Compare(merged[second].Time, merged[first].Time), cmp.Compare(first, second))
	})
	for _, key := range keys[min(len(keys), maxPositionCount):] {
		delete(merged, key)
	}
	if maps.Equal(merged, stored) {
		return merged, nil
	}
	data, _ = json.Marshal(merged) // It accepts every number that JSON has produced.
	return merged, disk.WriteFile(path, data, 0o600)
}
