package ui

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"path"
	"runtime"
	"sync"
	"time"

	"pollen/internal/platform/page"
)

const (
	// launchCodeLifetime allows for a browser's first start, and for a prompt to choose one.
	launchCodeLifetime = 10 * time.Minute
	launchMethod       = "launch-url"
	pageLaunchPrefix   = "/launch/"
	playerLaunchPrefix = "/launch-player/"
)

// launcher issues single-use URLs that redirect to a URL with a token. A browser is started
// with one of those, because other local users can read its arguments.
type launcher struct {
	baseURL   string // A launch URL is baseURL and a code.
	targetURL string
	codes     sync.Map // Its keys are the valid codes.
}

func (l *launcher) issueURL() string {
	code := rand.Text()
	l.codes.Store(code, nil)
	time.AfterFunc(launchCodeLifetime, func() { l.codes.Delete(code) })
	return l.baseURL + code
}

// serveNewURL answers a request that has shown the token.
func (l *launcher) serveNewURL(response http.ResponseWriter, _ *http.Request) {
	page.WriteJSON(response, l.issueURL())
}

// redeemCode leaves the code valid if another user presents it.
func (l *launcher) redeemCode(response http.ResponseWriter, request *http.Request) {
	if !page.IsFromAnotherUser(request) {
		if _, isValid := l.codes.LoadAndDelete(path.Base(request.URL.Path)); isValid {
			http.Redirect(response, request, l.targetURL, http.StatusSeeOther)
			return
		}
	}
	http.Error(response, "This address works only once, for a few minutes, and for the user who started Pollen. "+
		"Start Pollen again, or open the address that it printed.", http.StatusForbidden)
}

// RequestLaunchURL returns a single-use URL for the page or player at targetURL. It returns
// targetURL itself if that process issues none, and on Windows, which hides arguments from other users.
func RequestLaunchURL(ctx context.Context, targetURL string) string {
	if runtime.GOOS == "windows" {
		return targetURL
	}
	var launchURL string
	if parsed, err := url.Parse(targetURL); err == nil {
		_ = memberClient{baseURL: parsed}.callMethod(ctx, launchMethod, nil, &launchURL) // launchURL is then empty.
	}
	return cmp.Or(launchURL, targetURL)
}
