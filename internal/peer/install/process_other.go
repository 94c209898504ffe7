//go:build unix && !linux

package install

import "os/exec"

func getRunningPath(executable string) string { return executable }

// runBoundProcess relies on the command to exit when its standard input ends.
func runBoundProcess(command *exec.Cmd, _ bool) error { return command.Run() }
