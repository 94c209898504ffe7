// Package store is the open storage of one pack on a member's disk. It accepts and serves pieces, and its Run
// turns them into the pack's files. Its subpackages hold the stored formats and everything that needs no open
// Store; docs/design/storage.md lists them.
//
// A piece is written directly into the partial files that it covers, or into the spool until they can take
// it. These invariants hold across any crash:
//
//   - A piece is reported held only when it is durable.
//   - A file gets its final path only when it is whole and has been read back.
//   - The store renames to or from a final path only while Record.Owned is durably set, or for an occupant.
//     It sets that bit when the path is free or already has the right bytes.
//   - A file at its final path is never written. It leaves that path only when it is withdrawn or its own
//     bytes are known to be wrong. It is then retained for correction.RetentionPeriod or, if the member
//     changed it, kept permanently. It is deleted only if it is unchanged, and the member removes it or the
//     operator takes it down.
//   - A file outside the written list is hidden or deleted only by the member's own command (package
//     ownership).
//   - Complete means that every file is durably finalized, has been hashed by this process, and was unchanged
//     at the last scan.
//
// Each file follows the state machine of package filestate. After an I/O error the store pauses, then reloads
// its state as after a crash.
//
// Run and Close must not overlap; callbacks come from them, with no lock held. The other methods are safe for
// concurrent use.
package store
