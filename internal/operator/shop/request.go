package shop

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
)

// Limits of a request. Sizes are in bytes.
const (
	maxBodySize           = 8 << 10
	maxIdempotencyKeySize = 255
	maxColumnCount        = 16
	maxGroupCount         = 32
)

const (
	fieldEmail   = "email"
	fieldMember  = "member"
	fieldName    = "name"
	fieldColumns = "columns"
	fieldGroups  = "groups"
	fieldReadmit = "readmit"
	fieldAdd     = "add"
	fieldRemove  = "remove"
)

// request has the fields of every operation. The hash of its JSON is stored, so a new field must be omitted while it is empty.
type request struct {
	Email   string            `json:"email,omitempty"`
	Member  identity.MemberID `json:"member,omitempty"`
	Name    string            `json:"name,omitempty"`
	Columns cellsByTitle      `json:"columns,omitempty"`
	Groups  []string          `json:"groups,omitempty"`
	Readmit bool              `json:"readmit,omitempty"`
	Add     []string          `json:"add,omitempty"`
	Remove  []string          `json:"remove,omitempty"`
}

// cellsByTitle also takes what shops' JSON encoders write: a number or a Boolean as a cell, and PHP's [] for an empty object.
type cellsByTitle map[string]string

// UnmarshalJSON implements json.Unmarshaler.
func (c *cellsByTitle) UnmarshalJSON(data []byte) error {
	if list := []any(nil); json.Unmarshal(data, &list) == nil && len(list) == 0 {
		return nil
	}
	var values map[string]any
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber() // It keeps every digit of an order's number.
	if err := decoder.Decode(&values); err != nil {
		return err
	}
	*c = cellsByTitle{}
	for title, value := range values {
		switch value.(type) {
		case nil:
			(*c)[title] = ""
		case string, json.Number, bool:
			(*c)[title] = joinLines(fmt.Sprint(value))
		default:
			return errors.ErrUnsupported
		}
	}
	return nil
}

// joinLines replaces each run of white space by one space, if text has a tab or a line break. Other text stays, so that its request keeps its hash.
func joinLines(text string) string {
	if !strings.ContainsAny(text, "\t\r\n") {
		return text
	}
	return strings.Join(strings.Fields(text), " ")
}

func (r request) getPerson() roster.Person { return roster.Person{Address: r.Email, Member: r.Member} }

// parseBody returns the fields of a JSON object.
func parseBody(body []byte) (values map[string]json.RawMessage, err error) {
	if !utf8.Valid(body) {
		return nil, newFieldError("", "the body is not in UTF-8")
	}
	body = bytes.TrimPrefix(body, []byte("\uFEFF"))
	if err := json.Unmarshal(body, &values); err != nil {
		return nil, newFieldError("", "the body is not a JSON object: %v", err)
	}
	return values, checkRepeatedFields(body)
}

// checkRepeatedFields takes a valid JSON object. json.Unmarshal would keep only the last of two values.
func checkRepeatedFields(object []byte) error {
	decoder, isSeen := json.NewDecoder(bytes.NewReader(object)), map[json.Token]bool{}
	for _, _ = decoder.Token(); decoder.More(); _ = decoder.Decode(new(json.RawMessage)) {
		name, _ := decoder.Token()
		if isSeen[name] {
			return newFieldError(fmt.Sprint(name), "%.80s is repeated", name)
		}
		isSeen[name] = true
	}
	return nil
}

// parseQuery is parseBody for the parameters of a URL.
func parseQuery(query string) (map[string]json.RawMessage, error) {
	// No address has a space, and many have a plus sign.
	parameters, err := url.ParseQuery(strings.ReplaceAll(query, "+", "%2B"))
	if err != nil {
		return nil, newFieldError("", "the query is malformed: %v", err)
	}
	values := map[string]json.RawMessage{}
	for name, texts := range parameters {
		if len(texts) > 1 {
			return nil, newFieldError(name, "%.80s is repeated", name)
		}
		values[name], _ = json.Marshal(texts[0]) // A string can be encoded.
	}
	return values, nil
}

// parseRequest returns the valid request of o that values describe.
func (o *operation) parseRequest(values map[string]json.RawMessage) (r request, err error) {
	const groupList = "a list of groups' names"
	targets := map[string]struct {
		value    any
		expected string
	}{
		fieldEmail: {&r.Email, "a string"}, fieldMember: {&r.Member, "a member number"}, fieldName: {&r.Name, "a string"},
		fieldColumns: {&r.Columns, "an object of strings or numbers"}, fieldReadmit: {&r.Readmit, "true or false"},
		fieldGroups: {&r.Groups, groupList}, fieldAdd: {&r.Add, groupList}, fieldRemove: {&r.Remove, groupList},
	}
	if number := json.Number(""); json.Unmarshal(values[fieldMember], &number) == nil && number != "" { // A query, and many a shop, has it as a string.
		values[fieldMember] = []byte(number)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(o.fields, name) {
			return r, newFieldError(name, "%.80q is no field of this operation, expected one of %q", name, o.fields)
		}
		if json.Unmarshal(values[name], targets[name].value) != nil {
			return r, newFieldError(name, "%s is %.80s, expected %s", name, values[name], targets[name].expected)
		}
	}
	address, isAddress := roster.ParseEmailAddress(r.Email)
	switch {
	case r.Email != "" && r.Member != 0:
		return r, newFieldError(fieldMember, "expected either email or member, not both")
	case r.Member == 0 && values[fieldMember] != nil && r.Email == "":
		return r, newFieldError(fieldMember, "member is %s, expected a member number", values[fieldMember])
	case r.Member == 0 && !isAddress:
		return r, newFieldError(fieldEmail, "email is %.80q, expected one email address", r.Email)
	case slices.Contains(o.fields, fieldAdd) && len(r.Add)+len(r.Remove) == 0:
		return r, newFieldError(fieldAdd, "expected a group in add or in remove")
	}
	r.Email, r.Name = address, joinLines(r.Name)
	if err := r.checkGroupLists(); err != nil {
		return r, err
	}
	return r, r.checkColumns()
}

func (r request) listGroupFields() map[string][]string {
	return map[string][]string{fieldGroups: r.Groups, fieldAdd: r.Add, fieldRemove: r.Remove}
}

func (r request) checkGroupLists() error {
	for field, names := range r.listGroupFields() {
		if len(names) > maxGroupCount {
			return newFieldError(field, "%s has %d groups, more than the limit of %d", field, len(names), maxGroupCount)
		}
	}
	for _, removed := range r.Remove {
		if slices.ContainsFunc(r.Add, func(added string) bool { return roster.NormalizeLabel(added) == roster.NormalizeLabel(removed) }) {
			return newFieldError(fieldRemove, "%.80q is in both add and remove", removed)
		}
	}
	return nil
}

// checkGroups refuses a group that does not exist, because a mistyped name would give a buyer nothing.
func (r request) checkGroups(t *operator.ShopTransaction) error {
	for field, names := range r.listGroupFields() {
		if err := t.CheckGroups(names); err != nil {
			return &apiError{http.StatusUnprocessableEntity, "unknown_group", field, err.Error()}
		}
	}
	return nil
}

func isValidText(text string, maxSize int) bool {
	return len(text) <= maxSize && !strings.ContainsFunc(text, unicode.IsControl)
}

func (r request) checkColumns() error {
	if !isValidText(r.Name, roster.MaxCellSize) {
		return newFieldError(fieldName, "name is %.80q, expected up to %d bytes without control characters", r.Name, roster.MaxCellSize)
	}
	if len(r.Columns) > maxColumnCount {
		return newFieldError(fieldColumns, "there are %d columns, more than the limit of %d", len(r.Columns), maxColumnCount)
	}
	for title, cell := range r.Columns {
		if title == "" || !isValidText(title, roster.MaxTitleSize) || !isValidText(cell, roster.MaxCellSize) {
			return newFieldError(fieldColumns, "column %.80q is %.80q, expected a title of 1 to %d bytes and up to %d bytes, without control characters", title, cell, roster.MaxTitleSize, roster.MaxCellSize)
		}
	}
	return nil
}

func (r request) encodeColumns() (columns state.Columns) {
	for _, title := range slices.Sorted(maps.Keys(r.Columns)) {
		columns = columns.Set(title, r.Columns[title])
	}
	if name := strings.Join(strings.Fields(r.Name), " "); name != "" {
		columns = columns.Set(roster.NameColumn, name)
	}
	return columns
}

// identifyRequest returns the Key and the Fingerprint of r.
func (o *operation) identifyRequest(r request, header http.Header) (state.Request, error) {
	keys := header.Values(idempotencyHeader)
	if len(keys) != 1 || keys[0] == "" || len(keys[0]) > maxIdempotencyKeySize {
		return state.Request{}, newFieldError(idempotencyHeader, "expected one %s header of 1 to %d bytes, such as the order's number", idempotencyHeader, maxIdempotencyKeySize)
	}
	encoded, _ := json.Marshal(r) // The type can be encoded.
	keyHash, requestHash := sha256.Sum256([]byte(keys[0])), sha256.Sum256(append([]byte(o.path), encoded...))
	return state.Request{Key: state.RequestKey(keyHash[:]), Fingerprint: binary.BigEndian.Uint32(requestHash[:])}, nil
}
