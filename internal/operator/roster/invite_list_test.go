package roster_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"pollen/internal/protocol/identity"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
)

func TestInviteListTwice(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	first := operatortest.InviteText(t, directory, operatortest.ValidList, roster.InviteResult{NewCount: 2})
	if invitation, err := identity.ParseInvitation(first[1][3]); err != nil || invitation.Member != 2 || first[1][2] != "2" {
		t.Errorf("actual row %q, %v, expected the invitation of member 2", first[1], err)
	}
	_, err := roster.Revoke(directory, "a@example.org")
	operatortest.RequireNoError(t, err)
	second := operatortest.InviteText(t, directory, operatortest.ValidList+"=1+1,c@example.org\n", roster.InviteResult{NewCount: 1, ExistingCount: 1, RevokedCount: 1})
	if len(second) != 2 || !slices.Equal(second[0], first[1]) || !slices.Equal(second[1][:3], []string{"'=1+1", "c@example.org", "3"}) {
		t.Errorf("actual %q, expected member 2 unchanged and member 3 with an escaped name", second)
	}
}

func TestInviteListAcceptsItsOwnOutput(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	first := operatortest.InviteText(t, directory, "Name,Email\nOne,+a@example.org\n", roster.InviteResult{NewCount: 1})[0]
	extended := "Name,Email,pollen_member,pollen_invitation,Note\n" + strings.Join(first, ",") + ",paid\nTwo,b@example.org\n"
	second := operatortest.InviteText(t, directory, extended, roster.InviteResult{NewCount: 1, ExistingCount: 1})
	if expected := slices.Insert(first, 2, "paid"); !slices.Equal(second[0], expected) {
		t.Errorf("actual %q, expected %q", second[0], expected)
	}
}

func BenchmarkInviteList(b *testing.B) {
	text := []byte("name,email\n")
	for index := range 120_000 {
		text = fmt.Appendf(text, "Member %d,member%d@example.org\n", index, index)
	}
	for b.Loop() {
		list, err := operatortest.LoadList(b, string(text), "")
		operatortest.RequireNoError(b, err)
		_, err = roster.InviteList(operatortest.InitDirectory(b), list, false, io.Discard)
		operatortest.RequireNoError(b, err)
	}
}

func TestLoadMemberListRefusesMembersAboveTheHeader(t *testing.T) {
	for _, test := range []struct{ text, keyColumn string }{
		{"a@example.org\nEmail\nt@example.org\n", ""},
		{"a@example\nEmail\nt@example.org\n", ""},
		{"One, Ann <a@example.org>\nEmail\nt@example.org\n", ""},
		{"Ann;a@example.org\nName;Email\nTom;t@example.org\n", ""},
		{"007\nCard\nX8\n", "card"},
		{"A-7\nCard,Name\nX-8,Tom\n", "card"},
		{"Ann Lee,jury\nName,Role\nTom Lee,press\n", "name"},
	} {
		_, err := operatortest.LoadList(t, test.text, test.keyColumn)
		operatortest.AssertErrorContains(t, err, "members.csv:1: the row is above the header")
	}
	for text, keyColumn := range map[string]string{
		"Exported by office@example.org\nEmail\nt@example.org\n": "",
		"Members 2027\nCard,Name\n007,Tom\n":                     "card",
	} {
		_, err := operatortest.LoadList(t, text, keyColumn)
		operatortest.RequireNoError(t, err)
	}
}

func TestInviteListRefusesAnotherKeyColumn(t *testing.T) {
	const text = "Card,Login,Email,Work address\n007,ann,a@example.org,a@example.com\n008,bob,b@example.org,b@example.com\n"
	for _, test := range []struct{ firstColumn, secondColumn, secondText string }{
		{"email", "card", text}, {"card", "email", text}, {"card", "login", text}, {"email", "work address", text},
		{"email", "card", "Card\n007\n008\n"},
	} {
		directory := operatortest.InitDirectory(t)
		inviteBy := func(text, keyColumn string, isConfirmed bool) error {
			list, err := operatortest.LoadList(t, text, keyColumn)
			operatortest.RequireNoError(t, err)
			_, err = roster.InviteList(directory, list, isConfirmed, io.Discard)
			return err
		}
		operatortest.RequireNoError(t, inviteBy(text, test.firstColumn, false))
		if err := inviteBy(test.secondText, test.secondColumn, false); !errors.Is(err, roster.ErrOtherKeyColumn) || directory.Catalog().MemberCount != 2 {
			t.Errorf("%+v: actual %v with %d members, expected a refusal", test, err, directory.Catalog().MemberCount)
		}
		operatortest.RequireNoError(t, inviteBy(test.secondText, test.secondColumn, true))
	}
}

func TestInviteListAcceptsAReferenceToAnotherRow(t *testing.T) {
	const text = "Email,Referred by\na@example.org\nb@example.org\nc@example.org,a@example.org\n"
	operatortest.InviteText(t, operatortest.InitWithTwoMembers(t), text, roster.InviteResult{NewCount: 1, ExistingCount: 2})
}

func TestStrayQuotationMarksHideNoRow(t *testing.T) {
	for _, text := range []string{
		"name,email\n\"Al,a@example.org\nBo,b@example.org\nCy\",c@example.org\n",
		"email,name\na@example.org,\"Al\nb@example.org,Bo\"\n",
	} {
		_, err := operatortest.LoadList(t, text, "")
		operatortest.AssertErrorContains(t, err, "members.csv:2: a quoted cell contains other rows")
	}
	_, err := operatortest.LoadList(t, "email,note\na@example.org,\"Call first, or write to\nb@example.org\"\n", "")
	operatortest.RequireNoError(t, err)
}

func TestUnnamedFirstColumnIsNoPartOfTheAddress(t *testing.T) {
	for _, separator := range listSeparators {
		list, err := operatortest.LoadList(t, strings.ReplaceAll(",Email\n0,a@example.org\n", ",", string(separator)), "")
		if err != nil || !slices.Equal(list.Labels(), []string{"a@example.org"}) {
			t.Errorf("separator %q: actual %+v, %v, expected the address alone", separator, list, err)
		}
	}
}
