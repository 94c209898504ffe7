package ui

import (
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
	"net/http"

	"pollen/internal/platform/page"
)

const maxRequestSize = 128 << 10

//go:embed assets
var assets embed.FS

// newMethods returns the API without any access control. Other computers reach all of it but localMethods.
func (a *api) newMethods() *http.ServeMux {
	methods := http.NewServeMux()
	methods.Handle("/api/status", adaptMethod(a.getStatus))
	methods.Handle("/api/"+offerMethod, adaptMethod(a.offerInvitation))
	methods.Handle("/api/take-offer", adaptMethod(a.takeOffer))
	methods.Handle("/api/preview", adaptMethod(a.previewInvitation))
	methods.Handle("/api/directory", adaptMethod(a.describeDirectory))
	methods.Handle("/api/join", adaptMethod(a.joinSwarm))
	methods.Handle("/api/location", a.requireMembership(adaptMethod(a.setLocation)))
	methods.Handle("/api/locate", a.requireMembership(adaptMethod(a.locateFiles)))
	methods.Handle("/api/edition", adaptMethod(a.setEditionChoice))
	methods.Handle("/api/delete-copies", adaptMethod(a.deleteCopies))
	methods.Handle("/api/forget-directories", adaptMethod(a.forgetDirectories))
	methods.Handle("/api/download-again", adaptMethod(a.downloadAgain))
	methods.Handle("/api/preferences", adaptMethod(a.setPreferences))
	methods.Handle("/api/proxy", adaptMethod(a.setProxy))
	methods.Handle("/api/library", adaptMethod(a.listLibrary))
	methods.Handle("/api/file-preference", a.requireMembership(adaptMethod(a.setFilePreference)))
	a.addDesktopMethods(methods)
	a.addFilmMethods(methods)
	methods.Handle("/api/open", adaptMethod(a.openOutput))
	methods.Handle("/api/quit", adaptMethod(a.quitProgram))
	return methods
}

// newHandler serves the static files, which hold no data, the API and the player.
func newHandler(a *api, token string) http.Handler {
	methods := a.newMethods()
	launches := &launcher{baseURL: "http://" + a.member.player.host + pageLaunchPrefix, targetURL: "/#" + token}
	methods.HandleFunc("/api/"+launchMethod, launches.serveNewURL)

	routes := page.NewRoutes(assets, "index.html")
	routes.HandleFunc("GET "+pageLaunchPrefix, launches.redeemCode)
	routes.HandleFunc("GET "+tokenProofPath, serveTokenProof(token))
	routes.HandleFunc("GET "+challengeProofPath, func(response http.ResponseWriter, request *http.Request) {
		serveChallengeProofs(response, request, append(a.member.player.listTokens(), token)...)
	})
	routes.Handle("POST /api/", requireToken(token, methods))
	a.pagePlayerToken = rand.Text()
	servePlayer := func(response http.ResponseWriter, request *http.Request) {
		if !a.member.player.serveViewingRoutes(response, request, a.pagePlayerToken) {
			a.member.servePlayer(response, request)
		}
	}
	routes.HandleFunc("GET /", servePlayer)
	routes.HandleFunc("POST /", servePlayer)
	return page.Guard{}.Protect(routes)
}

func requireToken(token string, next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if !page.MatchesSecret(request.Header.Get("Authorization"), "Bearer "+token) {
			http.Error(response, "this address has no valid token; start Pollen again to open its page", http.StatusForbidden)
			return
		}
		next.ServeHTTP(response, request)
	}
}

// requireMembership refuses a change to the files while no peer will start that could carry it out.
func (a *api) requireMembership(next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if _, _, failure := a.member.getState(); isFinalFailure(failure) {
			http.Error(response, describeError(failure)+". Until then Pollen changes no file; you can move or delete them in your file manager", http.StatusConflict)
			return
		}
		next.ServeHTTP(response, request)
	}
}

// adaptMethod exposes method with JSON input and output. An error is plain text.
func adaptMethod[Input any](method func(context.Context, Input) (any, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var input Input
		var output any
		err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxRequestSize)).Decode(&input)
		if err == nil {
			output, err = method(request.Context(), input)
		}
		if err != nil {
			http.Error(response, describeError(err), http.StatusBadRequest)
			return
		}
		page.WriteJSON(response, output)
	}
}
