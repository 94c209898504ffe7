package migrations

import (
	"slices"

	"pollen/internal/protocol/ledger"
)

// ConvertAccounts puts each swap record of 0.1.0 and 0.2.0 into accounts in version 3. The next Sync makes that durable.
// Such a record can be in a ledger file of any later format, since only a swap with its partner rewrote it.
func ConvertAccounts(accounts *ledger.Ledger) {
	// Version 2 appended a count of losses, a position of two numbers and its tag. Version 3 appended two byte counts.
	missingFieldCounts := map[byte]int{1: 6, 2: 2}
	for _, member := range accounts.Members() {
		if record := accounts.Get(member); len(record) > 0 && missingFieldCounts[record[0]] > 0 {
			zeroVarints := make([]byte, missingFieldCounts[record[0]])
			accounts.Put(member, slices.Concat([]byte{3}, record[1:], zeroVarints))
		}
	}
}
