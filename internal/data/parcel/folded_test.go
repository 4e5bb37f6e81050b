package parcel

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
)

// A link stands in for a disk that ignores case.
func TestNoFileReplacesAnotherWhoseNameTheFolderTakesForItsOwn(t *testing.T) {
	for _, second := range []string{"down", "", "up"} {
		dir := t.TempDir()
		p, err := New([]Source{Bytes("H/x", []byte("up")), Bytes("h/x", []byte(second))}, nil)
		root, rootErr := os.OpenRoot(dir)
		if err := errors.Join(err, rootErr, os.Mkdir(dir+"/H", 0o755), os.Symlink("H", dir+"/h")); err != nil {
			t.Fatal(err)
		}
		data, _ := io.ReadAll(p.Open())
		for range 2 { // the second resumes
			err = p.Unpack(root, p.Files, func(offset int64) io.Reader { return bytes.NewReader(data[offset:]) })
			refused := errors.Is(err, ErrLocal) && strings.Contains(err.Error(), `"H/x"`)
			if kept, _ := root.ReadFile("H/x"); string(kept) != "up" || refused != (second != "up") {
				t.Errorf("with %q in the second, the first has %q: %v", second, kept, err)
			}
		}
		root.Close()
	}
}
