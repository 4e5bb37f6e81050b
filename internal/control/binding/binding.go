// Package binding turns a logged attempt into all that its pilot needs: the program, the inputs, and the
// capabilities to read and write them.
package binding

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
)

// maxResumes is how many earlier attempts that are known to have saved a binding names. A cache keeps fewer.
const maxResumes = 16

// A Builder reads bindings from one snapshot. It keeps what a task's jobs share, so use one for a whole batch.
// It suits one goroutine.
type Builder struct {
	// Nodes, if set, says which servers the leader hears.
	Nodes func() []*api.NodeState
	// Secret, if set, is what the keys of saves are made from. It must outlast rotations and restores, as saves do.
	Secret []byte
	// Together has bindings share their signatures, which are a third of their cost. Each token is then about 170 bytes longer,
	// and Build leaves them empty until Flush.
	Together bool

	r         pebble.Reader
	keys      *auth.Keyring
	batch     *auth.Batch // so that a binding takes one signature
	directory *api.Directory
	tasks     map[uint64]*queue.View
	inputs    map[uint64]*api.Input
	brought   map[*queue.Info]brought

	file       func(id uint64) (*api.File, error)
	distrusted func() ([]string, error)
}

// NewBuilder returns a builder that lasts as long as r. With nil keys its bindings have no capabilities.
func NewBuilder(r pebble.Reader, keys *auth.Keyring, directory *api.Directory) *Builder {
	distrusted := sync.OnceValues(func() ([]string, error) { return registry.Distrusted(r, directory) })
	b := &Builder{file: catalog.Files(r), distrusted: distrusted, r: r, keys: keys, directory: directory, tasks: map[uint64]*queue.View{}, inputs: map[uint64]*api.Input{}, brought: map[*queue.Info]brought{}}
	if keys != nil {
		b.batch = keys.Batch()
	}
	return b
}

// Build returns an attempt's binding, parts of which are shared with others and must not be modified.
// It fails with record.ErrNotFound if the task has been removed.
//
// Its capabilities never expire: an attempt may outlast any control outage, and a stale one is fenced by the log.
func (b *Builder) Build(id *api.AttemptID) (*api.Binding, error) { return b.build(id, false) }

// Flush completes the bindings that have been built Together.
func (b *Builder) Flush() { b.batch.Flush() }

// Unsigned counts the tokens that a binding which was built Together still lacks, or one more.
func Unsigned(b *api.Binding) int {
	n := 3 // for its output, its saves and its parts
	inputs := slices.Concat(b.GetInputs(), b.GetBundle().GetPacks(), b.GetImage().GetPacks(), b.GetSoftware().GetTree().GetPacks())
	for _, named := range slices.Concat(b.GetWith(), b.GetFriends()) {
		inputs = append(inputs, named.GetInputs()...)
	}
	for _, in := range inputs {
		if in.GetCapability() == "" {
			n++
		}
	}
	return n
}

func (b *Builder) build(id *api.AttemptID, stock bool) (*api.Binding, error) {
	if b.Together {
		b.batch.Apart = true
	} else {
		defer b.Flush()
	}
	v, err := b.view(id.GetTask())
	if err != nil {
		return nil, err
	}
	job, err := v.Job(id.GetJob())
	if err != nil {
		return nil, err
	}
	piece := job.Running(id)
	binding, err := b.describe(v.Info, piece)
	if err != nil {
		return nil, err
	}
	binding.Id, binding.Tries, binding.MaySkip = id, piece.Tries, job.MaySkip()
	for _, run := range piece.Earlier { // a merge may have been given less disk than it asks for
		disk := run.GetResources().GetDiskBytes()
		if piece.Merges() && run.GetAttempt().GetId().Key() == id.Key() && disk < binding.GetNeeds().GetResources().GetDiskBytes() {
			binding.Needs = queue.Override(binding.GetNeeds(), &api.Needs{Resources: &api.Resources{DiskBytes: disk}})
		}
	}
	if binding.Reuse, err = b.reuse(piece); err != nil {
		return nil, err
	}
	past := piece.Past()
	final := past.FinalOnReach(id.GetAttempt())
	binding.Confirmed, binding.AwaitStores = past.Confirmed(id), past.AwaitsStores()
	if binding.Race = job.Race(id); !piece.Whole() {
		binding.Piece = b.piece(piece, final)
		// Caches look after a piece's part with the highest number, which may be that of a racer who has lost.
		binding.Piece.ToStores = binding.GetPiece().GetToStores() || binding.GetRace() != nil
	}
	settings := b.directory.GetLayout().GetSettings()
	binding.YieldAfterS = past.YieldAfter(b.directory.Lease().Seconds(), settings.GetMaxWaitS())
	output := &api.Claims{Role: api.Role_ROLE_CAPABILITY, WriteObject: api.AttemptObject(id), Owner: binding.GetUser()}
	if stock {
		output.Stock, output.WriteObject = true, api.HandoutObjects(id.GetTask(), id.GetJob())
	}
	if settings.GetMaxOutputBytes() > 0 {
		// The pilot enforces the exact caps, and can word the failure. This stops one that does not.
		steps := int64(1)
		if job.Saves && len(binding.GetProgram().GetMerge()) > 0 && !piece.Merges() { // it may leave a part, whose steps each have the cap
			steps = min(int64(piece.End-piece.First), math.MaxInt64/2/settings.GetMaxOutputBytes())
		}
		output.MaxBytes = max(steps, 1)*settings.GetMaxOutputBytes() + b.roomForLogs()
	}
	b.batch.Sign(&binding.OutputCapability, auth.Store, output)
	// Any output may have to be parked on the caches.
	b.batch.Sign(&binding.CheckpointCapability, auth.Data, &api.Claims{Role: api.Role_ROLE_CAPABILITY, Attempt: id, Stock: stock})
	if job.MayResume {
		earlier, err := b.resumable(piece)
		if err != nil {
			return nil, err
		}
		binding.Resume = b.resumes(id, earlier, final)
		// In the history that a restore dropped, a job of a chain may have had other inputs.
		oldest := v.Progress.GetAttemptFloor()
		if oldest > 0 && len(piece.Earlier) > 0 && !piece.Earlier[0].Handout() {
			oldest = piece.Earlier[0].GetAttempt().GetId().GetAttempt()
		}
		for _, r := range binding.Resume {
			r.Oldest = oldest
		}
		b.addFork(binding, piece, earlier, oldest)
		b.addSeals(binding, piece, stock)
	}
	return binding, nil
}

func (b *Builder) view(task uint64) (_ *queue.View, err error) {
	if b.tasks[task] == nil {
		b.tasks[task], err = queue.Read(b.r, task)
	}
	return b.tasks[task], err
}

// piece tells a pilot which steps to run, and where the job's parts go or are.
func (b *Builder) piece(p *queue.Piece, final bool) *api.Piece {
	job := p.Job
	piece := &api.Piece{
		EndStep: p.End, Steps: uint32(job.Steps.Count()), FirstInput: uint32(p.From),
		Home: job.History.GetHome(), Caches: map[string]*api.Nodes{}, SpentS: job.Spent(),
		ToStores: p.Remade(), // the next merge may be cut off from the same caches
	}
	if p.From < p.To {
		first, _ := job.Steps.Reading(p.From)
		piece.FirstInputStep = uint32(first)
	}
	name := func(region string) {
		if region != "" && piece.Caches[region] == nil {
			piece.Caches[region] = &api.Nodes{Nodes: b.directory.Servers(api.Role_ROLE_CACHE, region)}
		}
	}
	name(piece.GetHome())
	if p.Merges() {
		piece.Parts = job.Parts()
		waited := waitedS(p.Earlier, lastPartMs(job))
		for _, part := range piece.Parts {
			part.WaitedS, part.Heard = waited, b.heard(final, part.GetRegion())
		}
	}
	for _, part := range piece.GetParts() {
		name(part.GetRegion())
		if part.GetRegion() == "" && piece.GetPartsCapability() == "" {
			b.batch.Sign(&piece.PartsCapability, auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: api.JobObjects(job.Task.ID, job.Number)})
		}
	}
	return piece
}

// Describe returns the part of a whole job's binding that does not depend on the attempt.
func (b *Builder) Describe(info *queue.Info, job *queue.Job) (*api.Binding, error) {
	defer b.batch.Flush()
	whole := &queue.Piece{Job: job, Needs: job.Needs, Room: job.Room, To: len(job.Files)}
	return b.describe(info, whole)
}

func (b *Builder) describe(info *queue.Info, piece *queue.Piece) (binding *api.Binding, err error) {
	job := piece.Job
	binding = &api.Binding{
		User: info.GetUser(), Program: info.GetSpec().GetProgram(), Needs: piece.Needs,
		Args: job.Plan.GetArgs(), Dataset: job.Plan.GetDataset(), Labels: job.Plan.GetLabels(),
		Meta: job.Plan.GetMeta(), Seeds: info.SeedsOf(job.Number),
	}
	if env := job.Plan.GetEnv(); len(env) > 0 {
		binding.Program = proto.CloneOf(binding.GetProgram())
		proto.Merge(binding.GetProgram(), &api.Program{Env: maps.Clone(env)})
	}
	if piece.Room > 0 {
		binding.Needs = queue.Override(piece.Needs, &api.Needs{Resources: &api.Resources{DiskBytes: piece.Needs.GetResources().GetDiskBytes() + piece.Room}})
	}
	binding.Inputs = make([]*api.Input, piece.To-piece.From)
	for i, file := range job.Files[piece.From:piece.To] {
		if binding.Inputs[i], err = b.input(file); err != nil {
			return nil, err
		}
	}
	if err := b.addSeconds(binding, info, piece); err != nil {
		return nil, err
	}
	all, err := b.brings(info)
	binding.Bundle, binding.Image, binding.Software = all.bundle, all.image, all.software
	binding.Withheld = withheld(info)
	return binding, err
}

// input returns nil for id 0, which no file has.
func (b *Builder) input(id uint64) (*api.Input, error) {
	if in := b.inputs[id]; in != nil || id == 0 {
		return in, nil
	}
	file, err := b.file(id)
	if err != nil {
		return nil, err
	}
	in := &api.Input{File: file}
	if b.keys != nil {
		b.batch.Sign(&in.Capability, auth.Data, auth.ReadsFile(file, 0))
	}
	b.inputs[id] = in
	return in, nil
}

// resumable leaves out of a piece's attempts the handouts whose saves may hold reused work that is no longer trusted.
func (b *Builder) resumable(p *queue.Piece) ([]*queue.Run, error) {
	if !slices.ContainsFunc(p.Earlier, (*queue.Run).Handout) {
		return p.Earlier, nil
	}
	if distrusted, err := b.distrusted(); err != nil || !p.Job.WasOfferedRevoked(distrusted) {
		return p.Earlier, err
	}
	return slices.DeleteFunc(slices.Clone(p.Earlier), func(run *queue.Run) bool {
		return run.Handout() && !run.GetAttempt().GetUsage().GetOfferedNothing()
	}), nil
}

// resumes names the earlier attempts that may have saved. One that was lost may have saved without telling.
// What came before a failure of the program is kept too: the next try goes on from its last save.
func (b *Builder) resumes(id *api.AttemptID, earlier []*queue.Run, final bool) (resumes []*api.Resume) {
	var savedMs int64
	var laterS float64       // that the attempts after this one have worked
	var racer *api.Usage     // that has saved
	var beside []*api.Resume // handouts that were not known to be ahead. The pilot looks at their saves too, and takes the furthest.
	saved, named, outrun := 0, map[string]bool{}, false
	for _, run := range slices.Backward(earlier) {
		a := run.GetAttempt()
		told := a.GetUsage().GetSaves() > 0
		if a.GetId().GetAttempt() >= id.GetAttempt() && !run.Handout() || !told && !run.Untold() ||
			run.LeftNothing() && b.directory.Refuses(&api.Claims{Id: run.GetToken()}) {
			continue
		}
		r := &api.Resume{Attempt: a.GetId().GetAttempt(), Serial: a.GetUsage().GetSaveSerial(), SavedS: a.GetUsage().GetSavedS()}
		r.Handout = a.GetId().GetHandout()
		r.RanOn = run.Untold() && racer == nil && len(resumes) > 0 && (outrun || !named[a.GetRegion()])
		if r.GetRanOn() && !outrun && !slices.ContainsFunc(earlier, func(run *queue.Run) bool { return run.Racer() && run.GetAttempt().GetId().Key() == id.Key() }) {
			r.DoubtS = (api.MostSlower - 1) * laterS
		}
		if r.GetRanOn() || outrun && racer == nil || run.Handout() || len(resumes) == 0 { // the later attempts could not see these saves
			r.SavedS = max(r.GetSavedS(), run.MostSavedS()-r.GetDoubtS())
		}
		outrun, laterS = outrun || a.GetCause() == api.Cause_CAUSE_OUTRUN, laterS+a.GetUsage().GetWallS()-a.GetUsage().GetStalledS()
		if run.Racer() {
			racer = a.GetUsage()
		} else if racer != nil && a.GetUsage().GetNextStep() <= racer.GetNextStep() { // the slower machine's longer time is not more work
			r.SavedS = min(r.GetSavedS(), racer.GetSavedS())
			if run.Handout() && racer.GetSaveSerial() > 0 {
				continue
			}
		}
		if !named[a.GetRegion()] || slices.ContainsFunc(earlier, (*queue.Run).Handout) {
			r.Caches, named[a.GetRegion()] = b.directory.Servers(api.Role_ROLE_CACHE, a.GetRegion()), true
		}
		if run.LeftNothing() {
			beside = append(beside, r)
			continue
		}
		resumes = append(resumes, r)
		if told {
			savedMs = max(savedMs, a.GetEndedMs())
			saved++
			// An image that has been refused may be further on than all the saves since, and would be refused again.
			if saved == maxResumes || a.GetUsage().GetRefused() != "" && r.GetSerial() > 0 {
				break
			}
		}
	}
	if resumes = append(resumes, beside...); len(resumes) > 0 {
		resumes[0].WaitedS = waitedS(earlier, savedMs)
		resumes[0].Heard = b.heard(final, slices.Collect(maps.Keys(named))...)
	}
	return resumes
}

// mostWaits is so many attempts in a row that the history may have forgotten others.
const mostWaits = 32

// waitedS is the time taken by the attempts that came after the last progress. Each may have spent it waiting for caches,
// and a wait that began afresh with each attempt would never end on pilots that last less than it.
func waitedS(earlier []*queue.Run, progressMs int64) (seconds float64) {
	waits := 0
	for _, run := range earlier {
		if a := run.GetAttempt(); a.GetEndedMs() > progressMs {
			seconds += float64(max(a.GetEndedMs()-a.GetStartedMs(), 0)) / 1000
			waits++
		}
	}
	if waits >= mostWaits {
		return math.MaxInt32
	}
	return seconds
}

// lastPartMs is when the last of a job's pieces was finished.
func lastPartMs(job *queue.Job) (last int64) {
	for _, run := range job.History.GetRuns() {
		if a := run.GetAttempt(); a.GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE {
			last = max(last, a.GetEndedMs())
		}
	}
	return last
}
