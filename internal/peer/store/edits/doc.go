// Package edits tells a delivered file from the member's edit of it, and keeps edits under edited names.
//
// Invariants:
//
//   - A file counts as unedited only if its Stamp, its digest or its piece hashes prove that.
//   - A stamp is only a shortcut. A lost or torn one matches no file, and the contents are then read.
//   - An edit is deleted only if it is in the written list and an earlier edited copy has the same bytes.
//
// A Detector is not safe for concurrent use.
package edits
