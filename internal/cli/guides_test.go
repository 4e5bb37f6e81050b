package cli

import (
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"mvdan.cc/sh/v3/expand"
	"mvdan.cc/sh/v3/syntax"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/data/origin/rucio"
	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/site/factory"
	"example.org/tess/internal/syntax/textfile"
)

// TestTheGuidesExamplesParse gives the real parsers the guides' YAML, and the commands that python/tests/test_guides.py cannot run.
func TestTheGuidesExamplesParse(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	invitation, ca := exampleSite(t)
	for name, text := range map[string]string{"site.token": invitation, "cluster-ca.pem": ca, "aws.keys": "key secret", "desy.jwt": "token", "arc.jwt": "token", "account.token": "token"} {
		write(name, text)
	}
	pages, _ := filepath.Glob("../../docs/*/*.md")
	guide, checked := regexp.MustCompile("/(physicists|sites|operators)/"), 0
	for _, page := range pages {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, block := range regexp.MustCompile("(?s)```(sh norun|yaml)\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
			switch first, _, _ := strings.Cut(block[2], "\n"); {
			case !guide.MatchString(page):
				continue
			case block[1] == "yaml":
				err = parseExampleFile(first, block[2], write)
			default:
				err = parseExampleScript(block[2])
			}
			if err != nil {
				t.Errorf("%s: %v\n%s", page, err, block[2])
			}
			checked++
		}
	}
	if checked == 0 {
		t.Error("no example was found")
	}
}

// exampleSite returns a site's token and the authority's certificate, of a grid that does not run.
func exampleSite(t *testing.T) (invitation, ca string) {
	state, err := registry.NewState(&api.Layout{Regions: []*api.Region{{Name: "r0"}}, Sites: []*api.Site{{Name: "s0", Region: "r0"}}})
	if err != nil {
		t.Fatal(err)
	}
	issued, err := state.Issue(&api.IssueTokenRequest{Role: api.Role_ROLE_SITE, Name: "s0"})
	if err != nil {
		t.Fatal(err)
	}
	invitation, err = auth.FormatInvitation(&api.Invitation{Matchmakers: []string{"grid.example.org:7440"}, Ca: state.CaCertificate, Token: issued.Token})
	if err != nil {
		t.Fatal(err)
	}
	return invitation, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: state.CaCertificate}))
}

// parseExampleFile reads YAML as the kind of file that the comment on its first line names.
func parseExampleFile(comment, text string, write func(name, text string) string) (err error) {
	path := write("example.yaml", text)
	switch comment {
	case "# task.yaml":
		_, err = readTaskFile(path)
	case "# site.yaml":
		_, err = factory.Load(path, parsePilotArgs)
	case "# grid.yaml":
		var file gridFile
		if err = textfile.ReadYAML(path, &file); err == nil {
			err = file.check()
		}
	case "# oauth.yaml":
		_, err = remote.Access{OAuth: path}.Open(&url.URL{Scheme: "https", Host: "door.example.org"})
	case "# rucio.yaml":
		_, err = rucio.Open(write("example.yaml", text+"credentials: "+write("token", "token")), archive.Config{Location: "https://door.example.org"})
	default:
		err = errors.New("its first line must be a comment that names the file, such as # grid.yaml")
	}
	return err
}

// parseExampleScript checks the name, flags and arguments of each tess command in a script, and runs none.
func parseExampleScript(script string) error {
	file, err := syntax.NewParser().Parse(strings.NewReader(script), "")
	if err != nil {
		return err
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		if call, ok := node.(*syntax.CallExpr); ok && len(call.Args) > 0 && call.Args[0].Lit() == "tess" {
			words, expandErr := expand.Fields(&expand.Config{Env: expand.ListEnviron("CONDA_PREFIX=/opt/conda")}, call.Args[1:]...)
			err = errors.Join(err, expandErr, parseExampleCommand(words))
		}
		return true
	})
	return err
}

func parseExampleCommand(words []string) error {
	cmd, rest, err := newRootCommand().Find(words)
	if err != nil || !cmd.Runnable() {
		return fmt.Errorf("no such command: %q", words)
	}
	if err := cmd.ParseFlags(rest); err != nil {
		return err
	}
	return errors.Join(cmd.ValidateArgs(cmd.Flags().Args()), cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
}
