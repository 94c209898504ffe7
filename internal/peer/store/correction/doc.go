// Package correction hands the files of superseded versions over to a new one, and retains the files that it
// does not take.
//
// Invariants:
//
//   - The new version's record is durable before any file moves, and the older versions are retired last.
//     After a crash, HandOverVersions repeats the remaining moves.
//   - An edited file is kept, and the member's own file stays in place.
//   - A locked file becomes an occupant, and delays no other file.
//
// HandOverVersions requires that none of the versions is loaded. Archive is safe for concurrent use.
package correction
