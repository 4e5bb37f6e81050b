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

// findEqualInputs returns nil unless a task has read two files of the archive, from one dataset, that have the same bytes.
// Empty files count nothing twice, and outputs and uploads are known to be different files.
func findEqualInputs(r pebble.Reader, chain queue.Chain) (*api.EqualInputs, error) {
	if len(chain[0].Info.GetSpec().GetDatasets()) == 0 {
		return nil, nil
	}
	inputs, err := sizedInputs(chain)
	if err != nil {
		return nil, err
	}
	var found *api.EqualInputs
	for _, dataset := range slices.Sorted(maps.Keys(inputs)) {
		files := inputs[dataset]
		first := map[string]string{} // path by hash, among the files of one size
		for i, in := range files {
			if i == 0 || files[i-1].size != in.size {
				clear(first)
				if i+1 == len(files) || files[i+1].size != in.size {
					continue
				}
			}
			f, err := catalog.File(r, in.id)
			if err != nil {
				return nil, err
			}
			hash := string(f.GetHash())
			switch twin := first[hash]; {
			case hash == "" || f.GetObject() != "":
			case twin == "":
				first[hash] = f.GetPath()
			case found == nil:
				found = &api.EqualInputs{Task: chain[0].ID, Dataset: dataset, Path: f.GetPath(), SameAs: twin}
			default:
				found.More++
			}
		}
	}
	return found, nil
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
