package proxy

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/proxy"

	"pollen/internal/platform/host"
)

// maxResponseBytes bounds the header of an answer to CONNECT.
const maxResponseBytes = 64 << 10

// OpenTunnel takes ownership of socket, which is connected to s.Address, and extends it to target,
// a HOST:PORT that the proxy resolves. The target must not send before it has received.
func (s *Server) OpenTunnel(ctx context.Context, socket host.TCPSocket, target string) (host.TCPSocket, error) {
	keepOpen := context.AfterFunc(ctx, func() { _ = socket.Close() })
	tunnel, requestTunnel := socket, s.requestSOCKS
	switch s.url.Scheme {
	case "https":
		tunnel = encryptedSocket{tls.Client(socket, &tls.Config{ServerName: s.url.Hostname()}), socket}
		fallthrough
	case "http":
		requestTunnel = s.requestCONNECT
	}
	err := requestTunnel(tunnel, target)
	if !keepOpen() {
		return nil, ctx.Err()
	}
	if err != nil {
		// A reset frees the address pair at once, for the next attempt. err is the cause.
		_, _ = socket.SetLinger(0), socket.Close()
		return nil, err
	}
	return tunnel, nil
}

// requestCONNECT follows RFC 9110, section 9.3.6.
func (s *Server) requestCONNECT(conn net.Conn, target string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: target}, Host: target, Header: http.Header{"User-Agent": {"pollen"}}}
	if user := s.url.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxResponseBytes)), request) //nolint:bodyclose // The body is the tunnel.
	switch {
	case err != nil:
		return fmt.Errorf("no HTTP answer to CONNECT: %w", err)
	case response.StatusCode == http.StatusProxyAuthRequired || response.StatusCode == http.StatusUnauthorized:
		return errors.New("it needs another user name or password, with Basic authentication")
	case response.StatusCode/100 != 2:
		return fmt.Errorf("it answered CONNECT with %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	default:
		return nil
	}
}

func (s *Server) requestSOCKS(conn net.Conn, target string) error {
	var credentials *proxy.Auth
	if user := s.url.User; user != nil {
		credentials = &proxy.Auth{User: user.Username()}
		credentials.Password, _ = user.Password()
	}
	dialer, err := proxy.SOCKS5("tcp", s.Address(), credentials, connectedDialer{conn})
	if err == nil {
		_, err = dialer.Dial("tcp", target)
	}
	if operation, ok := errors.AsType[*net.OpError](err); ok {
		return operation.Err // The caller names both addresses.
	}
	return err
}

// connectedDialer is a proxy.Dialer whose connection is already open.
type connectedDialer struct{ conn net.Conn }

func (d connectedDialer) Dial(string, string) (net.Conn, error) { return d.conn, nil }

// encryptedSocket is a TLS connection to a proxy.
type encryptedSocket struct {
	*tls.Conn
	socket host.TCPSocket
}

// Close does not wait for a close_notify alert to leave.
func (s encryptedSocket) Close() error { return s.socket.Close() }

func (s encryptedSocket) SetLinger(seconds int) error { return s.socket.SetLinger(seconds) }

func (s encryptedSocket) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	return s.socket.SetKeepAliveConfig(config)
}
