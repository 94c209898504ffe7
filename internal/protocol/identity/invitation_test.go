package identity_test

import (
	"errors"
	"net/url"
	"reflect"
	"strings"
	"testing"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
)

func TestParseInvitationAsPasted(t *testing.T) {
	expected := identitytest.NewAuthority(t).Invite(120_000, []string{"pollen.example.org:7400", "[::1]:7400"})
	text := expected.Encode()
	for _, pasted := range []string{
		text,
		"\uFEFF  " + text + "\r\n\r\n",
		strings.ToUpper(text),
		"“" + text + "”.",
		"> " + text[:70] + "\r\n> " + text[70:140] + "\u00AD\u200B" + text[140:],
		"Your invitation: " + text,
		text + "\nEnjoy the films!",
		text + " a", text + " ab", text + " abc", text + " abcd", text + " abcde", text + " abcdef", text + " abcdefg",
		"Install Pollen\n1. Paste the word that starts with pollen1:\n" + text + "\n2. Grüße, 映画祭 2027",
		text + "\n\nYou wrote:\n> " + text[:70] + "\n> " + text[70:],
		"Subject: " + text[:60] + "…\n\n" + text + "\nPollen 1.0",
	} {
		if actual, err := identity.ParseInvitation(pasted); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: actual %+v, %v, expected %+v", pasted, actual, err, expected)
		}
	}
}

func TestParseInvitationFromALinkAsMailProgramsChangeIt(t *testing.T) {
	expected := identitytest.NewAuthority(t).Invite(120_000, []string{"pollen.example.org:7400"})
	link := "https://example.org/pollen/1.0.0/#" + expected.Encode()
	head, tail := link[:76], link[76:]
	wrapInRedirect := func(target string) string {
		return "https://links.example.net/?url=" + url.QueryEscape(target) + "&data=05%7C02%7C&reserved=0"
	}
	for _, changed := range []string{
		link, "pollen:" + expected.Encode(), "pollen://" + expected.Encode() + "/",
		"<" + link + ">.", "[Join](" + link + ")", "Join<" + link + "> " + link,
		link + "?utm_source=newsletter&utm_medium=email",
		head + "=\r\n" + tail, head + " \r\n> " + tail,
		head + "%20" + tail, head + "%0D%0A" + tail, head + "%e2%80%8b" + tail, head + "%C2%AD" + tail,
		strings.Replace(link, "#", "%23", 1),
		wrapInRedirect(link), wrapInRedirect(wrapInRedirect(head + "%20" + tail)),
		"https://links.example.net/v3/__" + strings.Replace(link, "#", "*", 1) + "__;Iw!!abc$",
	} {
		if actual, err := identity.ParseInvitation(changed); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: actual %+v, %v, expected %+v", changed, actual, err, expected)
		}
	}
}

func TestParseInvitationNamesTheCause(t *testing.T) {
	invitation := identitytest.NewAuthority(t).Invite(1, []string{"127.0.0.1:7400"})
	text := invitation.Encode()
	invitation.Member = 2
	for _, test := range []struct{ text, expected string }{
		{"", `starts with "pollen1"`},
		{text[7:], `starts with "pollen1"`},
		{text[:len(text)-8], "incomplete or mistyped"},
		{text[:20] + "aaaaaaaa" + text[28:], "incomplete or mistyped"},
		{text[:len(text)-8] + "\nEnjoy the films!", "incomplete or mistyped"},
		{text + "\nor\n" + identitytest.NewAuthority(t).Invite(3, nil).Encode(), "holds 2 invitations"},
		{strings.Repeat(text, 1000), "longer than"},
		{invitation.Encode(), "invalid signature"},
	} {
		_, err := identity.ParseInvitation(test.text)
		if !errors.Is(err, identity.ErrInvalidInvitation) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%.40q: actual %v, expected %q", test.text, err, test.expected)
		}
	}
}

func FuzzParseInvitation(f *testing.F) {
	f.Add(identitytest.NewAuthority(f).Invite(1, []string{"127.0.0.1:7400"}).Encode())
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := identity.ParseInvitation(text)
		if err != nil {
			return
		}
		if actual, err := identity.ParseInvitation(expected.Encode()); !reflect.DeepEqual(actual, expected) {
			t.Errorf("round trip: actual %+v, %v, expected %+v", actual, err, expected)
		}
	})
}
