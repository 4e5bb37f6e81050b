package dispatch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/binding"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/auth"
)

// stocks implements api.StocksHandler. The loop only says which jobs are in a stock; logging them and making tickets happen outside it.
type stocks struct{ *Service }

// stockedAtOnce bounds the jobs in one command.
const stockedAtOnce = 20_000

// List implements api.StocksHandler.
func (s stocks) List(ctx context.Context, _ *api.ListStockRequest) (*api.Stock, error) {
	region := auth.Caller(ctx).GetRegion()
	done := s.oneAtATime(ctx)
	ids, err := ask(ctx, s.Service, func(r *reconciler) []schedule.JobID { return r.stocks.List(region) })
	done()
	if err != nil {
		return nil, err
	}
	slices.SortFunc(ids, func(a, b schedule.JobID) int { return cmp.Or(cmp.Compare(a.Task, b.Task), cmp.Compare(a.Job, b.Job)) })
	listed, banned := &api.Stock{Signer: s.signer(ctx)}, s.cfg.Node.Directory().GetBanned()
	var unlogged []schedule.JobID
	err = s.eachJob(ids, func(_ pebble.Reader, v *queue.View, i int) error {
		regions, err := v.StockedIn(ids[i].Job)
		if slices.Contains(banned, v.Info.GetUser()) {
			return err
		}
		listed.Add(v.ID, ids[i].Job)
		if listed.Tasks[len(listed.Tasks)-1].User = v.Info.GetUser(); !slices.Contains(regions, region) {
			unlogged = append(unlogged, ids[i])
		}
		return err
	})
	for some := range slices.Chunk(unlogged, stockedAtOnce) {
		if err == nil {
			err = s.logStock(ctx, region, some)
		}
	}
	if err != nil {
		return nil, unavailable(err)
	}
	return listed, nil
}

func (s stocks) logStock(ctx context.Context, region string, ids []schedule.JobID) error {
	added := &api.Stock{}
	for _, id := range ids {
		added.Add(id.Task, id.Job)
	}
	cmd, err := queue.Encode(&queue.Command{Kind: &queue.Command_AddStock{AddStock: &queue.AddStock{Region: region, Tasks: added.GetTasks()}}})
	if err == nil {
		_, err = s.cfg.Log.Submit(ctx, queue.Tag, cmd).Wait(ctx)
	}
	if err == nil {
		s.metrics.stocked.Add(float64(len(ids)))
	}
	return err
}

// signer names what a ticket's capabilities end with: the relay's token, and the signing key. It also changes with the grid's trust,
// by which a ticket offers work to reuse.
func (s stocks) signer(ctx context.Context) string {
	d := s.cfg.Node.Directory()
	return fmt.Sprintf("%s/%.8x", auth.Caller(ctx).GetId(), sha256.Sum256(fmt.Append(nil, d.GetKeyIds(), d.GetProofsOnly(), d.GetRevoked())))
}

// eachJob calls fn for those of some jobs whose tasks have not been removed.
func (s stocks) eachJob(ids []schedule.JobID, fn func(db pebble.Reader, v *queue.View, i int) error) error {
	return s.cfg.Jobs.Glance(s.cfg.Log, func(db pebble.Reader) (err error) {
		var v *queue.View
		for i, id := range ids {
			if i == 0 || id.Task != ids[i-1].Task {
				v, err = queue.Read(db, id.Task)
			}
			if err == nil {
				err = fn(db, v, i)
			}
			if err != nil && !queue.OutOfReach(err) {
				return err
			}
		}
		return nil
	})
}

// Fetch implements api.StocksHandler.
func (s stocks) Fetch(ctx context.Context, req *api.Stock) (*api.Tickets, error) {
	var ids []schedule.JobID
	for _, some := range req.GetTasks() {
		for _, job := range some.GetJobs()[:min(len(some.GetJobs()), maxOps-len(ids))] {
			ids = append(ids, schedule.JobID{Task: some.GetTask(), Job: job})
		}
	}
	region, signer := auth.Caller(ctx).GetRegion(), s.signer(ctx)
	inStock, err := ask(ctx, s.Service, func(r *reconciler) map[schedule.JobID]schedule.Stocked {
		all := make(map[schedule.JobID]schedule.Stocked, len(ids))
		for _, id := range ids {
			if stocked, ok := r.stocks.Find(region, id); ok {
				all[id] = stocked
			}
		}
		return all
	})
	if err != nil {
		return nil, err
	}
	var builder *binding.Builder
	resp, bytes := &api.Tickets{Covered: uint32(len(ids))}, 0
	err = s.eachJob(ids, func(db pebble.Reader, v *queue.View, i int) error {
		stocked, ok := inStock[ids[i]]
		if bytes >= room(req.GetMaxBytes()) {
			resp.Covered, ok = min(resp.GetCovered(), uint32(i)), false
		}
		if untried, err := v.Untried(ids[i].Job); !ok || !untried {
			return err
		}
		if builder == nil {
			builder = binding.NewBuilder(db, s.cfg.Node.Keys.For(auth.Caller(ctx)), s.cfg.Node.Directory())
			builder.Secret = s.secret()
		}
		t := &api.Ticket{
			Id: wireID(stocked.ID), Needs: &api.Needs{TimeS: stocked.Time, Tags: stocked.Tags},
			MachineDiskBytes: stocked.MachineDisk, Steady: stocked.Steady, Signer: signer, Lend: true,
		}
		if err := builder.Complete(t); err != nil {
			return err
		}
		resp.Tickets, bytes = append(resp.Tickets, t), bytes+len(t.GetBinding())
		return nil
	})
	if err != nil {
		return nil, unavailable(err)
	}
	return resp, nil
}
