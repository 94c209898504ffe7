package main

import "testing"

func TestDurationThatMayBeMonthsIsRefused(t *testing.T) {
	for text, expected := range map[string]bool{"1M": false, " 2 M": false, "1m": true, "1H30M": true} {
		if err := new(futureTime).Set(text); (err == nil) != expected {
			t.Errorf("%q: actual error %v, expected it to be accepted: %t", text, err, expected)
		}
	}
}
