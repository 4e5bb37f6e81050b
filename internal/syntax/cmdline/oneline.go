package cmdline

import (
	"fmt"
	"strings"
	"unicode"
)

// OneLine is Join with no control characters, for a terminal. bash and zsh read it as the same words.
func OneLine(words []string) string {
	var line strings.Builder
	for _, r := range Join(words) { // which has put any such character between single quotes
		switch {
		case r == '\n':
			line.WriteString(`'$'\n''`)
		case unicode.IsControl(r):
			for _, b := range []byte(string(r)) {
				fmt.Fprintf(&line, `'$'\x%02x''`, b)
			}
		default:
			line.WriteRune(r)
		}
	}
	return line.String()
}
