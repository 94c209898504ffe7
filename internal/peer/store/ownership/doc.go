// Package ownership records which files of an output directory Pollen has written, and which must leave their
// paths.
//
// Invariants:
//
//   - An entry of the written list is durable before its file gets the path, and ends only after the path is
//     durably vacated.
//   - A file without an entry is the member's own, even if it has a pack's bytes. Only the member's command
//     deletes or hides it.
//   - A file with an entry is deleted only if it still has the entry's digest.
//
// The written list is an append-only log that several stores and processes update under one file lock. The
// lists of occupants and replaced files belong to one pack's Store, and are replaced atomically.
package ownership
