package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestJobsRunInTheImageThatWasSubmitted(t *testing.T) {
	t.Parallel()
	apptainer, err := exec.LookPath("apptainer")
	if err != nil {
		t.Skip("needs apptainer on PATH")
	}
	shape := gridtest.Small()
	if prefix := filepath.Dir(filepath.Dir(must(filepath.EvalSymlinks(apptainer)))); !strings.HasPrefix(prefix, "/usr") {
		shape.Mounts = []string{prefix}
	}
	g := gridtest.Start(t, shape)
	build := exec.Command("sh", "-ec", `mkdir -p tree/bin
		for tool in sh cat; do
			cp -L "$(command -v $tool)" tree/bin/
			cp -L --parents $(ldd tree/bin/$tool | grep -o '/[^ ]*') tree
		done
		echo inside >tree/marker
		apptainer --silent build image.sif tree`)
	build.Dir, build.Env = g.Work, append(os.Environ(), "HOME="+t.TempDir())
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, image := range []string{"image.sif", "tree"} {
		task := g.Run("submit", "--count", "2", "--image", image, "--output", "o", "--", "sh", "-c", "cat /marker >o")
		if err := os.RemoveAll(filepath.Join(g.Work, image)); err != nil { // the task has its own copy
			t.Fatal(err)
		}
		g.Run("wait", task)
		merge := g.Run("merge", task, "--wait", "--output", "o", "--", "sh", "-c", "cat {parts} /marker >{output}")
		g.Run("get", merge, "from-"+image)
		if got := string(must(os.ReadFile(filepath.Join(g.Work, "from-"+image, "0/o")))); got != "inside\ninside\ninside\n" {
			t.Errorf("%s gave %q", image, got)
		}
		if shown := g.Run("show", task); !strings.Contains(shown, "arch="+runtime.GOARCH) || !strings.Contains(shown, "BLAKE3") {
			t.Errorf("%s is not pinned to a hash and an architecture:\n%s", image, shown)
		}
	}
}
