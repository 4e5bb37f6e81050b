package split

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestACommandThatCannotStayUpIsRefused(t *testing.T) {
	const stay = "python3 -m tess.stay a.py "
	for command, want := range map[string]string{
		"env -i A=1 SEED={slice} " + stay:                                                     "not in a variable",
		"env A=1 " + stay + "seed={slice}":                                                    "",
		"sh -c SEED={slice} " + stay:                                                          "not in a variable",
		"sh -c export SEED={slice}; ./loop":                                                   "not in a variable",
		"sh -c exec env SEED={slice} ./loop":                                                  "not in a variable",
		"sh -c ./loop {slice} >log{slice}":                                                    "not in a redirection",
		"sh -c echo {slice} >seed; " + stay:                                                   "not in another command",
		"sh -c " + stay + "{slice} | grep -v WARN":                                            "follows tess.stay",
		"sh -c " + stay + "{slice} && calibrate o":                                            "follows tess.stay",
		"sh -c " + stay + "{slice}; mv a b":                                                   "follows tess.stay",
		"sh -c " + stay + "{slice} && " + stay + "{slice}":                                    "follows tess.stay",
		"sh -c case {slice} in 0) W=1;; esac; ./loop $W":                                      "not in a test",
		"sh -c [ {slice} = 0 ] && W=1; ./loop $W":                                             "not in another command",
		"sh -c S={slice}; cat >card <<E\n$S\nE\n./loop":                                       "not in a variable",
		"sh -c export S=0; S={slice}; ./loop":                                                 "not in a variable",
		"sh -c if true; then S={slice}; else S=7; fi; export S; ./loop":                       "not in a variable",
		"sh -c S={slice}; ./loop $((S + 1))":                                                  "not in a variable",
		"sh -c set -ea; S={slice}; ./loop":                                                    "not in a variable",
		"sh -c S={slice}; C=$(realpath S); ./loop $S":                                         "not in a variable",
		"sh -c set -e; S={slice}; ./loop $S":                                                  "not in a variable",
		"sh -c set -- {slice}; ./loop >$1":                                                    "not in a variable",
		"sh -c ./loop ${S:-{slice}}":                                                          "not in what the shell works out",
		"sh -c ./loop $(({slice} + 1))":                                                       "not in what the shell works out",
		"sh -c set -a; . ./env.sh; for f in *.py; do chmod +x $f; done; " + stay + "{slice}":  "",
		"sh -c ./loop {slice} && calibrate o":                                                 "",
		"sh -c ./loop {slice}; mv a b":                                                        "",
		"sh -c . ./setup.sh && ./loop {slice} 2>&1 | grep -v WARN":                            "",
		"sh -c GIVEN={slice}; ./loop":                                                         "not in a variable",
		"sh -c S={slice}; export S; ./loop":                                                   "not in a variable",
		"sh -c S={slice}; T=$S; export U=$T; ./loop":                                          "not in a variable",
		"sh -c S={slice}; ./loop ${S%0}":                                                      "not in a variable",
		"sh -c ./loop $(basename {slice}) $(date)":                                            "not in what the shell works out",
		"sh -c for s in {slice}; do ./loop >$s; done":                                         "not in a variable",
		"sh -c case $HOME in /*) " + stay + "{slice};; *) " + stay + "{slice} $(date);; esac": "",
		"sh -c S={slice}; . ./setup.sh && exec " + stay + "$S":                                "not in a variable",
		"sh -c A={job} " + stay + "{slice} 2>&1 || exit 3":                                    "",
		"sh -c if true; then " + stay + "{slice}; else false; fi":                             "",
		`sh -c : {slice}; while echo >"$TESS_ASK"; do A=${slice} b; done`:                     "",
	} {
		words := strings.Fields(command)
		if words[0] == "sh" {
			words = strings.SplitN(command, " ", 3)
		}
		for _, stays := range []bool{true, false} {
			_, err := Freeze(&api.TaskSpec{Count: 1, Program: &api.Program{Command: words, Env: map[string]string{"GIVEN": "0"}, Slices: 2, StayUp: stays}})
			if (err == nil) != (want == "" || !stays) || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%s, staying up %t: got %v, want %q", command, stays, err, want)
			}
		}
	}
}

func TestALogIsNotMerged(t *testing.T) {
	for name, refused := range map[string]bool{"stdout": true, "logs/stderr": true, "stdout.txt": false} {
		_, err := MergeSpec(&api.MergeRequest{Output: name, Command: []string{"cat", "{parts}"}}, &api.TaskSpec{})
		if (err != nil) != refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
