package e2e

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestSoftwareThatReadsItsJobsNumberIsToldIt(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	addNamed(g, "two", "a", "b")
	dir := t.TempDir()
	for script, want := range map[string]string{"echo $TESS_JOB": "1", `printenv TESS_"JOB"`: "1"} {
		g.Write(dir, "tell", []byte(script))
		g.Run("software", "add", "tools", dir, "--at", "/opt/tools")
		task := g.Run("submit", "--reuse", "--dataset", "two", "--software", "tools", "--wait", "--", "sh", "/opt/tools/tell", "{input}")
		if got := g.Run("logs", task+".1"); got != want {
			t.Errorf("%s printed %q", script, got)
		}
	}
}

func TestCompressedCodeThatReadsItsJobsNumberIsToldIt(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	addNamed(g, "two", "a", "b")
	var code bytes.Buffer
	w := gzip.NewWriter(&code)
	if _, err := w.Write(append(bytes.Repeat([]byte("# a comment\n"), 100), "echo $TESS_JOB"...)); errors.Join(err, w.Close()) != nil {
		t.Fatal(err)
	}
	g.Write(g.Work, "code.gz", code.Bytes())
	task := g.Run("submit", "--reuse", "--dataset", "two", "--send", "code.gz", "--wait", "--", "sh", "-c", "gzip -dc code.gz | sh", "{input}")
	if got := g.Run("logs", task+".1"); got != "1" {
		t.Errorf("it printed %q", got)
	}
}

func TestSoftwareThatIsAddedThroughALinkIsAtItsRealPathToo(t *testing.T) {
	t.Parallel()
	g, dir := gridtest.Start(t, gridtest.Small()), t.TempDir()
	g.Write(dir, "disk/tools/cut", []byte("25"))
	g.Write(dir, "disk/tools/tell", []byte("cat "+dir+"/disk/tools/cut || echo 0"))
	if err := os.Symlink("disk", dir+"/work"); err != nil {
		t.Fatal(err)
	}
	g.Run("software", "add", "tools", dir+"/work/tools")
	task := g.Run("submit", "--software", "tools", "--wait", "--", "sh", dir+"/work/tools/tell")
	if got := g.Run("logs", task+".0"); got != "25" {
		t.Errorf("it printed %q", got)
	}
}
