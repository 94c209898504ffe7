package power

import (
	"bytes"
	"os/exec"
)

func listInhibitors(string) [][]string { return [][]string{{"/usr/bin/caffeinate", "-i"}} }

// IsOnBattery reports whether the computer draws from its battery.
func (System) IsOnBattery() bool {
	output, _ := exec.Command("/usr/bin/pmset", "-g", "ps").Output() // It is empty after a failure.
	return bytes.Contains(output, []byte("'Battery Power'"))
}
