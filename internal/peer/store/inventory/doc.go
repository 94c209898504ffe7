// Package inventory answers questions about stored packs: their files, their progress, and whether they are
// intact.
//
// It writes nothing and takes no lock, so every function can run beside a peer. Verify trusts no record.
package inventory
