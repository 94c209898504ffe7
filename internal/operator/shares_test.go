package operator_test

import (
	"testing"

	"pollen/internal/operator/config"
	"pollen/internal/operator/operatortest"
)

// A silent origin without a pack may still be sending a live stream at its former share.
func TestRaisedShareAwaitsASilentOriginOnceAServerHasRun(t *testing.T) {
	const addedAddress = "127.0.0.1:7411"
	for hasRun, expected := range map[bool]float64{false: 0.5, true: 0} {
		directory := operatortest.InitDirectory(t)
		if directory.AreServersSilent = true; hasRun {
			directory.RecordStartedCoordinator(directory.Catalog().Coordinators[0])
		}
		directory.Config.Origins = []config.Origin{{Address: directory.Config.Origins[0].Address, Share: 0.5}, {Address: addedAddress, Share: 0.5}}
		operatortest.RequireNoError(t, directory.Apply())
		if actual, _ := directory.Catalog().FindUsableShare(addedAddress, nil); actual != expected {
			t.Errorf("hasRun %t: actual share %v, expected %v", hasRun, actual, expected)
		}
	}
}
