// Package reclaim frees disk space by deleting the hidden files that no active pack needs.
//
// It deletes only files in partial directories, never one at a final path. Each deletion is durable before
// the next begins, and any of them may be lost or repeated.
package reclaim
