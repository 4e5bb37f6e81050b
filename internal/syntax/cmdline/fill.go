package cmdline

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// A Value is a placeholder and what it stands for.
type Value struct {
	Name   string // with its braces
	Items  []string
	List   bool // {inputs} and {parts}, which have any number of items
	Paired bool // it has an item for each input, so a word takes it side by side with other such lists
	File   bool // the items are names that somebody else may have chosen
}

// Text is a placeholder that stands for one text.
func Text(name, value string) Value { return Value{Name: name, Items: []string{value}} }

// Uses reports whether a command has the placeholder.
func Uses(words []string, name string) bool {
	for i, word := range words {
		if strings.Contains(word, name) && (i != scriptIndex(words) || strings.Count(word, name) > strings.Count(word, "$"+name)) {
			return true
		}
	}
	return false
}

// Rename changes the name of one of a command's placeholders.
func Rename(words []string, from, to string) []string {
	script, renamed := scriptIndex(words), make([]string, len(words))
	for i, word := range words {
		renamed[i] = replace(word, i == script, []Value{{Name: from}}, func(Value) string { return to })
	}
	return renamed
}

// Fill replaces a command's placeholders in one pass, so that a value is never searched for more.
// A word with a list is repeated for each item, unless it has spaces or is a shell's script: then it gets them all.
// In a script a value stays text. It fails if one lands where a shell has no way to take it as text.
func Fill(words []string, known []Value) ([]string, error) {
	script := scriptIndex(words)
	var args []string
	filledScript, room := -1, maxCommand
	for i, word := range words {
		if room -= size(word, i == script, known); room < 0 {
			return nil, ErrTooLong
		}
		list := slices.IndexFunc(known, func(v Value) bool { return v.List && strings.Contains(word, v.Name) })
		// A label that is the whole script can only be meant as one.
		isCode := slices.ContainsFunc(known, func(v Value) bool { return v.Name == word && !v.File })
		switch {
		case i == script && !isCode:
			filled, err := fillScript(word, shellOf(words[:i]), known)
			if err != nil {
				return nil, err
			}
			filledScript, args = len(args), append(args, filled)
		case list < 0 || strings.ContainsAny(word, " \t\n"):
			args = append(args, replace(word, false, known, asText))
		default:
			for n, item := range known[list].Items {
				args = append(args, replace(word, false, known, func(v Value) string {
					if v.Name == known[list].Name || v.Paired && known[list].Paired {
						return v.Items[n]
					}
					return asText(v)
				}))
				if room -= len(args[len(args)-1]) - len(item); room < 0 {
					return nil, ErrTooLong
				}
			}
		}
	}
	if filledScript >= 0 && len(args[filledScript]) > maxWord {
		args = spread(args, filledScript)
	}
	return args, nil
}

// maxCommand is well past the most that Linux lets a program be given.
const maxCommand = 16 << 20

// ErrTooLong says that no machine could run a command.
var ErrTooLong = fmt.Errorf("with its placeholders filled, the command is longer than %d MiB", maxCommand>>20)

// Size returns about how long Replace would make a text. It stops counting past what a command may be.
func Size(text string, known []Value) int { return size(text, false, known) }

func size(word string, script bool, known []Value) int {
	size := 0
	rest := replace(word, script, known, func(v Value) string {
		for i := 0; i < len(v.Items) && size <= maxCommand; i++ {
			size += len(v.Items[i])
		}
		return ""
	})
	return size + len(rest)
}

func asText(v Value) string {
	if v.List {
		return Join(v.Items)
	}
	return v.Items[0]
}

// Replace fills the placeholders of a text that is no command, writing each value with escape.
func Replace(text string, known []Value, escape func(string) string) string {
	return replace(text, false, known, func(v Value) string { return escape(asText(v)) })
}

// replace calls with for each placeholder in order. In a script, ${name} is the shell's own.
func replace(word string, script bool, known []Value, with func(Value) string) string {
	var out strings.Builder
	for at := 0; at < len(word); {
		i := -1
		if word[at] == '{' && (!script || at == 0 || word[at-1] != '$') {
			i = slices.IndexFunc(known, func(v Value) bool { return strings.HasPrefix(word[at:], v.Name) })
		}
		if i < 0 {
			out.WriteByte(word[at])
			at++
			continue
		}
		out.WriteString(with(known[i]))
		at += len(known[i].Name)
	}
	return out.String()
}

// maxWord is a little under Linux's limit on one argument, which is far below that on all of them.
const maxWord = 128<<10 - 16

// spread passes the script args[at] in several arguments, which the shell joins and drops before it runs them.
func spread(args []string, at int) []string {
	var chunks []string
	var joined strings.Builder
	for chunk := range slices.Chunk([]byte(args[at]), maxWord) {
		chunks = append(chunks, string(chunk))
		fmt.Fprintf(&joined, "${%d}", len(chunks))
	}
	name, rest := []string{shellOf(args[:at])}, args[at+1:]
	if len(rest) > 0 {
		name, rest = rest[:1], rest[1:]
	}
	return slices.Concat(args[:at], []string{fmt.Sprintf(`eval "shift %d; %s"`, len(chunks), &joined)}, name, chunks, rest)
}

func isShell(word string) bool {
	return slices.Contains([]string{"sh", "bash", "dash", "ash", "ksh", "mksh", "zsh", "csh", "tcsh", "fish"}, path.Base(word))
}

// shellOf names the last shell among the words.
func shellOf(words []string) string {
	for _, word := range slices.Backward(words) {
		if isShell(word) {
			return path.Base(word)
		}
	}
	return ""
}

// scriptIndex returns which word is the script of a shell's -c, or -1.
func scriptIndex(words []string) int {
	for i, word := range words {
		if !isShell(word) {
			continue
		}
		if operand, inline := shellOptions(words, i+1); inline && operand < len(words) {
			return operand
		}
	}
	return -1
}

// shellOptions skips the options that start at words[at], and reports whether -c is among them.
func shellOptions(words []string, at int) (operand int, inline bool) {
	for ; at < len(words); at++ {
		switch option := words[at]; {
		case option == "--" || option == "-":
			return at + 1, inline
		case option == "--rcfile" || option == "--init-file":
			at++
		case strings.HasPrefix(option, "--"):
		case strings.HasPrefix(option, "-") || strings.HasPrefix(option, "+"):
			inline = inline || strings.Contains(option, "c")
			at += strings.Count(option, "o") + strings.Count(option, "O") // each names a setting
		default:
			return at, inline
		}
	}
	return at, inline
}
