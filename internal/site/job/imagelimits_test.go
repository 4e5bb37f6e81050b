package job

import (
	"archive/tar"
	"bytes"
	"os"
	"slices"
	"testing"

	"example.org/tess/api"
)

func TestASitesMountHidesNothingOfAnImage(t *testing.T) {
	image := t.TempDir()
	must(t, os.MkdirAll(image+"/opt/root", 0o755))
	must(t, os.MkdirAll(image+"/env/bin", 0o755))
	must(t, os.Mkdir(image+"/mnt", 0o755))
	a := &Attempt{imageRoot: image, b: &api.Binding{Software: &api.Shown{Path: "/env"}}}
	got := a.binds([]string{"/job", "/opt", "/opt/site", "/mnt", "/data", "/cvmfs/r", "/env"})
	if want := []string{"/job", "/opt/site", "/mnt", "/data", "/cvmfs/r", "/env"}; !slices.Equal(got, want) {
		t.Errorf("it binds %q, not %q", got, want)
	}
}

func TestAVariableThatAnImageWouldDropFailsTheJob(t *testing.T) {
	m, b := newMachine(t), shell("true")
	b.Image, b.Program.Env = m.input("image.tar", ""), map[string]string{"pt.min": "25"}
	m.run(b).ends(failed, `"pt.min" cannot be set in an image`)
}

func TestABundlesHardLinkIsACopy(t *testing.T) {
	var buf bytes.Buffer
	w := tar.NewWriter(&buf)
	must(t, w.WriteHeader(&tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{"comment": "c"}}))
	must(t, w.WriteHeader(&tar.Header{Name: "./a", Size: 2}))
	_, err := w.Write([]byte("17"))
	must(t, err)
	must(t, w.WriteHeader(&tar.Header{Name: "d/b", Typeflag: tar.TypeLink, Linkname: "./a"}))
	must(t, w.WriteHeader(&tar.Header{Name: "a", Typeflag: tar.TypeLink, Linkname: "./a"})) // as tar stores a name that it is given twice
	must(t, w.Close())
	m, b := newMachine(t), shell("cat a d/b")
	b.Bundle = m.input("bundle.tar", buf.String())
	m.run(b).gives(map[string]string{"stdout": "1717"})
}
