package cli

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"example.org/tess/internal/syntax/cmdline"
)

// positiveOptions take 0 to mean that they were not given, so nobody may give it.
func positiveOptions() []string {
	return []string{"count", "files-per-job", "size-per-job", "max-jobs", "slices", "entries-per-step", "cores", "gpus", "save-every"}
}

var zero = regexp.MustCompile(`^\s*[-+]?(0[xob])?[0_.]+\s*[a-zA-Z]*\s*$`)

// checkTaskYAML refuses a task file that decodes, but not to what its author will have meant.
func checkTaskYAML(text []byte) error {
	var file struct {
		Jobs []map[string]yaml.Node `yaml:"jobs"`
	}
	if err := yaml.Unmarshal(text, &file); err != nil {
		return err
	}
	var top map[string]yaml.Node // with the jobs as they were written
	if err := yaml.Unmarshal(text, &top); err != nil {
		return err
	}
	lines := strings.Split(string(text), "\n")
	for _, options := range append(file.Jobs, top) {
		for _, name := range positiveOptions() {
			if node, given := options[name]; given && zero.MatchString(cmp.Or(node.Alias, &node).Value) {
				return fmt.Errorf("line %d: %s must be more than 0", node.Line, name)
			}
		}
		if node, given := options["count"]; given && node.Tag == "!!null" {
			return fmt.Errorf("line %d: count has no value", node.Line)
		}
		if err := checkFilled(options); err != nil {
			return err
		}
		for _, name := range []string{"env", "labels", "each"} {
			if node, given := options[name]; given {
				if err := checkSettings(name, cmp.Or(node.Alias, &node), lines); err != nil {
					return err
				}
			}
		}
		for _, name := range []string{"command", "merge", "args"} {
			if node, given := options[name]; given {
				if err := cmp.Or(checkFolds(&node, lines), checkCommas(&node)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// checkFilled refuses a key that came out blank, as from a template. As with flags, that goes for every key but those named here.
func checkFilled(options map[string]yaml.Node) error {
	mayBeBlank := []string{"name", "args", "labels"}
	mayHaveBlankWords := []string{"command", "merge"}
	sources := []string{"dataset", "jobs", "input-task"} // of which even an empty list would become one job over nothing
	isBlank := func(node *yaml.Node) bool {
		node = cmp.Or(node.Alias, node)
		return node.Kind == yaml.ScalarNode && strings.TrimSpace(node.Value) == "" || node.Tag == "!!null"
	}
	for _, name := range slices.Sorted(maps.Keys(options)) {
		given := options[name]
		node := cmp.Or(given.Alias, &given)
		blank := isBlank(node)
		if node.Kind == yaml.SequenceNode && !slices.Contains(mayHaveBlankWords, name) {
			blank = slices.ContainsFunc(node.Content, isBlank) || len(node.Content) == 0 && slices.Contains(sources, name)
		}
		if blank && !slices.Contains(mayBeBlank, name) {
			return fmt.Errorf("line %d: %s is empty: give a value, or leave it out", given.Line, name)
		}
	}
	return nil
}

var (
	furtherSetting = regexp.MustCompile(`(?s)=.*[\s,;][A-Za-z_][\w.]*\s*=([^=]|$)`)
	leadingSetting = regexp.MustCompile(`^[A-Za-z_][\w.]*=([^=]|$)`)
	spacedName     = regexp.MustCompile(`^[^=]*\s[^=]*=`)
)

// checkSettings refuses several NAME=VALUE that YAML has made one text of, and a name with a space.
func checkSettings(key string, node *yaml.Node, lines []string) error {
	for _, item := range append([]*yaml.Node{node}, node.Content...) {
		text := item.Value
		if item != node { // in a list, a comma is part of its value
			text = strings.NewReplacer(",", "", ";", "").Replace(text)
		}
		switch {
		case node.Kind == yaml.MappingNode && !foldsSetting(item, lines):
		case node.Kind == yaml.MappingNode, item.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) == 0 && furtherSetting.MatchString(text):
			return fmt.Errorf("line %d: %s could be one value or several: write each on its own line as NAME: VALUE, or put one in quotes", item.Line, key)
		case spacedName.MatchString(text):
			return fmt.Errorf("line %d: a name under %s has a space: write NAME: VALUE", item.Line, key)
		}
	}
	return nil
}

// foldsSetting tells an unquoted value that goes on over a line which starts with NAME=.
func foldsSetting(value *yaml.Node, lines []string) bool {
	rest := value.Value
	for n := value.Line - 1; value.Kind == yaml.ScalarNode && value.Style == 0 && n < len(lines); n++ {
		var goesOn bool
		if rest, goesOn = strings.CutPrefix(rest, lineText(value, lines[n], n == value.Line-1)); !goesOn || rest == "" {
			break
		}
		if rest = strings.TrimSpace(rest); leadingSetting.MatchString(rest) {
			return true
		}
	}
	return false
}

// checkCommas refuses a list such as [fit, --weights=a,b], whose spacing shows that a comma was meant as part of a word.
func checkCommas(list *yaml.Node) error {
	var joined *yaml.Node
	spaced := false
	for i := 1; i < len(list.Content) && list.Style&yaml.FlowStyle != 0; i++ {
		word, next := list.Content[i-1], list.Content[i]
		if word.Style != 0 || word.Kind != yaml.ScalarNode {
			continue
		}
		if next.Line != word.Line || next.Column > word.Column+utf8.RuneCountInString(word.Value)+1 {
			spaced = true
		} else if next.Style == 0 {
			joined = cmp.Or(joined, word)
		}
	}
	if joined != nil && (spaced || strings.Contains(joined.Value, "=")) {
		return fmt.Errorf("line %d: in brackets the comma after %s ends that word: quote a word that has commas, or else put a space after this one", joined.Line, joined.Value)
	}
	return nil
}

// A flag before or after a word such as #mu shows that it may be a value, and no comment.
var lastIsFlag = regexp.MustCompile(`(^|\s)-\S*$`)

var commentStart = regexp.MustCompile(`(^|\s)#`)

// checkFolds refuses a command in which YAML has made a space of a line's end that means something to a shell:
// one after a backslash, or one that ends a comment. It also refuses a value that YAML has taken for a comment.
func checkFolds(node *yaml.Node, lines []string) error {
	node = cmp.Or(node.Alias, node)
	for _, word := range node.Content {
		if err := checkFolds(word, lines); err != nil {
			return err
		}
	}
	if node.Kind != yaml.ScalarNode || node.Style&yaml.LiteralStyle != 0 {
		return nil
	}
	if rest := strings.TrimLeft(node.LineComment, "#"); node.Style == 0 && rest != "" && rest[0] != ' ' && rest[0] != '\t' &&
		(lastIsFlag.MatchString(node.Value) || strings.Contains(rest, " -")) {
		return fmt.Errorf("line %d: YAML takes %s for a comment: put the whole value in quotes, or a space after the #", node.Line, node.LineComment)
	}
	const advice = "YAML joins these lines into one: take it out, or write the command under a | instead"
	// Each line's text is sought in the value, until one is not there or ends it.
	for n, at := firstLine(node), 0; n < len(lines); n++ {
		line := lineText(node, lines[n], n == node.Line-1)
		if line == "" {
			continue
		}
		at = len(node.Value) - len(strings.TrimLeft(node.Value[at:], " \t\n"))
		if !strings.HasPrefix(node.Value[at:], line) {
			break
		}
		start := at
		at += len(line)
		if !strings.HasPrefix(node.Value[at:], " ") || strings.TrimSpace(node.Value[at:]) == "" {
			continue
		}
		if (len(line)-len(strings.TrimRight(line, `\`)))%2 == 1 {
			return fmt.Errorf(`line %d ends in \, which would put a space into an argument, since %s`, n+1, advice)
		}
		if slices.ContainsFunc(commentStart.FindAllStringIndex(line, -1), func(m []int) bool { return isComment(node.Value, start+m[1]-1, m[1] == 1) }) {
			return fmt.Errorf("line %d has a comment, which would hide the lines after it, since %s", n+1, advice)
		}
	}
	return nil
}

// firstLine is the index of the line on which a scalar's text starts.
func firstLine(node *yaml.Node) int {
	if node.Style&yaml.FoldedStyle != 0 {
		return node.Line
	}
	return node.Line - 1
}

var scalarLead = regexp.MustCompile(`^([&!]\S*\s*)*['"]?`)

// lineText is what one line of the file adds to a scalar.
func lineText(node *yaml.Node, line string, first bool) string {
	if first {
		letters := []rune(line)
		line = scalarLead.ReplaceAllString(string(letters[min(node.Column-1, len(letters)):]), "")
	}
	switch {
	case node.Style&yaml.SingleQuotedStyle != 0:
		line = strings.ReplaceAll(line, "''", "'")
	case node.Style&yaml.DoubleQuotedStyle != 0:
		line = strings.NewReplacer(`\\`, `\`, `\"`, `"`).Replace(line)
	}
	return strings.TrimSpace(line)
}

// isComment judges the # at command[at]. In quotes it may be text, such as ROOT's #mu, or a comment in a script.
func isComment(command string, at int, startsLine bool) bool {
	_, unfinished := cmdline.Split(command[:at])
	return unfinished == nil || startsLine || strings.HasPrefix(command[at:], "# ")
}
