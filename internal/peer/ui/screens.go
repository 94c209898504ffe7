package ui

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/dlna"
	"pollen/internal/peer/library"
	"pollen/internal/peer/playback"
	"pollen/internal/peer/screens"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/page"
	"pollen/internal/platform/wait"
)

const (
	// LibraryPath is the library's page, relative to the player's URL and to that for other devices.
	LibraryPath          = "library/"
	screensMethod        = "screens"
	controlTokenFileName = "screens.token"
	screensLockName      = "screens.lock"
	// browserRefusalPeriod covers three polls of a page that plays a film, which stops at a refusal.
	browserRefusalPeriod = 3 * time.Second
)

// controlTokenPattern matches the results of rand.Text.
var controlTokenPattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

// The names of the switches.
const (
	BrowserSwitch    = "browser"
	TelevisionSwitch = "dlna"
)

// The values of ScreensRequest.Action. The empty one changes nothing.
const (
	ActionTurnOn  = "on"
	ActionTurnOff = "off"
	ActionRevoke  = "revoke"
)

// ScreensRequest changes one switch.
type ScreensRequest struct {
	Switch string `json:"switch"`
	Action string `json:"action"`
}

// ScreensStatus has the state of each switch, by its name.
type ScreensStatus map[string]SwitchStatus

// SwitchStatus is the state of one switch.
type SwitchStatus struct {
	IsOn bool `json:"on"`
	// Link and QRCode are set while BrowserSwitch answers, and ServerName while TelevisionSwitch does.
	Link       string `json:"link,omitempty"`
	QRCode     string `json:"qr_code,omitempty"`
	ServerName string `json:"server_name,omitempty"`
	Problem    string `json:"problem,omitempty"`
}

// screenService is the library of the latest peer of one state directory, and the switches that share it with other devices.
type screenService struct {
	member      atomic.Pointer[peer.Peer]
	library     *library.Library
	libraryPage http.Handler // for paths that begin with "/" and LibraryPath
	switches    map[string]*screens.Switch
	// lock is that of screensLockName, from before the switches have read their files until they have stopped.
	lock io.Closer

	// Set by mountPlayer.
	playerURL     *url.URL
	playerHandler http.HandlerFunc
	controlToken  string
}

func newScreenService(member *peer.Peer) *screenService {
	s := &screenService{switches: map[string]*screens.Switch{}}
	s.member.Store(member)
	s.library = library.New(s)
	routes := page.NewRoutes(assets, "screen.html")
	routes.HandleFunc("GET /status", s.serveStatus)
	films := s.library.NewHandler(library.AllPacks)
	routes.Handle("GET /", films)
	routes.Handle("POST /", films)
	s.libraryPage = page.Guard{}.Protect(http.StripPrefix(strings.TrimSuffix("/"+LibraryPath, "/"), routes))
	for name, serve := range map[string]func(context.Context, screens.Endpoint) error{BrowserSwitch: s.serveBrowsers, TelevisionSwitch: s.serveTelevisions} {
		config := screens.Config{StateDirectory: member.StateDirectory(), Name: name, Networks: screens.SystemNetworks{}, Serve: serve}
		if name == BrowserSwitch {
			config.RefusalPeriod = browserRefusalPeriod
		}
		s.switches[name] = screens.NewSwitch(config)
	}
	return s
}

// ListPacks implements library.Member.
func (s *screenService) ListPacks() []peer.PackListing { return s.member.Load().ListPacks() }

// RequestFileTables implements library.Member.
func (s *screenService) RequestFileTables() { s.member.Load().RequestFileTables() }

// Playback implements library.Member.
func (s *screenService) Playback() *playback.Library { return s.member.Load().Playback() }

func (s *screenService) isUsableFor(member *peer.Peer) bool {
	return s.member.Load().StateDirectory() == member.StateDirectory() && !disk.IsLockLost(s.lock)
}

func (s *screenService) setMember(member *peer.Peer) {
	member.SetPlayerURL(s.playerURL.String())
	s.member.Store(member)
}

func (s *screenService) serveLivePlayer(response http.ResponseWriter, request *http.Request) {
	s.member.Load().Player().ServeHTTP(response, request)
}

// start resumes the switches that are on. stop closes every socket that they have opened, and lock.
func (s *screenService) start() (stop func()) {
	return wait.StartTask(context.Background(), func(ctx context.Context) {
		defer s.lock.Close()
		var running sync.WaitGroup
		for _, current := range s.switches {
			running.Go(func() { current.Run(ctx) })
		}
		running.Wait()
	})
}

// serveStatus tells the library's page of a broadcast. Unlike the player's status, it does not start trading the stream.
func (s *screenService) serveStatus(response http.ResponseWriter, _ *http.Request) {
	status := s.member.Load().CachedStatus()
	page.WriteJSON(response, map[string]any{"name": status.Name, "on_air": status.Live.IsOnAir, "live_message": status.Live.Message, "ceremony": status.Live.Ceremony})
}

// newViewingRoutes serves the library and the live player to another device. The player is the
// member's own, so the same deadlines apply.
func (s *screenService) newViewingRoutes() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /"+LibraryPath, s.libraryPage)
	routes.Handle("POST /"+LibraryPath, s.libraryPage)
	routes.HandleFunc("GET /", s.serveLivePlayer)
	routes.HandleFunc("POST /skipped", s.serveLivePlayer)
	routes.HandleFunc("POST /", refuseRemoteRequest)
	return routes
}

// serveBrowsers serves those routes below the token.
func (s *screenService) serveBrowsers(ctx context.Context, endpoint screens.Endpoint) error {
	routes, prefix := s.newViewingRoutes(), "/"+endpoint.Token
	return page.Serve(ctx, endpoint.Listener, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; !page.MatchesSecret(path[:min(len(path), len(prefix)+1)], prefix+"/") {
			response.Header().Set("Connection", "close")
			http.Error(response, `This link is incomplete or has been revoked. Scan the code under "Watch on another device" again.`, http.StatusForbidden)
			return
		}
		http.StripPrefix(prefix, routes).ServeHTTP(response, page.MarkAdmitted(request))
	}))
}

func (s *screenService) serveTelevisions(ctx context.Context, endpoint screens.Endpoint) error {
	return dlna.Serve(ctx, dlna.Config{Library: s.library, GetName: s.getServerName}, endpoint)
}

func (s *screenService) getServerName() string {
	return cmp.Or(s.member.Load().CachedStatus().Name, "Films") + " (Pollen)"
}

// newSwitchHandler serves "pollen screens". The player's token does not suffice, because it is pasted into other programs.
func (s *screenService) newSwitchHandler(logger *slog.Logger) http.Handler {
	stateDirectory := s.member.Load().StateDirectory()
	token, err := readControlToken(stateDirectory)
	if err != nil {
		token = rand.Text()
		if err := os.WriteFile(filepath.Join(stateDirectory, controlTokenFileName), []byte(token), 0o600); err != nil {
			logger.Warn(`"pollen screens" will not work until the next start`, "error", err)
		}
	}
	s.controlToken = token
	return page.Guard{}.Protect(requireToken(token, adaptMethod(s.changeSwitch)))
}

func readControlToken(stateDirectory string) (string, error) {
	path := filepath.Join(stateDirectory, controlTokenFileName)
	token, err := disk.ReadFile(disk.OS{}, path, maxProfileFileSize)
	if err == nil && !controlTokenPattern.Match(token) {
		err = fmt.Errorf("%s does not hold a token; restart the member", path)
	}
	return string(token), err
}

func (s *screenService) changeSwitch(_ context.Context, request ScreensRequest) (_ any, err error) {
	switch changed := s.switches[request.Switch]; {
	case request.Action == "":
	case changed == nil:
		err = fmt.Errorf("switch is %.40q, expected %s or %s", request.Switch, BrowserSwitch, TelevisionSwitch)
	case request.Action == ActionTurnOn:
		err = changed.TurnOn()
	case request.Action == ActionTurnOff:
		err = changed.TurnOff()
	case request.Action == ActionRevoke:
		err = changed.RevokeToken()
	default:
		err = fmt.Errorf("action is %.40q, expected on, off or revoke", request.Action)
	}
	return ScreensStatus{BrowserSwitch: s.describeSwitch(BrowserSwitch), TelevisionSwitch: s.describeSwitch(TelevisionSwitch)}, err
}

func (s *screenService) describeSwitch(name string) SwitchStatus {
	status := s.switches[name].Status()
	described := SwitchStatus{IsOn: status.IsOn}
	switch {
	case status.Problem != nil:
		described.Problem = describeError(status.Problem)
	case status.Address == "":
	case name == TelevisionSwitch:
		described.ServerName = s.getServerName()
	default:
		described.Link = "http://" + status.Address + "/" + status.Token + "/" + LibraryPath
		if code, err := screens.NewQRCode(described.Link); err == nil {
			described.QRCode = code.FormatDataURL()
		}
	}
	return described
}

// RequestScreens sends request to the member that runs in stateDirectory, with playerURL.
func RequestScreens(ctx context.Context, stateDirectory, playerURL string, request ScreensRequest) (status ScreensStatus, err error) {
	baseURL, err := url.Parse(playerURL)
	if err == nil {
		baseURL.Fragment, err = readControlToken(stateDirectory)
	}
	if err == nil {
		err = memberClient{baseURL: baseURL}.callMethod(ctx, screensMethod, request, &status)
	}
	return status, err
}

// ChangeStoppedScreens applies ActionTurnOff or ActionRevoke to the files in stateDirectory. It fails with
// disk.ErrLocked while a process, even a suspended one, has read those files and would not read them again.
func ChangeStoppedScreens(stateDirectory string, request ScreensRequest) error {
	stateLock, err := disk.LockExistingDirectory(disk.OS{}, stateDirectory)
	if err != nil {
		return err
	}
	defer stateLock.Close()
	if lock, err := (disk.OS{}).LockFile(filepath.Join(stateDirectory, screensLockName), false); err == nil {
		defer lock.Close()
	} else if !disk.IsFull(err) { // No process has locked a file that does not exist.
		return err
	}
	if request.Action == ActionRevoke {
		return screens.RevokeStopped(stateDirectory, request.Switch)
	}
	return screens.TurnOffStopped(stateDirectory, request.Switch)
}
