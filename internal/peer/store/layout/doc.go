// Package layout locates what a member stores. It has three types, each of which embeds the previous one: a
// Location is a state directory, an output directory and a pack name; a Version is one stored header of that
// pack; a Layout is a Version with its verified file table.
//
// Invariants:
//
//   - A version exists once its header file is intact, and the highest generation is the current one.
//   - A table is checked against the header's Merkle root whenever it is read from disk.
//   - No directory is created or followed through a symbolic link below the output directory.
//   - Missing files prove nothing while FindOutput fails, because their drive may be unplugged.
//
// Headers, tables and keys are replaced atomically. A Layout is immutable, and Cache is safe for concurrent
// use.
package layout
