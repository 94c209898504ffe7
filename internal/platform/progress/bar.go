// Package progress shows the progress of a long operation: one redrawn line in
// a terminal, and occasional plain lines in a pipe or log.
package progress

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"
	"golang.org/x/time/rate"
)

const (
	barWidth         = 20
	terminalInterval = 100 * time.Millisecond
	plainInterval    = 2 * time.Second
)

// Bar is a progress line. Update is safe for concurrent use. It writes no
// escape sequences, so it also works in the legacy Windows console.
type Bar struct {
	output   io.Writer
	width    int // usable terminal columns; 0 if output is not a terminal
	throttle rate.Sometimes
	lastLine string // of a pipe or log; guarded by throttle
}

// NewBar returns a bar that writes to output.
func NewBar(output io.Writer) *Bar {
	bar := &Bar{output: output, throttle: rate.Sometimes{Interval: plainInterval}}
	if file, ok := output.(*os.File); ok {
		if width, _, err := term.GetSize(int(file.Fd())); err == nil && width > 1 {
			bar.width, bar.throttle.Interval = width-1, terminalInterval
		}
	}
	return bar
}

// Update shows fraction, from 0 to 1, and text, unless it did so very recently.
func (b *Bar) Update(fraction float64, text string) {
	b.throttle.Do(func() {
		if b.width == 0 {
			b.appendLine(fmt.Sprintf("%3d%% %s", int(100*fraction), text))
			return
		}
		filled := strings.Repeat("#", min(barWidth, max(0, int(fraction*barWidth))))
		b.drawLine(fmt.Sprintf("[%-*s] %3d%% %s", barWidth, filled, int(100*fraction), text))
	})
}

// Close erases the bar from a terminal.
func (b *Bar) Close() {
	if b.width > 0 {
		b.drawLine("")
	}
}

// appendLine omits a repeated line, so that the log of an idle process does not grow.
func (b *Bar) appendLine(line string) {
	if line != b.lastLine {
		b.lastLine = line
		fmt.Fprintln(b.output, line)
	}
}

func (b *Bar) drawLine(line string) {
	fmt.Fprintf(b.output, "%-*.*s\r", b.width, b.width, line)
}
