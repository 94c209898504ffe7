package ui

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/discovery"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const previewTimeout = 20 * time.Second

// previewResponse is what joining would cost.
type previewResponse struct {
	Pack            peer.Status `json:"pack"`
	RequiredRate    float64     `json:"required_rate"`
	OutputDirectory string      `json:"output_directory"` // a suggestion
	// IsContinuation means that the invitation continues a download in OutputDirectory.
	IsContinuation bool                 `json:"is_continuation"`
	Organizer      organizerDescription `json:"organizer"`
}

// organizerDescription compares the key that has signed an invitation with that of the current download.
// Before the first one it is neither current nor other.
type organizerDescription struct {
	Servers     []string `json:"servers"`
	IsCurrent   bool     `json:"is_current"`
	IsOther     bool     `json:"is_other"`
	CurrentName string   `json:"current_name"`
}

type joinRequest struct {
	Invitation      string `json:"invitation"`
	OutputDirectory string `json:"output_directory"`
}

func (a *api) previewInvitation(ctx context.Context, text string) (any, error) {
	invitation, err := identity.ParseInvitation(text)
	if err != nil {
		return nil, err
	}
	current, err := a.fetchCatalog(ctx, invitation)
	if err != nil {
		return nil, err
	}
	pack := peer.PreviewStatus(current, invitation.Member, time.Now())
	stateDirectory := a.findStateDirectoryFor(invitation)
	outputDirectory := a.suggestOutputFor(stateDirectory)
	isContinuation := outputDirectory == layout.ReadOutputDirectory(disk.OS{}, stateDirectory)
	return previewResponse{pack, pack.RequiredRate(), outputDirectory, isContinuation, a.describeOrganizer(invitation)}, nil
}

func (a *api) describeOrganizer(invitation *identity.Invitation) organizerDescription {
	current, member, _ := a.member.getState()
	description := organizerDescription{Servers: append([]string{}, invitation.Coordinators...)}
	if device := a.loadDevice(); device != nil {
		description.IsCurrent = device.OperatorKey().Equal(invitation.OperatorKey)
	}
	description.IsOther = current.StateName != "" && !description.IsCurrent
	if member != nil {
		description.CurrentName = member.CachedStatus().Name
	}
	return description
}

// fetchCatalog asks a coordinator for the catalog with a temporary device key,
// so nothing is stored before the member agrees.
func (a *api) fetchCatalog(ctx context.Context, invitation *identity.Invitation) (*catalog.Catalog, error) {
	device, err := identity.NewDevice(invitation, rand.Reader)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(a.config.Peer.ListenAddress) // a running peer may have the port
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	current, _, _ := a.member.getState()
	endpoint, err := transport.Listen(transport.Config{Identity: device, Address: net.JoinHostPort(host, "0"), Proxy: a.member.selectProxy(current)})
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	timeoutErr := fmt.Errorf("%s did not answer; check your internet connection, or enter a proxy below, and try again", strings.Join(invitation.Coordinators, ", "))
	ctx, cancel := context.WithTimeoutCause(ctx, previewTimeout, timeoutErr)
	defer cancel()
	var fetched *catalog.Catalog
	err = discovery.New(discovery.Config{
		Endpoint:  endpoint,
		Identity:  device,
		Report:    func() wire.Report { return wire.Report{State: wire.StateStarting, IsPreview: true} },
		OnCatalog: func(received *catalog.Catalog) { fetched = received; cancel() },
		OnUnreachable: func() {
			if err := endpoint.CheckServerVersions(); err != nil {
				abort(err)
			} else if err := endpoint.ProxyFailure(); err != nil && a.member.selectProxy(current).IsMandatory() {
				abort(err)
			}
		},
		Logger: a.config.Logger,
	}).Run(ctx)
	if fetched == nil {
		if errors.Is(context.Cause(ctx), timeoutErr) {
			return nil, errors.Join(err, timeoutErr, endpoint.ProxyFailure())
		}
		return nil, errors.Join(err, context.Cause(ctx))
	}
	if fetched.IsRevoked(invitation.Member) || fetched.IsKeyRevoked(device.Issuer()) {
		return nil, peer.ErrRevoked
	}
	return fetched, nil
}

func (a *api) joinSwarm(_ context.Context, request joinRequest) (any, error) {
	invitation, err := identity.ParseInvitation(request.Invitation)
	if err != nil {
		return nil, err
	}
	outputDirectory, err := a.createOutputDirectory(request.OutputDirectory, a.findStateDirectoryFor(invitation))
	if err != nil {
		return nil, err
	}
	return nil, a.member.updateSettings(invitation, func(current *settings) {
		current.StateName = a.chooseStateName(current.StateName, invitation)
		current.OutputDirectory, current.IsPaused = outputDirectory, false
	})
}

func (a *api) findStateDirectoryFor(invitation *identity.Invitation) string {
	current, _, _ := a.member.getState()
	return filepath.Join(a.config.ProfileDirectory, a.chooseStateName(current.StateName, invitation))
}

// chooseStateName returns the state that has the invitation's name or identity. Without one, a replacement
// invitation continues a download from the same operator, preferably that of currentName.
func (a *api) chooseStateName(currentName string, invitation *identity.Invitation) string {
	operatorPrefix := fmt.Sprintf("member-%x-", invitation.OperatorKey[:8])
	ownName := fmt.Sprintf("%s%d", operatorPrefix, invitation.Member)
	if isDirectory(filepath.Join(a.config.ProfileDirectory, ownName)) {
		return ownName
	}
	chosenName := ownName
	names, _ := fs.Glob(os.DirFS(a.config.ProfileDirectory), operatorPrefix+"*") // The pattern is valid.
	for _, name := range names {
		directory := filepath.Join(a.config.ProfileDirectory, name)
		if device, err := identity.Load(disk.OS{}, filepath.Join(directory, identity.FileName)); err == nil && device.MatchesInvitation(invitation) {
			return name
		}
		// A deleted download, or one whose location another has taken, cannot continue.
		if output.FindStateDirectory(disk.OS{}, layout.ReadOutputDirectory(disk.OS{}, directory)) == directory {
			chosenName = name
		}
	}
	if strings.HasPrefix(currentName, operatorPrefix) {
		return currentName
	}
	return chosenName
}
