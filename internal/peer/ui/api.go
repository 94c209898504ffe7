package ui

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"pollen/internal/peer"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/output"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/units"
)

// minUploadLimit is 0.1 Mbit/s. A lower value is almost certainly a typing error.
const minUploadLimit = 12_500

// api holds the methods that the page calls.
type api struct {
	config Config
	member *supervisor
	stop   context.CancelFunc
	// isQuitting is set before a quit is confirmed. The server stops a moment later.
	isQuitting atomic.Bool
	// offeredText is the last link that no page has shown yet.
	offeredText atomic.Pointer[string]
	// pagePlayerToken replaces the player's token in the requests of the local page. It ends with the process, because
	// a page that was left open sends it to any program that takes the port.
	pagePlayerToken string
	positionsMutex  sync.Mutex // guards positionsFileName
}

type statusResponse struct {
	Settings     settings    `json:"settings"`
	Peer         peer.Status `json:"peer"`
	IsLate       bool        `json:"late"`
	RequiredRate float64     `json:"required_rate"`
	Outlook      outlook     `json:"outlook"`
	Proxy        proxyForm   `json:"proxy"`
	IsRemote     bool        `json:"remote"`
	// PlayerPath is where the page itself requests the library.
	PlayerPath string `json:"player_path"`
	// StoppedPlayerURL stands in for that of Peer once the membership has ended, for the finished films.
	StoppedPlayerURL string `json:"stopped_player_url,omitempty"`
}

func (a *api) getStatus(ctx context.Context, _ struct{}) (any, error) {
	current, member, failure := a.member.getState()
	status := peer.Status{State: peer.StateStopped}
	if member != nil {
		status = member.Status()
	} else if failure != nil {
		status.Cause = failure.Error()
	}
	status.SentBytes = a.member.sumSentBytes(member, status.SentBytes)
	remotePath := getRemotePlayerPath(ctx)
	if remotePath != "" && status.Live.PlayerURL != "" {
		status.Live.PlayerURL = remotePath
	}
	playerPath := cmp.Or(remotePath, "/"+a.pagePlayerToken+"/")
	form := describeProxy(current.Proxy)
	current.Proxy = ""
	response := statusResponse{current, status, status.IsLate(), status.RequiredRate(), buildOutlook(status, current.preferences, failure), form, remotePath != "", playerPath, ""}
	if service := a.member.player.service.Load(); service != nil && isFinalFailure(failure) {
		response.StoppedPlayerURL = cmp.Or(remotePath, service.playerURL.String())
	}
	if member != nil && status.TakenDownCount > 0 {
		response.Outlook.Takedown += nameTakenDownFiles(member.ListPacks())
	}
	return response, nil
}

// setPreferences changes only the fields that change has.
func (a *api) setPreferences(_ context.Context, change json.RawMessage) (any, error) {
	var next preferences
	if err := json.Unmarshal(change, &next); err != nil {
		return nil, err
	}
	if next.UploadLimit != 0 && next.UploadLimit < minUploadLimit {
		return nil, fmt.Errorf("the upload limit must be at least %v", units.FormatBitRate(minUploadLimit))
	}
	return nil, a.member.updateSettings(nil, func(current *settings) { _ = json.Unmarshal(change, &current.preferences) }) // as above
}

// setLocation restarts the peer, which then moves its files.
func (a *api) setLocation(_ context.Context, text string) (any, error) {
	outputDirectory, err := a.createOutputDirectory(text, a.getStateDirectory())
	if err != nil {
		return nil, err
	}
	return nil, a.member.updateSettings(nil, func(current *settings) { current.OutputDirectory = outputDirectory })
}

// locateFiles is setLocation for a directory that already has the files. Any other would become
// the target of a move when the files' drive returns.
func (a *api) locateFiles(ctx context.Context, text string) (any, error) {
	path, err := parseDirectoryPath(text)
	if err != nil {
		return nil, err
	}
	if current, _, _ := a.member.getState(); path != current.OutputDirectory && !output.HasDownload(disk.OS{}, a.getStateDirectory(), path) {
		return nil, fmt.Errorf("%s does not have all that you have downloaded; choose the directory that does. "+
			"If files are lost, choose Back, Change location and then Download everything again", path)
	}
	return a.setLocation(ctx, text)
}

func (a *api) downloadAgain(context.Context, struct{}) (any, error) {
	_, member, _ := a.member.getState()
	if member == nil {
		return nil, errNotRunning
	}
	return nil, member.DownloadAgain()
}

type deleteCopiesRequest struct {
	Paths []string `json:"paths"` // those that the page has shown
}

func (a *api) deleteCopies(_ context.Context, request deleteCopiesRequest) (any, error) {
	_, member, _ := a.member.getState()
	if member == nil {
		return nil, errNotRunning
	}
	if len(request.Paths) == 0 {
		return nil, nil
	}
	return nil, member.DeleteCopies(request.Paths...)
}

func (a *api) forgetDirectories(_ context.Context, request deleteCopiesRequest) (any, error) {
	_, member, _ := a.member.getState()
	if member == nil {
		return nil, errNotRunning
	}
	return nil, member.ForgetDirectories(request.Paths...)
}

type openRequest struct {
	// Path is a ready file of the pack, or empty for the output directory.
	Path string `json:"path"`
}

func (a *api) openOutput(_ context.Context, request openRequest) (any, error) {
	current, _, _ := a.member.getState()
	path := current.OutputDirectory
	if request.Path != "" {
		files, err := a.listFiles()
		if !slices.ContainsFunc(files, func(file inventory.FileProgress) bool { return file.Path == request.Path && isViewable(file) }) {
			return nil, cmp.Or(err, fmt.Errorf("%q is not a finished film, recording, picture or document", request.Path))
		}
		path = filepath.Join(path, request.Path)
	}
	if err := a.config.OpenDirectory(path); err != nil {
		a.config.Logger.Warn("could not open a file", "path", path, "error", err)
		return nil, fmt.Errorf("this computer has no program that opens %s; find it in your file manager", path)
	}
	return nil, nil
}

// isViewable reports whether file is ready, and of a type that cannot run as a program.
func isViewable(file inventory.FileProgress) bool {
	const extensions = ".mp4 .m4v .mkv .mov .avi .webm .mpg .mpeg .ts .m2ts .mxf .wmv .ogv .mp3 .m4a .aac .flac .wav .ogg .opus " +
		".jpg .jpeg .png .gif .webp .tif .tiff .pdf .txt .srt .vtt .epub"
	return file.IsReady && slices.Contains(strings.Fields(extensions), strings.ToLower(filepath.Ext(file.Path)))
}

func (a *api) quitProgram(context.Context, struct{}) (any, error) {
	a.isQuitting.Store(true)
	a.stop()
	return nil, nil
}
