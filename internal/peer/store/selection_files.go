package store

import "slices"

// IsTakenDown reports whether the stored takedowns include the file at fileIndex of Files.
func (s *Selection) IsTakenDown(fileIndex int) bool {
	_, isListed := slices.BinarySearch(s.takenDownIndexes, fileIndex)
	return isListed
}

// IsRemoved reports whether the file at fileIndex of Files has PreferRemove.
func (s *Selection) IsRemoved(fileIndex int) bool { return s.preferences[fileIndex] == PreferRemove }
