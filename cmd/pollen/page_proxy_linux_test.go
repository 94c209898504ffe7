package main

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/platform/page/pagetest"
	"pollen/internal/testbed/freeport"
)

func TestPageJoinsThroughAProxy(t *testing.T) {
	if _, err := exec.LookPath("microsocks"); err != nil || testing.Short() {
		t.Skip("needs microsocks and a browser")
	}
	if !enterOwnProcess(t) {
		return
	}
	const password = "p@ss/#word"
	addresses, err := freeport.FindLoopbackAddresses(1)
	requireNoError(t, err)
	host, port, _ := net.SplitHostPort(addresses[0])
	proxy := exec.CommandContext(t.Context(), "microsocks", "-i", host, "-p", port, "-u", "member", "-P", password)
	requireNoError(t, proxy.Start())
	t.Cleanup(func() { _ = proxy.Wait() }) // The end of the test's context has killed it.
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", filepath.Join(os.Getenv("HOME"), ".config"))
	swarm := startTestSwarm(t, 1e5, 1)
	swarm.waitUntil("the proxy listens", func() bool {
		conn, err := net.Dial("tcp", addresses[0])
		return err == nil && conn.Close() == nil
	})
	invitation, err := os.ReadFile(swarm.Members[0].InvitationPath)
	requireNoError(t, err)
	process, url := swarm.startPage("page")
	browser := pagetest.Open(t, url)
	applyProxy := func(address, password, selector, expected string) {
		setInputValue(browser, "#proxy-address", address)
		setInputValue(browser, "#proxy-user", "member")
		setInputValue(browser, "#proxy-password", password)
		browser.Click("#apply-proxy")
		browser.WaitForText(selector, expected)
	}

	browser.Click("#proxy-panel summary")
	applyProxy("ftp://"+addresses[0], "", "#error", "expected http")
	applyProxy("socks5://"+addresses[0], "mistyped", "#proxy-saved", "Saved")
	setInputValue(browser, "#invitation", string(invitation))
	browser.Click("#continue")
	browser.WaitForText("#error", "authentication failed")
	browser.CheckLayouts("member-proxy")

	applyProxy("socks5://"+addresses[0], password, "#proxy-saved", "Saved")
	applyProxy("socks5://"+addresses[0], "", "#proxy-saved", "Saved") // It keeps the password.
	browser.Click("#continue")
	browser.WaitForText("#free-space", "is free there")
	browser.Click("#setup-autostart")
	browser.Click("#start")
	waitForTextAcrossReload(browser, "#state", "complete")
	status := pagetest.Evaluate[string](browser, `(() => {
		const request = new XMLHttpRequest();
		request.open("POST", "/api/status", false);
		request.setRequestHeader("Authorization", "Bearer " + location.hash.slice(1));
		request.send("{}");
		return request.responseText;
	})()`)
	assertContains(t, status, "socks5://"+addresses[0])
	if text := status + process.ReadLog(); strings.Contains(text, "p@ss") || strings.Contains(text, "p%40ss") {
		t.Errorf("the password is shown: %s", text)
	}
}
