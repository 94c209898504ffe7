// Package proxy selects an HTTP CONNECT or SOCKS5 proxy, and opens tunnels through it.
//
// A tunnel carries a TLS connection between two nodes, so the proxy learns only their addresses.
// No error of this package contains a password. All values are immutable.
package proxy

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

const (
	// None is the setting that disables the proxy of the environment.
	None = "none"
	// DisablingVariable, added to the environment of a child process, makes it ignore every proxy there.
	DisablingVariable = "no_proxy=*"

	maxURLBytes = 2048
)

var defaultPorts = map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"}

// Server is one proxy with its credentials.
type Server struct{ url url.URL }

// ParseServer takes [SCHEME://][USER:PASSWORD@]HOST[:PORT]. The default scheme is http.
func ParseServer(text string) (*Server, error) {
	if text = strings.TrimSpace(text); len(text) > maxURLBytes {
		return nil, fmt.Errorf("the proxy URL has %d bytes, limit %d", len(text), maxURLBytes)
	}
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || strings.Trim(parsed.Path, "/")+parsed.RawQuery+parsed.Fragment != "" {
		// err quotes the password.
		return nil, errors.New("the proxy must be like http://HOST:PORT or socks5://USER:PASSWORD@HOST:PORT, with special characters percent-encoded; " +
			"an automatic configuration (PAC) file is not supported")
	}
	port, isSupported := defaultPorts[parsed.Scheme]
	if !isSupported {
		return nil, fmt.Errorf("the proxy has the scheme %q, expected http, https, socks5 or socks5h", parsed.Scheme)
	}
	if parsed.Port() != "" {
		port = parsed.Port()
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return nil, errors.New("the proxy's port must be from 1 to 65535")
	}
	return &Server{url.URL{Scheme: parsed.Scheme, User: parsed.User, Host: net.JoinHostPort(parsed.Hostname(), port)}}, nil
}

// Address returns the proxy's HOST:PORT.
func (s *Server) Address() string { return s.url.Host }

// User returns the user name, or "".
func (s *Server) User() string { return s.url.User.Username() }

// String returns the URL without the credentials.
func (s *Server) String() string { return s.url.Scheme + "://" + s.url.Host }

// FormatURL returns the URL with the credentials, for ParseServer.
func (s *Server) FormatURL() string { return s.url.String() }

// WithCredentials returns s with another user name and password.
func (s *Server) WithCredentials(user, password string) *Server {
	changed := *s
	changed.url.User = url.UserPassword(user, password)
	return &changed
}

// Selector decides which proxy a connection may use. The zero value selects none.
type Selector struct {
	server *Server
	// parseErr is that of an environment variable, which may be meant for another program.
	parseErr error
	// findProxy is nil for a setting, and otherwise returns nil for the hosts in NO_PROXY and for loopback.
	findProxy func(*url.URL) (*url.URL, error)
}

// ReadEnvironment returns the proxy that the usual variables name. It is a fallback for a
// connection that cannot be made directly.
func ReadEnvironment(getVariable func(name string) string) Selector {
	findVariable := func(names ...string) (name, value string) {
		for _, name := range names {
			for _, name := range []string{name, strings.ToUpper(name)} {
				if value := strings.TrimSpace(getVariable(name)); value != "" {
					return name, value
				}
			}
		}
		return "", ""
	}
	name, value := findVariable("https_proxy", "all_proxy", "http_proxy")
	if value == "" {
		return Selector{}
	}
	_, exceptions := findVariable("no_proxy")
	selector := Selector{findProxy: (&httpproxy.Config{HTTPSProxy: "proxy.invalid", NoProxy: exceptions}).ProxyFunc()}
	if selector.server, selector.parseErr = ParseServer(value); selector.parseErr != nil {
		selector.parseErr = fmt.Errorf("%s: %w", name, selector.parseErr)
	}
	return selector
}

// ApplySetting returns s for an empty setting, no proxy for None, and otherwise a proxy that
// every connection must use.
func (s Selector) ApplySetting(setting string) (Selector, error) {
	switch strings.ToLower(strings.TrimSpace(setting)) {
	case "":
		return s, nil
	case None:
		return Selector{}, nil
	}
	server, err := ParseServer(setting)
	return Selector{server: server}, err
}

// IsMandatory reports whether no connection may bypass the proxy.
func (s Selector) IsMandatory() bool { return s.server != nil && s.findProxy == nil }

// SelectServer returns the proxy for target, a HOST:PORT, or nil and no error if it has none.
func (s Selector) SelectServer(target string) (*Server, error) {
	if s.findProxy != nil {
		if found, _ := s.findProxy(&url.URL{Scheme: "https", Host: target}); found == nil { // It fails only in a CGI program.
			return nil, nil
		}
	}
	return s.server, s.parseErr
}
