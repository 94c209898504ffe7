// Package takedown stores the digests of the contents that the operator has taken down, and selects the files
// that have them. Packages purge and store delete those files, and package copies finds the member's own
// copies.
//
// The stored Set is replaced atomically, and its ID changes whenever its entries do. The pack versions that
// were current when a takedown became due are durable before the takedown is.
package takedown
