// Package homenetworks has only tests. Each puts a real member into a closed or broken network,
// in namespaces of its own, and requires that it trades with two others.
package homenetworks
