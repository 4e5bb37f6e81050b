package userapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/binding"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/datasets"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/platform/auth"
)

const (
	defaultPage   = 1000
	inputsPerPage = 50_000
)

func pageSize(limit uint32) int { return int(min(cmp.Or(limit, defaultPage), frontend.LargestPage)) }

func readStatus(ctx context.Context, r pebble.Reader, task uint64) (*api.TaskStatus, error) {
	p, err := readProgress(ctx, r, task)
	if err != nil {
		return nil, err
	}
	s, err := queue.Status(r, task, p)
	if err == nil && s.GetState() == queue.Done && p.GetDeliveries() == 0 && p.GetRetryOf() == 0 {
		err = addIgnoredDelivery(r, s)
	}
	return s, err
}

func readProgress(ctx context.Context, r pebble.Reader, task uint64) (*queue.Progress, error) {
	p, err := queue.ReadProgress(r, task)
	if err != nil {
		return nil, err
	}
	return p, checkReader(ctx, task, p)
}

// addIgnoredDelivery shows one that a leader of release 0.6 has stored with the request, unread.
func addIgnoredDelivery(r pebble.Reader, s *api.TaskStatus) error {
	v, err := queue.Read(r, s.GetTask())
	if err != nil {
		return err
	}
	if to := v.Info.GetSpec().GetKeeping().GetDeliver(); to != "" {
		s.Deliveries = []*api.DeliveryStatus{{To: to, State: api.DeliveryStopped, Reason: "a matchmaker of release 0.6 took the task, and knew no deliveries"}}
	}
	return nil
}

// Status implements api.TasksHandler.
func (svc *Service) Status(ctx context.Context, req *api.StatusRequest) (*api.TaskStatus, error) {
	status, err := poll(ctx, &svc.settled, req.GetTask(), req.GetWaitS(), func() (*api.TaskStatus, bool, error) {
		s, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) (*api.TaskStatus, error) { return readStatus(ctx, r, req.GetTask()) })
		delivering := s.GetState() == queue.Done && s.Copying()
		settled := s.GetState() != queue.Queued && s.GetState() != queue.Running && !delivering
		settled = settled || req.GetForVerdict() && s.GetVerdict().GetState() == api.VerdictDue
		if !settled && req.GetWaitS() > 0 { // it would wait in vain, and not know why
			err = cmp.Or(err, frontend.OutageOf(ctx).Cause)
		}
		return svc.withUnsaved(s), settled, err
	})
	if err == nil {
		svc.addProgress(ctx, status)
	}
	return status, err
}

// ListTasks implements api.TasksHandler.
func (svc *Service) ListTasks(ctx context.Context, req *api.ListTasksRequest) (*api.ListTasksResponse, error) {
	caller := auth.Caller(ctx)
	user := caller.GetName()
	if req.GetAllUsers() {
		user = ""
		if !frontend.IsAdmin(caller) {
			return nil, record.Refuse(record.ErrDenied, "only an admin may list every user's tasks")
		}
	}
	if max(len(req.GetName()), len(req.GetSearch())) > longestSearch {
		return nil, invalid("a name or a search has at most %d bytes", longestSearch)
	}
	list, err := frontend.Browse(ctx, svc.front, func(r pebble.Reader) (*api.ListTasksResponse, error) {
		resp, statuses := &api.ListTasksResponse{}, queue.NewStatuses(r)
		wanted, seen := newTaskSearch(req.GetSearch()), 0
		return resp, queue.List(r, user, req.GetBefore(), func(id uint64, p *queue.Progress) (bool, error) {
			if len(resp.GetTasks()) == pageSize(req.GetLimit()) || seen == tasksSearched {
				resp.NextBefore = id + 1
				return false, nil
			}
			seen++
			s, err := statuses.Of(id, p)
			if err != nil {
				return false, err
			}
			if req.GetName() != "" && !api.NameFits(req.GetName(), s.GetName()) {
				return true, nil
			}
			found, err := wanted.findsTask(r, s, req.GetAllUsers())
			if found {
				resp.Tasks = append(resp.Tasks, svc.withRunTime(s))
			}
			return true, err
		})
	})
	svc.addProgress(ctx, list.GetTasks()...)
	return list, err
}

func (svc *Service) withRunTime(s *api.TaskStatus) *api.TaskStatus {
	if s.GetRunning() > 0 {
		s.RunningS = svc.Queue.RunTime(withRetries(s), time.Now()).Seconds()
	}
	return svc.withUnsaved(s)
}

func (svc *Service) withUnsaved(s *api.TaskStatus) *api.TaskStatus {
	svc.delivery.AddDelays(s)
	if s.GetRunning() > 0 {
		s.Unsaved, _ = svc.Live.Unsaved(withRetries(s))
	}
	return s
}

func withRetries(s *api.TaskStatus) []uint64 { return append([]uint64{s.GetTask()}, s.GetRetries()...) }

// Show implements api.TasksHandler.
func (svc *Service) Show(ctx context.Context, req *api.ShowRequest) (*api.ShowResponse, error) {
	read := frontend.Read[*api.ShowResponse]
	if req.GetCompareInputs() {
		read = frontend.Browse[*api.ShowResponse]
	}
	var equal []*api.EqualInputs // with the names that the caller may not see
	resp, err := read(ctx, svc.front, func(r pebble.Reader) (*api.ShowResponse, error) {
		chain, err := readChain(ctx, r, req.GetTask())
		if err != nil {
			return nil, err
		}
		if err := checkMergeReader(ctx, r, chain[0]); err != nil {
			return nil, err
		}
		status, err := queue.Status(r, req.GetTask(), chain[0].Progress)
		if err != nil {
			return nil, err
		}
		whole := chain
		if original := chain[0].Info.GetRetryOf(); original != 0 {
			if whole, err = queue.ReadChain(r, original); err != nil {
				return nil, err
			}
		}
		if whole, err = holderOfFiles(whole); err != nil {
			return nil, err
		}
		resp := &api.ShowResponse{Status: svc.withRunTime(status), Spec: chain[0].Info.GetSpec(), Bundle: whole[len(whole)-1].Info.GetSpec().GetBundle()}
		if b := resp.GetBundle(); b != nil {
			resp.BundleCapability, resp.Stores = svc.front.GrantRead(ctx, b.GetStored().GetObject()), svc.Directory().Servers(api.Role_ROLE_STORE, "")
		}
		lineage := newLineageReader(r)
		lineage.brief = !req.GetCompareInputs()
		lineage.withoutReads = lineage.brief || !svc.Datasets.HasDisputes(r)
		if status.GetState() != queue.Done {
			lineage.unfinished = req.GetTask()
		}
		all, err := lineage.readAll([]uint64{req.GetTask()})
		if err == nil && !lineage.withoutReads {
			err = svc.Datasets.CheckUndisputed(r, all.GetReads())
		}
		resp.Lineage, equal = visible(ctx, r, all, status.GetUser()), all.GetEqualInputs()
		return resp, err
	})
	if err == nil {
		svc.addProgress(ctx, resp.GetStatus())
	}
	for i := 0; i < len(equal) && err == nil && req.GetCompareInputs(); i++ {
		err = svc.Datasets.JudgeEqual(ctx, equal[i])
		shown := resp.GetLineage().GetEqualInputs()[i]
		if shown.Copies = equal[i].GetCopies(); shown.GetPath() != "" {
			shown.Path, shown.SameAs = equal[i].GetPath(), equal[i].GetSameAs()
		}
	}
	return resp, err
}

// Jobs implements api.TasksHandler.
func (svc *Service) Jobs(ctx context.Context, req *api.JobsRequest) (*api.JobsResponse, error) {
	if !slices.Contains([]string{"", queue.Queued, queue.Running, queue.Held, queue.Committed, queue.Failed, queue.Cancelled}, req.GetState()) {
		return nil, invalid("%.40q is not a job's state: use queued, running, held, committed, failed or cancelled", req.GetState())
	}
	resp, err := svc.listJobs(ctx, req)
	if err != nil {
		return nil, err
	}
	if req.GetWithPieces() { // whose caller has no use for fresh usage
		svc.grantSaves(ctx, resp)
		return resp, nil
	}
	var running []*api.Attempt
	for _, job := range resp.GetJobs() {
		for _, a := range job.GetAttempts() {
			if a.GetOutcome() == api.Outcome_OUTCOME_UNSPECIFIED {
				running = append(running, a)
			}
		}
	}
	if len(running) > 0 {
		svc.Live.AddUsage(ctx, running)
	}
	return resp, nil
}

func (svc *Service) listJobs(ctx context.Context, req *api.JobsRequest) (*api.JobsResponse, error) {
	return frontend.Browse(ctx, svc.front, func(r pebble.Reader) (*api.JobsResponse, error) {
		chain, err := readChain(ctx, r, req.GetTask())
		if err != nil {
			return nil, err
		}
		resp := &api.JobsResponse{Stores: svc.Directory().Servers(api.Role_ROLE_STORE, ""), Capabilities: map[uint64]string{}}
		waits, state := map[uint64]queue.Wait{}, req.GetState()
		for _, v := range chain {
			resp.Capabilities[v.ID] = svc.front.GrantRead(ctx, api.TaskObjects(v.ID))
			if waits[v.ID], err = queue.NewStatuses(r).Wait(v.ID, v.Progress); err != nil {
				return nil, err
			}
			if v.Progress.GetBlocked() > 0 && state == queue.Held { // the log has some of them as queued
				state = ""
			}
		}
		inputs, wanted, seen := 0, newJobSearch(req.GetSearch()), 0
		return resp, chain.Each(req.GetFrom(), state, func(v *queue.View, number uint32) (bool, error) {
			if len(resp.GetJobs()) == pageSize(req.GetLimit()) || inputs > inputsPerPage || seen > itemsSearched {
				resp.Next = &number
				return false, nil
			}
			job, err := describeJob(r, chain, number, !req.GetWithoutInputs() || len(wanted.words) > 0)
			seen += 1 + len(job.GetInputs()) + len(job.GetSeeds())
			if req.GetWithPieces() && err == nil {
				err = addPieces(v, job)
			}
			if req.GetWithNeeds() && err == nil {
				err = addNeeds(r, v, job)
			}
			if w := waits[v.ID]; job.GetState() == queue.Queued && w.Held {
				job.State, job.Reason = queue.Held, w.Reason
			} else if job.GetState() == queue.Queued {
				job.Reason = w.Reason
			}
			if (req.GetState() == "" || req.GetState() == job.GetState()) && wanted.findsJob(req.GetTask(), job) {
				resp.Jobs, inputs = append(resp.Jobs, job), inputs+len(job.GetInputs())+len(job.GetArgs())+len(job.GetInputSizes())+len(job.GetInputFiles())+len(job.GetSeeds())
			}
			return true, err
		})
	})
}

// describeJob gives a job as it counts now, with its attempts in every task of the chain.
func describeJob(r pebble.Reader, chain queue.Chain, number uint32, withInputs bool) (*api.Job, error) {
	var job *queue.Job
	var attempts []*api.Attempt
	for _, v := range chain {
		state, err := v.State(number)
		if state != "" && err == nil {
			job, err = v.Job(number)
		}
		if err != nil {
			return nil, err
		}
		if state == "" {
			continue
		}
		for _, run := range job.Earlier {
			attempts = append(attempts, run.GetAttempt())
			if job.History.GetRemoved() {
				run.Attempt.Stored = nil
			}
		}
	}
	plan := job.Plan
	out := &api.Job{
		Job: number, State: job.State, Reason: job.Reason, Attempts: attempts, Removed: job.History.GetRemoved(),
		Dataset: plan.GetDataset(), Labels: plan.GetLabels(), Args: plan.GetArgs(), Intermediate: plan.GetIntermediate(),
		Skipped: job.History.GetSkipped(), Meta: plan.GetMeta(),
	}
	if hold := cmp.Or(job.Task.Progress.GetHold(), job.Reason); job.Blocked && hold != "" { // it will not run when its turn comes
		out.State, out.Reason = queue.Held, hold
	}
	if job.State == queue.Cancelled && len(job.Earlier) > 0 {
		var err error
		if out.LogsDue, err = queue.AwaitsSalvage(r, job.Task.ID, number); err != nil {
			return nil, err
		}
	}
	for _, o := range out.GetSkipped() {
		o.Task, o.Job = chain[0].ID, &number
		if bare(o) {
			if err := completeSkipped(r, job, o); err != nil {
				return nil, err
			}
		}
	}
	if withInputs {
		out.Seeds, out.MoreSeeds = job.SeedList()
	}
	for i := 0; withInputs && i < len(job.Files); i++ {
		f, err := catalog.File(r, job.Files[i])
		if err != nil {
			return nil, err
		}
		out.Inputs = append(out.Inputs, f.Shown())
	}
	return out, nil
}

// Rehearse implements api.TasksHandler.
func (svc *Service) Rehearse(ctx context.Context, req *api.RehearseRequest) (*api.RehearseResponse, error) {
	directory := svc.Directory()
	return frontend.Read(ctx, svc.front, func(r pebble.Reader) (*api.RehearseResponse, error) {
		chain, err := readChain(ctx, r, req.GetTask())
		if err != nil {
			return nil, err
		}
		if err := checkMergeReader(ctx, r, chain[0]); err != nil {
			return nil, err
		}
		job, err := chain.Job(req.GetJob())
		if err != nil {
			return nil, err
		}
		awaited := len(job.Task.Info.GetAwaits()) > 0 && len(split.SecondTasks(job.Task.Info.GetSpec())) > 0
		if job.Task.Info.GetUnplanned() || awaited || len(job.Plan.GetParts()) > 0 && len(job.Files) == 0 {
			return nil, record.Refuse(record.ErrTooEarly, "job %d.%d has no inputs yet: they are the outputs of other jobs", req.GetTask(), req.GetJob())
		}
		// A group that may see the task need not be one that may read the dataset.
		if err := checkInputsReader(ctx, r, job.Task.Info.GetSpec()); err != nil {
			return nil, err
		}
		if ref := job.Task.Info.GetSpec().GetSoftware(); ref != "" {
			if _, err := findSoftware(ctx, r, ref); err != nil {
				return nil, err
			}
		}
		admitted, err := admittedToInputs(ctx, r, directory, job.Task.Info.GetSpec())
		if err != nil {
			return nil, err
		}
		b, err := binding.NewBuilder(r, nil, directory).Describe(job.Task.Info, job)
		if err != nil {
			return nil, err
		}
		files := b.Data()
		for _, tree := range []*api.Input{b.GetBundle(), b.GetImage(), b.GetSoftware().GetTree()} {
			files = append(append(files, tree), tree.GetPacks()...)
		}
		for _, in := range files {
			if in == nil {
				continue
			}
			if err := queue.CheckKept(r, in.GetFile()); err != nil {
				return nil, err
			}
			in.Capability = svc.front.Input(admitted, in.GetFile()).GetCapability()
		}
		b.Id = &api.AttemptID{Task: job.Task.ID, Job: req.GetJob(), Attempt: job.NextAttempt}
		region := req.GetRegion()
		if n := len(job.Earlier); region == "" && n > 0 {
			region = directory.Region(job.Earlier[n-1].GetAttempt().GetRegion()).GetName()
		}
		region, err = datasets.PickRegion(directory, region)
		return &api.RehearseResponse{Binding: b, Region: region, Directory: directory.ForRegion(region)}, err
	})
}
