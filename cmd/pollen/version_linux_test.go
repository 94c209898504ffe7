package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/localswarm"
	"pollen/internal/transport/transporttest"
)

// replaceCoordinator serves another wire version at the coordinator's address.
func (s *testSwarm) replaceCoordinator(version byte) {
	s.t.Helper()
	s.Server.Kill()
	node, err := s.Operator.LoadIdentity(identity.RoleCoordinator)
	requireNoError(s.t, err)
	transporttest.ServeVersion(s.t, s.Operator.Catalog().Coordinators[0], node, version)
	s.Server, err = s.Start("origin", "origin", s.Operator.Path)
	requireNoError(s.t, err)
}

func TestJoinAndStatusNameAnIncompatibleServer(t *testing.T) {
	for expected, version := range map[string]byte{"install the current version": wire.Version + 1, "newer than the servers": wire.Version - 1} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			swarm := startTestSwarm(t, 1e6, 1)
			swarm.replaceCoordinator(version)
			swarm.startMembers(swarm.Members)
			member := swarm.Members[0]
			swarm.waitUntil("join and status name the remedy", func() bool {
				requireNoError(t, member.Process.Err())
				status := member.ReadStatus()
				return status.IsIncompatible && strings.Contains(describeMember(status), expected) && strings.Contains(member.Process.ReadLogTail(), expected)
			})
		})
	}
}

func TestPageNamesAnIncompatibleServer(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a browser")
	}
	if !enterOwnProcess(t) {
		return
	}
	swarm := startTestSwarm(t, 1e6, 2)
	joined := swarm.pasteInvitation(swarm.Members[0])
	joined.WaitForText("#free-space", "is free there")
	joined.Click("#start")
	joined.WaitForText("#state", "complete")
	swarm.replaceCoordinator(wire.Version + 1)
	joined.WaitForText("#outlook", "install the current version")
	swarm.pasteInvitation(swarm.Members[1]).WaitForText("#error", "install the current version")
}

// pasteInvitation opens the page of a new user, and enters the invitation of member.
func (s *testSwarm) pasteInvitation(member *localswarm.Member) *pagetest.Browser {
	t := s.t
	home := t.TempDir()
	t.Cleanup(s.Close) // before home is removed
	t.Setenv("HOME", home)
	t.Setenv("XDG_CONFIG_HOME", filepath.Join(home, ".config"))
	invitation, err := os.ReadFile(member.InvitationPath)
	requireNoError(t, err)
	_, url := s.startPage(filepath.Base(member.OutputDirectory))
	browser := pagetest.Open(t, url)
	browser.TypeText("#invitation", strings.TrimSpace(string(invitation)))
	browser.Click("#continue")
	return browser
}
