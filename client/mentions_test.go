package client

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"example.org/tess/api"
)

func TestANameIsFoundWhereverItLiesInAFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "ana")
	const mentionsBlock = 1 << 20
	for _, at := range []int{0, mentionsBlock - 4, mentionsBlock + 60, 2 * mentionsBlock} {
		if err := os.WriteFile(file, append(make([]byte, at), api.JobVariable...), 0o644); err != nil {
			t.Fatal(err)
		}
		local, err := gather([]File{{Path: file}}, "")
		if err != nil {
			t.Fatal(err)
		}
		got, err := local.bundle.mentions(t.Context(), &api.TaskSpec{Reuse: true})
		if err != nil || !maps.Equal(got, map[string]string{api.JobVariable: "ana", api.Searched: "."}) {
			t.Errorf("at byte %d: %v, %v", at, got, err)
		}
	}
}
