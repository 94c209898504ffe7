package library

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

var (
	// overridePattern matches a block of style overrides or a comment, and the text after it.
	overridePattern = regexp.MustCompile(`(?:\{([^}]*)\})?([^{]*(?:\{[^}]*$)?)`)
	// switchPattern matches the overrides that begin or end a drawing, italics, bold or underlining.
	switchPattern      = regexp.MustCompile(`\\([pibu])(\d+)`)
	subStationReplacer = strings.NewReplacer(`\N`, "\n", `\n`, " ", `\h`, "\u00a0")
)

// parseSubStation reads the dialogue of SubStation Alpha, and ignores its styles. The error names the first line that it has left out.
func parseSubStation(lines []string) (cues []cue, firstErr error) {
	format := []string{"layer", "start", "end", "style", "name", "marginl", "marginr", "marginv", "effect", "text"}
	for index, line := range lines {
		key, value, _ := strings.Cut(line, ":")
		switch strings.ToLower(strings.TrimSpace(key)) {
		case "format":
			names := strings.Split(strings.ToLower(strings.Join(strings.Fields(value), "")), ",")
			if slices.Contains(names, "start") && slices.Contains(names, "end") && names[len(names)-1] == "text" { // The styles have a format too.
				format = names
			}
		case "dialogue":
			fields := strings.SplitN(value, ",", len(format))
			if len(fields) < len(format) {
				continue
			}
			parsed, err := parseTimes(fields[slices.Index(format, "start")], fields[slices.Index(format, "end")], index)
			if firstErr = cmp.Or(firstErr, err); err == nil {
				parsed.text = convertDialogue(fields[len(fields)-1])
				cues = append(cues, parsed)
			}
		}
	}
	return cues, firstErr
}

// convertDialogue returns the text of a cue, without the commands of drawings.
func convertDialogue(dialogue string) string {
	var converted strings.Builder
	isOn := map[string]bool{}
	setSwitch := func(name string, value bool) {
		if name != "p" && value != isOn[name] {
			converted.WriteString(map[bool]string{true: "<", false: "</"}[value] + name + ">")
		}
		isOn[name] = value
	}
	for _, part := range overridePattern.FindAllStringSubmatch(dialogue, -1) {
		for _, override := range switchPattern.FindAllStringSubmatch(part[1], -1) {
			setSwitch(override[1], override[2] != "0")
		}
		if !isOn["p"] {
			converted.WriteString(textEscaper.Replace(subStationReplacer.Replace(part[2])))
		}
	}
	for _, name := range []string{"i", "b", "u"} {
		setSwitch(name, false)
	}
	return converted.String()
}
