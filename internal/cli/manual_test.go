package cli

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.org/tess/client"
	"example.org/tess/internal/site/factory"
)

//go:generate env TESS_GENERATE=1 go test -count=1 -run TestGeneratedPagesAreCurrent .

const moduleRoot = "../.."

func TestGeneratedPagesAreCurrent(t *testing.T) {
	for name, want := range map[string]string{"commands.md": commandsPage(), "settings.md": settingsPage(t)} {
		path := filepath.Join(moduleRoot, "docs/reference", name)
		want = "<!-- Written by `go generate ./internal/cli`. Do not edit. -->\n" + want
		if os.Getenv("TESS_GENERATE") != "" {
			if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		got, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if string(got) != want {
			t.Errorf("docs/reference/%s is out of date: run `go generate ./internal/cli`", name)
		}
	}
}

// plainText keeps what help says from being read as Markdown.
func plainText(help string) string {
	return strings.NewReplacer("|", `\|`, "*", `\*`, "<", `\<`, "\n", " ").Replace(help)
}

func commandsPage() string {
	var page strings.Builder
	page.WriteString("# Commands\n\n" +
		"This page lists every command and flag. `tess COMMAND --help` explains more, often with examples.\n" +
		"Every command that calls a grid also takes `--config FILE`, which names its [`client.yaml`](settings.md#client).\n" +
		"Where `[--json]` is shown, that flag prints one JSON object to a line.\n")
	root := newRootCommand()
	commands := slices.Clone(root.Commands())
	// submit goes first, so that the flags which others share with it are explained there.
	submit := slices.IndexFunc(commands, func(c *cobra.Command) bool { return c.Name() == "submit" })
	commands = slices.Concat(commands[submit:submit+1], commands[:submit], commands[submit+1:])
	for _, group := range root.Groups() {
		fmt.Fprintf(&page, "\n## %s\n", strings.TrimSuffix(group.Title, ":"))
		shown := flagsShown{}
		for _, c := range commands {
			if c.GroupID == group.ID {
				shown.command(&page, c)
			}
		}
	}
	return page.String()
}

// flagsShown maps each row that has been written to a link to its command, so that a flag that commands share is explained once.
type flagsShown map[string]string

func (shown flagsShown) command(page *strings.Builder, c *cobra.Command) {
	if c.Runnable() && !c.Hidden {
		fmt.Fprintf(page, "\n### %s\n\n", c.CommandPath())
		use := strings.TrimSuffix(c.UseLine(), " [flags]")
		if f := c.Flag("json"); f != nil && explainedAtTheTop(f) {
			use += " [--json]"
		}
		if use != c.CommandPath() {
			fmt.Fprintf(page, "`%s`\n\n", use)
		}
		fmt.Fprintf(page, "%s.\n", plainText(c.Short))
		shown.flags(page, c)
	}
	for _, sub := range c.Commands() {
		shown.command(page, sub)
	}
}

func (shown flagsShown) flags(page *strings.Builder, c *cobra.Command) {
	var rows, others []string
	shared := map[string][]string{}
	c.Flags().AddFlagSet(c.InheritedFlags())
	c.Flags().VisitAll(func(f *pflag.Flag) {
		row := flagRow(f)
		if f.Hidden || explainedAtTheTop(f) {
			return
		}
		other := shown[row]
		if other == "" {
			shown[row] = fmt.Sprintf("[%s](#%s)", c.CommandPath(), strings.ReplaceAll(c.CommandPath(), " ", "-"))
			rows = append(rows, row)
			return
		}
		if shared[other] == nil {
			others = append(others, other)
		}
		shared[other] = append(shared[other], "`--"+f.Name+"`")
	})
	if len(rows) > 0 {
		fmt.Fprintf(page, "\n%s\n", strings.Join(rows, "\n"))
	}
	for _, other := range others {
		fmt.Fprintf(page, "\nAs for %s: %s.\n", other, strings.Join(shared[other], ", "))
	}
}

func explainedAtTheTop(f *pflag.Flag) bool {
	common := &cobra.Command{}
	clientFlag(common)
	jsonFlag(common)
	same := common.Flag(f.Name)
	return same != nil && same.Usage == f.Usage
}

func flagRow(f *pflag.Flag) string {
	value, usage := pflag.UnquoteUsage(f)
	if !slices.Contains([]string{"", "0", "0s", "0B", "false", "[]"}, f.DefValue) {
		usage += fmt.Sprintf(" (default %s)", f.DefValue)
	}
	name := "--" + f.Name
	if f.Shorthand != "" {
		name = "-" + f.Shorthand + ", " + name
	}
	if value != "" && f.NoOptDefVal != "" {
		name += "[=" + value + "]"
	} else if value != "" {
		name += " " + value
	}
	return fmt.Sprintf("- `%s`: %s", name, plainText(usage))
}

func settingsPage(t *testing.T) string {
	var page strings.Builder
	page.WriteString("# Settings\n\n" +
		"tess reads these three YAML files. Write sizes as `500MB` or `4GiB`, times as `30s` or `7d`, and rates as `10Gb/s` or `1.25GB/s`.\n" +
		"\n## Grid layout\n\n" +
		"`tess admin apply grid.yaml` puts this file in force on a running grid, and `tess admin layout` prints the one that is in force.\n" +
		"A key that is left out returns to its default.\n\n")
	writeKeys(t, &page, reflect.TypeFor[gridFile](), "")
	page.WriteString("\n## Factory\n\n" +
		"`tess factory --config site.yaml` reads this file. A relative path on the factory's machine starts at the file's folder.\n\n")
	writeKeys(t, &page, reflect.TypeFor[factory.Config](), "")
	page.WriteString("\n## Client\n\n" +
		"Commands find `client.yaml` through `--config`, else `$TESS_CONFIG`, else at `~/.config/tess/client.yaml`.\n\n")
	writeKeys(t, &page, reflect.TypeFor[client.Config](), "")
	return page.String()
}

// writeKeys lists the keys of a struct, each with the comment on its field and then the keys below it.
func writeKeys(t *testing.T, page *strings.Builder, section reflect.Type, indent string) {
	for section.Kind() == reflect.Pointer || section.Kind() == reflect.Slice {
		section = section.Elem()
	}
	if section.Kind() != reflect.Struct {
		return
	}
	comments := fieldComments(t, section)
	for field := range section.Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if key == "" {
			continue
		}
		if comments[field.Name] == "" {
			t.Errorf("%s.%s needs a comment, which the manual shows", section, field.Name)
		}
		fmt.Fprintf(page, "%s- `%s`: %s\n", indent, key, comments[field.Name])
		writeKeys(t, page, field.Type, indent+"  ")
	}
}

// fieldComments returns the comment at the end of each field's line, from the source of a struct.
func fieldComments(t *testing.T, section reflect.Type) map[string]string {
	sources, err := filepath.Glob(filepath.Join(moduleRoot, strings.TrimPrefix(section.PkgPath(), "example.org/tess"), "*.go"))
	if err != nil {
		t.Fatal(err)
	}
	comments := map[string]string{}
	for _, source := range sources {
		file, err := parser.ParseFile(token.NewFileSet(), source, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for n := range ast.Preorder(file) {
			if spec, ok := n.(*ast.TypeSpec); ok && spec.Name.Name == section.Name() {
				for _, field := range spec.Type.(*ast.StructType).Fields.List {
					comments[field.Names[0].Name] = strings.TrimSpace(field.Comment.Text())
				}
				return comments
			}
		}
	}
	return comments
}
