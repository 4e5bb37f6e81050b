package condor

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// An ad is those attributes of a job that tess must agree with, as condor_submit -dry-run prints them.
type ad map[string]string

// The verdicts are those of HTCondor 25.7.2. To record them anew, run this as root with CONDOR_SUBMIT set to that program.
func TestJobsAreHTCondors(t *testing.T) {
	const record = "testdata/verdicts.json"
	dir, verdicts, condorSubmit := t.TempDir(), map[string][]ad{}, os.Getenv("CONDOR_SUBMIT")
	for name := range strings.FieldsSeq("x y a b d1/a d2/a dirs.dat files/a.dat files1.txt files2.txt old.txt 1a.dat") {
		write(t, dir, map[string]string{name: "#!/bin/sh\n"})
	}
	write(t, dir, map[string]string{"gap": "a\n\nb\n"})
	if condorSubmit == "" {
		check(t, json.Unmarshal(contents(t, record), &verdicts))
	}
	for line := range strings.Lines(string(contents(t, "testdata/files.txt"))) {
		text, refused := strings.CutPrefix(strings.TrimSpace(line), "! ")
		if text == "" || text[0] == '#' {
			continue
		}
		write(t, dir, map[string]string{"job.sub": "executable = x\n" + strings.ReplaceAll(text, " | ", "\n") + "\n"})
		if condorSubmit != "" {
			verdicts[text] = dryRun(t, condorSubmit, dir)
		}
		f, err := Read(filepath.Join(dir, "job.sub"), dir)
		if refused != (err != nil) || refused && !regexp.MustCompile(`job\.sub:\d+: `).MatchString(err.Error()) {
			t.Errorf("%s\ngave the error %v; HTCondor makes %v", line, err, verdicts[text])
		} else if !refused {
			var got, want []outline
			for _, job := range f.Jobs {
				got = append(got, outlineOfJob(job, dir))
			}
			for _, a := range verdicts[text] {
				want = append(want, a.outline())
			}
			if !reflect.DeepEqual(got, want) {
				t.Errorf("%s\ngave %q\nwant %q", text, got, want)
			}
		}
	}
	if condorSubmit != "" {
		text, err := json.Marshal(verdicts)
		check(t, err)
		check(t, os.WriteFile(record, []byte(strings.NewReplacer(`}],"`, "}],\n\"", `null,"`, "null,\n\"").Replace(string(text))+"\n"), 0o644))
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func contents(t *testing.T, name string) []byte {
	t.Helper()
	text, err := os.ReadFile(name)
	check(t, err)
	return text
}

var attribute = regexp.MustCompile(`^(ProcId|Cmd|Args|Arguments|Env|Environment|In|Out|Err|Iwd|TransferInput|TransferOutput|RequestCpus)=(.*)`)

// dryRun asks HTCondor for the jobs of job.sub. It prints each cluster's ad, and what each job has that differs.
func dryRun(t *testing.T, condorSubmit, dir string) (ads []ad) {
	cmd := exec.CommandContext(t.Context(), "unshare", "-n", condorSubmit, "-dry-run", "-", "job.sub")
	cmd.Dir, cmd.Env = dir, []string{"CONDOR_CONFIG=ONLY_ENV", "_CONDOR_NO_DNS=true", "_CONDOR_DEFAULT_DOMAIN_NAME=local", "_CONDOR_NETWORK_INTERFACE=127.0.0.1"}
	out, err := cmd.Output()
	if err != nil {
		return nil
	}
	var shared, current ad
	for line := range strings.Lines(strings.ReplaceAll(string(out), dir, ".")) {
		m := attribute.FindStringSubmatch(line)
		switch {
		case strings.HasPrefix(line, "ClusterId="):
			shared = ad{}
			current = shared
		case m == nil:
		case m[1] == "ProcId":
			current = maps.Clone(shared)
			current[m[1]], ads = m[2], append(ads, current)
		default:
			current[m[1]] = strings.ReplaceAll(strings.TrimSuffix(strings.TrimPrefix(m[2], `"`), `"`), `\"`, `"`)
		}
	}
	for _, a := range ads {
		maps.DeleteFunc(a, func(name, value string) bool { return value == os.DevNull || value == "" && name != "Arguments" })
	}
	return ads
}

type outline struct {
	Process, Cores, Dir, In, Out, Err, Inputs, Outputs string
	Command                                            []string
	Env                                                map[string]string
}

func outlineOfJob(j Job, dir string) outline {
	o := outline{
		Process: strconv.Itoa(j.process), Cores: strconv.Itoa(int(max(j.Cores, 1))), Dir: strings.Replace(j.dir, dir, ".", 1),
		In: j.stdin, Out: j.stdout, Err: j.stderr, Inputs: strings.Join(j.inputs, ","), Outputs: strings.Join(j.outputs, ","),
		Command: []string{filepath.Clean(j.executable)}, Env: byVariable(j.env),
	}
	if j.shell != "" {
		o.Command = []string{"/bin/sh", "-c", j.shell}
	}
	for _, arg := range j.args {
		o.Command = append(o.Command, strings.ReplaceAll(arg, cluster, "1"))
	}
	return o
}

func (a ad) outline() outline {
	args, env := adWords(a["Arguments"]), adWords(a["Environment"])
	if _, quoted := a["Arguments"]; !quoted {
		args = strings.Fields(a["Args"])
	}
	if len(env) == 0 && a["Env"] != "" {
		env = strings.Split(a["Env"], ";")
	}
	return outline{
		Process: a["ProcId"], Cores: cmp.Or(a["RequestCpus"], "1"), Dir: a["Iwd"], In: a["In"], Out: a["Out"], Err: a["Err"],
		Inputs: a["TransferInput"], Outputs: a["TransferOutput"], Command: append([]string{filepath.Clean(a["Cmd"])}, args...), Env: byVariable(env),
	}
}

// adWords splits a list in an ad, where single quotes hold spaces, and a doubled one within them is itself.
func adWords(text string) (words []string) {
	quoted := regexp.MustCompile(`'(?:[^']|'')*'`)
	for _, word := range regexp.MustCompile(`(?:'(?:[^']|'')*'|[^ '])+`).FindAllString(text, -1) {
		words = append(words, quoted.ReplaceAllStringFunc(word, func(part string) string { return strings.ReplaceAll(part[1:len(part)-1], "''", "'") }))
	}
	return words
}

func byVariable(env []string) map[string]string {
	values := map[string]string{}
	for _, setting := range env {
		name, value, _ := strings.Cut(setting, "=")
		values[name] = value
	}
	return values
}
