package userapi

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
)

// No listing can tell every link from a file, so a dataset may have one file under two names. But each has its hash by the time that it is read.

// findEqualInputs returns, for each dataset that has any, the files of the archive with the same bytes that a task has read.
// Empty files count nothing twice, and outputs and uploads are known to be different files.
func findEqualInputs(r pebble.Reader, chain queue.Chain) (all []*api.EqualInputs, _ error) {
	if len(chain[0].Info.GetSpec().GetDatasets()) == 0 {
		return nil, nil
	}
	inputs, err := sizedInputs(chain)
	if err != nil {
		return nil, err
	}
	for _, dataset := range slices.Sorted(maps.Keys(inputs)) {
		equal := &api.EqualInputs{Task: chain[0].ID, Dataset: dataset}
		for files := inputs[dataset]; len(files) > 0; {
			n := 1
			for n < len(files) && files[n].size == files[0].size {
				n++
			}
			if err := addEqual(r, equal, files[:n]); err != nil {
				return nil, err
			}
			files = files[n:]
		}
		if equal.GetPath() != "" {
			slices.Sort(equal.Files)
			equal.Files = slices.Compact(equal.Files)
			all = append(all, equal)
		}
	}
	return all, nil
}

// addEqual takes files of one size.
func addEqual(r pebble.Reader, equal *api.EqualInputs, files []sizedInput) error {
	if len(files) == 1 {
		return nil
	}
	first := map[string]*api.File{} // by hash
	for _, in := range files {
		f, err := catalog.File(r, in.id)
		if err != nil {
			return err
		}
		hash := string(f.GetHash())
		switch twin := first[hash]; {
		case hash == "" || f.GetObject() != "":
		case twin == nil:
			first[hash] = &api.File{Id: f.GetId(), Path: f.GetPath()}
		case equal.GetPath() == "":
			equal.Path, equal.SameAs, equal.Files = f.GetPath(), twin.GetPath(), append(equal.Files, twin.GetId(), f.GetId())
		default:
			equal.More, equal.Files = equal.GetMore()+1, append(equal.Files, twin.GetId(), f.GetId())
		}
	}
	return nil
}

type sizedInput struct {
	size int64
	id   uint64
}

// sizedInputs returns each dataset's files that a task reads, once each and by size.
func sizedInputs(chain queue.Chain) (map[string][]sizedInput, error) {
	inputs, seen := map[string][]sizedInput{}, map[string]map[uint64]bool{}
	err := chain.Each(0, "", func(v *queue.View, job uint32) (bool, error) {
		plan, err := v.Plan(job)
		dataset := plan.GetDataset()
		if seen[dataset] == nil {
			seen[dataset] = map[uint64]bool{}
		}
		for i, id := range plan.GetFiles() {
			if size := plan.GetSizes()[i]; size > 0 && dataset != "" && !seen[dataset][id] {
				inputs[dataset], seen[dataset][id] = append(inputs[dataset], sizedInput{size, id}), true
			}
		}
		return true, err
	})
	for _, files := range inputs {
		slices.SortFunc(files, func(a, b sizedInput) int { return cmp.Or(cmp.Compare(a.size, b.size), cmp.Compare(a.id, b.id)) })
	}
	return inputs, err
}
