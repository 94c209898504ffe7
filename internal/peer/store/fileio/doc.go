// Package fileio has the file operations that the store's packages share, and classifies their errors. It
// knows nothing about packs.
//
// A function whose comment says "durably" has synced the data and the directory entries when it returns nil.
// A file that the member can see is deleted, hidden or replaced only through a CheckedFile.
// The functions keep no state. HandleCache documents its own concurrency rules.
package fileio
