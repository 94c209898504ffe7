package dashboard

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func (f *fixture) reportForAll(memberCount int, stall wire.StallCause, uploadRate int64) {
	for member := range memberCount {
		report := buildReport(100, uploadRate)
		report.Stall = stall
		f.applyReport(firstSource, identity.MemberID(member+1), true, report)
	}
}

func TestMetricsCountABehindReleaseAndAMassStall(t *testing.T) {
	for name, test := range map[string]struct {
		uploadRate   int64
		stall        wire.StallCause
		stalledCount int
		expected     string
	}{
		"on track":         {1e8, wire.StallNone, 0, ""},
		"two stalled":      {1e8, wire.StallNoPartners, 2, ""},
		"slow":             {1e3, wire.StallNone, 0, "is behind"},
		"a quarter paused": {1e8, wire.StallUserPaused, 10, "is behind"},
		"a quarter stalls": {1e8, wire.StallNoPartners, 10, "has stalled for 10 of 40"},
	} {
		f := newFixture(t, 40)
		f.reportForAll(40, wire.StallNone, test.uploadRate)
		f.reportForAll(test.stalledCount, test.stall, test.uploadRate)
		metrics := f.requestPath("/metrics").Body.String()
		if strings.Contains(metrics, "pollen_alerts 0") != (test.expected == "") || !strings.Contains(metrics, test.expected) ||
			strings.Contains(metrics, "has stalled") != strings.Contains(test.expected, "has stalled") {
			t.Errorf("%s: actual alerts %q, expected %q", name, f.Summarize().ServerAlerts, test.expected)
		}
	}
}

// webhookReceiver answers with status, and records the accepted messages.
type webhookReceiver struct {
	status   int
	messages []alertMessage
}

func (r *webhookReceiver) RoundTrip(request *http.Request) (*http.Response, error) {
	var message alertMessage
	err := json.NewDecoder(request.Body).Decode(&message)
	if r.status == http.StatusOK {
		r.messages = append(r.messages, message)
	}
	response := httptest.NewRecorder()
	response.Header().Set("Location", "/elsewhere")
	response.WriteHeader(r.status)
	return response.Result(), err
}

func TestWebhookGetsEachChangeOnceAndAfterFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, receiver := newFixture(t, 0), &webhookReceiver{status: http.StatusOK}
		webhook, err := NewWebhook(" https://chat.example/hook ")
		if err != nil {
			t.Fatal(err)
		}
		webhook.client.Transport = receiver
		runFor := func(duration time.Duration, expectedCount int, warnings ...string) {
			t.Helper()
			f.mutex.Lock()
			f.job.Warnings = warnings
			f.mutex.Unlock()
			time.Sleep(duration)
			if synctest.Wait(); len(receiver.messages) != expectedCount {
				t.Fatalf("after %q: actual messages %q, expected %d", warnings, receiver.messages, expectedCount)
			}
		}
		defer wait.StartTask(t.Context(), func(ctx context.Context) { f.SendAlerts(ctx, webhook) })()
		runFor(time.Minute+time.Second, 0)
		runFor(minAlertInterval, 0, "a short fault")
		runFor(time.Minute, 1, "sent 900 MB")
		runFor(time.Minute, 1, "sent 1.2 GB")
		runFor(minAlertInterval, 1)
		runFor(time.Minute, 2, "sent 1.3 GB", "server 192.0.2.1 is down")
		for _, receiver.status = range []int{http.StatusBadGateway, http.StatusFound} {
			runFor(time.Minute, 2, "server 192.0.2.1 is down", "server 192.0.2.2 is down")
		}
		receiver.status = http.StatusOK
		runFor(time.Minute, 3, "server 192.0.2.1 is down", "server 192.0.2.2 is down")
		runFor(reminderInterval, 4, "server 192.0.2.1 is down", "server 192.0.2.2 is down")
		runFor(2*reminderInterval, 5)
		firing, resolved := receiver.messages[2], receiver.messages[4]
		if !slices.Equal(firing.Alerts, []string{"server 192.0.2.1 is down", "server 192.0.2.2 is down"}) || firing.Status != "firing" ||
			!strings.HasPrefix(firing.Text, "Porthaven Film Week: server") || resolved.Status != "resolved" || len(resolved.Alerts) > 0 {
			t.Errorf("actual messages %q and %q", firing, resolved)
		}
	})
}

func TestWebhookErrorsOmitTheURL(t *testing.T) {
	if _, err := NewWebhook("chat.example/secret"); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("actual error %v, expected a refusal without the URL", err)
	}
	closed := httptest.NewServer(nil)
	closed.Close()
	webhook, _ := NewWebhook(closed.URL + "/secret")
	if err := webhook.postAlerts(t.Context(), "", nil); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("actual error %v, expected a failure without the URL", err)
	}
}
