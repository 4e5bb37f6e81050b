package userapi

import (
	"maps"
	"math/rand/v2"
	"slices"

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
	spec := info.GetSpec()
	if split.TakesMeta(spec, plan) {
		needNights(spec)
	}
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

// needNights keeps a task's jobs off pilots that would leave its placeholders as text.
func needNights(spec *api.TaskSpec) {
	if !slices.Contains(spec.GetNeeds().GetTags(), api.NightsTag) {
		spec.Needs.Tags = append(spec.Needs.Tags, api.NightsTag)
	}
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
	needNights(spec)
	t.info.SeedsPerJob = max(t.info.GetSeedsPerJob(), uint32(api.StepsOf(spec.GetProgram(), plan.GetArgs(), plan.GetSizes()).Count()))
	// Each file under --entries has thousands of steps, of which few begin a range. They would use up the other tasks' numbers.
	if t.seal.Seeds = uint64(plan.GetJob()+1) * uint64(t.info.GetSeedsPerJob()); spec.GetProgram().GetEntries() != "" {
		t.seal.Seeds = 0
	}
	return nil
}
