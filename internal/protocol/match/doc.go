// Package match selects the members that a coordinator introduces to each other, or that a member
// dials from its address book, and holds the intervals and limits of their control traffic.
//
// It performs no I/O and reads no clock: callers pass the time and a source of
// randomness, so the product and the simulator run the same code. No type is safe
// for concurrent use, and losing its state in a crash costs only time or origin bytes.
package match
