package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// MaxTOMLSize limits a configuration or scenario file, in bytes.
const MaxTOMLSize = 1 << 20

// maxTOMLKeyCount limits the keys of a file, since the decoder's time is quadratic in it.
const maxTOMLKeyCount = 2000

// checkKeyCount counts each part of a dotted key. It leaves a syntax error to the decoder.
func checkKeyCount(name string, text []byte) error {
	var parser unstable.Parser
	keyCount := 0
	for parser.Reset(text); parser.NextExpression(); {
		if keyCount += countKeys(parser.Expression()); keyCount > maxTOMLKeyCount {
			return fmt.Errorf("%s exceeds the limit of %d keys", name, maxTOMLKeyCount)
		}
	}
	return nil
}

func countKeys(node *unstable.Node) (keyCount int) {
	if node.Kind == unstable.Key {
		return 1
	}
	for children := node.Children(); children.Next(); {
		keyCount += countKeys(children.Node())
	}
	return keyCount
}

// decodeTOML decodes text over the defaults in target. An unknown key is an
// error, and every error starts with "name:line:".
func decodeTOML(name string, text []byte, target any) error {
	if err := checkKeyCount(name, text); err != nil {
		return err
	}
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().EnableUnmarshalerInterface().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var problems []error
		for _, problem := range unknown.Errors {
			line, _ := problem.Position()
			problems = append(problems, fmt.Errorf("%s:%d: unknown key %q; check its spelling and section, or remove it", name, line, strings.Join(problem.Key(), ".")))
		}
		return errors.Join(problems...)
	}
	if problem, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := problem.Position()
		return fmt.Errorf("%s:%d: %s", name, line, describeDecodeError(problem, text))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// describeDecodeError replaces two messages of the decoder with a remedy: those
// that name Go types, and those that show only the first byte of a character.
func describeDecodeError(problem *toml.DecodeError, text []byte) string {
	message := strings.TrimPrefix(problem.Error(), "toml: ")
	if character := findCharacter(problem, text); character >= utf8.RuneSelf && character != utf8.RuneError {
		return fmt.Sprintf("unexpected character %#U; retype it, because spaces and quotation marks must be ASCII", character)
	}
	if !strings.HasPrefix(message, "cannot decode TOML") {
		return message
	}
	switch goType := message[strings.LastIndexByte(message, ' ')+1:]; {
	case strings.HasPrefix(goType, "[]"):
		return "expected a list in square brackets"
	case strings.HasPrefix(goType, "float"):
		return "expected a number without quotation marks"
	case strings.HasPrefix(goType, "int"), strings.HasPrefix(goType, "uint"):
		return "expected a whole number without quotation marks"
	case goType == "bool":
		return "expected true or false without quotation marks"
	case goType == "string":
		return "expected text in quotation marks"
	}
	return message
}

// findCharacter returns the character of text at which problem starts.
func findCharacter(problem *toml.DecodeError, text []byte) rune {
	lineNumber, column := problem.Position()
	lines := bytes.SplitN(text, []byte("\n"), max(1, lineNumber))
	remainder := lines[len(lines)-1]
	character, _ := utf8.DecodeRune(remainder[min(max(0, column-1), len(remainder)):])
	return character
}
