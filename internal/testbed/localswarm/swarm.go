// Package localswarm runs a swarm of real pollen processes on loopback, without
// privileges, for the demo and the end-to-end tests. Port mapping is always off.
//
// A Swarm is not safe for concurrent use.
package localswarm

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/peer"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/freeport"
)

const (
	pollInterval    = 50 * time.Millisecond
	anyLoopbackPort = "127.0.0.1:0"
)

// Swarm is an operator directory and the processes started for it.
type Swarm struct {
	Operator *operator.Directory
	Members  []*Member
	// Server is the origin and coordinator; it is set by StartServer.
	Server *Process
	// NamedPacks tells Audit of the packs beside the default one.
	NamedPacks []audit.NamedPack

	executable string
	directory  string
	start      time.Time
	processes  []*Process
	// serverBudgets has the --budget of each StartServer, or the zero value where the signed budget applied.
	serverBudgets []units.Budget
}

// Member is one invited member and its directories.
type Member struct {
	ID              identity.MemberID
	InvitationPath  string
	OutputDirectory string
	// RemovesFiles tells Audit that the test asked the member to remove files.
	RemovesFiles bool
	// Process is the latest that Join started.
	Process *Process
}

// New creates an operator directory with free loopback ports inside directory,
// which also receives the logs, traces and outputs. budget is written as in
// pollen.toml, or empty for the default.
func New(executable, directory, budget string) (*Swarm, error) {
	addresses, err := freeport.FindLoopbackAddresses(2)
	if err != nil {
		return nil, err
	}
	options := operator.InitOptions{Name: "Porthaven Film Week", Budget: budget, Coordinators: addresses[:1], Origins: addresses[1:]}
	operatorDirectory, err := operator.Init(filepath.Join(directory, "operator"), options)
	if err != nil {
		return nil, err
	}
	return &Swarm{Operator: operatorDirectory, executable: executable, directory: directory, start: time.Now()}, nil
}

// Close kills every process that is still running.
func (s *Swarm) Close() {
	for _, process := range s.processes {
		process.Kill()
	}
}

// StartServer runs "pollen serve" with flags appended, and waits until it
// accepts connections.
func (s *Swarm) StartServer(ctx context.Context, flags ...string) (err error) {
	if err := s.recordServerBudget(flags); err != nil {
		return err
	}
	arguments := []string{"serve", s.Operator.Path, "--dashboard", anyLoopbackPort, "--trace", s.getOriginTraceDirectory()}
	s.Server, err = s.Start("server", append(arguments, flags...)...)
	if err != nil {
		return err
	}
	return WaitUntil(ctx, func() (bool, error) {
		connection, err := net.Dial("tcp", s.Operator.Catalog().Coordinators[0])
		if err != nil {
			return false, s.Server.Err()
		}
		return true, connection.Close()
	})
}

// AddMembers invites count more members. It starts no process.
func (s *Swarm) AddMembers(count int) ([]*Member, error) {
	ids, err := roster.AddMembers(s.Operator, count)
	if err != nil {
		return nil, err
	}
	invitations, err := roster.IssueInvitations(s.Operator, ids)
	if err != nil {
		return nil, err
	}
	members := make([]*Member, count)
	for index, id := range ids {
		output := filepath.Join(s.directory, fmt.Sprintf("member-%d", id))
		members[index] = &Member{ID: id, InvitationPath: output + ".invitation", OutputDirectory: output}
		if err := os.WriteFile(members[index].InvitationPath, []byte(invitations[index]+"\n"), 0o600); err != nil {
			return nil, err
		}
	}
	s.Members = append(s.Members, members...)
	return members, nil
}

// Join runs "pollen join" for member, with flags appended.
func (s *Swarm) Join(member *Member, flags ...string) (err error) {
	arguments := []string{
		"join", member.InvitationPath, "--output", member.OutputDirectory, "--listen", anyLoopbackPort, "--no-port-mapping",
		"--trace", audit.MemberDirectory(s.TraceDirectory(), member.ID),
	}
	member.Process, err = s.Start(filepath.Base(member.OutputDirectory), append(arguments, flags...)...)
	return err
}

// ReadStatus returns what the member last reported, or the zero value.
func (m *Member) ReadStatus() peer.Status {
	status, _ := peer.ReadStatus(filepath.Join(m.OutputDirectory, layout.DefaultStateName))
	return status
}

// WaitUntil polls condition until it returns true or an error, or ctx is done.
func WaitUntil(ctx context.Context, condition func() (bool, error)) error {
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
		if isMet, err := condition(); isMet || err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
