package operator

import (
	"testing"
	"time"
)

func TestEmbargoThatMayStillHoldRequiresDeclarations(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *Directory) *Directory{
		"its film is taken down": func(t *testing.T, directory *Directory) *Directory {
			takeDown(t, directory, "Moth", time.Time{})
			return directory
		},
		"its time has passed while no server answers": func(t *testing.T, directory *Directory) *Directory {
			requireNoError(t, directory.ScheduleRelease(1, time.Now().Add(-time.Hour)))
			directory.AreServersSilent = true
			return directory
		},
		"only a catalog has it": func(t *testing.T, _ *Directory) *Directory { return recoverWithoutRecord(t) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := initDirectory(t)
			expectUndeclared(t, directory, PackOptions{Embargoes: []string{"Moth*"}}, sourceFiles{"Moth": "film", "x": "1"})
			expectUndeclared(t, directory, PackOptions{}, sourceFiles{"x": "1"})
			expectUndeclared(t, prepare(t, directory), PackOptions{Name: "Day 6"}, sourceFiles{"Closing": "new cut"}, "Closing")
		})
	}
}
