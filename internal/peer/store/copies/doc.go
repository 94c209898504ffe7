// Package copies searches the output directory and the former ones for taken-down contents that no store will
// delete, and deletes them on the member's command.
//
// It compares sizes and digests, so it needs no file table. It follows no symbolic link. What it cannot read
// or reach is reported as a possible copy, never as absent. A Finder is not safe for concurrent use.
package copies
