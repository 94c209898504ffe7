package ui

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/install"
	"pollen/internal/peer/playback"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
)

const restartInterval = 3 * time.Second

// supervisor keeps one peer running with the current settings.
type supervisor struct {
	config Config
	// player has the host of the page's HTTP server, or none if that could not start.
	player Player
	// playback is shared by the peers, so that a film plays on when one is replaced.
	playback playback.Library

	// lastStart is that of the latest peer that has opened its state. Only runPeer uses it.
	lastStart peerStart

	saveMutex sync.Mutex // serializes updateSettings

	mutex      sync.Mutex
	settings   settings
	invitation *identity.Invitation // in memory only
	peer       *peer.Peer           // nil while none is running
	failure    error                // why the last one ended
	restart    context.CancelFunc
	// sentBytes is the latest Status.SentBytes of the current peer, and formerSentBytes the sum of those before it.
	sentBytes, formerSentBytes int64
}

// peerStart identifies a first start, which may create the state directory.
type peerStart struct {
	stateName  string
	invitation *identity.Invitation
}

func newSupervisor(config Config) (*supervisor, error) {
	saved, err := loadSettings(config.ProfileDirectory)
	return &supervisor{config: config, settings: saved, restart: func() {}}, err
}

// supervisePeer restarts the peer after each failure, because the user can remove most
// causes, such as a disk that is too full. It returns nil or install.ErrRestart.
func (s *supervisor) supervisePeer(ctx context.Context) error {
	defer s.player.Stop()
	for formerInvitation := (*identity.Invitation)(nil); ctx.Err() == nil; {
		peerContext, restart := context.WithCancel(ctx)
		s.mutex.Lock()
		s.restart = restart
		current, invitation := s.settings, s.invitation
		s.mutex.Unlock()
		if invitation != formerInvitation { // The next peer may be another member's.
			s.player.Stop()
			formerInvitation = invitation
		}

		var retry <-chan time.Time
		detachFiles := func() {}
		if current.StateName != "" {
			err := s.runPeer(peerContext, current, invitation)
			if errors.Is(err, install.ErrRestart) {
				restart()
				return err
			} else if errors.Is(err, install.ErrResume) {
				restart()
				continue
			}
			if s.setPeer(nil, err); err != nil {
				s.player.Stop()
			}
			if !isFinalFailure(err) {
				retry = time.After(restartInterval)
			} else if service := s.player.service.Load(); service != nil { // The films stay the member's own.
				detachFiles = service.member.Load().AttachStoredFiles()
			}
		}
		select {
		case <-retry:
		case <-peerContext.Done():
		}
		detachFiles()
		restart()
	}
	return nil
}

// isFinalFailure reports whether the peer stays stopped after err until the user starts it or enters an invitation.
func isFinalFailure(err error) bool {
	return errors.Is(err, peer.ErrRevoked) || errors.Is(err, peer.ErrReplaced)
}

func (s *supervisor) buildPeerConfig(current settings, invitation *identity.Invitation) peer.Config {
	config := s.config.Peer
	config.Invitation, config.Logger = invitation, s.config.Logger
	config.OutputDirectory = current.OutputDirectory
	config.StateDirectory = filepath.Join(s.config.ProfileDirectory, current.StateName)
	config.Proxy, config.Playback = s.selectProxy(current), &s.playback
	return config
}

func (s *supervisor) runPeer(ctx context.Context, current settings, invitation *identity.Invitation) error {
	config, start := s.buildPeerConfig(current, invitation), peerStart{current.StateName, invitation}
	if start == s.lastStart {
		config.Invitation, config.IsResumed = nil, true
	}
	member, err := peer.New(config)
	if err != nil {
		return err
	}
	s.lastStart = start
	if s.player.host != "" {
		s.player.Attach(member, config.Logger)
	}
	s.setPeer(member, nil)
	defer wait.StartTask(ctx, member.TuneRuntime)()
	return s.config.getInstaller().Supervise(ctx, member, func(ctx context.Context) error { return s.runToEnd(ctx, member) })
}

// runToEnd runs the current peer, after which there is none.
func (s *supervisor) runToEnd(ctx context.Context, member *peer.Peer) error {
	err := member.Run(ctx)
	sentBytes := member.CachedStatus().SentBytes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peer, s.failure, s.sentBytes, s.formerSentBytes = nil, err, 0, s.formerSentBytes+sentBytes
	return err
}

// sumSentBytes returns what all peers of this process have sent. It takes a count of member, which may be nil or replaced.
func (s *supervisor) sumSentBytes(member *peer.Peer, sentBytes int64) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if member == s.peer {
		s.sentBytes = max(s.sentBytes, sentBytes)
	}
	return s.formerSentBytes + s.sentBytes
}

// servePlayer does not answer 404 for a member that is starting, because players take that for a withdrawn film.
func (s *supervisor) servePlayer(response http.ResponseWriter, request *http.Request) {
	if service := s.player.service.Load(); service != nil {
		service.playerHandler(response, request)
	} else if current, _, _ := s.getState(); current.StateName != "" {
		http.Error(response, playback.ErrUnavailable.Error(), http.StatusServiceUnavailable)
	} else {
		http.NotFound(response, request)
	}
}

func (s *supervisor) setPeer(member *peer.Peer, failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peer, s.failure = member, failure
	s.applyPreferencesLocked()
}

func (s *supervisor) applyPreferencesLocked() {
	if s.peer != nil {
		s.peer.SetUploadLimit(s.settings.UploadLimit)
		s.peer.SetOnlineHours(s.settings.OnlineHours)
		s.peer.SetDonation(!s.settings.DeclinesDonation && !s.config.Peer.DeclinesDonation)
		s.peer.SetPortSearch(!s.settings.NoPortSearch && !s.config.Peer.NoPortSearch)
		s.peer.SetPaused(s.settings.IsPaused)
	}
}

// getState returns the settings, and the running peer or why there is none.
func (s *supervisor) getState() (settings, *peer.Peer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.settings, s.peer, s.failure
}

// updateSettings saves and applies a change. A non-nil invitation, another output
// directory or another proxy also replaces the peer.
func (s *supervisor) updateSettings(invitation *identity.Invitation, change func(*settings)) error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	next, _, _ := s.getState()
	change(&next)
	if err := next.writeFile(s.config.ProfileDirectory); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if invitation != nil || next.OutputDirectory != s.settings.OutputDirectory || next.Proxy != s.settings.Proxy {
		s.invitation, s.peer, s.failure = cmp.Or(invitation, s.invitation), nil, nil
		s.restart()
	}
	s.settings = next
	s.applyPreferencesLocked()
	return nil
}
