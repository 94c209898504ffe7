package ui

import (
	"context"
	"strings"

	"pollen/internal/transport/proxy"
)

// proxyForm is the page's view of settings.Proxy.
type proxyForm struct {
	// Address is empty, proxy.None or a URL, which may include the credentials.
	Address string `json:"address"`
	User    string `json:"user"`
	// Password is never sent to the page. An empty one keeps that of the same address and user.
	Password string `json:"password,omitempty"`
}

func describeProxy(setting string) proxyForm {
	if server, err := proxy.ParseServer(setting); err == nil && !isProxyKeyword(setting) {
		return proxyForm{Address: server.String(), User: server.User()}
	}
	return proxyForm{Address: setting}
}

func isProxyKeyword(setting string) bool {
	setting = strings.TrimSpace(setting)
	return setting == "" || strings.EqualFold(setting, proxy.None)
}

func (a *api) setProxy(_ context.Context, form proxyForm) (any, error) {
	user := strings.TrimSpace(form.User)
	if isProxyKeyword(form.Address) || user == "" {
		return nil, a.member.saveProxy(form.Address)
	}
	server, err := proxy.ParseServer(form.Address)
	if err != nil {
		return nil, err
	}
	if current, _, _ := a.member.getState(); describeProxy(current.Proxy) == (proxyForm{server.String(), user, form.Password}) && server.User() == "" {
		return nil, nil
	}
	if server.User() == "" {
		server = server.WithCredentials(user, form.Password)
	}
	return nil, a.member.saveProxy(server.FormatURL())
}

// saveProxy restarts a running peer if setting is new.
func (s *supervisor) saveProxy(setting string) error {
	if _, err := s.config.Peer.Proxy.ApplySetting(setting); err != nil {
		return err
	}
	return s.updateSettings(nil, func(current *settings) { current.Proxy = strings.TrimSpace(setting) })
}

func (s *supervisor) selectProxy(current settings) proxy.Selector {
	selector, _ := s.config.Peer.Proxy.ApplySetting(current.Proxy) // loadSettings or saveProxy has checked it.
	return selector
}
