package freeport

import "testing"

func TestUnusedLoopbackAddressIsNotFoundTwice(t *testing.T) {
	isFound := map[string]bool{}
	for range 500 {
		addresses, err := FindLoopbackAddresses(1)
		if err != nil || isFound[addresses[0]] {
			t.Fatalf("actual %v and error %v, expected a new address", addresses, err)
		}
		isFound[addresses[0]] = true
	}
}
