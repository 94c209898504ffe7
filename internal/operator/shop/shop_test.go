package shop

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture has member 1, jury@example.org, in the group "jury", and member 2 without an address. It checks each exchange against openapi.yaml.
type fixture struct {
	t         testing.TB
	directory *operator.Directory
	handler   http.Handler
	token     string
	document  *openapi3.T
	keyCount  *atomic.Int64
}

func newFixture(t testing.TB) fixture {
	directory, err := operator.Init(filepath.Join(t.TempDir(), "festival"), operator.InitOptions{})
	requireNoError(t, err)
	_, err = roster.Edit(directory, func(e *roster.Editor) ([]identity.MemberID, error) {
		_, _ = e.RegisterLabels([]string{"jury@example.org"})
		_, _ = e.AddMembers(1)
		return e.SetGroup("jury", roster.Reference("#1"), true)
	})
	requireNoError(t, err)
	key, err := directory.IssueShopKey()
	requireNoError(t, err)
	document, err := openapi3.NewLoader().LoadFromData(specification)
	requireNoError(t, err)
	return fixture{t: t, directory: directory, token: key.Token(), document: document, keyCount: new(atomic.Int64)}.startServer()
}

// startServer returns the fixture of another server of the same log.
func (f fixture) startServer() fixture {
	opened, err := operator.OpenForShop(f.directory.Path)
	requireNoError(f.t, err)
	service := New(Config{Directory: opened, Servers: noServers{}, Logger: slog.New(slog.DiscardHandler)})
	f.t.Cleanup(wait.StartTask(f.t.Context(), service.Run))
	f.handler = service.Handler()
	return f
}

type answer struct {
	status int
	text   string
	apiError
	invitationBody
	Invitations []invitationBody
}

// sendWithKey sends a GET if body is empty.
func (f fixture) sendWithKey(key, path, body string) (result answer) {
	f.t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	sent, recorder := httptest.NewRequest(method, "/v1/"+path, strings.NewReader(body)), httptest.NewRecorder()
	sent.Header = http.Header{authorizationHeader: {"Bearer " + f.token}, idempotencyHeader: {key}, "Content-Type": {"application/json"}}
	f.handler.ServeHTTP(recorder, sent)
	result.status, result.text = recorder.Code, strings.TrimSpace(recorder.Body.String())
	requireNoError(f.t, json.Unmarshal(recorder.Body.Bytes(), &result))
	item := f.document.Paths.Find(sent.URL.Path)
	if item == nil || item.GetOperation(method) == nil {
		return result
	}
	sent.Body = io.NopCloser(strings.NewReader(strings.TrimPrefix(body, "\uFEFF")))
	input := &openapi3filter.RequestValidationInput{
		Request: sent, Route: &routers.Route{Spec: f.document, PathItem: item, Method: method, Operation: item.GetOperation(method)},
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true},
	}
	if err := openapi3filter.ValidateRequest(f.t.Context(), input); err != nil && result.status == http.StatusOK {
		f.t.Errorf("%s %s is accepted, but the specification refuses it: %v", path, body, err)
	}
	requireNoError(f.t, openapi3filter.ValidateResponse(f.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: recorder.Code, Header: recorder.Header(), Body: io.NopCloser(recorder.Body), Options: input.Options,
	}))
	return result
}

func (f fixture) send(path, body string, arguments ...any) answer {
	f.t.Helper()
	if len(arguments) > 0 {
		body = fmt.Sprintf(body, arguments...)
	}
	return f.sendWithKey(fmt.Sprint("key ", f.keyCount.Add(1)), path, body)
}

// expectAnswer compares the answer without its invitations.
func (f fixture) expectAnswer(actual answer, format string, arguments ...any) {
	f.t.Helper()
	text := actual.text
	for word := range strings.SplitSeq(text, `"`) {
		if _, err := identity.ParseInvitation(word); err == nil {
			text = strings.Replace(text, word, "I", 1)
		}
	}
	if expected := fmt.Sprintf(format, arguments...); text != expected {
		f.t.Errorf("actual status %d with %s, expected %s", actual.status, text, expected)
	}
}

func (f fixture) expectRefusal(actual answer, status int, code, field string) {
	f.t.Helper()
	if actual.status != status || actual.Code != code || actual.Field != field {
		f.t.Errorf("actual status %d with %.300s, expected %d, the code %q and the field %q", actual.status, actual.text, status, code, field)
	}
}

func (f fixture) readCatalog() *catalog.Catalog {
	f.directory.RefreshCatalog()
	return f.directory.Catalog()
}

func TestSpecificationHasExactlyTheServedOperationsAndFields(t *testing.T) {
	f, recorder := newFixture(t), httptest.NewRecorder()
	requireNoError(t, f.document.Validate(t.Context()))
	specified, served := map[string]string{}, map[string]string{}
	for path, item := range f.document.Paths.Map() {
		for method, described := range item.Operations() {
			var fields []string
			for _, parameter := range described.Parameters {
				if parameter.Value.In == openapi3.ParameterInQuery {
					fields = append(fields, parameter.Value.Name)
				}
			}
			if described.RequestBody != nil {
				fields = slices.AppendSeq(fields, maps.Keys(described.RequestBody.Value.Content.Get("application/json").Schema.Value.Properties))
			}
			specified[method+" "+path] = fmt.Sprint(slices.Sorted(slices.Values(fields)))
		}
	}
	for _, listed := range listOperations() {
		served[listed.method+" "+listed.path] = fmt.Sprint(slices.Sorted(slices.Values(listed.fields)))
	}
	if !maps.Equal(specified, served) {
		t.Errorf("the specification has %v, expected %v", specified, served)
	}
	if f.handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, specificationPath, nil)); !bytes.Equal(recorder.Body.Bytes(), specification) {
		t.Errorf("actual status %d of %s, expected the file", recorder.Code, specificationPath)
	}
}

func TestLifeOfATicket(t *testing.T) {
	f := newFixture(t)
	published := f.readCatalog().Published()
	sale := f.send("invitations", "\uFEFF"+`{"email": " Ann+a@Example.org ", "name": "Ann  Lee", "columns": {"order": "A-17"}}`)
	first := sale.Member
	f.expectAnswer(sale, `{"member":%d,"invitation":"I","is_new":true}`, first)
	if !f.readCatalog().Published().IsSame(published) {
		t.Error("the sale has changed the members' catalog")
	}
	const person, details = `{"email": "ann+a@example.org"}`, `"columns":{"name":"Ann Lee","order":"A-17"}`
	if again := f.send("invitations", person); again.Invitation != sale.Invitation || again.IsNew {
		t.Errorf("actual second sale %s, expected the first invitation", again.text)
	}
	f.expectAnswer(f.send("group-changes", `{"member": %d, "add": ["Jury"]}`, first), `{"members":[%d]}`, first)
	f.expectAnswer(f.send("devices", person), `{"member":%d,"invitation":"I","is_new":true}`, first+1)
	f.expectAnswer(f.send("replacements", `{"member": %d}`, first), `{"invitations":[{"member":%d,"invitation":"I","is_new":true}]}`, first+2)
	f.expectAnswer(f.send(fmt.Sprint("members?member=", first), ""),
		`{"members":[{"member":%d,"email":"Ann+a@Example.org","is_revoked":true,"replaced_by":%d,"groups":[],%s}]}`, first, first+2, details)
	f.expectRefusal(f.send("revocations", `{"member": %d}`, first), http.StatusConflict, "replaced", fieldMember)
	if published = f.readCatalog().Published(); !published.IsRevoked(first) || !slices.Equal(published.Groups["jury"], catalog.MemberSet{1, first + 1, first + 2}) {
		t.Errorf("members have the revocations %v and the groups %v, expected the replacement and the device in the jury", published.Revoked, published.Groups)
	}
	f.expectAnswer(f.send("group-changes", `{"email": "ann+a@example.org", "remove": ["jury"]}`), `{"members":[%d,%d]}`, first+2, first+1)
	f.expectAnswer(f.send("revocations", person), `{"members":[%d,%d]}`, first+2, first+1)
	f.expectAnswer(f.send("revocations", person), `{"members":[]}`)
	for _, path := range []string{"invitations", "devices", "replacements"} {
		f.expectRefusal(f.send(path, person), http.StatusConflict, "revoked", fieldEmail)
	}
	f.expectAnswer(f.send("invitations", `{"email": "ann+a@example.org", "readmit": true, "groups": ["jury"]}`), `{"member":%d,"invitation":"I","is_new":true}`, first+3)
	if found := f.send("members?email=ann+a@example.org", ""); !strings.Contains(found.text, `"groups":["jury"],`+details) || strings.Count(found.text, `"invitation"`) != 1 {
		t.Errorf("actual lookup %s, expected one valid member in the jury", found.text)
	}
	f.expectAnswer(f.send("members?email=JURY@example.org", ""), `{"members":[{"member":1,"email":"jury@example.org","is_revoked":false,"invitation":"I","groups":["jury"],"columns":{}}]}`)
}

func TestBadRequestNamesItsFieldAndChangesNothing(t *testing.T) {
	f, long := newFixture(t), strings.Repeat("a", 400)
	sequence := f.readCatalog().Sequence
	for _, test := range []struct {
		path, body  string
		status      int
		code, field string
	}{
		{"invitations", `{}`, 400, "invalid_request", "email"},
		{"invitations", `null`, 400, "invalid_request", "email"},
		{"invitations", `[]`, 400, "invalid_request", ""},
		{"invitations", `{"email": "a@example.org"} {}`, 400, "invalid_request", ""},
		{"invitations", "{\"email\": \"\xff@example.org\"}", 400, "invalid_request", ""},
		{"invitations", `{"email": 5}`, 400, "invalid_request", "email"},
		{"revocations", `{"email": "a@example.org", "email": "b@example.org"}`, 400, "invalid_request", "email"},
		{"invitations", `{"email": "a@example.org, b@example.org"}`, 400, "invalid_request", "email"},
		{"invitations", `{"email": "jury@example.org (device 2)"}`, 400, "invalid_request", "email"},
		{"invitations", `{"email": "` + long + `@example.org"}`, 400, "invalid_request", "email"},
		{"invitations", `{"Email": "a@example.org"}`, 400, "invalid_request", "Email"},
		{"invitations", `{"member": 1}`, 400, "invalid_request", "member"},
		{"invitations", `{"email": "a@example.org", "name": "a\u001b[2J"}`, 400, "invalid_request", "name"},
		{"invitations", `{"email": "a@example.org", "columns": {"seat": [4]}}`, 400, "invalid_request", "columns"},
		{"invitations", `{"email": "a@example.org", "columns": {"seat": "` + long + `"}}`, 400, "invalid_request", "columns"},
		{"invitations", `{"email": "a@example.org", "groups": ["jury", "jurry"]}`, 422, "unknown_group", "groups"},
		{"invitations", `{"email": "a@example.org", "groups": [" priority"]}`, 422, "unknown_group", "groups"},
		{"invitations", `{"name": "` + strings.Repeat(long, 30) + `"}`, 413, "body_too_large", ""},
		{"revocations", `{"email": "a@example.org"}`, 404, "unknown_member", "email"},
		{"revocations", `{"member": 3}`, 404, "unknown_member", "member"},
		{"revocations", `{"member": 0}`, 400, "invalid_request", "member"},
		{"revocations", `{"member": 4294967297}`, 400, "invalid_request", "member"},
		{"revocations", `{"member": 1, "email": "jury@example.org"}`, 400, "invalid_request", "member"},
		{"devices", `{"member": 2}`, 409, "limit_reached", "member"},
		{"group-changes", `{"member": 1}`, 400, "invalid_request", "add"},
		{"group-changes", `{"member": 2, "add": ["jury"], "remove": ["JURY"]}`, 400, "invalid_request", "remove"},
		{"group-changes", `{"member": 2, "add": ["jury"], "remove": ["press"]}`, 422, "unknown_group", "remove"},
		{"members?member=one", "", 400, "invalid_request", "member"},
		{"members?member=1&member=2", "", 400, "invalid_request", "member"},
		{"members?email=a@example.org", "", 404, "unknown_member", "email"},
		{"members", `{}`, 405, "unknown_operation", ""},
		{"packs", `{}`, 404, "unknown_operation", ""},
	} {
		f.expectRefusal(f.send(test.path, test.body), test.status, test.code, test.field)
	}
	for _, key := range []string{"", long} {
		f.expectRefusal(f.sendWithKey(key, "invitations", `{"email": "a@example.org"}`), 400, "invalid_request", idempotencyHeader)
	}
	if f.readCatalog().Sequence != sequence {
		t.Errorf("actual %s, expected no change", f.readCatalog().Describe())
	}
}

func TestSimultaneousRepetitionsAtTwoServersHaveOneEffect(t *testing.T) {
	first := newFixture(t)
	servers, answers := []fixture{first, first.startServer()}, make([]answer, 4*maxDeviceRequestCount)
	var clients sync.WaitGroup
	for index := range answers {
		clients.Go(func() {
			answers[index] = servers[index%2].sendWithKey(fmt.Sprint("device ", index/4), "devices", `{"email": "jury@example.org"}`)
		})
	}
	clients.Wait()
	members := map[identity.MemberID]bool{}
	for index, actual := range answers {
		if members[actual.Member] = true; actual.text != answers[index/4*4].text {
			t.Errorf("actual answer %s, expected %s again", actual.text, answers[index/4*4].text)
		}
	}
	if count := first.readCatalog().MemberCount; len(members) != maxDeviceRequestCount || count != 2+maxDeviceRequestCount {
		t.Errorf("actual members %v of %d, expected %d new ones", members, count, maxDeviceRequestCount)
	}
	first.expectRefusal(first.send("devices", `{"member": 1}`), http.StatusConflict, "limit_reached", fieldMember)
	first.expectRefusal(first.sendWithKey("device 0", "revocations", `{"email": "jury@example.org"}`), 422, "idempotency_key_reused", idempotencyHeader)
}

const maxDeviceRequestCount = 19

func TestRevokedTokenIsRefusedAtOnceAndANewOneNeedsNoRestart(t *testing.T) {
	f := newFixture(t)
	sale := f.sendWithKey("order 1", "invitations", `{"email": "a@example.org"}`)
	wrong := f
	wrong.token += "0"
	f.expectRefusal(wrong.send("members?member=1", ""), http.StatusUnauthorized, "unauthorized", authorizationHeader)
	requireNoError(t, f.directory.RevokeShopKey(false))
	f.expectRefusal(f.send("members?member=1", ""), http.StatusUnauthorized, "unauthorized", authorizationHeader)
	key, err := f.directory.IssueShopKey()
	requireNoError(t, err)
	f.expectRefusal(f.send("invitations", `{"email": "b@example.org"}`), http.StatusUnauthorized, "unauthorized", authorizationHeader)
	f.token = key.Token()
	f.expectAnswer(f.sendWithKey("order 1", "invitations", `{"email": "a@example.org"}`), `{"member":%d,"invitation":"I","is_new":true}`, sale.Member)
	f.expectAnswer(f.send("revocations", `{"email": "a@example.org"}`), `{"members":[%d]}`, sale.Member)
}

func TestRequestsFailWhileTheStorageIsUnusable(t *testing.T) {
	f := newFixture(t)
	sale, path := f.send("invitations", `{"email": "a@example.org"}`), filepath.Join(f.directory.Path, "log")
	requireNoError(t, os.Rename(path, path+".away"))
	requireNoError(t, os.WriteFile(path, nil, 0o600))
	for _, actual := range []answer{f.sendWithKey("order 2", "invitations", `{"email": "b@example.org"}`), f.send("members?member=1", "")} {
		if actual.status != http.StatusServiceUnavailable {
			t.Errorf("actual status %d with %s, expected 503", actual.status, actual.text)
		}
	}
	requireNoError(t, os.Remove(path))
	requireNoError(t, os.Rename(path+".away", path))
	f.expectAnswer(f.sendWithKey("order 2", "invitations", `{"email": "b@example.org"}`), `{"member":%d,"invitation":"I","is_new":true}`, sale.Member+1)
}

func TestRequestBeyondTheQueueIsRefused(t *testing.T) {
	f := newFixture(t)
	service := New(Config{Servers: noServers{}, Directory: f.directory})
	for range maxWaitingCount {
		service.calls <- &call{}
	}
	f.handler = service.Handler()
	f.expectRefusal(f.send("members?member=1", ""), http.StatusTooManyRequests, "too_many_requests", "")
}

func FuzzRequest(f *testing.F) {
	f.Add(uint8(0), `{"email": "A <a@example.org>", "name": "A", "columns": {"order": "1"}, "groups": ["jury"], "readmit": true}`)
	f.Add(uint8(5), `{"member": 1, "add": ["a"], "remove": ["b"]}`)
	f.Fuzz(func(t *testing.T, index uint8, body string) {
		values, err := parseBody([]byte(body))
		if err != nil {
			return
		}
		parsed, err := listOperations()[int(index)%len(listOperations())].parseRequest(values)
		if err == nil && (parsed.Email == "") == (parsed.Member == 0) {
			t.Errorf("actual request %+v from %q, expected either an address or a member", parsed, body)
		}
	})
}

// noServers is the Servers of a shop before any server runs.
type noServers struct{}

func (noServers) StartRound() uint64                                    { return 0 }
func (noServers) NeedsWholeAmendments() bool                            { return false }
func (noServers) CatchUp(context.Context, uint64, func()) error         { return nil }
func (noServers) WaitForCopies(context.Context, *changelog.Chain) error { return nil }
func (noServers) ComputeIdleInterval() time.Duration                    { return time.Hour }

func TestOrdinaryJSONOfAShopIsAccepted(t *testing.T) {
	f := newFixture(t)
	for index, test := range []struct{ fields, expected string }{
		{`"columns": {"order": 12345678901234567890, "paid": true}`, `{"order":"12345678901234567890","paid":"true"}`},
		{`"columns": []`, `{}`},
		{`"name": "Ann Lee\t", "columns": {"street": "1 Quay Road\r\nPorthaven"}`, `{"name":"Ann Lee","street":"1 Quay Road Porthaven"}`},
	} {
		member := f.send("invitations", fmt.Sprintf(`{"email": "m%d@example.org", %s}`, index, test.fields)).Member
		f.expectAnswer(f.send(fmt.Sprint("members?member=", member), ""),
			`{"members":[{"member":%d,"email":"m%d@example.org","is_revoked":false,"invitation":"I","groups":[],"columns":%s}]}`, member, index, test.expected)
	}
}
