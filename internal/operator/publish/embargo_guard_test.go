package publish_test

import (
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
)

func TestEmbargoThatMayStillHoldRequiresDeclarations(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *operator.Directory) *operator.Directory{
		"its film is taken down": func(t *testing.T, directory *operator.Directory) *operator.Directory {
			operatortest.TakeDown(t, directory, "Moth", time.Time{})
			return directory
		},
		"its time has passed while no server answers": func(t *testing.T, directory *operator.Directory) *operator.Directory {
			operatortest.RequireNoError(t, keyrelease.ScheduleRelease(directory, 1, time.Now().Add(-time.Hour)))
			directory.AreServersSilent = true
			return directory
		},
		"only a catalog has it": func(t *testing.T, _ *operator.Directory) *operator.Directory { return recoverWithoutRecord(t) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := operatortest.InitDirectory(t)
			expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"Moth*"}}, operatortest.SourceFiles{"Moth": "film", "x": "1"})
			expectUndeclared(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"x": "1"})
			expectUndeclared(t, prepare(t, directory), publish.PackOptions{Name: "Day 6"}, operatortest.SourceFiles{"Closing": "new cut"}, "Closing")
		})
	}
}
