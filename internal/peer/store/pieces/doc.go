// Package pieces stores, finds and verifies the pieces of one version: the Record of held pieces, the Spool
// for those that their files cannot take yet, and the Finder, which reads them from the files of any version.
//
// Invariants:
//
//   - A piece is returned only if it matches the Merkle root. No record is trusted for that.
//   - A held bit is set only after the piece's data is durable.
//   - Each 64-byte block of the record and each slot of the spool validates itself, so a torn write needs no
//     log. The pieces of an invalid block are hashed from the files.
//   - A file that is read-only or has another hard link is copied before it is written.
//
// Functions that write require that no Store has the version loaded, or that its Run calls them.
package pieces
