package cli

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func TestWhatIsGivenEmptyIsRefused(t *testing.T) {
	for _, line := range []string{
		"submit --software= true", "submit --image= true", "submit --send= true", "submit --key= true", "submit --file= true", "submit --cvmfs= true",
		"submit --merge= true", "merge 1 --software= -- true", "retry 1 --send=", "dataset add --glob= d", "software add hep ", "get 1 ", "dataset upload d ",
	} {
		var said strings.Builder
		if code := Main(strings.Split(line, " "), io.Discard, &said); code != exitUsage || !strings.Contains(said.String(), "is empty") {
			t.Errorf("%q: exit %d, %s", line, code, &said)
		}
	}
}

func TestATaskFileThatWouldRunOtherwiseIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for text, refusal := range map[string]string{
		"dataset:": "dataset is empty", "dataset: []": "dataset is empty", "jobs:": "jobs is empty", "jobs: [{inputs: }]": "inputs is empty",
		"software: ''": "software is empty", "input_task: []": "input-task is empty", "send: [a, '']": "send is empty",
		"merge: add --title #mu {output} {parts}": "for a comment", "jobs:\n- args: a #mu --cut 5": "for a comment",
		"jobs:\n- args: --cut\u00a025": "no-break space", "jobs:\n- args: --title '25\u00a0GeV'": "",
		"site: [null]": "site is empty", "dataset: [~]": "dataset is empty", "jobs: [~]": "jobs is empty", "jobs:\n- {args: [a]}\n-": "jobs is empty",
		"image: /cvmfs/r/i\nenv: {pt.min: 25}": `"pt.min" cannot be set`, "image: /cvmfs/r/i\njobs: [{env: {HOME: /x}}]": `"HOME" cannot be set`,
		"env:\n  YEAR=2018\n  CUT=25": "or several", "env: |\n  A=1\n  B=2": "or several", "jobs: [{labels: era=B syst=up}]": "or several",
		"each:\n  s=up,down\n  m=1,2": "or several", "env: A=1,B=2": "or several", "env: [A = 1]": "has a space", "env: export A=1": "has a space",
		"env: FLAGS=-O2 -DX=1 --std=c17\neach: s=up,down": "", "env: 'OPTS=a=1,b=2'": "", "env: CUT=pt > 1 && n == 2": "", "env:\n- OPTS=a=1,b=2\n- 'B=x y=1'": "",
		"env:\n- YEAR=2018\n  CUT=25": "or several", "env: {A: b c=1}": "",
		"send: []\nname: ''\nenv: {pt.min: 25}\njobs: [{inputs: [], args: ['']}]": "", "image: /cvmfs/r/i\nenv: {PT_MIN: ''}": "",
	} {
		if err := os.WriteFile("t.yaml", []byte("command: a\n"+text), 0o600); err != nil {
			t.Fatal(err)
		}
		o, err := readTaskFile("t.yaml")
		if err == nil {
			_, err = o.submission()
		}
		if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("%q: %v, want %q", text, err, refusal)
		}
	}
}

func TestAKeyMayBeBlankOnlyIfItsFlagMay(t *testing.T) {
	t.Chdir(t.TempDir())
	submit, _, err := newRootCommand().Find([]string{"submit"})
	if err != nil {
		t.Fatal(err)
	}
	submit.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		refused := flag.Value.Set("") != nil || flag.Name == "config" // which is no key
		for _, blank := range []string{"", "''", "' '", "~", "null", "# to do"} {
			if err := os.WriteFile("t.yaml", []byte("command: a\n"+flag.Name+": "+blank), 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := readTaskFile("t.yaml"); (err != nil) != refused {
				t.Errorf("%s: %s gave %v", flag.Name, blank, err)
			}
		}
	})
}

func TestASettingOfTheGridThatCouldDeleteMustBeClear(t *testing.T) {
	t.Chdir(t.TempDir())
	for settings, refusal := range map[string]string{
		"{keep_outputs: 6M}": "months or minutes", "{copies: }": "line 2: copies is empty",
		"{}\ngroups: [{name: g, quota: }]": "quota is empty", "{}\nbudgets: [{name: b, sites: [s], per_hour: }]": "per_hour is empty",
		"{}\ngroups:\nbudgets: [{name: b, sites: [s], per_hour: 0}]": "",
		"{keep_outputs: 180d, copies: 3}":                            "", "{}": "", "": "",
	} {
		if err := os.WriteFile("grid.yaml", []byte("regions: [{name: r, sites: [s]}]\nsettings: "+settings), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readGridFile("grid.yaml"); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("%q: %v, want %q", settings, err, refusal)
		}
	}
}

func TestATimeToKeepThatCouldBeMonthsIsRefused(t *testing.T) {
	for _, line := range []string{"submit --keep 6M true", "merge 1 --keep 1M --output o -- true"} {
		var said strings.Builder
		if code := Main(strings.Fields(line), io.Discard, &said); code != exitUsage || !strings.Contains(said.String(), "months or minutes") {
			t.Errorf("%q: exit %d, %s", line, code, &said)
		}
	}
}
