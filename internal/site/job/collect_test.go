package job

import (
	"archive/tar"
	"bytes"
	"strings"
	"testing"
)

func TestWithoutOutputsEveryNewFileIsKept(t *testing.T) {
	m := newMachine(t)
	b := shell(`mkdir -p a/b __pycache__; echo 1 >a/b/h; echo 2 >stdout; echo 3 >>changed; mv other moved; : >__pycache__/x; ln -s /etc/hosts link; mkfifo pipe`)
	b.Bundle, b.Program.Outputs = m.bundle(map[string]string{"same": "s", "changed": "c", "other": "o"}), nil
	m.run(b).gives(map[string]string{"a/b/h": "1\n", "_stdout": "2\n", "changed": "c3\n", "moved": "o", "stdout": "", "stderr": ""})

	b = shell(`echo 1 >h`)
	b.Program.Outputs, b.Program.DiscardFiles = nil, true
	m.run(b).gives(map[string]string{"stdout": "", "stderr": ""})
}

func TestPatternsReachAnyDepthAndLabelsInThemAreText(t *testing.T) {
	m := newMachine(t)
	b := shell(`mkdir -p p/a/b; for f in p/1.png p/a/2.png p/a/b/3.png p/a/no.pdf 'h[0]*.x' h0.x; do echo >"$f"; done; ln -s .. p/a/up`)
	b.Program.Outputs, b.Labels = []string{"p/**/*.png", "h{cut}.?"}, map[string]string{"cut": "[0]*"}
	m.run(b).gives(map[string]string{"p/1.png": "\n", "p/a/2.png": "\n", "p/a/b/3.png": "\n", "h[0]*.x": "\n", "stdout": "", "stderr": ""})
}

func TestASentFileMovedOverAnotherIsAnOutput(t *testing.T) {
	m := newMachine(t)
	b := shell(`mv a b`)
	b.Bundle, b.Program.Outputs = m.bundle(map[string]string{"a": "1", "b": "2"}), []string{"b"}
	m.run(b).gives(map[string]string{"b": "1", "stdout": "", "stderr": ""})
}

func TestWithoutOutputsTheCheckpointIsKeptToo(t *testing.T) {
	b := saving(`[ -e ckpt/n/1 ] || { mkdir ckpt/n; echo 1 >ckpt/n/1; exit 85; }; echo 2 >ckpt/n/2`, 600)
	b.Program.Outputs = nil
	newMachine(t).run(b).gives(map[string]string{"ckpt/n/1": "1\n", "ckpt/n/2": "2\n"})
}

func TestTwoFilesAreNeverKeptAsOne(t *testing.T) {
	m := newMachine(t)
	m.run(shell(`touch stdout _stdout`)).ends(failed, `"_stdout" and "stdout" would both be kept`)
	m.run(shell(`touch $(printf 'r\351s r\350s')`)).ends(failed, `"r\xe8s" and "r\xe9s" would both be kept`)
}

func TestNothingThatFitsAPatternIsPassedOver(t *testing.T) {
	m := newMachine(t)
	run := func(script, pattern string) outcome {
		b := shell("mkdir -p p/data; echo >p/data/h; " + script)
		b.Program.Outputs = []string{pattern}
		return m.run(b)
	}
	run(`touch a.root '*.root'`, "*.root").gives(map[string]string{"a.root": "", "*.root": ""})
	for _, pattern := range []string{"p/*/h", "p/**/h", "p/{data,mc}/h", "p/*/?"} {
		for _, elsewhere := range []string{"$TMPDIR", "$HOME"} {
			run(`mkdir `+elsewhere+`/mc; ln -s `+elsewhere+`/mc p/mc; echo >p/mc/h`, pattern).ends(failed, "p/mc/h is a symbolic link out of")
		}
		for _, target := range []string{"../mc", "$PWD/mc"} {
			run(`mkdir mc; ln -s `+target+` p/mc; echo >mc/h`, pattern).gives(map[string]string{"p/data/h": "\n", "p/mc/h": "\n"})
		}
		// Links behind which nothing fits do no harm.
		run(`ln -s /usr/lib p/lib; ln -s /etc/passwd p/file; ln -s $TMPDIR p/mc; touch p/mc/other p/plain; ln -s none p/none; ln -s loop p/loop`, pattern).
			gives(map[string]string{"p/data/h": "\n"})
	}
}

func TestALinkUpToAFolderOfTheJobsIsReplacedByIt(t *testing.T) {
	b := shell(`mkdir -p runs/7 results; echo 91 >runs/7/m; ln -s ../runs/7 results/latest`)
	b.Program.Outputs = []string{"results"}
	newMachine(t).run(b).gives(map[string]string{"results/latest/m": "91\n", "stdout": "", "stderr": ""})
}

func TestWhatIsWrittenBehindASentLinkIsKeptOnce(t *testing.T) {
	m := newMachine(t)
	var sent bytes.Buffer
	w := tar.NewWriter(&sent)
	must(t, w.WriteHeader(&tar.Header{Name: "ana/plots/old.txt", Mode: 0o644}))
	must(t, w.WriteHeader(&tar.Header{Name: "ana/run/card", Mode: 0o644}))
	for _, link := range [][2]string{{"run/plots", "../plots"}, {"plots/back", "../run"}, {"plots/alias", "old.txt"}, {"run/ref", "../plots/old.txt"}, {"cr/plots", "../plots"}, {"run/self", "."}, {"run/lib", "/usr/lib"}, {"run/none", "nowhere"}} {
		must(t, w.WriteHeader(&tar.Header{Name: "ana/" + link[0], Typeflag: tar.TypeSymlink, Linkname: link[1]}))
	}
	must(t, w.Close())
	run := func(script, patterns string) outcome {
		b := shell(`cd ana/run; mkdir plots/__pycache__; touch plots/__pycache__/x; mkfifo plots/pipe; ln -s /etc/hosts plots/out; ` + script)
		b.Bundle, b.Program.Outputs = m.input("bundle.tar", sent.String()), strings.Fields(patterns)
		return m.run(b)
	}
	const tidy = "; rm -r plots/__pycache__ plots/pipe plots/out"
	for _, c := range []struct{ patterns, then, kept string }{
		{"ana/run", "", "ana/run/plots/m.txt"},
		{"ana/run ana/run/plots", tidy, "ana/run/plots/m.txt"},
		{"ana/run/log ana/run/plots/*.txt", "; ln -s m.txt plots/best.txt", "ana/run/plots/best.txt ana/run/plots/m.txt"},
		{"ana/run/log ana/run/plots/*.txt ana/run/plots/none", "; mkdir plots/none", "ana/run/plots/m.txt"},
		{"ana/run/log ana/{run,cr}/plots/*.txt", "", "ana/cr/plots/m.txt"},
		{"ana/run", "; ln -s ../run plots/from; ln -s . plots/here", "ana/run/plots/m.txt"},
		{"ana", tidy, "ana/plots/m.txt"},
		{"ana/run/log ana/run/plots/*.txt", "", "ana/run/plots/m.txt"},
		{"ana/run/log ana/**/*.txt", "", "ana/plots/m.txt"},
		{"ana/run/log ana/plots/m.txt ana/run/plots/m.txt", "", "ana/plots/m.txt ana/run/plots/m.txt"},
	} {
		want := map[string]string{"ana/run/log": "ok\n", "stdout": "", "stderr": ""}
		for name := range strings.FieldsSeq(c.kept) {
			want[name] = "91\n"
		}
		run("echo ok >log; echo 91 >plots/m.txt"+c.then, c.patterns).gives(want)
	}
	run("ln -s old.txt plots/best", "ana/run").gives(map[string]string{"ana/run/plots/best": ""})
	run("rm plots/pipe; echo 91 >plots/m.txt", "ana/run/plots").ends(failed, "out of the job's directory")
	run("rm plots/out; echo 91 >plots/m.txt", "ana/run/plots").ends(failed, "not a regular file")
	run("", "ana/run").ends(failed, "wrote no output")
	run("", "ana/run/plots/old.txt").ends(failed, "wrote no output")
}
