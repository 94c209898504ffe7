package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestPipeReceivesThrottledLinesWithoutRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		bar := NewBar(&output)
		bar.Update(0, "first")
		bar.Update(0.5, "too soon")
		for range 2 {
			time.Sleep(plainInterval)
			bar.Update(0.999, "last")
		}
		bar.Close()
		if actual, expected := output.String(), "  0% first\n 99% last\n"; actual != expected {
			t.Errorf("actual %q, expected %q", actual, expected)
		}
	})
}

func TestTerminalLineFitsTheWidth(t *testing.T) {
	var output strings.Builder
	bar := &Bar{output: &output, width: 32}
	bar.Update(0.5, "truncated")
	bar.Close()
	if actual, expected := output.String(), "[##########          ]  50% trun\r"+strings.Repeat(" ", 32)+"\r"; actual != expected {
		t.Errorf("actual %q, expected %q", actual, expected)
	}
}
