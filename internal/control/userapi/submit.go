package userapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/datasets"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/ration"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/syntax/units"
)

const (
	// chunkSize bounds how long one command of a large task holds up the commands behind it.
	chunkSize = 1 << 20
	maxUpload = 1 << 40
)

// Reserve implements api.TasksHandler.
func (svc *Service) Reserve(ctx context.Context, req *api.ReserveRequest) (*api.Reservation, error) {
	if req.GetSize() < 0 || req.GetSize() > maxUpload {
		return nil, invalid("an upload may have at most %s", units.Size(maxUpload).Human())
	}
	if bytes, known := placement.Of(svc.Directory()).Room(svc.Receipts.Nodes()); known {
		if room, stored := ration.Room(bytes), svc.Queue.Storer(auth.Caller(ctx).GetName()).Stored; !room.Takes(stored, req.GetSize()) {
			return nil, record.Refuse(record.ErrTooEarly, "%s cannot be uploaded, since %s", units.Size(req.GetSize()).Human(), room.Explain(stored))
		}
	}
	if err := svc.Datasets.Relieve(ctx, req.GetSize()); err != nil {
		return nil, err
	}
	result, err := svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Reserve{Reserve: &queue.Reserve{
		User: auth.Caller(ctx).GetName(), Size: req.GetSize(), OutputQuotaBytes: svc.settings().GetOutputQuotaBytes(), Strict: true,
	}}})
	if err != nil {
		return nil, err
	}
	object := api.UploadObject(result.ID)
	capability := svc.front.KeysFor(ctx).Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, WriteObject: object, MaxBytes: max(req.GetSize(), 1)})
	return &api.Reservation{Object: object, Capability: capability, Stores: svc.Directory().Servers(api.Role_ROLE_STORE, "")}, nil
}

// A draft is a task that has been planned and not yet logged.
type draft struct {
	info  *queue.Info
	seal  queue.Seal
	pager queue.Pager
	enter func() (leave func(), err error)
	leave func() // set once it has a turn to be large

	r         pebble.Reader // the snapshot that it is planned from
	inherited *api.Lineage
	steps     uint64 // counted only if a share of them may fail
	reusable  *api.Reusable
	partial   bool // some outputs of its sources have been removed
	values    values
	seedsKey  uint64        // see Service.seedsKey
	seconds   *seconds      // nil if it has none, or they are not there yet
	replan    *queue.Replan // set if its plans replace those that it was submitted with

	maxQueued, maxQueuedPerUser uint64 // the limits under which it is logged, or starts
}

func (t *draft) close() {
	if t.leave != nil {
		t.leave()
	}
}

// awaitLargeTurn waits for a turn to use much memory, unless the draft has one.
func (t *draft) awaitLargeTurn() (err error) {
	if t.leave == nil {
		t.leave, err = t.enter()
	}
	return err
}

// add appends a job. Jobs come in order, and a retry skips some.
func (t *draft) add(plan *queue.Plan) error {
	if err := t.checkInputs(plan); err != nil {
		return err
	}
	for ; t.info.GetSpan() < plan.GetJob(); t.info.Span++ {
		(*queue.Bits)(&t.seal.Absent).Add(t.info.GetSpan())
	}
	if len(plan.GetParts()) > 0 {
		(*queue.Bits)(&t.seal.Blocked).Add(plan.GetJob())
	}
	t.info.Span++
	t.info.Total++
	t.steps += uint64(queue.CountSteps(t.info.GetSpec().GetProgram(), plan))
	t.info.WantsGpus = t.info.GetWantsGpus() || plan.GetNeeds().WantsGPUs()
	if own := plan.GetNeeds(); own != nil && !t.info.GetMixed() {
		task := t.info.GetSpec().GetNeeds()
		job := queue.Override(task, own).GetResources()
		t.info.Mixed = !task.GetResources().Vector().Slot().Within(job.Vector().Slot()) || len(own.GetTags()) > 0
	}
	if t.pager.Size() > split.MaxPlanBytes {
		return invalid("the jobs' inputs and arguments take more than %s: split the task", units.Size(split.MaxPlanBytes).Human())
	}
	if t.pager.Size() > chunkSize {
		if err := t.awaitLargeTurn(); err != nil {
			return err
		}
	}
	return t.store(plan)
}

// noteSteps logs how many a planned task has, so that no command need count them.
func (svc *Service) noteSteps(t *draft) {
	if !t.info.GetUnplanned() && svc.Known(queue.Mended) {
		t.info.Steps = t.steps
	}
}

func (t *draft) store(plan *queue.Plan) error { return t.values.add(t.info, plan, &t.pager) }

// A room returns the limits under which a user may add so many jobs, or why there is no room for them.
type room func(user string, jobs uint32, s *api.Settings) (all, perUser uint64, err error)

// submit is the path of every new task. plan fills in the draft from a snapshot, unless the key already has a task.
func (svc *Service) submit(ctx context.Context, key string, digest []byte, room room, plan func(pebble.Reader, *draft) error) (queue.Result, error) {
	if len(key) > frontend.MaxKey {
		return queue.Result{}, invalid("a key may have at most %d bytes", frontend.MaxKey)
	}
	if err := svc.Datasets.Relieve(ctx, 0); err != nil {
		return queue.Result{}, err
	}
	caller := auth.Caller(ctx)
	t := &draft{
		info:  &queue.Info{User: caller.GetName(), Groups: caller.GetGroups(), Key: key, Digest: digest},
		enter: func() (func(), error) { return svc.front.EnterLarge(ctx) }, seedsKey: svc.seedsKey(),
	}
	defer t.close()
	settings := svc.settings()
	earlier, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) (queue.Result, error) {
		earlier, err := queue.Earlier(r, caller.GetName(), key, digest)
		if err != nil || earlier.Err != nil || earlier.Repeat {
			return earlier, cmp.Or(err, earlier.Err)
		}
		// Under overload a refusal costs neither planning nor the log.
		_, _, err = room(caller.GetName(), 1, settings)
		if err := cmp.Or(err, svc.front.CheckDisk()); err != nil {
			return earlier, err
		}
		t.r = r
		if err := cmp.Or(plan(r, t), svc.checkSites(t.info.GetSpec().GetNeeds())); err != nil {
			return earlier, err
		}
		t.info.WantsGpus = t.info.GetWantsGpus() || t.info.GetSpec().GetNeeds().WantsGPUs()
		t.info.Sampled = t.info.GetSpec().GetProgram().GetSample() != 0
		t.info.Sparse = len(t.seal.GetAbsent()) > 0
		if t.info.GetSpec().GetNeedsVerdict() && !svc.Known(queue.Mended) {
			return earlier, frontend.ErrUpgrading
		}
		if err := svc.resolveSoftware(ctx, r, t.info); err != nil {
			return earlier, err
		}
		if err := cmp.Or(svc.hideMerge(r, t.info), setPriority(r, t.info), svc.delivery.Arrange(ctx, r, t.info)); err != nil {
			return earlier, err
		}
		if err := t.planReuse(ctx, r, svc.Directory()); err != nil {
			return earlier, err
		}
		if len(t.info.GetAwaits()) > 0 { // or it would make room for the next like it
			room = svc.Queue.Room
		}
		t.maxQueued, t.maxQueuedPerUser, err = room(t.info.GetUser(), t.info.GetTotal()-t.info.GetTakesOver(), settings)
		return earlier, err
	})
	if err != nil || earlier.Repeat {
		return earlier, err
	}
	_ = svc.delivery.LogQuotas(ctx, false) // so that one which has just been set binds this task. A chore tries again.
	return svc.logDraft(ctx, t)
}

// logDraft proposes a draft in chunks, of which the last seals it.
func (svc *Service) logDraft(ctx context.Context, t *draft) (result queue.Result, err error) {
	svc.noteSteps(t)
	var id uint64
	sealed := false
	for pages := t.pager.Take(); err == nil && !sealed && !result.Repeat; {
		c := &queue.Submit{Draft: id, MaxQueued: t.maxQueued, MaxQueuedPerUser: t.maxQueuedPerUser}
		if id == 0 {
			c.Info = t.info
		}
		c.Pages, pages = nextChunk(pages)
		sealed = len(pages) == 0
		if sealed {
			c.Seal, c.Inherited = &t.seal, t.inherited
		}
		if result, err = svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Submit{Submit: c}}); !sealed && !result.Repeat {
			id = cmp.Or(id, result.ID)
		}
	}
	if id != 0 && (err != nil || result.Repeat) {
		// This is refused if the seal did take effect, and if it is lost the draft expires.
		_, _ = svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{Draft: id, Abandon: true}}})
	}
	return result, err
}

func nextChunk(pages []*queue.Page) (chunk, rest []*queue.Page) {
	n := 0
	for size := 0; n < len(pages) && size < chunkSize; n++ {
		size += len(pages[n].GetPlans())
	}
	return pages[:n], pages[n:]
}

// Submit implements api.TasksHandler.
func (svc *Service) Submit(ctx context.Context, req *api.SubmitRequest) (*api.SubmitResponse, error) {
	spec := req.GetSpec()
	frozen, err := split.Freeze(spec)
	if err != nil {
		return nil, err
	}
	digest, err := svc.identify(ctx, req.GetKey(), spec, spec.GetBundle(), spec.GetImage())
	if err != nil {
		return nil, err
	}
	risk := &risk{spec: frozen}
	var warnings []string
	planned := &draft{}
	result, err := svc.submit(ctx, req.GetKey(), digest, svc.Queue.Room, func(r pebble.Reader, t *draft) error {
		if name := spec.GetName(); name != "" && !api.IsTaskName(name) {
			return invalid("commands would take the name %.40q for the number of a task or a job: put a letter in it", name)
		}
		planned, t.info.Spec = t, frozen
		t.planRanges()
		for _, job := range spec.GetJobs() {
			if err := svc.checkSites(job.GetNeeds()); err != nil {
				return err
			}
		}
		var err error
		if len(spec.GetInputTasks()) > 0 {
			warnings, err = svc.deferSplit(ctx, t, risk)
		} else {
			err = svc.splitTask(ctx, spec, t, func(plan *queue.Plan) error {
				risk.add(plan)
				return t.add(plan)
			})
			t.info.MaySkip = queue.Allowance(spec, t.steps)
		}
		warnings = slices.Concat(warnings, risk.warnings(), leftOutWarnings(ctx, r, t.inherited))
		t.info.Warnings = warnings
		return err
	})
	if err == nil && result.Repeat {
		warnings, err = svc.firstWarnings(result.ID)
	}
	return svc.delivery.Announce(&api.SubmitResponse{Task: result.ID, Jobs: result.Count, Warnings: warnings, Repeated: result.Repeat, Reusable: planned.reusable}), err
}

// splitTask freezes a spec's datasets into the draft, and calls emit with each job.
func (svc *Service) splitTask(ctx context.Context, spec *api.TaskSpec, t *draft, emit func(*queue.Plan) error) error {
	further, err := svc.nameSeconds(ctx, t)
	if err != nil {
		return err
	}
	if _, err := t.await(ctx, split.Awaited(spec)); err != nil {
		return err
	}
	in, sets, err := findInputs(ctx, t.r, spec)
	if err != nil {
		return err
	}
	t.info.Spec.Datasets = nil
	for _, h := range sets {
		t.info.Spec.Datasets = append(t.info.Spec.Datasets, h.Ref())
	}
	if err := t.readDatasets(append(sets, further...)); err != nil {
		return err
	}
	return t.split(spec, in, untilDone(ctx, emit))
}

// readDatasets notes where some datasets come from, after the tasks that the spec names, so that none is removed under the draft.
func (t *draft) readDatasets(sets []*catalog.Header) (err error) {
	info := t.info
	sources := slices.Clone(info.GetSpec().GetInputTasks())
	for _, task := range split.SecondTasks(info.GetSpec()) {
		if !slices.Contains(sources, task) {
			sources = append(sources, task)
		}
	}
	for _, h := range sets {
		for _, source := range h.GetSeal().Sources() {
			if !slices.Contains(sources, source.GetTask()) {
				sources = append(sources, source.GetTask())
			}
		}
		if object := h.GetSeal().GetUpload(); object != "" {
			info.ReadUploads = append(info.ReadUploads, object)
		}
	}
	if err := t.readFrom(sources...); err != nil {
		return err
	}
	t.inherited, err = datasetLineage(t.r, sets...)
	return err
}

// untilDone stops a split, which may take minutes, when nobody waits for it any more.
func untilDone(ctx context.Context, emit func(*queue.Plan) error) func(*queue.Plan) error {
	return func(plan *queue.Plan) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return emit(plan)
	}
}

func (t *draft) split(spec *api.TaskSpec, in split.Inputs, emit func(*queue.Plan) error) (err error) {
	in.BracesAreText = t.lenient()
	var variants []*catalog.Variant
	for _, set := range in.Sets {
		variants = append(variants, set.Variants...)
	}
	t.keepText(variants)
	if program := t.info.GetSpec().GetProgram(); program.GetSample() != 0 {
		program.SampleStretches = split.SampleStretches(program.GetSample())
	}
	t.info.Trial, err = split.Jobs(spec, in, func(plan *queue.Plan) error {
		if err := cmp.Or(t.seed(plan), t.seconds.pair(plan)); err != nil {
			return err
		}
		return emit(plan)
	})
	if t.info.GetTrial() == "" {
		t.info.Spec.MaxJobs = 0
	}
	return err
}

// findInputs returns a task's files, and the datasets that they are in.
func findInputs(ctx context.Context, r pebble.Reader, spec *api.TaskSpec) (in split.Inputs, sets []*catalog.Header, err error) {
	for _, ref := range spec.GetDatasets() {
		h, err := datasets.Find(ctx, r, ref)
		if err != nil {
			return in, nil, err
		}
		sets = append(sets, h)
	}
	if len(spec.GetJobs()) == 0 {
		in, err = split.Datasets(r, sets)
		return in, sets, err
	}
	finder := &split.Finder{
		Reader: r, User: auth.Caller(ctx).GetName(), Named: sets,
		MaySee:     func(h *catalog.Header) bool { return datasets.MaySee(ctx, h) },
		IsFamiliar: func(h *catalog.Header) bool { return datasets.IsFamiliar(ctx, h) },
	}
	in, err = finder.Find(spec.GetJobs())
	if len(sets) > 0 && len(finder.Sources) == 0 && err == nil {
		err = invalid("the jobs are listed, so --dataset only says where their inputs are, and none is there")
	}
	slices.SortFunc(finder.Sources, func(a, b *catalog.Header) int { return cmp.Compare(a.Ref(), b.Ref()) })
	return in, finder.Sources, err
}
