package split

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/syntax/cmdline"
)

const (
	defaultFanIn = 16
	maxFanIn     = 1000
)

// Variants numbers the combinations of dataset and labels, in the order in which they first appear.
type Variants struct {
	List  []*catalog.Variant
	index map[string]int
}

// Of returns the number of a job's variant.
func (v *Variants) Of(plan *queue.Plan) int {
	key := fmt.Sprintf("%q %q", plan.GetDataset(), plan.GetLabels()) // fmt sorts a map by key
	i, known := v.index[key]
	if !known {
		if v.index == nil {
			v.index = map[string]int{}
		}
		i = len(v.List)
		v.index[key], v.List = i, append(v.List, &catalog.Variant{Dataset: plan.GetDataset(), Labels: plan.GetLabels(), Meta: plan.GetMeta()})
	}
	v.List[i].Meta = Agreed(v.List[i].GetMeta(), plan.GetMeta())
	return i
}

// MergeSpec checks a merge of the task with the spec source, and returns the merge's own.
func MergeSpec(req *api.MergeRequest, source *api.TaskSpec) (*api.TaskSpec, error) {
	switch {
	case !isInside(req.GetOutput()) || strings.ContainsAny(req.GetOutput(), `*?[\{`):
		return nil, invalid("--output %q is not the name of one output file", req.GetOutput())
	case slices.Contains([]string{"stdout", "stderr"}, path.Base(req.GetOutput())):
		return nil, invalid("a merge cannot make a file named %s, which is kept for what it prints: to join logs, submit with --input-task, --glob and --gather", path.Base(req.GetOutput()))
	case !uses(req.GetCommand(), "{parts}"):
		return nil, invalid("the command does not use {parts}, as in `hadd {output} {parts}`")
	case uses(req.GetCommand(), "{input}"):
		return nil, invalid("a merge's command takes {parts}, not {input}")
	case req.GetFanIn() == 1 || req.GetFanIn() > maxFanIn:
		return nil, invalid("a merge's job takes from 2 to %d parts", maxFanIn)
	}
	name := path.Base(req.GetOutput())
	program := &api.Program{Outputs: []string{name}, Result: name}
	if warm := source.GetProgram().GetWarm(); warm.GetHoldSlots() > 0 || warm.GetBorrows() {
		program.Warm = &api.Warm{Borrows: true} // or it might wait for the very slots that are held
	}
	if req.GetImage() == nil {
		program.ImagePath = source.GetProgram().GetImagePath()
	}
	proto.Merge(program, &api.Program{Env: source.GetProgram().GetEnv()})
	for _, name := range UninheritedEnv(req, source) {
		delete(program.Env, name)
	}
	proto.Merge(program, &api.Program{Env: req.GetEnv()})
	program.Command = cmdline.Rename(req.GetCommand(), "{parts}", "{inputs}")
	inherited := &api.Needs{Tags: source.GetNeeds().GetTags()}
	if req.GetDropsRequired() {
		inherited = queue.WithoutRequired(inherited)
	}
	needs := queue.Override(inherited, queue.Amended(inherited, req.GetNeeds()))
	spec, err := Freeze(&api.TaskSpec{
		Name:    cmp.Or(req.GetName(), fmt.Sprintf("merge of %d", req.GetTask())),
		Program: program, Needs: needs, Count: 1, Private: source.GetPrivate(), NoHold: true, Keeping: req.GetKeeping(),
		SkipFailed: req.GetSkipFailed(), SkipFailedPercent: req.GetSkipFailedPercent(),
		Bundle: cmp.Or(req.GetBundle(), source.GetBundle()), Image: cmp.Or(req.GetImage(), source.GetImage()),
		Software: cmp.Or(req.GetSoftware(), source.GetSoftware()), Text: slices.Concat(source.GetText(), req.GetText()),
	})
	if err == nil {
		spec.Count = 0
	}
	return spec, err
}

// UninheritedEnv names the variables of a task that its merge does not get, since it runs in an image that cannot take them.
func UninheritedEnv(req *api.MergeRequest, source *api.TaskSpec) []string {
	if req.GetImage() == nil && source.GetImage() == nil && source.GetProgram().GetImagePath() == "" {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(source.GetProgram().GetEnv())), func(name string) bool {
		return api.CheckImageEnv(map[string]string{name: ""}) == nil
	})
}

// Tree plans the merge of a task's jobs that have not failed, with one result for each variant. The jobs that make the results
// are numbered first. Parts keep their order at every level, so a merge need not be commutative.
func Tree(source queue.Chain, fanIn uint32) ([]*queue.Plan, error) {
	var variants Variants
	var groups [][]uint32
	err := source.Each(0, "", func(v *queue.View, job uint32) (bool, error) {
		if state, err := v.State(job); state == queue.Failed || err != nil {
			return true, err
		}
		plan, err := v.Plan(job)
		if err != nil || plan.GetIntermediate() {
			return true, err
		}
		i := variants.Of(plan)
		if i == len(groups) {
			groups = append(groups, nil)
		}
		groups[i] = append(groups[i], job)
		return true, nil
	})
	width := int(cmp.Or(fanIn, defaultFanIn))
	plans := make([]*queue.Plan, len(groups))
	for i, parts := range groups {
		v, leaf := variants.List[i], true
		for ; len(parts) > width; leaf = false {
			var level []uint32
			for n, k := (len(parts)+width-1)/width, 0; k < n; k++ {
				level = append(level, uint32(len(plans)))
				plans = append(plans, &queue.Plan{
					Job: uint32(len(plans)), Parts: parts[k*len(parts)/n : (k+1)*len(parts)/n], Leaf: leaf,
					Dataset: v.GetDataset(), Labels: v.GetLabels(), Meta: v.GetMeta(), Intermediate: true,
				})
			}
			parts = level
		}
		plans[i] = &queue.Plan{Job: uint32(i), Parts: parts, Leaf: leaf, Dataset: v.GetDataset(), Labels: v.GetLabels(), Meta: v.GetMeta()}
	}
	return plans, cmp.Or(err, checkApart(variants.List))
}
