package split

import (
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestAListedJobKeepsWhatItsTaskRequires(t *testing.T) {
	db, task := newCatalog(t), &api.Needs{Tags: []string{"gpu", "arch=amd64"}}
	for own, want := range map[string]string{
		``:                   "arch=amd64 gpu",
		`tags: "arch=arm64"`: "arch=arm64 gpu",
		`tags: "cvmfs=a"`:    "arch=amd64 cvmfs=a gpu",
		`tags: "big"`:        "arch=amd64 big gpu",
		`tags: "gpu"`:        "arch=amd64 gpu",
	} {
		var got []string
		check(t, plan(t, db, `needs{tags: ["gpu", "arch=amd64"]} jobs{needs{`+own+`}}`, func(p *queue.Plan) error {
			got = slices.Sorted(slices.Values(queue.Override(task, p.GetNeeds()).GetTags()))
			return nil
		}))
		if strings.Join(got, " ") != want {
			t.Errorf("with %s the job needs %v, want %s", own, got, want)
		}
	}
}

func TestEveryListedJobMustUseASweep(t *testing.T) {
	db := newCatalog(t)
	for spec, want := range map[string]string{
		`jobs{args: "a"}`:                                "job 0: the command does not use {x}",
		`jobs{args: "{x}"} jobs{}`:                       "job 1: the command does not use {x}",
		`jobs{args: "{x}"} jobs{args: "-{x}"}`:           "",
		`jobs{} jobs{} program{command: ["run", "{x}"]}`: "",
	} {
		err := plan(t, db, spec+` each{name: "x" values: ["1", "2"]}`, func(*queue.Plan) error { return nil })
		if (err != nil) != (want != "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", spec, err, want)
		}
	}
}
