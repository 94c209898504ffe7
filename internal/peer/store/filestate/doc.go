// Package filestate is the state machine of one file of one version. It does no I/O.
//
// Invariants:
//
//   - Only a file that has been hashed gets its final path.
//   - A skip or a lost piece never takes the final path from a file.
//   - A file of a superseded version never becomes active again.
//
// No state is stored: each load derives it from the record and the directories.
package filestate
