package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// openTerminal returns a new pseudoterminal on which input has been typed.
func openTerminal(t *testing.T, input string) *os.File {
	t.Helper()
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	requireNoError(t, err)
	t.Cleanup(func() { controller.Close() })
	requireNoError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(controller.Fd()), unix.TIOCGPTN)
	requireNoError(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	requireNoError(t, err)
	t.Cleanup(func() { terminal.Close() })
	_, err = controller.WriteString(input)
	requireNoError(t, err)
	return terminal
}

func TestPublishPromptsOnATerminal(t *testing.T) {
	for answer, expected := range map[string]uint64{"\n": 1, "no\n": 1, "\x04": 1, "y\n": 2, " Yes \n": 2} {
		runWithPublication(t, func(t *testing.T, p *publication) {
			var output strings.Builder
			root := newRootCommand()
			root.SetArgs([]string{"publish", p.directory, p.getPath("Press")})
			root.SetIn(openTerminal(t, answer))
			root.SetOut(&output)
			root.SetErr(&output)
			exitCode := executeCommand(t.Context(), root)
			assertContains(t, output.String(), "[y/N]")
			if actual := p.readHeader().Version; actual != expected || (exitCode == exitSuccess) != (expected == 2) {
				t.Errorf("answer %q: actual version %d and exit code %d, expected version %d", answer, actual, exitCode, expected)
			}
		})
	}
}

func TestPublishRefusesAFileThatIsOpenForWriting(t *testing.T) {
	runWithPublication(t, func(t *testing.T, p *publication) {
		upload, err := os.Create(p.getPath("upload.mp4"))
		requireNoError(t, err)
		assertContains(t, p.publishSource(exitFailure, ".", "--yes"), `["upload.mp4"] open for writing`)
		requireNoError(t, upload.Close())
		p.publishSource(exitSuccess, ".")
	})
}
