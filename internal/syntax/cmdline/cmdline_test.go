package cmdline

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func run(t *testing.T, words []string, known ...Value) string {
	t.Helper()
	args, err := Fill(words, known)
	if err != nil {
		t.Errorf("%q: %v", words, err)
		return ""
	}
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Dir = t.TempDir()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Errorf("%.300q: %v: %s", args, err, out)
	}
	return string(out)
}

func TestAValueStaysTextWhereverItLands(t *testing.T) {
	values := []string{"7", "pt>20", "a  b;'\"$(echo x) `echo y` \\*\n#.root\\", "it's", "{v}", "~", "a,b", "done", "x=1", "}", "$HOME", "é\t!", ""}
	scripts := []string{ // each prints the value between angle brackets
		`printf '<%s>' {v}`, `printf '<%s>' "{v}"`, `printf '<%s>' '{v}'`, `v={v}; printf '<%s>' "${v}"`,
		"# it's {v}\nprintf '<%s>' {v} # \"{v}",
		"printf %s \"$(cat <<END\n<{v}>\nEND\n)\"", "cat <<'END' >f\n<{v}>\nEND\nprintf %s \"$(cat f)\"",
		"e=; cat <<-END >f\n\t<$e{v}>\n\tEND\nprintf %s \"$(cat f)\"",
		"cat <<END >f\n$(printf '<%s>' {v})\nEND\nprintf %s \"$(cat f)\"",
		"x=`printf '<%s>' {v}`; printf %s \"$x\"", "printf %s \"`printf '<%s>' {v}`\"", `printf %s "$(printf '<%s>' "{v}")"`,
		`printf '<%s>' "${unset:-{v}}"`, `printf '<%s>' ${unset:-{v}}`, `x={v}{v}; printf '<%s>' "${x%{v}}"`,
		`e=; printf '<%s>' $e{v}`, `e=; printf '<%s>' "$e{v}"`, `printf '<%s>' {v}>f; cat f`, `printf '<%s>' \{v}`,
		`case {v} in {v}) printf '<%s>' {v};; esac`, `for x in {v}; do printf '<%s>' "$x"; done`,
		`sh -c 'printf "<%s>" {v}'`, `sh -c "printf '<%s>' \"{v}\""`, `trap 'printf "<%s>" {v}' EXIT`,
		"sh <<END\nprintf '<%s>' {v}\nEND", "sh -e <<'END'\nprintf '<%s>' \"{v}\"\nEND",
	}
	for shell, more := range map[string][]string{
		"sh": nil, "bash": {`printf '<%s>' $'{v}'`, `a=(x {v}); printf '<%s>' "${a[1]}"`, `x=q; printf '<%s>' "${x/q/{v}}"`, `[[ {v} == {v} ]] && printf '<%s>' {v}`},
	} {
		t.Run(shell, func(t *testing.T) {
			t.Parallel()
			if _, err := exec.LookPath(shell); err != nil {
				t.Skip(err)
			}
			for _, script := range slices.Concat(scripts, more) {
				for _, value := range values {
					if got := run(t, []string{shell, "-ec", script}, Text("{v}", value)); got != "<"+value+">" {
						t.Errorf("%q with %q printed %q", script, value, got)
					}
				}
			}
		})
	}
}

func TestWhichWordsAreScripts(t *testing.T) {
	known := []Value{Text("{v}", "a b"), Text("{n}", "3"), {Name: "{all}", Items: []string{"p q", "r"}, List: true, File: true}}
	for command, want := range map[string]string{
		"env|A=1|/bin/bash|-o|pipefail|-c|-e|--|x {v}|{v}": "env|A=1|/bin/bash|-o|pipefail|-c|-e|--|x 'a b'|a b",
		"bash|run.sh|-c|{v}":                    "bash|run.sh|-c|a b",
		"sh|-c|{v}":                             "sh|-c|a b",
		"awk|${n}":                              "awk|$3",
		"bash|-c|x ${n} $(({n}+1)) {1..{n}}":    "bash|-c|x ${n} $((3+1)) {1..3}",
		"sh|-c|f={all}; x {all} \"{all}\"":      "sh|-c|f='p q r'; x 'p q' r \"p q r\"",
		"tcsh|-c|foreach i ({n}); ${n}; end":    "tcsh|-c|foreach i (3); ${n}; end",
		"tcsh|-c|x {v}":                         "not a POSIX shell",
		"sh|-c|x $(({v}))":                      "not a number",
		"sh|-c|x ' {v}":                         "cannot read the script",
		"sh|-c|cat <<'a b'\n{v}\na b\necho end": "would end the here-document",
	} {
		args, err := Fill(strings.Split(command, "|"), known)
		if got := strings.Join(args, "|"); err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %s, %v; want %s", command, got, err, want)
		}
	}
	if script := []string{"sh", "-c", "for input in {inputs}; do cat ${input}; done"}; Uses(script, "{input}") || !Uses(script, "{inputs}") {
		t.Error("a shell's variable passes for a placeholder")
	}
}

func TestAScriptMayBeLongerThanOneArgument(t *testing.T) {
	parts := Value{Name: "{parts}", List: true, File: true}
	for i := range 10_000 {
		parts.Items = append(parts.Items, fmt.Sprintf("/job/in/step-%d/hist é.root", i))
	}
	want := "name 1 arg\n" + strings.Join(parts.Items, "\n") + "\n"
	if got := run(t, []string{"sh", "-c", `echo $0 $# $1; printf '%s\n' {parts}`, "name", "arg"}, parts); got != want {
		t.Errorf("printed %d bytes, want %d: %.100s", len(got), len(want), got)
	}
}

func TestSplit(t *testing.T) {
	for text, want := range map[string]string{
		`a 'b c' "d\"\e" f\ g $X/* {input} '>' --in={inputs}`: `a|b c|d"\e|f g|$X/*|{input}|>|--in={inputs}`,
		"# so\na \\\n  b # why\n":                             "a|b",
		"n=1 m='a b' c":                                       "n=1|m=a b|c",
		"sh -c 'a\nb > c'":                                    "sh|-c|a\nb > c",
		"time a":                                              "time|a",
		"export a":                                            "export|a",
		`root -q sum.C("{input}")`:                            "quote it",
		"a\nb":                                                "needs a shell",
		"a; b":                                                "needs a shell",
		"a>b":                                                 "needs a shell",
		"a 2>&1":                                              "needs a shell",
		"a|b":                                                 "needs a shell",
		"a &":                                                 "needs a shell",
		"a $(b)":                                              "needs a shell",
		"a 'b":                                                "cannot split",
	} {
		words, err := Split(text)
		if got := strings.Join(words, "|"); err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %q, %v; want %q", text, got, err, want)
		}
		if again, err := Split(Join(words)); err != nil || !slices.Equal(again, words) {
			t.Errorf("%q came back as %q, %v", words, again, err)
		}
	}
}
