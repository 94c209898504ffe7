package serverfiles

import (
	"strings"

	"pollen/internal/protocol/catalog"
)

// ConvertAssistCounts removes the keys "moved ADDRESS" of version 0.4.0 from byteCounts. Each has the part of the count of
// ADDRESS that another address continues, which is subtracted unless ADDRESS is one of origins again.
func ConvertAssistCounts(byteCounts map[string]int64, origins []catalog.Origin) {
	for key, byteCount := range byteCounts {
		if address, isMoved := strings.CutPrefix(key, "moved "); isMoved {
			if delete(byteCounts, key); catalog.FindShare(origins, address) == 0 {
				byteCounts[address] -= byteCount
			}
		}
	}
}
