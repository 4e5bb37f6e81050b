package split

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
)

func TestNoPlaceholderIsLeftAsText(t *testing.T) {
	const syst = `each {name: "syst" values: "up"} `
	for text, want := range map[string]string{
		`program {command: ["a", "x_{jbo}"]}`:                                                       "misspelling of {job}",
		`program {command: ["sh", "-c", "a '{JOB}'"]}`:                                              "misspelling of {job}",
		`program {command: ["a", "x{job_id}"]}`:                                                     "misspelling of {job}",
		syst + `program {command: ["a", "{syst}", "x{sys}"]}`:                                       "misspelling of {syst}",
		`program {command: ["a", "--mass={mass}"]}`:                                                 "add --text mass",
		`program {command: ["sh", "-c", "a --mass {mass} > b"]}`:                                    "no such label",
		`program {command: ["a", "out_{mass}.root"]}`:                                               "no such label",
		`program {command: ["sh", "-c", "echo 'a b'; a \"{mass}\""]}`:                               "no such label",
		`program {command: ["sh", "-c", "python3 -c 'print(f\"{n}\")' > x; cat <<E\n{n}\nE"]}`:      "",
		`program {command: ["a", "x{first}"]}`:                                                      "no --entries",
		`program {command: ["a", "x{output}"]}`:                                                     "no meaning there",
		`program {command: ["a", "{dataset}"]}`:                                                     "no one dataset",
		`program {command: ["a", "{inputs}"]}`:                                                      "has no --dataset",
		`program {command: "a" env {key: "S" value: "{job}"}}`:                                      "env S={job}",
		syst + `program {command: "{syst}" env {key: "S" value: "{syst}"}}`:                         "--env S",
		`program {command: "a" checkpoint: "state-{job}"}`:                                          "--checkpoint",
		`program {command: "a" outputs: "{input}.root"}`:                                            "--output",
		`program {command: "a" merge: ["b", "{parts}", "x{slice}"]}`:                                "--merge",
		`text: "mass" text: "first" program {command: ["{mass}", "{first}"]}`:                       "",
		`program {command: ["a", "p_{T}/GeV", "dN/dm_{jj}/GeV", "#eta_{j}/2"]}`:                     "",
		`each {name: "mass" values: "1"} program {command: ["a", "{mass}", "E_{T}^{miss}"]}`:        "",
		`each {name: "jet" values: "1"} program {command: ["a", "{jet}", "N_{jets}"]}`:              "",
		`program {command: ["sed", "-n", "/Events/{p}"]}`:                                           "",
		`program {command: ["a", "m_{mass}/h.root"]}`:                                               "no such label",
		`program {command: ["a", "run_{mass}/"]}`:                                                   "no such label",
		`program {command: ["a", "--seed={job:04d}"]}`:                                              "takes no format",
		`program {command: ["a", "{job+1}"]}`:                                                       "takes no format",
		`program {command: "a" outputs: "o_{job:03}.root"}`:                                         "takes no format",
		`text: "job:04d" program {command: ["a", "{job:04d}", "{x:04d}"]}`:                          "",
		`program {command: ["root", "gen.C({job},{seed})"]}`:                                        "no such label",
		`program {command: ["a", "-s{seed}"]}`:                                                      "no such label",
		`program {command: ["awk", "{print}"]}`:                                                     "",
		`program {command: ["jq", "{name}"] outputs: "{a,b}-{job}.root"}`:                           "",
		`program {command: ["a", "{\"job\":1}", "p_{T}", "{}", "%{size}"]}`:                         "",
		`program {command: ["python3", "-c", "print(f'{n} {list}')"]}`:                              "",
		`program {command: ["bash", "-c", "exec {fd}>x; echo ${first} {1..3} {a,b}; { a; }"]}`:      "",
		`program {command: "a" env {key: "F" value: "{message}"} env {key: "P" value: "${input}"}}`: "",
	} {
		spec := &api.TaskSpec{}
		check(t, prototext.Unmarshal([]byte("count: 1 "+text), spec))
		_, err := Jobs(spec, Inputs{}, func(*queue.Plan) error { return nil })
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestALabelThatSomeInputsLackIsRefused(t *testing.T) {
	spec := &api.TaskSpec{Program: &api.Program{Command: []string{"a", "x{syst}"}}}
	variants := []*catalog.Variant{{Labels: map[string]string{"syst": "up"}}, {}}
	check(t, CheckBracesEarly(spec))
	check(t, CheckBraces(spec, variants[:1]))
	if err := CheckBraces(spec, variants); err == nil || !strings.Contains(err.Error(), "some jobs have no such label") {
		t.Errorf("got %v", err)
	}
}
