package ui

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/platform/disk"
)

const maxListedDirectories = 500

// directoryResponse describes the nearest existing directory at or above a path.
// A browser cannot tell a page the path of a directory, so the page has its own
// chooser.
type directoryResponse struct {
	Path      string          `json:"path"`
	FreeBytes *int64          `json:"free_bytes"` // nil if unknown
	Links     []directoryLink `json:"links"`
	// OutputDirectory is the directory that choosing Path stands for.
	OutputDirectory string `json:"output_directory"`
	// MissingParent is the absent directory for which the requested path would be refused, if any.
	MissingParent string `json:"missing_parent"`
}

type directoryLink struct {
	Name string `json:"name"`
	Path string `json:"path"`
}

const outputDirectoryName = "Pollen files"

func suggestOutputDirectory() string {
	home, _ := os.UserHomeDir() // without one the result is relative, and the page asks for another
	return filepath.Join(home, "Downloads", outputDirectoryName)
}

// suggestOutputFor returns the location of the download in stateDirectory, or else the current or
// the default one. It appends a number if another download is using that.
func (a *api) suggestOutputFor(stateDirectory string) string {
	current, _, _ := a.member.getState()
	if stateDirectory == a.getStateDirectory() {
		return current.OutputDirectory
	}
	preferred := cmp.Or(layout.ReadOutputDirectory(disk.OS{}, stateDirectory), current.OutputDirectory, suggestOutputDirectory())
	path := preferred
	for number := 2; output.CheckIsFree(disk.OS{}, stateDirectory, path) != nil; number++ {
		path = fmt.Sprintf("%s %d", preferred, number)
	}
	return path
}

func (a *api) describeDirectory(_ context.Context, text string) (any, error) {
	path, err := parseDirectoryPath(text)
	if err != nil {
		return nil, err
	}
	missingParent := findMissingParent(path)
	for !isDirectory(path) && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	freeBytes, err := disk.OS{}.FreeSpace(path)
	response := directoryResponse{path, &freeBytes, listLinks(path), a.chooseOutputDirectory(path), missingParent}
	if freeBytes == disk.UnknownSpace {
		response.FreeBytes = nil
	}
	return response, err
}

// findMissingParent returns the parent of path if that is absent and is not created with it, and otherwise "".
func findMissingParent(path string) string {
	if parent := filepath.Dir(path); !isDirectory(parent) && path != suggestOutputDirectory() {
		return parent
	}
	return ""
}

// chooseOutputDirectory returns the output directory that path is or is inside, so that
// one is never nested in another, or else a subdirectory of path.
func (a *api) chooseOutputDirectory(path string) string {
	current, _, _ := a.member.getState()
	for ancestor := path; ; ancestor = filepath.Dir(ancestor) {
		if strings.EqualFold(filepath.Base(ancestor), outputDirectoryName) || ancestor == current.OutputDirectory ||
			layout.IsOutputDirectory(disk.OS{}, a.getStateDirectory(), ancestor) {
			return ancestor
		}
		if ancestor == filepath.Dir(ancestor) {
			return filepath.Join(path, outputDirectoryName)
		}
	}
}

// listLinks returns the directories that can be reached from path in one step.
func listLinks(path string) []directoryLink {
	links := []directoryLink{}
	if parent := filepath.Dir(path); parent != path {
		links = append(links, directoryLink{"..", parent})
	} else if runtime.GOOS == "windows" {
		for letter := 'C'; letter <= 'Z'; letter++ {
			if drive := string(letter) + `:\`; isDirectory(drive) {
				links = append(links, directoryLink{drive, drive})
			}
		}
	}
	entries, _ := os.ReadDir(path) // an unreadable directory is shown as empty
	for _, entry := range entries {
		child := filepath.Join(path, entry.Name())
		if len(links) < maxListedDirectories && !strings.HasPrefix(entry.Name(), ".") && !entry.Type().IsRegular() && isDirectory(child) {
			links = append(links, directoryLink{entry.Name(), child})
		}
	}
	return links
}

// createOutputDirectory refuses a location that cannot take the downloaded files. It does not
// create the current one, which may be on an unplugged drive.
func (a *api) createOutputDirectory(text, stateDirectory string) (string, error) {
	current, _, _ := a.member.getState()
	path, err := parseDirectoryPath(text)
	if err != nil {
		return path, err
	}
	if path == current.OutputDirectory && stateDirectory == a.getStateDirectory() {
		if isDirectory(path) { // It may be the target of a waiting move, which the member has created again.
			_ = output.PrepareMove(disk.OS{}, stateDirectory, path) // The move names any fault.
		}
		return path, nil
	}
	if parent := findMissingParent(path); parent != "" {
		return "", fmt.Errorf("there is no directory %s; check its spelling and that its drive is connected", parent)
	}
	isNew := !isDirectory(path)
	if err = os.MkdirAll(path, 0o777); err == nil {
		err = output.CheckTarget(disk.OS{}, stateDirectory, path)
	}
	if err == nil {
		err = output.PrepareMove(disk.OS{}, stateDirectory, path)
	}
	if err == nil {
		return path, nil
	}
	if isNew && isDirectory(path) {
		_ = os.Remove(path) // An empty directory does no harm.
	}
	return "", fmt.Errorf("the files cannot be saved in %s, because %s; choose another location", path, describeStorageFault(err))
}

func (a *api) getStateDirectory() string {
	current, _, _ := a.member.getState()
	return filepath.Join(a.config.ProfileDirectory, current.StateName)
}

// parseDirectoryPath accepts a path as typed or as a file manager copies it.
func parseDirectoryPath(text string) (string, error) {
	path := strings.Trim(strings.TrimSpace(text), `"`)
	if home, err := os.UserHomeDir(); err == nil && strings.HasPrefix(path+"/", "~/") {
		path = home + path[1:]
	}
	if !filepath.IsAbs(path) {
		return "", fmt.Errorf("%q is not a full path such as %s", text, suggestOutputDirectory())
	}
	return filepath.Clean(path), nil
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}
