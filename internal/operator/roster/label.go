package roster

import (
	"net/mail"
	"strings"
	"unicode"

	"golang.org/x/net/idna"
	"golang.org/x/text/unicode/norm"
)

// NormalizeLabel returns the form in which labels are compared. It keeps dots and
// "+" suffixes in an address, since only its mail server knows whether they matter.
func NormalizeLabel(label string) string {
	if isNormalized(label) {
		return label
	}
	key := strings.ToLower(extractAddress(label))
	if localPart, domain, found := strings.Cut(key, "@"); found {
		if decoded, err := idna.ToUnicode(domain); err == nil {
			key = localPart + "@" + decoded
		}
	}
	return norm.NFC.String(unescapeCell(key))
}

// isNormalized recognizes the usual address quickly, because a command indexes every label.
func isNormalized(label string) bool {
	isUnusual := func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < '0' || r > '9') && !strings.ContainsRune("@._+-", r)
	}
	return !strings.ContainsFunc(label, isUnusual) && !strings.HasSuffix(label, ".") && !strings.Contains(label, "xn--")
}

// extractAddress removes what web pages, word processors and mail programs add to
// an address. Text without an address only has its characters normalized.
func extractAddress(text string) string {
	text = strings.Map(normalizePunctuation, norm.NFKC.String(removeInvisible(text)))
	text = strings.Join(strings.Fields(text), " ")
	if !strings.Contains(text, "@") {
		return text
	}
	text = strings.TrimRight(text, ".,; ")
	if name, rest, found := strings.Cut(text, "<"); found && strings.HasSuffix(rest, ">") {
		address := unwrapAddress(strings.TrimSpace(strings.TrimSuffix(rest, ">")))
		// A display name may repeat the address. Another address there is a second recipient.
		if !strings.Contains(strings.Replace(strings.ToLower(name), strings.ToLower(address), "", 1), "@") {
			return address
		}
	}
	return unwrapAddress(text)
}

// unwrapAddress removes enclosing quotation marks and the mailto scheme.
func unwrapAddress(text string) string {
	if last := len(text) - 1; last > 0 && text[0] == text[last] && (text[0] == '"' || text[0] == '\'') {
		text = text[1:last]
	}
	if scheme, address, found := strings.Cut(text, ":"); found && strings.EqualFold(scheme, "mailto") {
		return address
	}
	return text
}

func removeInvisible(text string) string {
	const brailleBlank = '\u2800'
	return strings.Map(func(r rune) rune {
		if (r >= ' ' && r <= '~') || unicode.IsSpace(r) {
			return r
		}
		if r == brailleBlank || unicode.In(r, unicode.Cc, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
			return -1
		}
		return r
	}, text)
}

// normalizePunctuation reverses a word processor's automatic substitutions.
func normalizePunctuation(r rune) rune {
	switch r {
	case '‘', '’':
		return '\''
	case '“', '”':
		return '"'
	case '‐', '‒', '–', '—', '−':
		return '-'
	case '。':
		return '.'
	}
	return r
}

// isEmailAddress reports whether text is a spelling of exactly one address.
func isEmailAddress(text string) bool {
	text = extractAddress(text)
	address, err := mail.ParseAddress(text)
	return err == nil && address.Address == text
}
