package roster

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/protocol/identity"
)

const validList = "Name,Email\n\"Öne, Member\",a@example.org\nMember Two,b@example.org\n"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func assertErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("actual error %v, expected it to contain %s", err, expected)
	}
}

func newAuthority(t *testing.T) *identity.Authority {
	authority, err := identity.NewAuthority(rand.Reader)
	requireNoError(t, err)
	return authority
}

func loadList(t testing.TB, text, keyColumn string) (*MemberList, error) {
	path := filepath.Join(t.TempDir(), "members.csv")
	requireNoError(t, os.WriteFile(path, []byte(text), 0o644))
	return LoadMemberList(path, keyColumn)
}

func TestLoadMemberListAsSpreadsheetsSave(t *testing.T) {
	for _, text := range []string{
		validList,
		"\na@example.org\n\nb@example.org",
		"\"One, Member\" <a@example.org>;\nTwo, Member <b@example.org>\n",
		"Email\nMember One <a@example.org>\n\u200b\n\u200bb@example.org\n",
		"\uFEFF" + strings.ReplaceAll(validList, "\n", "\r\n"),
		strings.ReplaceAll(validList, "\n", "\r"),
		"sep=;\n" + strings.ReplaceAll(validList, ",", ";"),
		strings.ReplaceAll(validList, ",", "\t"),
		"Members of \"Film Week\",\nEmail\n,\n" + strings.ReplaceAll(validList, "\n", ",,\n,,\n\n"),
		" E-MAIL ADDRESS \n a@example.org\u00a0\nb@example.org",
		"Name\tPhone\tE-Mail\nOne\t\ta@example.org\n\t\tb@example.org\n",
		"email,contact by\na@example.org,email\nb@example.org,mail\n",
	} {
		list, err := loadList(t, text, "")
		if err != nil || !slices.Equal(list.Labels(), []string{"a@example.org", "b@example.org"}) {
			t.Errorf("%q: actual %+v, %v, expected both members", text, list, err)
		}
	}
}

func TestLoadMemberListNamesEveryBadRow(t *testing.T) {
	_, err := loadList(t, validList+"Three,A@EXAMPLE.org\n\nFour,\nFive,five at example.org\nSix,Member,f@example.org\n\"Seven,g@example.org\n", "")
	for _, expected := range []string{
		`members.csv:4: "A@EXAMPLE.org" duplicates line 2`,
		`members.csv:6: column "Email" is empty`,
		`members.csv:7: "five at example.org" is not an email address`,
		"members.csv:8: the row has 3 cells",
		"members.csv:9: extraneous or missing",
	} {
		assertErrorContains(t, err, expected)
	}
}

func TestLoadMemberListRejectsUnusableFile(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string]string{
		"":                                       "--key-column",
		"One,a@example.org\nTwo,b@example.org\n": "--key-column",
		"Email,Mail\na@example.org,b@example.org":                                "could both identify",
		strings.Repeat("\n", maxLineCount+1):                                     "limit of 2000000 lines",
		strings.Repeat("a\n", maxLineCount+1):                                    "limit of 2000000 lines",
		strings.Repeat(strings.Repeat(";", 1000)+"\n", maxSeparatorCount/1000+1): "cells",
		"email\n":                                "no rows",
		"name,email\nRen\xe9,a@example.org":      "members.csv:2: not UTF-8",
		strings.Repeat(",", 2*maxLineSize):       "exceeds the limit",
		"email\n" + strings.Repeat("bad\n", 500): "400 more bad rows",
	} {
		_, err := loadList(t, text, "")
		assertErrorContains(t, err, expected)
	}
}

func TestLoadMemberListByKeyColumn(t *testing.T) {
	list, err := loadList(t, "Card No;Email\n007;a@example.org\n008;a@example.org\n", "card no")
	if err != nil || !slices.Equal(list.Labels(), []string{"007", "008"}) {
		t.Errorf("actual %+v, %v, expected labels 007 and 008", list, err)
	}
}

func FuzzLoadMemberList(f *testing.F) {
	f.Add(validList)
	f.Fuzz(func(t *testing.T, text string) {
		list, err := loadList(t, text, "")
		if err != nil {
			return
		}
		labels := list.Labels()
		for index, label := range labels {
			if !strings.Contains(label, "@") || slices.Contains(labels[:index], label) {
				t.Errorf("accepted label %q in %q", label, labels)
			}
		}
	})
}

func TestSpellingsOfAnAddressAreDuplicates(t *testing.T) {
	const address = "o'a-b@bücher.example"
	for _, spelling := range []string{
		"\u200b" + address, "\u202a" + address + "\u202c", "o'a\u00ad-b\ufe0f@\u2060bücher\u3164.example",
		"O’A\u2011B＠BU\u0308CHER.example", "o'a-b@XN--bcher-kva.example.", "MAILTO:" + address, "“" + address + "”",
		`"B, A" <` + address + ">;", address + "<mailto:" + address + ">",
	} {
		_, err := loadList(t, address+"\n"+spelling, "")
		assertErrorContains(t, err, fmt.Sprintf("%q duplicates line 1", spelling))
	}
	_, err := loadList(t, "ab@example.org\na.b@example.org\nab+c@example.org\näb@example.org", "")
	requireNoError(t, err)
	_, err = loadList(t, "a@example.org\nb@example.org, C <c@example.org>", "")
	assertErrorContains(t, err, "not an email address")
}

func TestShortRowsCountTowardsTheCellLimit(t *testing.T) {
	text := []byte("email" + strings.Repeat(",c", 30_000) + "\n")
	for index := range 1000 {
		text = fmt.Appendf(text, "m%d@example.org\n", index)
	}
	_, err := loadList(t, string(text), "")
	assertErrorContains(t, err, "limit of 20000000 cells")
}

func TestEscapedCellCanBeUnescaped(t *testing.T) {
	for _, cell := range []string{"x;=A1;", "x,+A1,", "x\t@A1", "x|-A1", "x\n=A1", `x;"=A1";`, "=A1;=A1"} {
		if actual := unescapeCell(EscapeCell(cell)); actual != cell {
			t.Errorf("actual unescaped cell %q, expected %q", actual, cell)
		}
	}
}

func FuzzQuickNormalization(f *testing.F) {
	for _, label := range []string{"a+b@example.org", "a@example.org.", "a@xn--bcher-kva.example", "-a@b", "a@b@c", "a@b..c", "@"} {
		f.Add(label)
	}
	f.Fuzz(func(t *testing.T, label string) {
		if expected := NormalizeLabel(" " + label); isNormalized(label) && label != expected {
			t.Errorf("actual %q, expected %q", label, expected)
		}
	})
}
