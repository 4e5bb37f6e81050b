package tess_test

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// decisions are the packages that must give the same answers on every replica and in every replay.
const decisions = `^internal/control/(queue|catalog|health|hours|record|retry|split|stock|schedule(/.*)?|replica/core)$|^internal/site/(job/pace|pilot/custody)$|^internal/platform/outlier$`

type goPackage struct {
	ImportPath, Dir, Doc   string
	GoFiles, Imports, Deps []string
}

// A module is every package of tess, less its tests.
type module []goPackage

func listModule(t *testing.T) (all module) {
	out, err := exec.Command("go", "list", "-json=ImportPath,Dir,Doc,GoFiles,Imports,Deps", "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for list := json.NewDecoder(bytes.NewReader(bytes.ReplaceAll(out, []byte(`"example.org/tess/`), []byte(`"`)))); list.More(); {
		var p goPackage
		if err := list.Decode(&p); err != nil {
			t.Fatal(err)
		}
		if len(p.GoFiles) > 0 {
			all = append(all, p)
		}
	}
	return all
}

// packages lists those whose path from the module's root matches.
func (m module) packages(t *testing.T, pattern string) (matched []goPackage) {
	wanted := regexp.MustCompile(pattern)
	for _, p := range m {
		if wanted.MatchString(p.ImportPath) {
			matched = append(matched, p)
		}
	}
	if len(matched) == 0 {
		t.Errorf("no package matches %s", pattern)
	}
	return matched
}

// TestLayering holds the import rules of docs/design/architecture.md. Tests, and packages that only help them, are exempt.
func TestLayering(t *testing.T) {
	const servers = `^internal/data/(cache|store|origin)$`
	all := listModule(t)
	for _, rule := range []struct{ packages, mayNotImport, why string }{
		{decisions, `^(net|os|crypto/rand)(/|$)|^internal/(platform/(node|dial)|control/(replica|dispatch|userapi))$`, "decisions do no I/O and replay alike from a seed"},
		{`^internal/control/schedule/(spec|forecast|balance)$`, `^internal/`, "it stands alone"},
		{`^internal/control/schedule/state$`, `^internal/control/schedule/(staging|matching|preemption)$`, "the state decides nothing"},
		{`^internal/site/job/`, `^internal/site/job$`, "an attempt's parts know nothing of it"},
		{`^internal/site/job/pace$`, `^(api|internal)`, "it stands alone"},
		{`^internal/site/job/fault$`, `^internal/site/job/`, "every part of an attempt builds on it"},
		{`^internal/site/job/(local|plan)$`, `^internal/site/job/(image|inputs|local|meter|outputs|pace|plan|saves|stayup|workdir)$`, "it builds only on fault"},
		{`^internal/site/job/(meter|workdir)$`, `^internal/site/job/(image|inputs|meter|outputs|pace|plan|saves|stayup|workdir)$`, "it builds only on fault and local"},
		{`^internal/site/job/(image|inputs|outputs|stayup)$`, `^internal/site/job/(image|inputs|outputs|pace|saves|stayup)$`, "only an attempt joins them"},
		{`^internal/site/job/saves$`, `^internal/site/job/(image|inputs|pace|stayup)$`, "a save knows nothing of how its work was done"},
		{`^internal/data/`, `^internal/(control|site)/`, "the data plane knows nothing of jobs"},
		{`^internal/site/`, `^internal/control/|` + servers, "a site reaches servers only through their clients"},
		{`^internal/control/`, `^internal/site/|` + servers, "the control plane moves no data"},
		{`^client$`, `^internal/(control|site)/|` + servers, "the client links no server"},
		{`^api$`, `^(client|internal)`, "the wire formats stand alone"},
		{`^internal/(platform|syntax)/`, `^client$|^internal/(control|data|site)/`, "every role builds on it"},
		{`^internal/(control|data|site)/`, `^internal/(cli|localgrid)(/|$)`, "a role does not know how it was started"},
		{`^(api|client|cmd/tess$|internal/(cli|control|data|localgrid|platform|site|syntax|web))`, `^internal/bench/`, "the product does not know its benchmark"},
		{`^internal/bench/check$`, `^internal/(control|site|data)/`, "the checker reads only what clients and links saw"},
		{``, `^testing$|^internal/.*test$`, "test helpers are for tests"},
	} {
		banned := regexp.MustCompile(rule.mayNotImport)
		for _, p := range all.packages(t, rule.packages) {
			for _, imported := range p.Imports {
				if banned.MatchString(imported) && !strings.HasSuffix(p.ImportPath, "test") {
					t.Errorf("%s imports %s, but %s", p.ImportPath, imported, rule.why)
				}
			}
		}
	}
}

// A supervisor leaves from its package's init, which Go would put after nearly all others if it needed these.
func TestASandboxStartsBeforeMostPackages(t *testing.T) {
	for _, p := range listModule(t).packages(t, `^internal/site/sandbox$`) {
		for _, late := range []string{"net", "os/exec"} {
			if slices.Contains(p.Deps, late) {
				t.Errorf("%s depends on %s", p.ImportPath, late)
			}
		}
	}
}

// inspect visits every node of the package's source.
func (p goPackage) inspect(t *testing.T, visit func(n ast.Node, at token.Position)) {
	files := token.NewFileSet()
	for _, name := range p.GoFiles {
		file, err := parser.ParseFile(files, filepath.Join(p.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for n := range ast.Preorder(file) {
			visit(n, files.Position(n.Pos()))
		}
	}
}

// qualified gives a name such as os.Rename, or "" if n is none.
func qualified(n ast.Node) string {
	if selector, ok := n.(*ast.SelectorExpr); ok {
		if from, ok := selector.X.(*ast.Ident); ok {
			return from.Name + "." + selector.Sel.Name
		}
	}
	return ""
}

func TestDecisionsHaveNoClockOrGoroutine(t *testing.T) {
	clock := regexp.MustCompile(`^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$`)
	for _, p := range listModule(t).packages(t, decisions) {
		p.inspect(t, func(n ast.Node, at token.Position) {
			if _, ok := n.(*ast.GoStmt); ok {
				t.Errorf("%s starts a goroutine", at)
			} else if clock.MatchString(qualified(n)) {
				t.Errorf("%s reads the clock; time must arrive as data", at)
			}
		})
	}
}

// A power cut can undo a rename until its folder has been synced.
func TestRenamesAreDurable(t *testing.T) {
	exempt := regexp.MustCompile(`^(` + strings.Join([]string{
		`internal/platform/durable/`,
		`internal/bench/`,
		`internal/site/(job|sandbox|pilot|autosave)/`,                                         // a pilot's files end with it
		`internal/data/(blockstore/index|cache/stats|origin/shelf)\.go`, `client/partial\.go`, // what is lost is made again
		`internal/site/factory/factory\.go`, // a pilot's log
		`internal/platform/dirlock/`,        // a lock ends with its holder
	}, "|") + `)`)
	renames := regexp.MustCompile(`^(os|unix|syscall)\.Rename$|^renameio\.`)
	for _, p := range listModule(t).packages(t, ``) {
		p.inspect(t, func(n ast.Node, at token.Position) {
			if renames.MatchString(qualified(n)) && !exempt.MatchString(p.ImportPath+"/"+filepath.Base(at.Filename)) {
				t.Errorf("%s calls %s: use internal/platform/durable", at, qualified(n))
			}
		})
	}
}

func TestEveryPackageSaysWhatItIsFor(t *testing.T) {
	for _, p := range listModule(t).packages(t, ``) {
		if p.Doc == "" {
			t.Errorf("%s has no doc comment", p.ImportPath)
		}
	}
}
