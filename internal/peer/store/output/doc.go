// Package output binds a state directory to an output directory, and moves the files when the member chooses
// another one.
//
// Invariants:
//
//   - The marker names the one state directory that may use the partial files of an output directory.
//   - An output directory that has held data is never created again implicitly, since its drive may be
//     unplugged.
//   - During a move every file is whole in some directory, and the move file lists all of those directories.
//     After a crash, MoveFiles continues with the same or any other target.
//   - A move overwrites no file that differs, and deletes only files in the written list.
//   - A directory is recorded in package former before its first file moves.
//
// MoveFiles must not overlap an open Store. Other functions state whether they can run beside a peer.
package output
