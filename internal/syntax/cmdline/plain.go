package cmdline

import (
	"slices"
	"strings"
)

// ScriptMayTakeValues reports whether a command has a shell's script with anything in braces.
func ScriptMayTakeValues(words []string) bool {
	at := scriptIndex(words)
	return at >= 0 && strings.Contains(words[at], "{")
}

// FillsAsPasted reports whether Fill gives what pasting each value in place of its name would. None may be a list.
func FillsAsPasted(words []string, known []Value) bool {
	filled, err := Fill(words, known)
	return err == nil && slices.EqualFunc(filled, words, func(got, word string) bool { return got == replace(word, false, known, asText) })
}
