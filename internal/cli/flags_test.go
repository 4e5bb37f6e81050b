package cli

import (
	"io"
	"strings"
	"testing"
)

func TestNoFlagIsDroppedOrReadAsOctal(t *testing.T) {
	for line, want := range map[string]string{
		"submit --glob a --glob b":                      `already given as "a"`,
		"submit --merge a --merge b":                    "already given",
		"submit --stream --stream=false":                "already given",
		"merge --output a --output b":                   "already given",
		"dataset add --expect-files 1 --expect-files 2": "already given",
		"dataset list --config a --config b":            "already given",
		"submit --count 0x10":                           "not a whole decimal number",
		"submit --count 0020":                           "--count 20",
		"submit --slices 09 --cores 08 --cores 08":      "--cores 8",
		"dataset add --expect-files 010":                "--expect-files 10",
		"submit --output a --output b --merge=c\td":     "--output a --output b --merge c d",
		"submit --keep 30d --stream=root":               "--keep 30d --stream=root",
		"submit --keep forever --stream":                "--keep forever --stream",
		"submit --file t --reuse=false --stream=false":  "--file t --reuse=false --stream=false",
		"pilot --slots 1 --slots 010":                   "--slots 10",
		"admin restore --without a --without b":         "--without [a,b]",
		"admin restore --store a:1 --store b:1":         "--store [a:1,b:1]",
	} {
		cmd, args, err := newRootCommand().Find(strings.Split(line, " "))
		if err != nil {
			t.Fatal(err)
		}
		err = cmd.ParseFlags(args)
		if got := strings.Join(typedFlags(cmd.Flags()), " "); err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %q, %v; want %s", line, got, err, want)
		}
	}
	var said strings.Builder
	if code := Main(strings.Fields("submit --env A=1 --env A=2 -- true"), io.Discard, &said); code != exitUsage || !strings.Contains(said.String(), "A is given twice") {
		t.Errorf("two values of a variable: exit %d, %s", code, &said)
	}
}

func TestAStrayWordDoesNotBecomeTheCommand(t *testing.T) {
	for line, stray := range map[string]bool{
		"--stream true --output h -- sh a":  true,
		"--stream true sh a":                true,
		"--dataset a b --private -- sh a":   true,
		"--file t.yaml --dataset a b":       true,
		"--stream -- true":                  false,
		"--stream -- grep -- a b":           false,
		"--count 2 true":                    false,
		"--stream python3 a.py --output h":  false,
		"--file t.yaml -- python3 other.py": false,
	} {
		cmd, args, err := newRootCommand().Find(strings.Fields("submit " + line))
		if err != nil || cmd.ParseFlags(args) != nil {
			t.Fatal(line, err)
		}
		if err := cmd.PreRunE(cmd, cmd.Flags().Args()); (err != nil && strings.Contains(err.Error(), "belongs to no flag")) != stray {
			t.Errorf("%s: got %v", line, err)
		}
	}
}

func TestAStrayWordDoesNotBecomeAMergesCommand(t *testing.T) {
	for line, stray := range map[string]bool{
		"merge 1 --send a b --output o -- sh a":    true,
		"merge 1 --wait true --output o -- sh a":   true,
		"merge --send a --output o 1 -- sh a -- b": false,
		"merge 1 --output o sh a":                  false,
	} {
		cmd, args, err := newRootCommand().Find(strings.Fields(line))
		if err != nil || cmd.ParseFlags(args) != nil {
			t.Fatal(line, err)
		}
		if err := cmd.PreRunE(cmd, cmd.Flags().Args()); (err != nil) != stray {
			t.Errorf("%s: got %v", line, err)
		}
	}
}
