package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestATaskFileMeansWhatItSaysOrIsRefused(t *testing.T) {
	for _, c := range []struct{ text, words, refusal string }{
		{text: "command: a --seed 1 \\\n    --syst up", refusal: `line 1 ends in \`},
		{text: "command: a\n  b\\\n  c", refusal: `line 2 ends in \`},
		{text: "command: >-\n  a \\\n  b", refusal: `line 2 ends in \`},
		{text: "command: &x 'a ''x'' \\\n  b'", refusal: `line 1 ends in \`},
		{text: "command:\n  - sh\n  - -c\n  - a \\\n    b", refusal: `line 4 ends in \`},
		{text: "command: a\nmerge: hadd \\\n  {parts}", refusal: `line 2 ends in \`},
		{text: "command: a\njobs:\n  - args: b \\\n      c", refusal: `line 3 ends in \`},
		{text: "command: >\n  a\n  # --debug\n  --blind", refusal: "line 3 has a comment"},
		{text: "command: >\n  a #why\n  --blind", refusal: "line 2 has a comment"},
		{text: "command: >\n  sh -c 'a; # why\n  b'", refusal: "line 2 has a comment"},
		{text: "command: \"a\n  #b\n  c\"", refusal: "line 2 has a comment"},
		{text: "command: a\nenv: {W: pileup,btag}", refusal: "btag has no value"},
		{text: "command: a\njobs: [{labels: {c: a,b}}]", refusal: "b has no value"},
		{text: "command: [a, --w, x,y]", refusal: "the comma after x"},
		{text: "command: a\njobs: [{args: [--w=x,y]}]", refusal: "the comma after --w=x"},
		{text: "command: a\ncount:", refusal: "count has no value"},
		{text: "command: a\ncount: 0", refusal: "line 2: count must be more than 0"},
		{text: "command: a\nmax_jobs: '00'", refusal: "max-jobs must be"},
		{text: "command: a\n<<: {save-every: 0s}", refusal: "save-every must be"},
		{text: "command: a\njobs: [{cores: 0}]", refusal: "cores must be"},
		{text: "command: a\nentries_per_step: 0", refusal: "entries-per-step must be"},
		{text: "command: a\nenv:\n  A: 1\n    B=2\n", refusal: "line 3: env could be one value or several"},
		{text: "command: a\r\njobs:\r\n- labels:\r\n    A: 1\r\n      2\r\n\r\n      B=2 # why\r\n", refusal: "labels could be one value or several"},

		{text: "command: |\n  a \\\n  b # why\n", words: "a|b"},
		{text: "command: [a,b,c]", words: "a|b|c"},
		{text: "command: [a, 'x,y', {job}, é, c]", words: "a|x,y|{job}|é|c"},
		{text: "command: >\n  a \\\n    b\n", words: "a|b"},
		{text: "command: \"a \\\n  b\"", words: "a|b"},
		{text: "command: a my\\ file\n  b\n# c \\\nname: d", words: "a|my file|b"},
		{text: "command: >\n  a 'p #mu' x#y\n  b # the end\ncount: 010", words: "a|p #mu|x#y|b"},
		{text: "command: a # why\nenv: {count: 0, W: 'a,b', E: ''}\nsave-every: 0.5s", words: "a"},
		{text: "command: a\nstay_up: true\ndrop_copies: true\ndiscard_files: true", words: "a"},
		{text: "command: a\nenv:\n  A: -D N=1\n    -D M=2\n  B:\n    x=1\n  C: '1\n    D=2'\n  E: a &&\n    n==2\n  F: x=1 # y=2\n  G:\n", words: "a"},
	} {
		path := filepath.Join(t.TempDir(), "task.yaml")
		if err := os.WriteFile(path, []byte(c.text), 0o600); err != nil {
			t.Fatal(err)
		}
		switch o, err := readTaskFile(path); {
		case err != nil && (c.refusal == "" || !strings.Contains(err.Error(), c.refusal)):
			t.Errorf("%q: %v, want %s%s", c.text, err, c.words, c.refusal)
		case err == nil && strings.Join(o.Command, "|") != c.words:
			t.Errorf("%q gave %q, want %s%s", c.text, o.Command, c.words, c.refusal)
		}
	}
}

func TestSettingsMayBeMergedFromOthers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "task.yaml")
	text := "command: a\nenv: &all {A: 1.10, B: [no, 010]}\njobs:\n- env:\n    A: 2\n    <<: *all\n- labels: {<<: [*all], C: <<}"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	o, err := readTaskFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint([]string(o.Jobs[0].Env), []string(o.Jobs[1].Labels)); got != "[A=2 B=no,010] [A=1.10 B=no,010 C=<<]" {
		t.Error(got)
	}
}
