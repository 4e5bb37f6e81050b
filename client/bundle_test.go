package client

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func TestBundle(t *testing.T) {
	t.Chdir(t.TempDir())
	self, err := os.Executable()
	if err := errors.Join(err,
		os.MkdirAll("lib/empty", 0o700), os.Mkdir("loop", 0o755), os.Mkdir("other", 0o755),
		os.WriteFile("lib/a.1", []byte("abc"), 0o700), os.WriteFile("outside", []byte("12345"), 0o600), os.WriteFile("other/a.1", nil, 0o600),
		os.Symlink("a.1", "lib/a"), os.Symlink("../outside", "lib/far"), os.Symlink("../loop", "loop/again"),
		os.WriteFile("huge", nil, 0o600), os.Truncate("huge", MaxSendBytes+1),
	); err != nil {
		t.Fatal(err)
	}
	s, err := gatherSoftware("", []File{{Path: "lib/"}, {Path: "./lib"}, {Name: "made/run", Data: []byte("x")}}, "")
	if err != nil {
		t.Fatal(err)
	}
	r, _ := s.bundle[0].Open()
	defer r.Close()
	var got []string
	for archive := tar.NewReader(r); ; {
		h, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		got = append(got, fmt.Sprintf("%s %o %d %s", h.Name, h.Mode, h.Size, h.Linkname))
	}
	want := []string{"lib 755 0 ", "lib/a 777 0 a.1", "lib/a.1 755 3 ", "lib/empty 755 0 ", "lib/far 644 5 ", "made/run 755 1 "}
	if !slices.Equal(got, want) || s.arch != "" {
		t.Errorf("got %q for %q, want %q for any", got, s.arch, want)
	}

	if s, err := gatherSoftware("", []File{{Path: self}}, ""); err != nil || s.arch != runtime.GOARCH {
		t.Errorf("a binary is for %q, %v", s.arch, err)
	}
	for paths, want := range map[string]string{
		"loop": "links to a folder that contains it", "huge": "the limit is 1GiB", "lib/a.1:other/a.1": "both arrive as a.1", os.DevNull: "neither",
	} {
		var send []File
		for _, path := range filepath.SplitList(paths) {
			send = append(send, File{Path: path})
		}
		if err := (Submission{Send: send}).Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", paths, err, want)
		}
	}
}
