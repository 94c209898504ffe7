// Package purge deletes taken-down and removed files of a pack that is not loaded: it is paused or inactive,
// lacks its file table, or cannot be opened on a full disk.
//
// Invariants:
//
//   - The member's own and edited files stay.
//   - A takedown keeps the pieces that other files share or that open swaps owe, unless the disk is full.
//   - Every step can be repeated after a crash.
//
// No function may overlap output.MoveFiles, or a Store that has the pack loaded.
package purge
