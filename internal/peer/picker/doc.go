// Package picker tracks the holdings of a member and its partners, and selects the
// piece to request in each swap.
//
// It performs no I/O and reads no clock: callers pass the time and a source of
// randomness, so the product and the simulator run the same code. No type is safe
// for concurrent use, and losing its state in a crash costs only time or origin bytes.
package picker
