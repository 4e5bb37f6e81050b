package job

import (
	"archive/tar"
	"bytes"
	"testing"
)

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
