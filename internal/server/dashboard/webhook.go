package dashboard

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/platform/wait"
)

const (
	minAlertInterval = 5 * time.Second
	reminderInterval = time.Hour
	webhookTimeout   = 10 * time.Second
)

// numberPattern matches what changes in the text of an alert that lasts.
var numberPattern = regexp.MustCompile(`[0-9][0-9.,]*( ?[kMGT]?B\b|[hms]+)?`)

// Webhook posts alerts to a URL.
type Webhook struct {
	url    string
	client *http.Client
}

// alertMessage is the body of a request. Chat services show Text.
type alertMessage struct {
	Text   string   `json:"text"`
	Name   string   `json:"name"`
	Status string   `json:"status"`
	Alerts []string `json:"alerts"`
}

// NewWebhook checks address, and sends no request. No error quotes address, which is usually a secret.
func NewWebhook(address string) (*Webhook, error) {
	parsed, err := url.Parse(strings.TrimSpace(address))
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "https" && parsed.Scheme != "http" {
		return nil, errors.New("expected a URL that starts with https:// or http://")
	}
	// A redirect would turn the POST into a GET, whose success delivers nothing.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Webhook{parsed.String(), &http.Client{Timeout: webhookTimeout, CheckRedirect: refuseRedirect}}, nil
}

func (w *Webhook) postAlerts(ctx context.Context, name string, alerts []string) error {
	message := alertMessage{Name: name, Status: "firing", Alerts: append([]string{}, alerts...)}
	if len(alerts) == 0 {
		message.Status, alerts = "resolved", []string{"every alert has ended"}
	}
	message.Text = cmp.Or(name, "Pollen") + ": " + strings.Join(alerts, "\n")
	body, _ := json.Marshal(message) // It has only strings.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return errors.Unwrap(err)
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := w.client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // A url.Error quotes the URL.
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the answer is %q", response.Status)
	}
	return nil
}

// alertFilter has the text of each alert by a key that has its subjects, but none of its other numbers. An alert starts and ends at the second check that agrees.
type alertFilter struct{ previous, firing map[string]string }

func (f *alertFilter) applyCheck(alerts, subjects []string) {
	current, firing, keyCounts := map[string]string{}, map[string]string{}, map[string]int{}
	for _, alert := range alerts {
		named := slices.DeleteFunc(slices.Clone(subjects), func(subject string) bool { return !strings.Contains(alert, subject) })
		key := numberPattern.ReplaceAllString(alert, "") + strings.Join(named, "")
		keyCounts[key]++ // Two alerts may still differ only in numbers.
		current[fmt.Sprint(key, keyCounts[key])] = alert
	}
	for key := range f.firing {
		if text := cmp.Or(current[key], f.previous[key]); text != "" {
			firing[key] = text
		}
	}
	for key, text := range current {
		if f.previous[key] != "" {
			firing[key] = text
		}
	}
	f.previous, f.firing = current, firing
}

// SendAlerts posts all alerts whenever one starts or ends, and every reminderInterval while
// there is one, until ctx is done. A failed request is repeated at the next check.
func (d *Dashboard) SendAlerts(ctx context.Context, webhook *Webhook) {
	var filter alertFilter
	var deliveredKeys []string
	var deliveryTime time.Time
	errorLog := rate.Sometimes{Interval: time.Minute}
	for interval := minAlertInterval; wait.Sleep(ctx, interval); {
		summary := d.Summarize()
		interval = max(minAlertInterval, time.Duration(summary.Catalog.MemberCount)*saveIntervalPerMember)
		filter.applyCheck(d.listAlerts(summary), summary.listAlertSubjects())
		keys := slices.Sorted(maps.Keys(filter.firing))
		if slices.Equal(keys, deliveredKeys) && (len(keys) == 0 || time.Since(deliveryTime) < reminderInterval) {
			continue
		}
		if err := webhook.postAlerts(ctx, summary.Name, slices.Sorted(maps.Values(filter.firing))); err == nil {
			deliveredKeys, deliveryTime = keys, time.Now()
		} else if ctx.Err() == nil {
			errorLog.Do(func() { d.config.Logger.Error("could not send the alerts to the webhook", "error", err) })
		}
	}
}
