// Package lineage determines which file of a previous version each file of a newer one continues, and stores
// the resulting list of changes.
//
// A match rests on a digest, on more than half of the piece hashes or on the path. Equal sizes prove nothing.
// Trace does no I/O. The list of changes is replaced atomically, and an unreadable one counts as empty.
package lineage
