// Package superseed decides which piece an origin sends to which member. Initial
// seeding sends every piece once, which the manual calls the first copy. A member without
// pieces gets a bootstrap piece to trade with. After that the origin sends only what a
// completion needs: lost pieces, rescue and deadline assist.
//
// It performs no I/O and reads no clock: callers pass the time and a source of
// randomness, so the product and the simulator run the same code. No type is safe
// for concurrent use, and losing its state in a crash costs only time or origin bytes.
package superseed
