package client

import (
	"fmt"
	"testing"

	"example.org/tess/api"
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
