// Package sorted has operations on ascending slices.
package sorted

import (
	"cmp"
	"slices"
)

// Unique sorts values in place and removes repeats.
func Unique[T cmp.Ordered](values []T) []T {
	slices.Sort(values)
	return slices.Compact(values)
}
