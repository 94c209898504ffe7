package roster

import (
	"cmp"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// spreadsheetDigitCount is the number of significant digits that a spreadsheet keeps of a number.
const spreadsheetDigitCount = 15

const addressFormat = "@"

var (
	digitRun  = regexp.MustCompile(`[0-9]+`)
	letterRun = regexp.MustCompile(`\pL+`)
	// padding matches what a number or a date can gain or lose without changing its value.
	padding = regexp.MustCompile(`^\+0*|\b0+`)
)

func isAddressKey(key string) bool { return strings.Contains(key, "@") }

// getKeyFormat abstracts from the digits and letters of key: "ab-0417" gives "a-9". All addresses
// have one format, and so have all other keys without a digit.
func getKeyFormat(key string) string {
	switch {
	case isAddressKey(key):
		return addressFormat
	case !digitRun.MatchString(key):
		return "a"
	}
	return letterRun.ReplaceAllString(digitRun.ReplaceAllString(key, "9"), "a")
}

// keyIndex finds the earlier key that a spreadsheet may have turned into a new one.
type keyIndex struct {
	formats  map[string]bool
	byNumber map[string]string // by the unpadded key, and by its values after a loss of digits
	// absentKey is an earlier key with a digit that the list lacks, or empty.
	absentKey string
}

// newKeyIndex takes normalized keys. isListed reports whether the list still has one of them.
func newKeyIndex(keys iter.Seq[string], isListed func(key string) bool) *keyIndex {
	index := &keyIndex{formats: make(map[string]bool), byNumber: make(map[string]string)}
	var otherKeys []string
	for key := range keys {
		if !isAddressKey(key) {
			otherKeys = append(otherKeys, key)
		} else if len(index.formats) == 0 {
			index.formats[addressFormat] = true
		}
	}
	slices.Sort(otherKeys)
	for _, key := range otherKeys {
		format := getKeyFormat(key)
		index.formats[format] = true
		if !strings.Contains(format, "9") {
			continue
		}
		unpadded := padding.ReplaceAllString(key, "")
		index.byNumber[unpadded] = key
		if !isListed(key) {
			index.absentKey = cmp.Or(index.absentKey, key)
			for _, shortened := range listShortenedNumbers(unpadded) {
				index.byNumber[shortened] = key
			}
		}
	}
	return index
}

// listShortenedNumbers returns number without the zeros that end its fraction, or truncated
// and rounded up to spreadsheetDigitCount digits.
func listShortenedNumbers(number string) []string {
	switch format := getKeyFormat(number); {
	case format == "9.9" || format == "9,9":
		return []string{strings.TrimRight(strings.TrimRight(number, "0"), ".,")}
	case format == "9" && len(number) > spreadsheetDigitCount:
		kept, zeros := number[:spreadsheetDigitCount], strings.Repeat("0", len(number)-spreadsheetDigitCount)
		value, _ := strconv.ParseInt(kept, 10, 64) // 15 digits always fit.
		return []string{kept + zeros, strconv.FormatInt(value+1, 10) + zeros}
	}
	return nil
}

// hasKind reports whether an earlier key is, like key, an address or no address.
func (k *keyIndex) hasKind(key string) bool {
	if isAddressKey(key) {
		return k.formats[addressFormat]
	}
	return len(k.formats) > 1 || !k.formats[addressFormat]
}

// findOriginal returns an earlier key with the value of key. If key has a new format, as after a conversion
// to a date or to scientific notation, that may be any key that the list lacks. Otherwise the result is empty.
func (k *keyIndex) findOriginal(key string) string {
	if isAddressKey(key) {
		return ""
	}
	original := k.byNumber[padding.ReplaceAllString(key, "")]
	if original == "" && !k.formats[getKeyFormat(key)] {
		return k.absentKey
	}
	return original
}
