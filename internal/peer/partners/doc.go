// Package partners decides how many partners a member keeps and which ones it replaces,
// and derives the trading timers from the size of the job.
//
// It performs no I/O and reads no clock: callers pass the time and a source of
// randomness, so the product and the simulator run the same code. No type is safe
// for concurrent use, and losing its state in a crash costs only time or origin bytes.
package partners
