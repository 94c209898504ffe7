package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/testbed/localswarm"
)

// The first recovery misses the revocation, so only the join of the two branches brings it.
func TestRecoverReplacesKeysThatTheLosingBranchRevoked(t *testing.T) {
	t.Parallel()
	swarm, err := localswarm.New("", t.TempDir(), "")
	requireNoError(t, err)
	recovered := operatortest.RecoverCopy(t, swarm.Operator, 0)
	requireNoError(t, swarm.Operator.RevokeServerKeys(""))
	operatortest.AddServerCopy(t, recovered, swarm.Operator)

	var output strings.Builder
	command := &cobra.Command{}
	command.SetContext(t.Context())
	command.SetOut(&output)
	command.SetErr(&output)
	requireNoError(t, beginSession(command, recovered))
	requireNoError(t, recoverDirectory(command, recovered))

	reopened, err := operator.Open(recovered.Path)
	requireNoError(t, err)
	requireNoError(t, reopened.CheckKey(reopened.ServerKey()))
	assertContains(t, output.String(), "Replaced the keys in")
}
