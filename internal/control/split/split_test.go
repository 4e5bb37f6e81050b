package split

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/prototext"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func apply(t *testing.T, db *pebble.DB, m replica.Machine, cmd []byte) {
	b := db.NewIndexedBatch()
	_, err := m.Apply(b, time.Now(), cmd)
	check(t, errors.Join(err, b.Commit(nil)))
}

// newCatalog has a: files 1 to 5, b: files 6 and 7, and swept: files 8 to 12 in two variants.
// x and y are each made of outputs over both a and b.
func newCatalog(t *testing.T) *pebble.DB {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	check(t, err)
	t.Cleanup(func() { check(t, db.Close()) })
	add := func(a *catalog.Append, sizes ...int64) {
		for i, size := range sizes {
			a.Key, a.Files = a.GetName(), append(a.Files, &api.File{Path: fmt.Sprint(a.GetName(), "/", i), Size: size})
		}
		cmd, err := catalog.Encode(&catalog.Command{Kind: &catalog.Command_Append{Append: a}})
		check(t, err)
		apply(t, db, catalog.New(), cmd)
	}
	add(&catalog.Append{Name: "a", Seal: &catalog.Seal{}}, 40, 60, 500, 0, 10)
	add(&catalog.Append{Name: "b", Seal: &catalog.Seal{}}, 1, 1)
	add(&catalog.Append{Name: "swept", Variants: []uint32{0, 1, 0, 1, 0}, Seal: &catalog.Seal{Variants: []*catalog.Variant{
		{Dataset: "a", Labels: map[string]string{"syst": "up"}}, {Dataset: "a", Labels: map[string]string{"syst": "down"}},
	}}}, 1, 1, 1, 1, 1)
	for _, skim := range []string{"x", "y"} {
		add(&catalog.Append{Name: skim, Variants: []uint32{0, 1}, Seal: &catalog.Seal{Variants: []*catalog.Variant{{Dataset: "a"}, {Dataset: "b"}}}}, 1, 1)
	}
	return db
}

func plan(t *testing.T, db *pebble.DB, text string, emit func(*queue.Plan) error) error {
	spec := &api.TaskSpec{}
	if !strings.Contains(text, "program") {
		text += ` program{command: "run"}`
	}
	check(t, prototext.Unmarshal([]byte(text), spec))
	if _, err := Freeze(spec); err != nil {
		return err
	}
	var datasets []*catalog.Header
	for _, ref := range spec.GetDatasets() {
		h, err := catalog.Find(db, ref)
		check(t, err)
		datasets = append(datasets, h)
	}
	in, err := Datasets(db, datasets)
	if len(spec.GetJobs()) > 0 {
		in, err = (&Finder{Reader: db, User: "ada", Named: datasets, MaySee: func(*catalog.Header) bool { return true }}).Find(spec.GetJobs())
	}
	if err == nil {
		_, err = Jobs(spec, in, emit)
	}
	return err
}

func TestSplits(t *testing.T) {
	db := newCatalog(t)
	const sweep = ` program{command: ["run", "{x}{y}"]} each{name: "x" values: ["1", "2"]} each{name: "y" values: ["p", "q"]}`
	for spec, want := range map[string]string{
		`datasets: "x" files_per_job: 2`:             "a[13] b[14]",
		`datasets: ["x", "y", "b"] files_per_job: 2`: "x@1:a[13] x@1:b[14] y@1:a[15] y@1:b[16] b[6 7]",
		`count: 2`:                                          "[] []",
		`datasets: "b"`:                                     "b[6] b[7]",
		`datasets: ["a", "b"] files_per_job: 3`:             "a[1 2 3] a[4 5] b[6 7]",
		`datasets: "a" size_per_job: 100`:                   "a[1 2] a[3] a[4 5]",
		`datasets: "a" size_per_job: 1000 files_per_job: 2`: "a[1 2] a[3 4] a[5]",
		`datasets: ["a", "b"] max_jobs: 2`:                  "a[1] a[2]",
		`count: 4000000000 max_jobs: 1`:                     "[]",
		`datasets: "swept" files_per_job: 2`:                "swept[8 10]map[syst:up] swept[9 11]map[syst:down] swept[12]map[syst:up]",
		`datasets: "b" max_jobs: 5` + sweep:                 "b[6]map[x:1 y:p] b[6]map[x:1 y:q] b[6]map[x:2 y:p] b[6]map[x:2 y:q] b[7]map[x:1 y:p]",
		`jobs{inputs: ["/b/1", "a/./0"]} jobs{}`:            "[7 1] []",
	} {
		var jobs []string
		check(t, plan(t, db, spec, func(p *queue.Plan) error {
			if int(p.GetJob()) != len(jobs) {
				t.Errorf("%s: job %d is numbered %d", spec, len(jobs), p.GetJob())
			}
			jobs = append(jobs, strings.TrimSuffix(fmt.Sprintf("%s%v%v", p.GetDataset(), p.GetFiles(), p.GetLabels()), "map[]"))
			return nil
		}))
		if got := strings.Join(jobs, " "); got != want {
			t.Errorf("%s:\n got %s\nwant %s", spec, got, want)
		}
	}
}

func TestRefusalsNameTheirCause(t *testing.T) {
	db := newCatalog(t)
	for spec, want := range map[string]string{
		``:                          "exactly one of",
		`count: 1 datasets: "a"`:    "exactly one of",
		`count: 1 files_per_job: 2`: "has no --dataset",
		`jobs {} program{command: ["x", "{inputs}"]}`: "a job has no inputs",
		`count: 10000001`: "more than 10000000 jobs",
		`count: 1 program{command: "x" checkpoint: "c" save_signal: "KILL"}`: "use HUP",
		`count: 1 program{command: "x" save_signal: "USR1"}`:                 "needs --checkpoint",
		`count: 1 name: "a\nb"`:                                                       "one line",
		`count: 1 program{}`:                                                          "no command",
		`datasets: ["a", "a@1"]`:                                                      "given twice",
		`count: 1 needs{time_s: nan}`:                                                 "--time",
		`count: 1 needs{resources{memory_bytes: -1}}`:                                 "--memory",
		`count: 1 program{command: "{input}"}`:                                        "has no inputs",
		`count: 1 program{command: "x" slices: 2}`:                                    "does not use {slice}",
		`count: 1 program{command: "x" outputs: "../x"}`:                              "inside the job's directory",
		`count: 1 program{command: "x" outputs: "["}`:                                 "not a valid pattern",
		`count: 1 program{command: "x" checkpoint: "/etc/x"}`:                         "inside the job's directory",
		`count: 1 program{command: "x" env{key: "A=B"}}`:                              "environment variable",
		`count: 1 program{command: "x" outputs: "o" merge: "cat"}`:                    "does not use {parts}",
		`count: 1 each{name: "x" values: "1"}`:                                        "does not use {x}",
		`count: 1 each{name: "job" values: "1"}`:                                      "already has a meaning",
		`datasets: "a" program{command: ["{input}", "{inputs}"]}`:                     "both {input} and {inputs}",
		`datasets: "a" size_per_job: 90 program{command: "{input}" outputs: "o"}`:     "add --merge",
		`datasets: "swept" program{command: "{syst}"} each{name: "syst" values: "x"}`: "already have a label syst",
		`jobs{} jobs{inputs: "a/9"}`:                                                  `job 1: its input "a/9" is in no dataset`,
		`jobs{inputs: "a/../../etc"}`:                                                 "leaves the archive",
		`jobs{} jobs{args: "{input}"}`:                                                "job 1: the command has {input}",
	} {
		err := plan(t, db, spec, func(*queue.Plan) error { return nil })
		if !errors.Is(err, record.ErrInvalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", spec, err, want)
		}
	}
}

func TestATreeReadsEveryPartOnceInOrderAndNeverMixes(t *testing.T) {
	for _, jobs := range []uint32{1, 2, 3, 4, 9, 10, 100} {
		db, pager, q := newCatalog(t), queue.Pager{}, queue.New()
		check(t, plan(t, db, fmt.Sprintf(`count: %d program{command: "{x}"} each{name: "x" values: ["a", "b"]}`, jobs), pager.Add))
		cmd, err := queue.Encode(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
			Info: &queue.Info{User: "ada", Span: 2 * jobs, Total: 2 * jobs}, Pages: pager.Take(), Seal: &queue.Seal{},
		}}})
		check(t, errors.Join(err, q.Restore(db)))
		apply(t, db, q, cmd)
		source, err := queue.ReadChain(db, 1)
		check(t, err)
		plans, err := Tree(source, 3)
		check(t, err)

		var leaves func(p *queue.Plan, depth int) []uint32
		leaves = func(p *queue.Plan, depth int) (parts []uint32) {
			if len(p.GetParts()) > 3 || math.Pow(3, float64(depth)) >= float64(max(jobs, 2)) || p.GetIntermediate() != (depth > 0) {
				t.Fatalf("%d jobs: %v lies at depth %d", jobs, p, depth)
			}
			if p.GetLeaf() {
				return p.GetParts()
			}
			for _, part := range p.GetParts() {
				parts = append(parts, leaves(plans[part], depth+1)...)
			}
			return parts
		}
		for i, label := range []string{"a", "b"} {
			var want []uint32
			for job := range jobs {
				want = append(want, 2*job+uint32(i))
			}
			if got := leaves(plans[i], 0); !slices.Equal(got, want) || plans[i].GetLabels()["x"] != label {
				t.Errorf("%d jobs: the result for %v merges %v, want %v", jobs, plans[i].GetLabels(), got, want)
			}
		}
	}
}
