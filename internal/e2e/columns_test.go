package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// Programs read a tenth of each file. Little more may cross the link, and most of it must do so before their jobs need it.
func TestOnlyTheColumnsThatRealProgramsReadAreStaged(t *testing.T) {
	t.Parallel()
	prefix := os.Getenv("HEP_PREFIX")
	if prefix == "" {
		t.Skip("set HEP_PREFIX to a conda environment with root and uproot")
	}
	python, script, made := filepath.Join(prefix, "bin/python"), must(filepath.Abs("testdata/columns.py")), t.TempDir()
	path := "PATH=" + prefix + "/bin:/usr/bin:/bin"
	here := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), python, append([]string{script}, args...)...)
		cmd.Env, cmd.Stderr = []string{path, "HOME=" + made}, t.Output()
		return string(must(cmd.Output()))
	}
	here("write", made)
	want := here("uproot", filepath.Join(made, "ttree"))
	shape := gridtest.Small()
	shape.Slots, shape.Mounts = 1, []string{prefix}
	grid := gridtest.Start(t, shape)

	for i, c := range []struct {
		format, reader, options string
		share                   float64 // of a file, at most
	}{
		{"ttree", "uproot", "--stream --columns=x3,x1[4],absent", 0.15},
		{"ttree", "rdataframe", "--stream=root --columns=x3,x14", 0.15},
		{"rntuple", "rdataframe", "--stream=root --columns=x3,x14", 0.15},
		{"rntuple", "uproot", "--stream", 0.15},
		{"ttree", "uproot", "--stream --columns=x3", 0.15},
		{"ttree", "draw", "--stream=root", 0.25}, // with all of the first of eight clusters
	} {
		t.Run(fmt.Sprint(c.format, " ", c.reader, " ", c.options), func(t *testing.T) {
			const files = 4
			g, name, data := grid.With(t), fmt.Sprint("d", i), must(os.ReadFile(filepath.Join(made, c.format)))
			for k := range files {
				g.Write(g.Archive, fmt.Sprint(name, "/", k, ".root"), append(data, byte(i), byte(k)))
			}
			g.Run("dataset", "add", name, name)
			share := func(metric string) float64 {
				found := regexp.MustCompile(`(?m)^tess_cache_` + metric + `_bytes_total (\S+)`).FindStringSubmatch(get(t, g, "r0-cache-0", "/metrics"))
				return must(strconv.ParseFloat(found[1], 64)) / float64(files*len(data))
			}
			came, staged := share("origin"), share("staged")
			task := g.Run(slices.Concat([]string{"submit", "--wait", "--dataset", name, "--send", script, "--env", path, "--memory", "2GB"},
				strings.Fields(c.options), []string{"--", python, "columns.py", c.reader, "{input}"})...)
			g.Run("get", strings.TrimSpace(task), name)
			for k := range files {
				if got := string(must(os.ReadFile(filepath.Join(g.Work, name, fmt.Sprint(k), "stdout")))); got != want {
					t.Errorf("job %d printed %q, want %q", k, got, want)
				}
			}
			came, staged = share("origin")-came, share("staged")-staged
			t.Logf("%.3f of the files came, and %.3f was staged", came, staged)
			// The second job may start the moment that the first has taught.
			if least := map[bool]float64{false: 0.45, true: 0.7}[strings.Contains(c.options, "--columns")]; came > c.share || staged < least*came {
				t.Errorf("want at most %.2f, and %.2f of it staged", c.share, least)
			}
		})
	}
}
