// Package buildversion orders the versions of Pollen's builds.
package buildversion

import (
	"strings"

	"golang.org/x/mod/semver"
)

// Version is a semantic version such as "1.4.0" or "1.4.0~rc1". Any other text, such as
// "development", is neither older nor newer than a version.
type Version string

// IsValid reports whether v can be compared.
func (v Version) IsValid() bool { return semver.IsValid(v.formatSemver()) }

// IsOlderThan reports whether both versions are valid and v precedes other.
func (v Version) IsOlderThan(other Version) bool {
	return v.IsValid() && semver.Compare(v.formatSemver(), other.formatSemver()) < 0
}

// formatSemver converts Debian's "~", which marks a pre-release.
func (v Version) formatSemver() string {
	return "v" + strings.Replace(strings.TrimPrefix(string(v), "v"), "~", "-", 1)
}
