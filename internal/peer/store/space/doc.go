// Package space reports a lack of disk space, and keeps the reserve file that lets small state files be
// written on a full disk.
//
// The reserve file has no meaningful contents, so any size of it is valid after a crash.
package space
