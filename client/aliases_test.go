package client

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
)

func TestOnlyFilesOfOneSizeAreSuspectedAndTheyStayTogether(t *testing.T) {
	var files []*api.File
	for _, folder := range []string{"latest/", "v2/"} {
		for name, size := range map[string]int64{"a": 1, "b": 2, "c": 2, "d": 3, "own": int64(len(folder)) + 10} {
			files = append(files, &api.File{Path: folder + name, Size: size})
		}
	}
	if got, want := fmt.Sprint(suspects(files, 3)), "[[latest/a v2/a] [latest/b v2/b] [latest/c v2/c] [latest/d v2/d]]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAnUploadTakesAFileOnceHoweverManyLinksLeadToIt(t *testing.T) {
	t.Chdir(t.TempDir())
	err := errors.Join(os.MkdirAll("mc/v2", 0o755), os.WriteFile("mc/v2/a", []byte("1"), 0o644), os.WriteFile("mc/v2/copy", []byte("1"), 0o644),
		os.WriteFile("outside", nil, 0o644), os.Symlink("v2", "mc/latest"), os.Symlink("../outside", "mc/only"), os.Link("mc/v2/a", "mc/v2/hard"))
	found := &tree{limits: filetree.Limits{Bytes: 100, Files: 100}}
	if err := errors.Join(err, found.addAll([]File{{Path: "mc"}, {Path: "mc/v2/a"}, {Name: "data", Data: []byte("1")}})); err != nil {
		t.Fatal(err)
	}
	entries, _, err := distinctFiles(found.sorted())
	var names []string
	for _, e := range entries {
		names = append(names, e.Path())
	}
	slices.Sort(names)
	if want := []string{"a", "data", "mc/only", "mc/v2/copy"}; err != nil || !slices.Equal(names, want) {
		t.Errorf("got %q and %v, want %q", names, err, want)
	}
}

func TestAnUploadThroughALinkKeepsTheRealNameAndTellsOfTheOthers(t *testing.T) {
	t.Chdir(t.TempDir())
	err := errors.Join(os.MkdirAll("real/v2", 0o755), os.WriteFile("real/v2/a", nil, 0o644), os.Link("real/v2/a", "real/v2/hard"),
		os.Symlink("v2", "real/latest"), os.Symlink("real", "mc"))
	found := &tree{limits: filetree.Limits{Bytes: 100, Files: 100}}
	if err := errors.Join(err, found.addAll([]File{{Path: "mc"}})); err != nil {
		t.Fatal(err)
	}
	entries, notes, err := distinctFiles(found.sorted())
	if err != nil || len(entries) != 1 || entries[0].Path() != "mc/v2/a" {
		t.Errorf("got %v and %v, want only mc/v2/a", entries, err)
	}
	if len(notes) != 3 || notes[0] != "Left out mc/v2/hard, which is the same file as mc/v2/a." {
		t.Errorf("got the notes %q, want one for each other name", notes)
	}
}
