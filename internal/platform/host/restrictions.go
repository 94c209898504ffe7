package host

import (
	"os"
	"strconv"
)

const (
	portableVariable  = "POLLEN_PORTABLE"
	forceQUICVariable = "POLLEN_FORCE_QUIC"
)

// Restrictions take features away from a member's process, so that a test bed on Linux
// measures what other members get. They travel in the environment, because one applies
// before the command line is parsed. Each costs CPU time, so only pollen-lab sets them
// (journal/portable-transport.md).
type Restrictions struct {
	// IsPortable disables everything for which Windows has no equivalent.
	IsPortable bool
	// ForcesQUIC makes members trade over UDP, as if no TCP connection between them were possible.
	ForcesQUIC bool
}

// ReadRestrictions returns the restrictions of this process.
func ReadRestrictions() Restrictions {
	return Restrictions{IsPortable: os.Getenv(portableVariable) == "true", ForcesQUIC: os.Getenv(forceQUICVariable) == "true"}
}

// FormatEnvironment returns the NAME=VALUE entries that give r to a child process.
func (r Restrictions) FormatEnvironment() []string {
	return []string{portableVariable + "=" + strconv.FormatBool(r.IsPortable), forceQUICVariable + "=" + strconv.FormatBool(r.ForcesQUIC)}
}
