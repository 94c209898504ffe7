// Package power keeps the computer from sleeping while it is idle. The display may
// still turn off, and closing the lid still suspends. A request never outlives the process.
package power

// System is the operating system's power management. Its methods are:
//
//	PreventSleep(reason string) (release func(), err error)
//	IsOnBattery() bool
//
// Windows cancels a request when the user suspends the computer, so callers renew theirs.
// IsOnBattery is false if the system does not say.
type System struct{}
