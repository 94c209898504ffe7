// Package selection stores the member's preferences for files, and combines them with the operator's order
// and takedowns into an immutable Selection.
//
// Invariants:
//
//   - The rule with the longest matching path decides a file's preference. A takedown overrides it with
//     PreferRemove.
//   - Through a correction, a preference follows the file's contents, or else its path.
//   - When it is unknown whether a new file continues one that the member has kept, the file is delivered.
//
// The rules are replaced atomically under a file lock, so a command can set them beside a running peer.
package selection
