// Package pagetest drives pages in headless Chromium.
package pagetest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
)

// The viewport widths, in CSS pixels, at which every page must work.
const (
	LaptopWidth = 1280
	PhoneWidth  = 390
)

const (
	viewportHeight = 800
	waitTimeout    = time.Minute
	pollInterval   = 50 * time.Millisecond
)

// Browser is one Chromium tab. Its methods fail the test on any error.
type Browser struct {
	t   testing.TB
	tab context.Context
}

// Open starts Chromium at url, or skips the test if chromium is not on PATH. An
// uncaught JavaScript exception fails the test. Only loopback and namespacetest.NeighborAddress are resolvable.
func Open(t testing.TB, url string) *Browser {
	t.Helper()
	if testing.Short() {
		t.Skip("browser tests do not run with -short")
	}
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	// The defaults disable background networking, and the sandbox only for root.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.WSURLReadTimeout(waitTimeout),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost, EXCLUDE 192.168.1.20"))
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	tab, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	err = chromedp.Listen(tab, func(event any) {
		if thrown, ok := event.(*runtime.EventExceptionThrown); ok {
			t.Errorf("uncaught exception: %+v", thrown.ExceptionDetails.Exception)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	browser := &Browser{t, tab}
	Run(browser, chromedp.EmulateViewport(LaptopWidth, viewportHeight))
	Run(browser, chromedp.Navigate(url))
	return browser
}

// Run performs action and returns its result.
func Run[T any](browser *Browser, action chromedp.Action[T]) T {
	browser.t.Helper()
	result, err := chromedp.Run(browser.tab, action)
	if err != nil {
		browser.t.Fatal(err)
	}
	return result
}

// Evaluate returns the value of a JavaScript expression.
func Evaluate[T any](browser *Browser, expression string) T {
	browser.t.Helper()
	return Run(browser, chromedp.Evaluate[T](expression))
}

// WaitUntil polls a JavaScript expression until it is truthy.
func (b *Browser) WaitUntil(expression string) {
	b.t.Helper()
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		isTrue, err := chromedp.Run(b.tab, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		if err != nil && !isNavigationError(err) {
			b.t.Fatal(err)
		}
		if err == nil && isTrue {
			return
		}
	}
	text := Evaluate[string](b, "document.body.innerText")
	b.t.Fatalf("%s is still false after %s; the page reads:\n%s", expression, waitTimeout, text)
}

// isNavigationError reports whether a navigation interrupted an evaluation. Chromium has no separate code for that.
func isNavigationError(err error) bool {
	return strings.Contains(err.Error(), "Inspected target navigated") || strings.Contains(err.Error(), "Execution context was destroyed")
}

// WaitForText waits until the element that selector matches contains text.
func (b *Browser) WaitForText(selector, text string) {
	b.t.Helper()
	b.WaitUntil(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, text))
}

// CheckAcrossReload calls check, reloads the page, and calls it again.
func (b *Browser) CheckAcrossReload(check func()) {
	b.t.Helper()
	check()
	Run(b, chromedp.Reload())
	check()
}

// Click clicks the element that selector matches.
func (b *Browser) Click(selector string) {
	b.t.Helper()
	b.WaitUntil(fmt.Sprintf("document.querySelector(%q)?.checkVisibility()", selector))
	Evaluate[any](b, fmt.Sprintf("document.querySelector(%q).click()", selector))
}

// TypeText types text into the element that selector matches.
func (b *Browser) TypeText(selector, text string) {
	b.t.Helper()
	b.Click(selector)
	Run(b, chromedp.SendKeys(chromedp.CSS(selector), text))
}

// CheckLayouts fails if the page scrolls horizontally at phone or laptop width.
// If POLLEN_SCREENSHOTS names a directory, it saves NAME-phone.png and
// NAME-laptop.png there.
func (b *Browser) CheckLayouts(name string) {
	b.t.Helper()
	b.checkLayout(name+"-phone.png", PhoneWidth)
	b.checkLayout(name+"-laptop.png", LaptopWidth)
}

func (b *Browser) checkLayout(fileName string, width int64) {
	b.t.Helper()
	Run(b, chromedp.EmulateViewport(width, viewportHeight))
	image := Run(b, chromedp.FullScreenshot(100))
	scrollWidth := Evaluate[int64](b, "document.documentElement.scrollWidth")
	if scrollWidth > width {
		b.t.Errorf("%s: the page is %d pixels wide in a viewport of %d", fileName, scrollWidth, width)
	}
	if directory := os.Getenv("POLLEN_SCREENSHOTS"); directory != "" {
		if err := os.WriteFile(filepath.Join(directory, fileName), image, 0o600); err != nil {
			b.t.Fatal(err)
		}
	}
}
