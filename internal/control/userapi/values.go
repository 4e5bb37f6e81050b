package userapi

import (
	"cmp"
	"maps"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/syntax/units"
)

const maxSharedBytes = 2 << 20

// values gives a draft's jobs their metadata and seeds.
type values struct {
	places map[string]uint32 // in Info.shared
	bytes  int
	last   map[string]string // the metadata of the job before, which most share
	place  uint32            // and where that is
}

// add notes what a job takes, and packs its plan.
func (v *values) add(info *queue.Info, plan *queue.Plan, pager *queue.Pager) error {
	if len(plan.GetMeta()) == 0 {
		return pager.Add(plan)
	}
	if !maps.Equal(plan.GetMeta(), v.last) {
		shared, err := proto.MarshalOptions{Deterministic: true}.Marshal(&queue.Plan{Meta: plan.GetMeta()})
		if err != nil {
			return err
		}
		if v.places == nil {
			v.places = map[string]uint32{}
			for i, known := range info.GetShared() {
				v.places[string(known)] = uint32(i + 1)
			}
		}
		if v.places[string(shared)] == 0 {
			info.Shared, v.bytes = append(info.Shared, shared), v.bytes+len(shared)
			v.places[string(shared)] = uint32(len(info.GetShared()))
		}
		v.last, v.place = plan.GetMeta(), v.places[string(shared)]
	}
	if v.bytes > maxSharedBytes {
		return invalid("the metadata of the task's datasets takes more than %s: split the task", units.Size(maxSharedBytes).Human())
	}
	plan.Meta, plan.Shared = nil, v.place
	defer func() { plan.Meta, plan.Shared = v.last, 0 }()
	return pager.Add(plan)
}

func newSeeds() *api.Seeds { return &api.Seeds{Key: rand.Uint64()} }

// planLater marks a task whose jobs are known only when it starts. Its seeds also record that it was accepted when those had a meaning.
func (t *draft) planLater() {
	t.info.Unplanned, t.info.StrictPlan, t.info.Seeds = true, true, newSeeds()
}

// keepText lets the braces of a task that has waited since before then mean what they meant.
func (t *draft) keepText(variants []*catalog.Variant) {
	if t.info.GetUnplanned() && t.info.GetSeeds() == nil {
		split.KeepText(t.info.GetSpec(), variants, t.lenient())
	}
}

// seed makes room for the seeds of a new job, if it takes any. A retry's jobs keep theirs, so that running
// a step again does not pick the random numbers that let it pass.
func (t *draft) seed(plan *queue.Plan) error {
	spec := t.info.GetSpec()
	switch {
	case !split.Seeded(spec, plan):
		return nil
	case t.info.GetSeeds() == nil && t.info.GetUnplanned():
		return invalid("it was submitted before {seed} had a meaning: submit it again, with --text seed if that is meant as text")
	case t.info.GetSeeds() == nil:
		t.info.Seeds = newSeeds()
	}
	program := spec.GetProgram()
	count := uint32(api.StepsOf(program, plan.GetArgs(), plan.GetSizes()).Count())
	// With --entries each file has thousands of steps, of which few begin a range.
	ranges := program.GetEntries() != "" && split.FillsSeed(spec, plan) && !t.info.GetTakesRangeSeeds()
	if ranges {
		program.SeedsPerFile = cmp.Or(program.GetSeedsPerFile(), api.DefaultSeedsPerFile)
		count = uint32(len(plan.GetSizes())) * program.GetSeedsPerFile()
	}
	t.info.SeedsPerJob = max(t.info.GetSeedsPerJob(), count)
	if ranges || program.GetEntries() == "" { // or only {tess.step} has them, and the task keeps its own key
		t.seal.Seeds, t.seal.SeedsKey = uint64(plan.GetJob()+1)*uint64(t.info.GetSeedsPerJob()), t.seedsKey
	}
	return nil
}

// seedsKey is that of a Seal, which is the same in every history of the grid.
func (svc *Service) seedsKey() uint64 {
	return queue.SeedsKey(svc.Node.Authority().Certificate)
}
