package server

import "testing"

// The replacement's state has a former address, and the listed one still leads to the replaced server.
func TestKnownIssueReplacementWithAFormerAddressStopsItsOrigin(t *testing.T) {
	f := newFixture(t, 1)
	first, stop := f.startServe()
	f.waitForRate(first, testBudget)
	stop()
	f.applyOrigins(newOrigin(f.second, 1))
	replacedPath := f.copyDirectory()
	replacement, _ := f.startCoordinator(&OriginConfig{ListenAddress: f.first})
	f.waitForRate(replacement, testBudget)
	f.startOrigin(replacedPath, OriginConfig{})
	f.waitForCoordinatorOnly(replacement)
}
