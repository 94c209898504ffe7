//go:build long

package longtest

// IsEnabled reports whether the build tag "long" is set.
const IsEnabled = true
