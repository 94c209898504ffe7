package download

import "testing"

// The origin would otherwise never assign the piece again, although nobody has it.
func TestGrantedPieceThatTheStoreWithdrawsIsNotReportedToTheOrigin(t *testing.T) {
	download := openBarteringMember(t)
	download.picker.Reserve(soldPiece)
	download.grantedPieces[soldPiece] = true
	download.withdrawPieces([]int{soldPiece})
	if demand := download.computeDemand(); len(download.grantedPieces) != 0 || demand.HasOpenSwaps {
		t.Errorf("granted pieces %v, HasOpenSwaps %t; expected none", download.grantedPieces, demand.HasOpenSwaps)
	}
}
