package userapi

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/reuse"
	"example.org/tess/internal/control/split"
)

// planReuse adds to the jobs of a draft that asks for it what they may take from committed ones.
func (t *draft) planReuse(ctx context.Context, r pebble.Reader, d *api.Directory) (err error) {
	if !t.info.GetSpec().GetReuse() {
		return nil
	}
	const many = 10_000
	if t.info.GetTotal() > many { // jobs that have nothing of their own take no room in a plan
		if err := t.awaitLargeTurn(); err != nil {
			return err
		}
	}
	pages := t.pager.Take()
	task := reuse.Task{Info: t.info, Again: t.info.GetRetryOf() != 0 && !t.info.GetUnplanned()}
	task.Plans = func(fn func(*queue.Plan) error) error {
		return queue.EachPlan(pages, t.info.GetSpan(), func(plan *queue.Plan) error {
			if t.seal.Lacks(plan.GetJob()) {
				return nil
			}
			return cmp.Or(t.info.Unshare(plan), fn(plan))
		})
	}
	distrusted, err := registry.Distrusted(r, d)
	if err != nil {
		return err
	}
	t.reusable, err = reuse.Plan(ctx, r, distrusted, task, func(plan *queue.Plan) error {
		return cmp.Or(split.CheckRepeats(t.info.GetSpec(), plan), t.store(plan))
	})
	if t.info.GetUnplanned() || len(t.info.GetAwaits()) > 0 && len(split.SecondTasks(t.info.GetSpec())) > 0 {
		t.reusable = nil
	}
	return err
}

// replanReuse is planReuse for a task that starts, once its inputs are in the catalogue.
func (svc *Service) replanReuse(ctx context.Context, t *draft) error {
	if !t.info.Reuses() {
		return nil
	}
	recipe := t.info.GetRecipe() // under which it is filed, and which another release may work out differently
	_, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) (bool, error) { return true, t.planReuse(ctx, r, svc.Directory()) })
	t.info.Recipe = recipe
	return err
}
