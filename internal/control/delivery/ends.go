package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/results"
)

// The two ends of a flow run aside, while nothing else of it changes.

// claim marks the folder as the task's. If it is to have the only copies, a second store must see the mark,
// since the first may have written to its own disk, under a mount point with nothing mounted.
func (f *flow) claim() error {
	order, err := f.order()
	if err != nil {
		return err
	}
	if err := f.checkOwner(order); err != nil {
		return err
	}
	if _, busy := f.p.claiming.LoadOrStore(f.To(), true); busy { // not every destination can refuse the second of two marks
		return errors.New("another task is asking for the folder")
	}
	defer f.p.claiming.Delete(f.To())
	to := order.GetDestination()
	if path.IsAbs(to.GetUrl()) {
		order.Mounts = f.p.mountsOf(to, nil)
	}
	do := func(store string) error {
		order.Doubts = !path.IsAbs(to.GetUrl())
		result, err := f.p.ask(f.ctx, store, order, nil)
		if hitch := result.GetHitch(); hitch.GetEmpty() || hitch.GetSpread() {
			if err := f.settleDoubts(to, hitch); err != nil {
				return err
			}
			order.Doubts = false
			result, err = f.p.ask(f.ctx, store, order, nil)
		}
		if result.GetHitch().GetUnmarked() {
			doubt := f.p.markTop(f.ctx, order.GetDestination(), store)
			if result, err = f.p.ask(f.ctx, store, order, nil); result.GetHitch().GetUnmarked() { // another flow may have had it marked
				return cmp.Or(doubt, err)
			}
		}
		if len(result.GetMounts()) > len(order.GetMounts()) {
			order.Mounts = f.p.mountsOf(to, result.GetMounts())
		}
		return err
	}
	order.Claim, order.TopMarked = true, true
	tried, err := f.p.inTurn(f.ctx, to, nil, do)
	if order.Claim = false; err == nil && f.GetDropCopies() && len(reaching(to, f.p.Front.Directory().Servers(api.Role_ROLE_STORE, ""))) > 1 {
		_, err = f.p.inTurn(f.ctx, to, tried[len(tried)-1:], do)
	}
	return err
}

// settleDoubts refuses a folder that a server shows as free, if the log or any store says that it may be hiding something.
func (f *flow) settleDoubts(to *api.Destination, doubts *api.Hitch) (refusal error) {
	remembers := func(store *api.Node) bool {
		result, _ := f.p.ask(f.ctx, store.GetName(), &api.DeliveryOrder{Destination: to, Survey: &api.Survey{Step: api.Survey_STEP_LOOK}}, nil)
		return result.GetTop().GetWasMarked()
	}
	if doubts.GetEmpty() {
		var used bool
		if err := f.p.Front.Log.View(func(r pebble.Reader) (err error) {
			used, err = queue.WasUsed(r, to.GetUrl())
			return err
		}); err != nil {
			return err
		} else if used || slices.ContainsFunc(f.p.liveStores(), remembers) { // a log that has been restored may know less than the stores
			return api.Unmounted(to)
		}
	}
	err := f.p.eachClaimed(func(d *queue.Delivery) bool {
		switch {
		case cmp.Or(d.GetUrl(), to.GetUrl()) != to.GetUrl():
		case d.GetUrl() == "" && (d.GetDestination() != to.GetName() || f.p.leftBehind(d)): // release 0.7 did not note it
		case doubts.GetEmpty():
			refusal = api.Unmounted(to)
		case d.GetDestination() == to.GetName() && d.GetTask() != f.GetTask() && (within(d.GetFolder(), f.GetFolder()) || within(f.GetFolder(), d.GetFolder())):
			refusal = lasting(fmt.Sprintf("task %d has been delivered to %s, and a cluster cannot show that its files are gone: "+
				"choose another folder, or if you have deleted them, give that delivery up with `tess export --cancel`", d.GetTask(), d.To()))
		}
		return refusal == nil
	})
	return cmp.Or(err, refusal)
}

// finish has the manifest written that `tess get` would write for the owner. It returns at most how many removed jobs the folder lacks.
func (f *flow) finish(owner *api.Claims, s *api.TaskStatus) (lacks uint32, _ error) {
	retries := len(s.GetRetries())
	order, err := f.order()
	if err != nil {
		return 0, err
	}
	spool, err := os.CreateTemp(f.p.Front.Node.Dir, "manifest-")
	if err != nil {
		return 0, err
	}
	defer spool.Close()
	if err := cmp.Or(os.Remove(spool.Name()), f.writeManifest(auth.WithCaller(f.ctx, owner), order.GetDestination(), spool, retries)); err != nil {
		return 0, err
	}
	size, err := spool.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	order.ManifestOf, order.Retried, order.Interim = f.GetTask(), retries > 0, s.GetState() != queue.Done
	lacks = math.MaxUint32
	_, err = f.p.inTurn(f.ctx, order.GetDestination(), nil, func(store string) error {
		result, err := f.p.ask(f.ctx, store, order, io.NewSectionReader(spool, 0, size))
		if err == nil && result.Removed != nil {
			lacks = result.GetRemoved()
		}
		return err
	})
	return lacks, err
}

func (f *flow) writeManifest(ctx context.Context, to *api.Destination, w io.Writer, retries int) error {
	if err := f.p.manifests.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.p.manifests.Release(1)
	shown, err := f.p.Tasks.Show(ctx, &api.ShowRequest{Task: f.GetTask(), CompareInputs: !f.GetAllowEqualInputs()})
	if err != nil {
		return err
	}
	if err := results.CheckInputs(shown.GetLineage()); err != nil && !f.GetAllowEqualInputs() {
		return lasting(err.Error() + ", so it needs --allow-equal-inputs")
	}
	manifest := results.NewWriter(w, f.GetTask(), nil)
	for from := new(uint32); from != nil; {
		page, err := f.p.Tasks.Jobs(ctx, &api.JobsRequest{Task: f.GetTask(), From: *from, Limit: storeclient.HoldsBatch})
		if err != nil {
			return err
		}
		if len(page.GetCapabilities()) != 1+retries { // it could list a job that has yet to be delivered
			return errors.New("the task has just been retried")
		}
		jobs := slices.DeleteFunc(page.GetJobs(), (*api.Job).GetIntermediate)
		described, err := f.describe(ctx, to, jobs)
		if err != nil {
			return err
		}
		for _, job := range jobs {
			var files []results.File
			if c := described[job.GetJob()]; c != nil {
				files = []results.File{}
				for _, m := range c.GetFiles() {
					files = append(files, results.File{Name: m.GetName(), Size: m.GetSize(), BLAKE3: parcel.HashFrom(m.GetHash()).String()})
				}
			}
			manifest.Add(results.Describe(job, shown.GetLineage(), files, described[job.GetJob()].GetCut()))
		}
		from = page.Next
	}
	return manifest.Finish(shown.GetLineage())
}

// describe lists the files of those jobs that have any. It asks the stores about what an earlier leader delivered, or memory had no room for.
func (f *flow) describe(ctx context.Context, to *api.Destination, jobs []*api.Job) (map[uint32]*api.Consigned, error) {
	described := map[uint32]*api.Consigned{}
	var unknown []*load
	for _, job := range jobs {
		stored, c := results.Attempt(job).GetStored(), &api.Consigned{}
		if text, ok := f.described[job.GetJob()]; stored != nil && ok && proto.Unmarshal(text, c) == nil {
			described[job.GetJob()] = c
		} else if stored != nil {
			unknown = append(unknown, &load{job: job.GetJob(), stored: stored})
		}
	}
	f.p.findHolders(ctx, unknown)
	byStore := map[string][]*load{}
	for _, l := range unknown {
		stores := l.holders
		if able := carriers(to, stores, nil, nil); len(able) > 0 { // only those can read a dropped one
			stores = able
		}
		if len(stores) == 0 {
			return nil, fmt.Errorf("job %d.%d: %w", f.GetTask(), l.job, errUnheld)
		}
		store := stores[rand.IntN(len(stores))].GetName()
		byStore[store] = append(byStore[store], l)
	}
	var mu sync.Mutex
	var group errgroup.Group
	for store, all := range byStore {
		for loads := range slices.Chunk(all, orderObjects) {
			group.Go(func() error {
				consigned, err := f.p.send(ctx, store, &api.DeliveryOrder{Consignments: f.p.consignments(loads)})
				mu.Lock()
				defer mu.Unlock()
				for i := 0; i < len(loads) && err == nil; i++ {
					described[loads[i].job], err = consigned[i], failure(store, consigned[i].GetHitch())
				}
				return err
			})
		}
	}
	return described, group.Wait()
}
