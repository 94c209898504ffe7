package catalog

import (
	"errors"
	"fmt"
	"net/mail"
	"net/url"
	"regexp"
	"strings"
	"unicode"

	"pollen/internal/platform/buildversion"
)

// Limits of a Notice, in bytes. Every member receives it with each catalog.
const (
	MaxMessageSize = 1000
	MaxLinkSize    = 200
	MaxTitleSize   = 200
)

// Notice is what the operator tells every member. Every field is optional.
type Notice struct {
	Message string `cbor:"1,keyasint,omitempty" json:"message,omitempty"`
	// Support is an email address or an HTTPS URL.
	Support string `cbor:"2,keyasint,omitempty" json:"support,omitempty"`
	// MinVersion is the oldest build that may download, and DownloadURL has a newer one.
	MinVersion  buildversion.Version `cbor:"3,keyasint,omitempty" json:"min_version,omitempty"`
	DownloadURL string               `cbor:"4,keyasint,omitempty" json:"download_url,omitempty"`
	// End is when the release ends, in seconds since the Unix epoch.
	End int64 `cbor:"5,keyasint,omitempty" json:"end,omitempty"`
	// CeremonyTitle and CeremonyStart, in seconds since the Unix epoch, announce a live stream.
	CeremonyTitle string `cbor:"6,keyasint,omitempty" json:"ceremony_title,omitempty"`
	CeremonyStart int64  `cbor:"7,keyasint,omitempty" json:"ceremony_start,omitempty"`
	// InvitationPage is the URL of the download page of packaging/release, which opens the invitation in its fragment.
	InvitationPage string `cbor:"275,keyasint,omitempty" json:"-"`
}

// Validate returns an error, and the key of pollen.toml that causes it, unless n is safe
// to show in a page or a terminal.
func (n Notice) Validate() (key string, err error) {
	isControl := func(r rune) bool { return unicode.IsControl(r) && r != '\n' }
	address, addressErr := mail.ParseAddress(n.Support)
	isAddress := addressErr == nil && address.Address == n.Support && len(n.Support) <= MaxLinkSize
	switch {
	case len(n.Message) > MaxMessageSize:
		return "message", fmt.Errorf("message has %d bytes; shorten it to %d", len(n.Message), MaxMessageSize)
	case strings.ContainsFunc(n.Message, isControl):
		return "message", errors.New("message has a tab or another control character; remove it")
	case len(n.CeremonyTitle) > MaxTitleSize:
		return "ceremony_title", fmt.Errorf("ceremony_title has %d bytes; shorten it to %d", len(n.CeremonyTitle), MaxTitleSize)
	case strings.ContainsFunc(n.CeremonyTitle, unicode.IsControl):
		return "ceremony_title", errors.New("ceremony_title has a line break or another control character; remove it")
	case n.Support != "" && !isAddress && !isWebAddress(n.Support):
		return "support", fmt.Errorf("support is %.60q; write one email address or https:// URL of at most %d bytes", n.Support, MaxLinkSize)
	case n.MinVersion != "" && (!n.MinVersion.IsValid() || len(n.MinVersion) > MaxLinkSize):
		return "min_client_version", fmt.Errorf(`min_client_version is %.60q; write it like "1.4.0"`, n.MinVersion)
	case (n.MinVersion != "" || n.DownloadURL != "") && !isWebAddress(n.DownloadURL):
		return "client_download_url", fmt.Errorf("client_download_url is %.60q; write the https:// URL, of at most %d bytes, where members get Pollen", n.DownloadURL, MaxLinkSize)
	case n.InvitationPage != "" && (!isWebAddress(n.InvitationPage) || !plainURL.MatchString(n.InvitationPage)):
		return "invitation_page", fmt.Errorf(`invitation_page is %.60q; write the https:// URL of the download page, of at most %d bytes, without "?" or "#", and percent-encode special characters`, n.InvitationPage, MaxLinkSize)
	}
	return "", nil
}

// plainURL has no character at which a mail program ends a link, or that HTML or CSV would have to escape.
var plainURL = regexp.MustCompile(`^[A-Za-z0-9:/._~%-]+$`)

// FormatInvitation returns an encoded invitation as it is given out: as a link if there is an InvitationPage.
// A browser sends the fragment to no server, and identity.ParseInvitation takes both forms.
func (n Notice) FormatInvitation(encoded string) string {
	if n.InvitationPage == "" {
		return encoded
	}
	return n.InvitationPage + "#" + encoded
}

func isWebAddress(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && strings.HasPrefix(text, "https://") && parsed.Host != "" && len(text) <= MaxLinkSize
}
