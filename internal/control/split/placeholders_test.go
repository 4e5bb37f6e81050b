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
		`program {command: ["a", "x_{jbo}"]}`:                                                                  "misspelling of {job}",
		`program {command: ["sh", "-c", "a '{JOB}'"]}`:                                                         "misspelling of {job}",
		`program {command: ["a", "x{job_id}"]}`:                                                                "misspelling of {job}",
		syst + `program {command: ["a", "{syst}", "x{sys}"]}`:                                                  "misspelling of {syst}",
		`program {command: ["a", "--mass={mass}"]}`:                                                            "add --text mass",
		`program {command: ["sh", "-c", "a --mass {mass} > b"]}`:                                               "no such label",
		`program {command: ["a", "out_{mass}.root"]}`:                                                          "no such label",
		`program {command: ["sh", "-c", "echo 'a b'; a \"{mass}\""]}`:                                          "no such label",
		`program {command: ["sh", "-c", "python3 -c 'print(f\"{n}\")' > x; cat <<E\n{n}\nE"]}`:                 "",
		`program {command: ["a", "x{first}"]}`:                                                                 "no --entries",
		`program {command: ["a", "x{output}"]}`:                                                                "no meaning there",
		`program {command: ["a", "{dataset}"]}`:                                                                "no one dataset",
		`program {command: ["a", "{inputs}"]}`:                                                                 "has no --dataset",
		`program {command: "a" env {key: "S" value: "{job}"}}`:                                                 "env S={job}",
		syst + `program {command: "{syst}" env {key: "S" value: "{syst}"}}`:                                    "--env S",
		`program {command: "a" env {key: "S" value: "{slice}"}}`:                                               "env S={slice}.",
		`text: "job" program {command: ["python3", "-c", "for job in 1, 2: print(f'{job}')"]}`:                 "--text cannot keep {job}",
		`text: "job" program {command: ["a", "{job}"] env {key: "F" value: "{job}"}}`:                          "",
		`text: "output" program {command: ["a", "{output}"] outputs: "o" merge: ["b", "{output}", "{parts}"]}`: "",
		`program {command: "a" checkpoint: "state-{job}"}`:                                                     "--checkpoint",
		`program {command: "a" outputs: "{input}.root"}`:                                                       "--output",
		`program {command: "a" merge: ["b", "{parts}", "x{slice}"]}`:                                           "--merge",
		`text: "mass" text: "first" program {command: ["{mass}", "{first}"]}`:                                  "",
		`program {command: ["a", "p_{T}/GeV", "dN/dm_{jj}/GeV", "#eta_{j}/2"]}`:                                "",
		`each {name: "mass" values: "1"} program {command: ["a", "{mass}", "E_{T}^{miss}"]}`:                   "",
		`each {name: "jet" values: "1"} program {command: ["a", "{jet}", "N_{jets}"]}`:                         "",
		`program {command: ["sed", "-n", "/Events/{p}"]}`:                                                      "",
		`program {command: ["a", "m_{mass}/h.root"]}`:                                                          "no such label",
		`program {command: ["a", "run_{mass}/"]}`:                                                              "no such label",
		`program {command: ["a", "--seed={job:04d}"]}`:                                                         "takes no format",
		`program {command: ["a", "{job+1}"]}`:                                                                  "takes no format",
		`program {command: "a" outputs: "o_{job:03}.root"}`:                                                    "takes no format",
		`text: ["job:04d", "x:04d"] program {command: ["a", "{job:04d}", "{x:04d}"]}`:                          "",
		`program {command: ["root", "gen.C({job},{salt})"]}`:                                                   "no such label",
		`program {command: ["a", "-s{salt}"]}`:                                                                 "no such label",
		`program {command: ["awk", "{print}"]}`:                                                                "",
		`program {command: ["jq", "{name}"] outputs: "{a,b}-{job}.root"}`:                                      "",
		`program {command: ["a", "{\"job\":1}", "p_{T}", "{}", "%{size}"]}`:                                    "",
		`program {command: ["python3", "-c", "print(f'{n} {list}')"]}`:                                         "",
		`program {command: ["bash", "-c", "exec {fd}>x; echo ${first} {1..3} {a,b}; { a; }"]}`:                 "",
		`program {command: "a" env {key: "F" value: "{message}"} env {key: "P" value: "${input}"}}`:            "",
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
	check(t, CheckBracesEarly(spec, nil))
	check(t, CheckBraces(spec, variants[:1]))
	if err := CheckBraces(spec, variants); err == nil || !strings.Contains(err.Error(), "some jobs have no such label") {
		t.Errorf("got %v", err)
	}
}

func TestAFormulaOfAPlaceholderIsRefusedAndOtherLanguagesAreNot(t *testing.T) {
	check := func(script string) error {
		spec := &api.TaskSpec{Program: &api.Program{Command: []string{"sh", "-c", script}}}
		return CheckBraces(spec, []*catalog.Variant{{Labels: map[string]string{"mass": "1", "n": "2", "jet": "3"}}})
	}
	for _, formula := range []string{
		"job:04d", "1000+job", "job + 1", "(job+1)*10", "2*job + 1:03d", "slice/slices", "mass:.1f", "job:>4", "job!r", "inputs[0]", "input.name", "int(mass)*2",
		"1000+job:d", "10_000+job", "job + 1:d", "1000+job:4", "1e3+job", "job^2", "job << 8", "1<<job", "job: 04d", " job:04d ", "job:d", "job:%04d",
		"mass:+.2e", "job:,", "round(mass, 1)", "str(job).zfill(4)", "0x10|job",
	} {
		for _, script := range []string{
			`a "%s"`, `a "x_%s.root" | awk '{print $2}'`, `awk -v "s=%s" '{print s}'`, `ls | xargs a "%s"`, `awk 'BEGIN{srand(%s)}'`, `S="%s"; jq . f`,
		} {
			script = strings.Replace(script, "%s", "{"+formula+"}", 1)
			if err := check(script); err == nil || !strings.Contains(err.Error(), "takes no format") {
				t.Errorf("%s: got %v", script, err)
			}
		}
	}
	for _, script := range []string{
		`a "{ job }"`, `a {offset+job}`, `a {input%.root} | awk 1`, `a {job:4} | jq .`, `a --seed {salt} | awk 1`,
		`a m_{offset+job}`, `a m_{mass*2}`, `a m_{2+mass}`, `perl gen.pl {offset+job}`, `perl gen {job:4}`, `perl -w gen.pl -e {salt}`, `tclsh a.tcl {salt}`,
		`awk -v s={offset+job} 1`, `awk -v s={salt} 1`, `awk -f a.awk {salt}`, `awk 1 f_{job:4}`, `ls | xargs a {job:4}`,
		`printf 'a\n{n+1}'`, `printf 'a\nseed{offset+job}'`, `a '#bf{mass:.1f}'`, `a '#bf{job+1}'`, `a {print}`,
	} {
		if check(script) == nil {
			t.Errorf("%s is accepted", script)
		}
	}
	for _, script := range []string{
		`awk '{n++} {mass+=$1} {n[$1]++} { n = n + 1 } END {print n} END { print -n } END {print mass / n} END {print(n)} END {exit n}'`,
		`P='{n++}'; awk "$P"`, `A=$(which awk ); $A '{n++}'`, "awk -f - <<'E'\n{n++}\nE", `find . -exec awk '{n++}' {} +`,
		`jq '{job:1}, {job:.id}, {job: .id}, { job }, {name}'`, `ls | xargs -I{f} cp {f} d`, `parallel a {1} {/.} {#} ::: b`,
		`perl -e '$h{ job } = 1; s{job/out}{x}; map { $_ + 1 } @a'`, `a '{"job": 1}' '{job: 1}' '{ "n" : 2 }'`,
		`{ job; }; f() { ./job -n 1; }; echo ${job:-1} ${n%.x} $(({job} + 1)) {1..{n}}`, "{ job -n\n}",
		`a 'N_{b-tag}' '#it{Z + jet}' '#splitline{jet mass}{Events / job}' '#bf{mass (GeV)}'`, `python3 -c 'print(f"{a + 1} {b:04d}")'`,
		`col() { awk "$1" f; }; col '{print}'`, `echo '{print}' >a.awk; awk -f a.awk f`, `awk 'NR==1{next}' f`, `Rscript -e 'sapply(1:{n}, function(n) { n * 2 })'`,
		`a '#sigma_{0-jet}' '$\frac{1}{n - 1}$' '#sqrt{n^2}' 'm_{Z+H}' '\text{Events / job}'`, `a '{n: 0.5}' '{jet: a}' {job,n}.txt`,
		`ls | xargs -I{f} perl a.pl {f}`, `perl -I lib -ne '$h{key}++' f`, `perl a.pl | jq '{name}'`,
	} {
		if err := check(script); err != nil {
			t.Errorf("%s: %v", script, err)
		}
	}
}

func TestBracesThatMayBeAFormulaAreRefusedAndThoseOfTeXAreNot(t *testing.T) {
	check := func(script string, text ...string) error {
		spec := &api.TaskSpec{Program: &api.Program{Command: []string{"sh", "-c", script}}, Text: text}
		return CheckBraces(spec, []*catalog.Variant{{Labels: map[string]string{"mass": "1", "n": "2", "jet": "3"}}})
	}
	for _, formula := range []string{
		"offset+mass", "Z+jet", "job: 4", "sqrt(job)", "1+log10(sqrt(mass))", "' '.join(inputs)", "job=", "mass=:.1f", "1000+{job}", "{job}:04d", "{job}*{n}", "{job}",
	} {
		for _, script := range []string{`a --seed "%s"`, `a "m_%s.root"`, `a "-s=%s" | awk '{print $2}'`} {
			script = strings.Replace(script, "%s", "{"+formula+"}", 1)
			if err := check(script); err == nil || !strings.Contains(err.Error(), "takes no format") {
				t.Errorf("%s: got %v", script, err)
			}
			if err := check(script, formula); err != nil {
				t.Errorf("%s, with --text: %v", script, err)
			}
		}
	}
	for _, script := range []string{`a m_{offset+mass}`, `a m_{Z+jet}`, `a N_{b-jet}`, `a --seed {salt:d}`, `a out_{i:04d}.root`, `a --cut={cut:.1f}`} {
		if check(script) == nil {
			t.Errorf("%s is accepted", script)
		}
	}
	for _, script := range []string{
		`a 'rgx{mass.*}' 'p_{T}^{jet-1}' '#scale[0.8]{jet-mass}' '$\rm{jet-mass}$' '$2^{n-1}$' '#bf{mass+1}' '#bf{p(jet)}' 'm_{{mass}}' 'N_{{n}+1}' '#bf{{mass}+1}'`,
		`python3 -c 'print(f"{1000+{job}} {{job}:04d} {salt:d}")'`, `a {1..{n}} {{n}..5} {a,{job}}.txt '{"seed":{job}}' '{seed:{job}}' '{"a":{"b":{job}}}'`,
		`awk 'BEGIN{srand(n)} {s+{job}}' f`, `jq '{seed:{job}}' f`, `a '{a:1}' '{a:b}' '{mass: {mass}}' ${x:-{job}}`, `{ sleep {n}; }`,
	} {
		if err := check(script); err != nil {
			t.Errorf("%s: %v", script, err)
		}
	}
}
