package textfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// Document remembers where each key of a TOML file was set, and collects the
// problems of its values, so that one run names them all with their lines.
// A key is written like "origins[1].share", with indexes from 0.
type Document struct {
	path      string
	locations map[string]string // "name:line" by key
	problems  []error
}

// DecodeDocument decodes the text of the file at path over the defaults in target.
func DecodeDocument(path string, text []byte, target any) (*Document, error) {
	document := &Document{path: path, locations: make(map[string]string)}
	return document, document.ApplyText(path, text, target)
}

// ApplyText decodes text over the values in target. name appears in errors.
func (d *Document) ApplyText(name string, text []byte, target any) error {
	if err := decodeTOML(name, text, target); err != nil {
		return err
	}
	newKeyLocator(name, text, d.locations).locateKeys(text)
	return nil
}

// Require records a problem at the line of key unless condition holds. A key
// that the file omits has the line of its table.
func (d *Document) Require(key string, condition bool, format string, arguments ...any) {
	if !condition {
		d.problems = append(d.problems, fmt.Errorf("%s: %s", d.findLocation(key), fmt.Sprintf(format, arguments...)))
	}
}

// Err returns the problems that Require has recorded, or nil.
func (d *Document) Err() error { return errors.Join(d.problems...) }

func (d *Document) findLocation(key string) string {
	for ; key != ""; key = key[:max(0, strings.LastIndexAny(key, ".["))] {
		if location, isSet := d.locations[key]; isSet {
			return location
		}
	}
	return d.path
}

// keyLocator adds the keys of one valid TOML text to a Document's locations.
type keyLocator struct {
	name           string
	newlineOffsets []int
	locations      map[string]string
}

func newKeyLocator(name string, text []byte, locations map[string]string) *keyLocator {
	locator := &keyLocator{name: name, locations: locations}
	for offset, character := range text {
		if character == '\n' {
			locator.newlineOffsets = append(locator.newlineOffsets, offset)
		}
	}
	return locator
}

func (l *keyLocator) locateKeys(text []byte) {
	var parser unstable.Parser
	var table string
	tableCounts := make(map[string]int)
	for parser.Reset(text); parser.NextExpression(); {
		switch expression := parser.Expression(); expression.Kind {
		case unstable.Table:
			table, _ = l.locateKey("", expression)
		case unstable.ArrayTable:
			array, location := l.locateKey("", expression)
			table = fmt.Sprintf("%s[%d]", array, tableCounts[array])
			tableCounts[array]++
			l.locations[table] = location
		default:
			l.locateKeyValue(table, expression)
		}
	}
}

// locateKey records every prefix of node's dotted key, and returns the whole key.
func (l *keyLocator) locateKey(table string, node *unstable.Node) (key, location string) {
	key = table
	for parts := node.Key(); parts.Next(); {
		lineIndex, _ := slices.BinarySearch(l.newlineOffsets, int(parts.Node().Raw.Offset))
		// The decoder ignores the letter case of keys.
		key = strings.TrimPrefix(key+"."+strings.ToLower(string(parts.Node().Data)), ".")
		location = fmt.Sprintf("%s:%d", l.name, lineIndex+1)
		l.locations[key] = location
	}
	return key, location
}

func (l *keyLocator) locateKeyValue(table string, node *unstable.Node) {
	key, _ := l.locateKey(table, node)
	l.locateChildren(key, node.Value())
}

func (l *keyLocator) locateChildren(key string, value *unstable.Node) {
	for index, children := 0, value.Children(); children.Next(); index++ {
		if value.Kind == unstable.InlineTable {
			l.locateKeyValue(key, children.Node())
		} else if children.Node().Child() != nil {
			l.locateChildren(fmt.Sprintf("%s[%d]", key, index), children.Node())
		}
	}
}
