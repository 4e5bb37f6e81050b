package stock_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/stock"
)

// The simulation joins the real queue, ledgers and custody with a model of the rest: the leader's loop, pilots' programs, stores and the network.

const (
	ticksPerLease = 20
	jobsPerTask   = 60
)

type world struct {
	t     *testing.T
	rand  *rand.Rand
	tick  int
	due   map[int][]func()
	lossy bool

	dir     *api.Directory // the leader's; relays keep the first
	regions []*region
	down    bool // there is no leader
	db      *pebble.DB
	queue   *queue.Queue
	log     []logged
	tasks   []uint64

	started map[string]bool // by object
	runs    map[[2]uint64]int
	stored  map[string][]byte // the hash of each object that two stores have
	commits map[[2]uint64]string
	counts  map[string]int
}

type logged struct {
	at  time.Time
	cmd []byte
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (w *world) check(err error) {
	if w.t.Helper(); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) newMember() (*pebble.DB, *queue.Queue) {
	db, q := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quiet{pebble.DefaultLogger}})), queue.New()
	w.t.Cleanup(func() { w.check(db.Close()) })
	w.check(q.Restore(db))
	return db, q
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		t: t, rand: rand.New(rand.NewPCG(seed, 47)), due: map[int][]func(){}, dir: &api.Directory{Layout: &api.Layout{}},
		started: map[string]bool{}, runs: map[[2]uint64]int{}, stored: map[string][]byte{}, commits: map[[2]uint64]string{}, counts: map[string]int{},
	}
	w.db, w.queue = w.newMember()
	for i := range 2 {
		w.dir.Layout.Sites = append(w.dir.Layout.Sites, &api.Site{Name: fmt.Sprint("s", i), Region: fmt.Sprint("r", i)})
	}
	for i, site := range w.dir.GetLayout().GetSites() {
		w.regions = append(w.regions, newRegion(w, site, i == 0))
	}
	for _, user := range []string{"ann", "bob", "cy"} {
		w.submit(&queue.Info{User: user, Span: jobsPerTask, Total: jobsPerTask}, &queue.Seal{})
	}
	return w
}

func (w *world) now() float64 { return float64(w.tick) / ticksPerLease }

func (w *world) after(ticks int, fn func()) { w.due[w.tick+ticks] = append(w.due[w.tick+ticks], fn) }

// send delivers a message within a tick. A lossy network may drop it, repeat it, or hold it for leases.
func (w *world) send(deliver func()) {
	switch n := w.rand.IntN(40); {
	case !w.lossy || n > 2:
		w.after(0, deliver)
	case n == 1:
		w.after(0, deliver)
		fallthrough
	case n == 2:
		w.after(w.rand.IntN(5*ticksPerLease), deliver)
	}
}

func (w *world) run(leases int, each func()) {
	for end := w.tick + leases*ticksPerLease; w.tick < end; w.tick++ {
		each()
		for _, r := range w.regions {
			r.step()
		}
		for len(w.due[w.tick]) > 0 {
			i := w.rand.IntN(len(w.due[w.tick]))
			fn := w.due[w.tick][i]
			w.due[w.tick] = slices.Delete(w.due[w.tick], i, i+1)
			fn()
		}
	}
}

func apply(db *pebble.DB, q *queue.Queue, l logged) queue.Result {
	b := db.NewIndexedBatch()
	defer b.Close()
	defer q.Committed()
	return must(must(q.Apply(b, l.at, l.cmd)), b.Commit(pebble.NoSync)).(queue.Result)
}

func (w *world) do(c *queue.Command) queue.Result {
	w.log = append(w.log, logged{time.UnixMilli(w.ms()), must(queue.Encode(c))})
	return apply(w.db, w.queue, w.log[len(w.log)-1])
}

func (w *world) ms() int64 { return 1e12 + int64(w.tick)*1000 }

func (w *world) submit(info *queue.Info, seal *queue.Seal) {
	info.Spec = &api.TaskSpec{Program: &api.Program{Command: []string{"true"}, Slices: 2}, Needs: &api.Needs{Resources: &api.Resources{Cores: 1}}}
	if r := w.do(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{Info: info, Seal: seal}}}); r.Err == nil {
		w.tasks = append(w.tasks, r.ID)
	}
}

func (w *world) job(task uint64, number uint32) *queue.Job {
	j, _ := must(queue.Read(w.db, task)).Job(number) // a retry has only some
	return j
}

func (w *world) eachJob(fn func(*queue.Job)) {
	for _, task := range w.tasks {
		v := must(queue.Read(w.db, task))
		for n := range v.Info.GetSpan() {
			if j, err := v.Job(n); err == nil {
				fn(j)
			}
		}
	}
}

// original names a job across its retries.
func original(j *queue.Job) [2]uint64 {
	if of := j.Task.Info.GetRetryOf(); of != 0 {
		return [2]uint64{of, uint64(j.Number)}
	}
	return [2]uint64{j.Task.ID, uint64(j.Number)}
}

func (w *world) live(id *api.AttemptID) bool {
	return slices.ContainsFunc(w.job(id.GetTask(), id.GetJob()).Earlier, func(r *queue.Run) bool { return r.Live() && r.GetAttempt().GetId().Key() == id.Key() })
}

// logOp is the one way in which a job can commit, so this is where a commit is judged.
func (w *world) logOp(id *api.AttemptID, op *queue.Op) {
	before := w.job(id.GetTask(), id.GetJob())
	w.do(&queue.Command{Kind: &queue.Command_Batch{Batch: &queue.Batch{Ops: []*queue.Op{op}}}})
	j := w.job(id.GetTask(), id.GetJob())
	live := slices.DeleteFunc(slices.Clone(j.Earlier), func(r *queue.Run) bool { return !r.Live() })
	if slices.ContainsFunc(live, (*queue.Run).Handout) && (len(live) > 1 || len(before.History.GetPieces()) > 0) {
		w.t.Fatalf("a handout is live beside another attempt, or in place of pieces: %v", j.History)
	}
	if j.State != queue.Committed || before.State == queue.Committed {
		return
	}
	object := j.Output().GetObject()
	switch {
	case before.State != queue.Queued && before.State != queue.Running:
		w.t.Fatalf("%s committed while its job was %s", object, before.State)
	case w.commits[original(j)] != "":
		w.t.Fatalf("%s committed after %s", object, w.commits[original(j)])
	case id.GetHandout() != 0 && op.GetAdopt() != nil && slices.Contains(w.dir.GetBanned(), j.Task.Info.GetUser()):
		w.t.Fatalf("%s committed for a banned user", object)
	case op.GetAdopt() != nil && slices.Contains(w.dir.GetRevoked(), op.GetAdopt().GetRun().GetToken()):
		w.t.Fatalf("%s committed from a revoked pilot", object)
	}
	w.commits[original(j)] = object
}

// hear is the leader's part, as in the dispatcher.
func (w *world) hear(s *api.Sighting) api.ReturnResponse_Verdict {
	r := s.GetReport()
	id := r.GetId()
	j := w.job(id.GetTask(), id.GetJob())
	switch why := stock.Refusal(w.dir, s, j.Task.Info.GetUser()); {
	case !w.live(id) && id.GetHandout() != 0:
		w.logOp(id, stock.Adoption(w.dir, w.dir.GetRevoked(), s, j))
	case !w.live(id):
	case why != "":
		w.logOp(id, &queue.Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_STOPPED, Reason: why}})
	case stock.Reported(r) && r.GetParked() == nil:
		w.logOp(id, &queue.Op{Report: r})
	}
	if w.live(id) && r.GetParked() != nil {
		return api.ReturnResponse_VERDICT_CARRY
	}
	return api.ReturnResponse_VERDICT_SETTLED
}

// list logs a region's stock, and returns it with its tickets. On a lossy network some jobs are in both stocks.
func (w *world) list(r *region) (*api.Stock, []*api.Ticket) {
	var tickets []*api.Ticket
	listed := &api.Stock{}
	w.eachJob(func(j *queue.Job) {
		if j.Waiting && len(j.Earlier) == 0 && (w.home(j) == r || w.lossy && j.Number%7 == 0) {
			listed.Add(j.Task.ID, j.Number)
			tickets = append(tickets, &api.Ticket{Id: &api.AttemptID{Task: j.Task.ID, Job: j.Number, Attempt: j.NextAttempt}, User: j.Task.Info.GetUser()})
		}
	})
	w.do(&queue.Command{Kind: &queue.Command_AddStock{AddStock: &queue.AddStock{Region: r.site.GetRegion(), Tasks: listed.GetTasks()}}})
	return listed, tickets
}

func (w *world) home(j *queue.Job) *region { return w.regions[j.Number/2%2] }

// bind gives a pilot some waiting steps. With faults that may be any job, or half of one.
func (w *world) bind(p *pilot) *api.Binding {
	for range 20 {
		j := w.job(w.tasks[w.rand.IntN(len(w.tasks))], w.rand.Uint32N(jobsPerTask))
		if j == nil || !w.lossy && w.home(j) != p.region {
			continue
		}
		for _, piece := range j.WaitingPieces(0, 3) {
			a := &api.Attempt{Id: &api.AttemptID{Task: j.Task.ID, Job: j.Number, Piece: piece.First, Attempt: piece.NextAttempt}, Region: p.region.site.GetRegion()}
			if !piece.Whole() {
				a.EndStep, a.Steps = piece.End, 2
			} else if w.lossy && w.rand.IntN(4) == 0 {
				a.EndStep, a.Steps = 1, 2
			}
			if w.logOp(a.GetId(), &queue.Op{Bind: &queue.Run{Attempt: a, Incarnation: p.incarnation}}); !w.live(a.GetId()) {
				w.t.Fatalf("%v waits, and cannot be bound", a)
			}
			return &api.Binding{Id: a.GetId(), Piece: &api.Piece{EndStep: a.GetEndStep()}}
		}
	}
	return nil
}

// audit checks what must hold at every moment.
func (w *world) audit() {
	tombstones := must(queue.Tombstones(w.db, 0, 1<<30)).GetPrefixes()
	w.eachJob(func(j *queue.Job) {
		wins, names := 0, map[api.AttemptKey]bool{}
		for _, run := range j.Earlier {
			if run.GetAttempt().GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED {
				wins++
			}
			if names[run.GetAttempt().GetId().Key()] = true; run.Live() && j.State != queue.Running {
				w.t.Fatalf("a job is %s with a live attempt: %v", j.State, j.History)
			}
		}
		if len(names) < len(j.Earlier) || wins > 1 || (wins == 1) != (j.State == queue.Committed) {
			w.t.Fatalf("a job is %s with the history %v", j.State, j.History)
		}
		out := j.Output()
		switch object := out.GetObject(); {
		case out == nil:
		case object != w.commits[original(j)]:
			w.t.Fatalf("%s has replaced %s", object, w.commits[original(j)])
		case !bytes.Equal(w.stored[object], out.GetManifestHash()):
			w.t.Fatalf("the stores do not have %s as it was committed", object)
		case slices.ContainsFunc(tombstones, func(prefix string) bool { return strings.HasPrefix(object, prefix) }):
			w.t.Fatalf("%s is committed and tombstoned", object)
		}
	})
}

// auditReplay checks that a member that never restarted has the same records.
func (w *world) auditReplay() {
	db, q := w.newMember()
	for _, l := range w.log {
		apply(db, q, l)
	}
	dump := func(db *pebble.DB) (all []byte) {
		w.check(record.Scan(db, nil, nil, func(key record.Key, value []byte) (bool, error) {
			all = append(append(all, key...), value...)
			return true, nil
		}))
		return all
	}
	if !bytes.Equal(dump(db), dump(w.db)) {
		w.t.Fatal("two members differ")
	}
}

func clone[M proto.Message](m M) M { return proto.CloneOf(m) }
