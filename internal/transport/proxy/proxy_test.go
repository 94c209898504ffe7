package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

func TestProxyURLsAsUsersTypeThem(t *testing.T) {
	for text, expected := range map[string]string{
		" proxy.test:3128\r\n":              "http://proxy.test:3128",
		"HTTP://proxy.test/":                "http://proxy.test:80",
		"https://proxy.test":                "https://proxy.test:443",
		"socks5h://[2001:db8::1]":           "socks5h://[2001:db8::1]:1080",
		"user:secret@proxy.test:8080":       "http://user:secret@proxy.test:8080",
		"http://a@b.test:secret@proxy.test": "http://a%40b.test:secret@proxy.test:80",
		"socks4://user:secret@proxy.test":   "expected http",
		"http://user:secret#1@proxy.test":   "percent-encoded",
		"http://user:secret/@proxy.test":    "percent-encoded",
		"http://proxy.test/proxy.pac":       "PAC",
		"proxy.test:65536":                  "port",
		strings.Repeat("a", maxURLBytes+1):  "limit",
	} {
		server, err := ParseServer(text)
		if err == nil && server.FormatURL() != expected || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q: actual %v, %v; expected %s", text, server, err, expected)
		}
		if shown := fmt.Sprint(server, err); strings.Contains(shown, "secret") {
			t.Errorf("%q shows the password: %s", text, shown)
		}
	}
}

func TestSettingOverridesTheEnvironment(t *testing.T) {
	type variables = map[string]string
	disablingName, disablingValue, _ := strings.Cut(DisablingVariable, "=")
	for _, test := range []struct {
		environment               variables
		setting, target, expected string
	}{
		{nil, "", "a.test:1", "<nil> <nil> false"},
		{variables{"HTTPS_PROXY": "p.test:1", "ALL_PROXY": "q.test:1"}, "", "a.test:1", "http://p.test:1 <nil> false"},
		{variables{"all_proxy": "socks5://q.test", "HTTP_PROXY": "p.test:1"}, "", "a.test:1", "socks5://q.test:1080 <nil> false"},
		{variables{"HTTPS_PROXY": "p.test:1"}, "", "127.0.0.1:1", "<nil> <nil> false"},
		{variables{"HTTPS_PROXY": "p.test:1", "NO_PROXY": "b.test, 198.18.0.0/15"}, "", "198.18.0.1:1", "<nil> <nil> false"},
		{variables{"HTTPS_PROXY": "p.test:1", "NO_PROXY": "b.test", disablingName: disablingValue}, "", "a.test:1", "<nil> <nil> false"},
		{variables{"HTTPS_PROXY": "ftp://p.test"}, "", "a.test:1", `<nil> HTTPS_PROXY: the proxy has the scheme "ftp", expected http, https, socks5 or socks5h false`},
		{variables{"HTTPS_PROXY": "p.test:1"}, "None", "a.test:1", "<nil> <nil> false"},
		{variables{"HTTPS_PROXY": "p.test:1", "NO_PROXY": "*"}, "q.test:2", "127.0.0.1:1", "http://q.test:2 <nil> true"},
	} {
		selector, err := ReadEnvironment(func(name string) string { return test.environment[name] }).ApplySetting(test.setting)
		if err != nil {
			t.Fatal(err)
		}
		server, err := selector.SelectServer(test.target)
		if actual := fmt.Sprint(server, err, selector.IsMandatory()); actual != test.expected {
			t.Errorf("%+v: actual %s", test, actual)
		}
	}
}

// openFakeTunnel connects to a proxy that sends answer and then stays silent.
func openFakeTunnel(ctx context.Context, t *testing.T, scheme, answer string) error {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	go func() { _, _ = io.WriteString(accepted, answer) }()
	server, _ := ParseServer(scheme + "://" + listener.Addr().String())
	_, err = server.OpenTunnel(ctx, socket, "a.test:443")
	return err
}

func TestFaultyProxyGivesAnError(t *testing.T) {
	for answer, expected := range map[string]string{
		"HTTP/1.1 403 \x1b[2J\r\n\r\n": "403 Forbidden",
		"HTTP/1.0 407 No\r\n\r\n":      "user name or password",
		"SSH-2.0-server\r\n":           "no HTTP answer",
		"HTTP/1.1 200 OK\r\n" + strings.Repeat("A: b\r\n", maxResponseBytes): "no HTTP answer",
	} {
		if err := openFakeTunnel(t.Context(), t, "http", answer); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.30q: actual %v, expected %q", answer, err, expected)
		}
	}
	for _, scheme := range []string{"http", "https", "socks5"} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		if err := openFakeTunnel(ctx, t, scheme, ""); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("silent %s proxy: actual %v, expected a timeout", scheme, err)
		}
		cancel()
	}
}
