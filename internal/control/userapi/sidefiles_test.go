package userapi_test

import (
	"path/filepath"
	"testing"

	"example.org/tess/api"
)

func TestAMergeDoesNotGuessWhatIsASideFile(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	for dataset, names := range map[string][]string{"data": {"run1", "run2"}, "constants": {"sf"}} {
		for _, name := range names {
			g.Write(g.Archive, name, []byte(name))
		}
		g.Run(append([]string{"dataset", "add", dataset}, names...)...)
	}
	for dataset, names := range map[string][]string{"calib": {"sf1", "sf2"}, "mc": {"m1"}} {
		for _, name := range names {
			g.Write(g.Work, name, []byte(name))
		}
		g.Run(append([]string{"dataset", "upload", dataset}, names...)...)
	}
	const refused = 0
	for task, want := range map[string]int{
		"jobs: [{inputs: [run1, sf]}, {inputs: [m1, sf]}]":                               refused,
		"jobs: [{inputs: [run1, sf1]}, {inputs: run2}]":                                  refused,
		"jobs: [{inputs: [m1, sf1]}, {inputs: m1}]":                                      refused,
		"jobs: [{inputs: [run1, sf]}, {inputs: [m1, sf]}]\ndataset: [data, mc]":          2,
		"jobs: [{inputs: [run1, sf1]}, {inputs: run2}]\ndataset: data":                   1,
		"jobs: [{inputs: [run1, sf]}, {inputs: [m1, sf], labels: {sample: simulation}}]": 2,
		"jobs: [{inputs: [run1, sf1]}, {inputs: [run2, sf1]}]":                           1,
		"jobs: [{inputs: [run1, sf1]}, {inputs: [run2, sf2]}]":                           1,
		"jobs: [{inputs: [run1, sf1]}, {inputs: [m1, sf1]}]":                             2,
		"jobs: [{inputs: [run1, sf]}, {inputs: m1}]":                                     2,
	} {
		t.Run(task, func(t *testing.T) {
			t.Parallel()
			g := g.with(t)
			g.Write(g.Work, "t.yaml", []byte("command: sh -c 'cat {inputs} >o'\noutput: o\n"+task))
			merge := []string{"merge", g.Run("submit", "--file", "t.yaml"), "--output", "o", "--", "sh", "-c", "cat {parts} >{output}"}
			if want == refused {
				g.refuses("side files or another sample", merge...)
				return
			}
			id, out := g.Run(merge...), t.TempDir()
			g.Run("wait", id)
			g.Run("get", id, out)
			if results, _ := filepath.Glob(out + "/*/o"); len(results) != want {
				t.Errorf("the results are %v, want %d", results, want)
			}
		})
	}
}
