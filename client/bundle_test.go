package client

import (
	"errors"
	"fmt"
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
		os.Symlink("a.1", "lib/a"), os.Symlink("/no/such/path", "lib/theirs"), os.Symlink("../outside", "lib/far"), os.Symlink("../loop", "loop/again"),
		os.WriteFile("huge", nil, 0o600), os.Truncate("huge", MaxSendBytes+1),
	); err != nil {
		t.Fatal(err)
	}
	s, err := gather([]File{{Path: "lib/"}, {Path: "./lib"}, {Name: "made/run", Data: []byte("x")}}, "")
	if err != nil {
		t.Fatal(err)
	}
	sources, sourcesErr := s.bundle.sources()
	archive, tarErr := asTar(sources)
	entries, err := fromTar(archive)
	if err := errors.Join(sourcesErr, tarErr, err); err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, e := range (&tree{entries: entries}).sorted() {
		got = append(got, fmt.Sprintf("%s %s %s%s", e.Path(), e.GetKind().String()[5:], e.Data, e.GetTarget()))
	}
	want := []string{
		"lib FOLDER ", "lib/a LINK a.1", "lib/a.1 EXECUTABLE abc", "lib/empty FOLDER ", "lib/far FILE 12345", "lib/theirs LINK /no/such/path",
		"made FOLDER ", "made/run EXECUTABLE x",
	}
	if info, err := os.Stat("outside"); err != nil || entries["lib/far"].GetModifiedNs() != info.ModTime().UnixNano() {
		t.Errorf("the date of %v became %d, %v", info, entries["lib/far"].GetModifiedNs(), err)
	}
	if !slices.Equal(got, want) || s.arch != "" {
		t.Errorf("got %q for %q, want %q for any", got, s.arch, want)
	}

	if s, err := gather([]File{{Path: self}}, ""); err != nil || s.arch != runtime.GOARCH {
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
