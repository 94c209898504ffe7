package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestParseRefusesInputThatWouldTakeTooLong(t *testing.T) {
	repeatLine := func(format string) (text string) {
		for index := range 3000 {
			text += fmt.Sprintf(format, index)
		}
		return text
	}
	pattern := strings.Repeat("{"+strings.Repeat("*,", 119)+"*}", 4)
	for text, expected := range map[string]string{
		repeatLine("[packs.p%d]\n"):                          "limit of 2000 keys",
		repeatLine("k%d = 1\n"):                              "limit of 2000 keys",
		"packs = {" + repeatLine("p%d = {},") + "last = {}}": "limit of 2000 keys",
		`exclude = ["` + pattern + `"]`:                      "over 1024 alternatives",
		`order = ["` + pattern + `"]`:                        "over 1024 alternatives",
		`packs.one.order = ["{a,` + pattern[241:] + `}"]`:    "over 1024 alternatives",
	} {
		if _, err := Parse("pollen.toml", []byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q: actual error %.200v, expected %q", text, err, expected)
		}
	}
}
