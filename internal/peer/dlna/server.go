// Package dlna is a read-only UPnP AV media server for televisions.
//
// DLNA has no authentication, so it presents only library.PublicPacks. It sends nothing to an
// address that a client names: it accepts subscriptions, which some televisions require, but sends no events.
package dlna

import (
	"context"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/anacrolix/dms/dlna"
	"github.com/anacrolix/dms/upnp"
	"golang.org/x/sync/errgroup"

	"pollen/internal/peer/library"
	"pollen/internal/peer/screens"
	"pollen/internal/platform/page"
	"pollen/internal/protocol/films"
)

const (
	deviceType      = "urn:schemas-upnp-org:device:MediaServer:1"
	descriptionPath = "/description.xml"
	libraryPrefix   = "/library"
	serverName      = "Go/1 UPnP/1.0 DLNADOC/1.50 Pollen/1"
)

var videoFeatures = dlna.ContentFeatures{SupportRange: true}.String()

// Config configures Serve. Every field is required.
type Config struct {
	Library *library.Library
	// GetName returns the name under which televisions list the server.
	GetName func() string
}

type server struct {
	Config
	host, deviceID string
	services       []service
}

// Serve announces the server and answers on endpoint until ctx is done.
func Serve(ctx context.Context, config Config, endpoint screens.Endpoint) error {
	s := newServer(config, endpoint.Listener.Addr().String(), endpoint.Token)
	advertiser, err := newAdvertiser(s, endpoint)
	if err != nil {
		return errors.Join(err, endpoint.Listener.Close())
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return advertiser.run(ctx) })
	group.Go(func() error { return page.Serve(ctx, endpoint.Listener, s.newHandler()) })
	return group.Wait()
}

func newServer(config Config, host, token string) *server {
	digest := sha256.Sum256([]byte(token))
	s := &server{Config: config, host: host, deviceID: upnp.FormatUUID(digest[:])}
	s.services = []service{s.newContentDirectory(), newConnectionManager()}
	return s
}

// newHandler requires the server's address as Host, which stops web pages from using DNS rebinding.
func (s *server) newHandler() http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+descriptionPath, s.serveDescription)
	routes.Handle("GET "+libraryPrefix+"/", s.addMediaHeaders(http.StripPrefix(libraryPrefix, s.Library.NewHandler(library.PublicPacks))))
	for _, service := range s.services {
		service.addRoutes(routes)
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Host != s.host {
			http.Error(response, "the Host header must be "+s.host, http.StatusForbidden)
			return
		}
		response.Header().Set("Server", serverName)
		response.Header().Set("X-Content-Type-Options", "nosniff")
		routes.ServeHTTP(response, request)
	})
}

// addMediaHeaders keeps the letter case of DLNA's headers, which some televisions compare exactly.
func (s *server) addMediaHeaders(next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		response.Header()[dlna.TransferModeDomain] = []string{"Interactive"}
		if films.GetVideoType(request.URL.Path) != "" {
			response.Header()[dlna.ContentFeaturesDomain] = []string{videoFeatures}
			response.Header()[dlna.TransferModeDomain] = []string{"Streaming"}
			if captionURL := s.findCaptionURL(request); captionURL != "" {
				response.Header()["CaptionInfo.sec"] = []string{captionURL}
			}
		}
		next.ServeHTTP(response, request)
	}
}

// findCaptionURL returns the address of a film's default subtitles, or of its first, if request asks for it as older Samsung televisions do.
func (s *server) findCaptionURL(request *http.Request) string {
	if request.Header.Get("getCaptionInfo.sec") == "" {
		return ""
	}
	for _, entry := range s.listObjects() {
		if entry.film == nil || entry.id != path.Base(path.Dir(request.URL.Path)) {
			continue
		}
		if tracks := s.Library.BuildLinks(entry.film, ".srt").Subtitles; len(tracks) > 0 {
			return s.getBaseURL() + tracks[max(0, slices.IndexFunc(tracks, func(track library.SubtitleLink) bool { return track.IsDefault }))].URL
		}
	}
	return ""
}

func (s *server) getBaseURL() string { return "http://" + s.host + libraryPrefix + "/" }

func (s *server) serveDescription(response http.ResponseWriter, _ *http.Request) {
	device := upnp.Device{
		DeviceType: deviceType, FriendlyName: s.GetName(), Manufacturer: "Pollen", ModelName: "Pollen", UDN: s.deviceID,
		VendorXML: "<dlna:X_DLNADOC>DMS-1.50</dlna:X_DLNADOC>",
	}
	for _, service := range s.services {
		device.ServiceList = append(device.ServiceList, service.describeLocations())
	}
	writeXML(response, http.StatusOK, upnp.DeviceDesc{
		NSDLNA: "urn:schemas-dlna-org:device-1-0", NSSEC: "http://www.sec.co.kr/dlna", SpecVersion: upnp.SpecVersion{Major: 1}, Device: device,
	})
}

// marshalXML names the entities of quotation marks. Samsung's televisions are reported to list nothing after numeric ones.
func marshalXML(document any) ([]byte, error) {
	encoded, err := xml.Marshal(document)
	return []byte(strings.NewReplacer("&#34;", "&quot;", "&#39;", "&apos;").Replace(string(encoded))), err
}

func writeXML(response http.ResponseWriter, statusCode int, document any) {
	encoded, err := marshalXML(document)
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	encoded = append([]byte(xml.Header), encoded...)
	response.Header().Set("Content-Type", `text/xml; charset="utf-8"`)
	response.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	response.WriteHeader(statusCode)
	_, _ = response.Write(encoded) // It fails only if the client has gone.
}
