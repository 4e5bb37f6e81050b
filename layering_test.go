package tess_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// TestLayering holds the import rules of docs/architecture.md. Tests are exempt.
func TestLayering(t *testing.T) {
	rules := []struct{ packages, mayNotImport, why string }{
		{`^internal/control/(queue|catalog|schedule)$`, `^(net|os|crypto/rand)(/|$)|^internal/(node|dial|control/(replica|dispatch|desk))$`, "decisions do no I/O and replay alike from a seed"},
		{`^internal/data/`, `^internal/(control|site)/`, "the data plane knows nothing of jobs"},
		{`^internal/site/`, `^internal/control/|^internal/data/(cache|store|origin)$`, "a site reaches servers only through their clients"},
		{`^internal/control/`, `^internal/site/|^internal/data/(cache|store|origin)$`, "the control plane moves no data"},
		{`^client$`, `^internal/(control|site)/|^internal/data/(cache|store|origin)$`, "the client links no server"},
		{`^(api|client|cmd/tess$|internal/(auth|cli|control|data|dial|localgrid|node|site|web))`, `^internal/bench/`, "the product does not know its benchmark"},
		{`^internal/bench/check$`, `^internal/(control|site|data)/`, "the checker reads only what clients and links saw"},
	}
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, rule := range rules {
		packages, banned, matched := regexp.MustCompile(rule.packages), regexp.MustCompile(rule.mayNotImport), false
		for line := range strings.Lines(strings.ReplaceAll(string(out), "example.org/tess/", "")) {
			words := strings.Fields(line)
			if !packages.MatchString(words[0]) || strings.HasSuffix(words[0], "test") {
				continue
			}
			matched = true
			for _, imported := range words[1:] {
				if banned.MatchString(imported) {
					t.Errorf("%s imports %s, but %s", words[0], imported, rule.why)
				}
			}
		}
		if !matched {
			t.Errorf("no package matches %s", rule.packages)
		}
	}
}
