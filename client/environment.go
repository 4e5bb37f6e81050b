package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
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
		script = `env -0; printf '\0'; for f in "$0"/etc/conda/activate.d/*.sh; do [ ! -f "$f" ] || . "$f" >&2; done; env -0`
	)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "--norc", "-c", script, dir)
	var complaints bytes.Buffer
	cmd.Env, cmd.Stderr, cmd.WaitDelay = []string{"PATH=" + dir + "/bin:" + system, "CONDA_PREFIX=" + dir}, &complaints, time.Second
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("run the scripts in %s/etc/conda/activate.d: %w: %.500s", dir, err, &complaints)
	}
	before, after, _ := strings.Cut(string(out), "\x00\x00")
	unchanged, env := strings.Split(before, "\x00"), map[string]string{}
	for setting := range strings.SplitSeq(after, "\x00") {
		name, value, ok := strings.Cut(setting, "=")
		if !ok || slices.Contains(unchanged, setting) || slices.Contains([]string{"_", "PWD", "OLDPWD", "SHLVL"}, name) || strings.HasPrefix(name, "CONDA_BACKUP_") {
			continue
		}
		if name == "PATH" { // its bin, and what the scripts added
			value = strings.Join(slices.Insert(slices.DeleteFunc(filepath.SplitList(value), func(d string) bool {
				return d == dir+"/bin" || slices.Contains(filepath.SplitList(system), d)
			}), 0, dir+"/bin"), ":")
		}
		env[name] = strings.ToValidUTF8(strings.ReplaceAll(value, dir, prefix), "?")
	}
	// What `conda env config vars set` has kept.
	var state struct {
		Variables map[string]string `json:"env_vars"`
	}
	if text, err := os.ReadFile(dir + "/conda-meta/state"); err == nil {
		if err := json.Unmarshal(text, &state); err != nil {
			return nil, fmt.Errorf("%s/conda-meta/state: %w", dir, err)
		}
	}
	maps.Copy(env, state.Variables)
	env["CONDA_PREFIX"] = prefix
	return env, nil
}
