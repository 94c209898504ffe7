//go:build !linux

package peer

// ReexecuteTuned does nothing, because only Linux has a timer slack.
func ReexecuteTuned() {}

// RunWithDefaultTimers calls task.
func RunWithDefaultTimers(task func()) { task() }
