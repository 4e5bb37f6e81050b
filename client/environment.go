package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.org/tess/internal/data/filetree"
)

// What conda and Python's virtual environments need beyond their files.

func (t *tree) isConda() bool { return t.has("conda-meta") }
func (t *tree) isVenv() bool  { return t.has("pyvenv.cfg") }

var builtFor = regexp.MustCompile(`^#!(?:/bin/sh\n'''exec' ["']?)?(/[^\n"']*?)/bin/(python[\d.]*)["']?\s`)

// prefix returns the path that an environment's scripts say it was built for, or else dir, where it is now.
func (t *tree) prefix(dir string) string {
	if !t.isConda() && !t.isVenv() {
		return dir
	}
	votes, best := map[string]int{}, dir
	for _, e := range t.sorted() {
		if path.Dir(e.Path()) != "bin" || !e.IsFile() {
			continue
		}
		m := builtFor.FindSubmatch(e.head(1200))
		if m == nil || !t.has("bin/"+string(m[2])) || string(m[1]) == "/usr" || string(m[1]) == "/usr/local" {
			continue
		}
		votes[string(m[1])]++
		if votes[string(m[1])] > votes[best] {
			best = string(m[1])
		}
	}
	return best
}

// head returns up to n bytes from the file's start. Sending it will report any error.
func (e entry) head(n int) []byte {
	head := make([]byte, n)
	_ = e.Read(func(r filetree.Contents) error {
		n, _ = io.ReadFull(r, head)
		return nil
	})
	return head[:n]
}

// activate returns the variables that activating the environment in dir would set, if it were at prefix.
// Conda's packages bring scripts for that. Running them once here spares every step the time.
func (t *tree) activate(ctx context.Context, dir, prefix string) (map[string]string, error) {
	if t.isVenv() {
		return map[string]string{"VIRTUAL_ENV": prefix}, nil
	} else if !t.isConda() {
		return nil, nil
	}
	const (
		system = "/usr/bin:/bin"
		script = `/usr/bin/env -0; printf '\0'; for f in "$0"/etc/conda/activate.d/*.sh; do [ ! -f "$f" ] || . "$f" >&2; done; /usr/bin/env -0`
	)
	variables, err := condaVariables(dir)
	if err != nil {
		return nil, err
	}
	physical, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "--norc", "-c", script, dir)
	var complaints bytes.Buffer
	cmd.Env, cmd.Stderr, cmd.WaitDelay = []string{"PATH=" + dir + "/bin:" + system, "CONDA_PREFIX=" + dir}, &complaints, time.Second
	cmd.Env = append(cmd.Env, "CONDA_DEFAULT_ENV="+filepath.Base(dir), "HOME="+os.Getenv("HOME"), "USER="+os.Getenv("USER"), "LOGNAME="+os.Getenv("LOGNAME"))
	for name, value := range variables {
		cmd.Env = append(cmd.Env, name+"="+value)
	}
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("run the scripts in %s/etc/conda/activate.d: %w: %.500s", dir, err, &complaints)
	}
	before, after, _ := strings.Cut(string(out), "\x00\x00")
	unchanged, env := strings.Split(before, "\x00"), map[string]string{}
	for setting := range strings.SplitSeq(after, "\x00") {
		name, value, ok := strings.Cut(setting, "=")
		_, kept := variables[name]
		if !ok || !kept && slices.Contains(unchanged, setting) || slices.Contains([]string{"_", "PWD", "OLDPWD", "SHLVL"}, name) || strings.HasPrefix(name, "CONDA_BACKUP_") {
			continue
		}
		if isOwnScratch(name, value) && !strings.Contains(value, dir) && !strings.Contains(value, physical) {
			continue
		}
		if name == "PATH" { // its bin and what the scripts added, in their order
			folders := slices.DeleteFunc(filepath.SplitList(value), func(d string) bool { return d != dir+"/bin" && slices.Contains(filepath.SplitList(system), d) })
			if !slices.Contains(folders, dir+"/bin") {
				folders = append(folders, dir+"/bin")
			}
			value = strings.Join(folders, ":")
		}
		env[name] = moved(value, prefix, dir, physical)
	}
	env["CONDA_PREFIX"] = prefix
	return env, nil
}

// isOwnScratch reports whether a variable names a folder of this account's to write in. Jobs lack that, and have their own.
// A cache that holds files, and is neither temporary nor hidden in the home, may be one that a site mounts.
func isOwnScratch(name, value string) bool {
	home, words := os.Getenv("HOME"), strings.NewReplacer("-", "/", "_", "/")
	if !strings.HasSuffix(name, "CACHE_DIR") { // which may lie in /cvmfs/alice.cern.ch
		words = strings.NewReplacer("-", "/", "_", "/", ".", "/")
	}
	inHome := len(home) > 1 && strings.HasPrefix(value+"/", home+"/")
	names := func(variable string) bool {
		return os.Getenv(variable) != "" && strings.Contains(words.Replace(value+"/"), words.Replace("/"+os.Getenv(variable)+"/"))
	}
	passing := slices.ContainsFunc([]string{home + "/.", "/var/tmp/", "/dev/shm/", "/run/", "/tmp/" + os.Getenv("USER")}, func(start string) bool { return strings.HasPrefix(value, start) })
	if !inHome && !names("USER") && !names("LOGNAME") {
		return false
	} else if strings.HasSuffix(name, "CACHE_DIR") || strings.HasSuffix(name, "CACHE_HOME") {
		files, _ := os.ReadDir(value) // what cannot be read holds nothing for this account
		return passing || len(files) == 0 || name == "XDG_CACHE_HOME"
	}
	return slices.Contains([]string{"TMPDIR", "TMP", "TEMP", "XDG_RUNTIME_DIR", "MPLCONFIGDIR"}, name)
}

// condaVariables returns what conda sets before it runs the scripts: the packages' variables, and over them
// those of `conda env config vars`.
func condaVariables(dir string) (map[string]string, error) {
	const unset = "***unset***"
	var state struct {
		Variables map[string]json.RawMessage `json:"env_vars"`
	}
	folder := dir + "/etc/conda/env_vars.d/"
	files, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	given := map[string]json.RawMessage{}
	for _, file := range files {
		if err := readJSON(folder+file.Name(), &given); err != nil {
			return nil, err
		}
	}
	if err := readJSON(dir+"/conda-meta/state", &state); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	variables := map[string]string{}
	for _, layer := range []map[string]json.RawMessage{given, state.Variables} {
		for name, raw := range layer {
			var value string
			if json.Unmarshal(raw, &value) != nil { // a number, as an environment.yml may give
				value = strings.NewReplacer("true", "True", "false", "False").Replace(string(raw))
			}
			variables[name] = value
		}
	}
	maps.DeleteFunc(variables, func(_, value string) bool { return value == unset })
	return variables, nil
}

func readJSON(file string, into any) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}

// moved rewrites the paths in a value that lead into one of some folders, so that they lead into prefix.
func moved(value, prefix string, folders ...string) string {
	var paths []string
	for _, folder := range folders {
		paths = append(paths, regexp.QuoteMeta(strings.ToValidUTF8(folder, "?")))
	}
	// The longest must win, in case one holds another. In its word, a path may follow an option such as -I, spare slashes, or a sign
	// such as ! that no slash comes before. After anything else it is the end of a longer path.
	const edge = `\s:;,='"()\[\]{}|@`
	const lead = `(?:^|[` + edge + `])(?:[^/` + edge + `]*[!#%&*+<>?^\x60])?(?:-[\w-]*|/*)`
	start := regexp.MustCompile(`(` + lead + `)(?:` + strings.Join(paths, "|") + `)(/|$|[!&*<>?\x60` + edge + `])`)
	start.Longest()
	var out strings.Builder
	value = strings.ToValidUTF8(value, "?")
	for m := start.FindStringSubmatchIndex(value); m != nil; m = start.FindStringSubmatchIndex(value) {
		out.WriteString(value[:m[3]] + prefix)
		if value = value[m[4]:]; strings.HasPrefix(value, "/") { // what follows is no path's start
			out.WriteString("/")
			value = value[1:]
		}
	}
	return out.String() + value
}
