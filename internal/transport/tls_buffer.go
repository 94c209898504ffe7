package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"reflect"
)

// releaseInputBuffer replaces the buffer that crypto/tls keeps at twice the size of the largest record with one of only the unread bytes.
// That package has no call for it, so this sets two of its fields, and reports false if a release of Go lacks them.
// No Read may run meanwhile: only the reading side of a tls.Conn uses these fields.
func releaseInputBuffer(conn *tls.Conn) bool {
	records, plaintext := findField[bytes.Buffer](conn, "rawInput"), findField[bytes.Reader](conn, "input")
	if records == nil || plaintext == nil {
		return false
	}
	unread := make([]byte, plaintext.Len()) // plaintext points into records.
	_, _ = io.ReadFull(plaintext, unread)   // It has that many bytes.
	plaintext.Reset(unread)
	*records = *bytes.NewBuffer(append([]byte(nil), records.Bytes()...))
	return true
}

// findField returns nil unless conn has a field of that name and type.
func findField[T any](conn *tls.Conn, name string) *T {
	field := reflect.ValueOf(conn).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(field.Addr().UnsafePointer())
}
