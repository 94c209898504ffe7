package network

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"

	"pollen/internal/scenario"
)

const (
	proxyHost, proxyPort     = "192.168.1.1", "3128"
	proxyUser, proxyPassword = "member", "lab"
)

// startProxy runs tinyproxy or microsocks on the router, if its class has a proxy. Members retry until it listens.
func (router *Router) startProxy() error {
	var arguments []string
	switch router.class.Proxy {
	case scenario.ProxyHTTP:
		arguments = []string{"tinyproxy", "-d", "-c", "/dev/stdin"}
	case scenario.ProxySOCKS:
		arguments = []string{"microsocks", "-i", proxyHost, "-p", proxyPort, "-u", proxyUser, "-P", proxyPassword}
	default:
		return nil
	}
	if _, err := exec.LookPath(arguments[0]); err != nil {
		return fmt.Errorf("start the %s proxy of %s: %w", router.class.Proxy, router.Device, err)
	}
	arguments = router.Gateway.WrapCommand(arguments...)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(fmt.Sprintf("Listen %s\nPort %s\nTimeout 600\nMaxClients 1000\nLogLevel Critical\nBasicAuth %s %s\n",
		proxyHost, proxyPort, proxyUser, proxyPassword))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start the %s proxy of %s: %w", router.class.Proxy, router.Device, err)
	}
	router.proxy = command
	return nil
}

func (router *Router) stopProxy() {
	if router.proxy != nil {
		_ = router.proxy.Process.Kill() // It fails only if the proxy has already ended.
		_ = router.proxy.Wait()
	}
}

// formatProxyPrefix returns the start of a command line that names the router's proxy in the environment, or nil.
func (router *Router) formatProxyPrefix() []string {
	if router.class.Proxy == "" {
		return nil
	}
	url := fmt.Sprintf("%s://%s:%s@%s:%s", router.class.Proxy, proxyUser, proxyPassword, proxyHost, proxyPort)
	// Both variables precede those of the surrounding environment, and undo proxy.DisablingVariable.
	return []string{"env", "https_proxy=" + url, "no_proxy=localhost"}
}
