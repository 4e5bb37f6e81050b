package split

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
)

// severalDatasets joins the names of a listed job's datasets. No name has it.
const severalDatasets = ","

// theArchive stands among those names for paths of the archive. No dataset can be called so.
const theArchive = "@archive"

// noteOrigins gives each file that has been found the variants in which it lies: in the datasets that the task names if there
// are any, and else in the one that it was taken from. Side files get none, or they would give
// their dataset to jobs over the archive.
func (f *Finder) noteOrigins(jobs []*api.JobSpec) (map[uint64][]*catalog.Variant, error) {
	origins, groups := map[uint64][]*catalog.Variant{}, [][]*catalog.Header{f.Named}
	if len(f.Named) == 0 {
		groups = slices.Collect(slices.Chunk(f.Sources, 1))
	}
	for _, datasets := range groups {
		in, err := Datasets(f.Reader, datasets)
		if err != nil {
			return nil, err
		}
		for i, set := range in.Sets {
			held := f.held[datasets[i].GetId()]
			if len(set.Variants) == 1 { // a dataset of the archive may be far larger than the task
				for file := range held {
					origins[file] = append(origins[file], set.Variants[0])
				}
				continue
			}
			err := set.Members(func(m catalog.Member) (bool, error) {
				if held[m.File] {
					origins[m.File] = append(origins[m.File], set.Variants[m.Variant])
				}
				return true, nil
			})
			if err != nil {
				return nil, err
			}
		}
	}
	if len(f.Named) == 0 && f.areSideFiles(origins, jobs) {
		clear(origins)
	}
	return origins, nil
}

// areSideFiles reports whether the files that have origins tell no jobs apart: each job reads them all, beside files of the archive.
// In any other case they keep their datasets, since a merge must not add up jobs over different ones.
func (f *Finder) areSideFiles(origins map[uint64][]*catalog.Variant, jobs []*api.JobSpec) bool {
	return !slices.ContainsFunc(jobs, func(job *api.JobSpec) bool {
		side, archive := map[uint64]bool{}, false
		for _, input := range job.GetInputs() {
			if file := f.found[input].File; len(origins[file]) > 0 {
				side[file] = true
			} else {
				archive = true
			}
		}
		return !archive || len(side) < len(origins)
	})
}

// variantOf gives a listed job the one dataset that has all its inputs, or else the names of all that have any,
// and the labels that its inputs share, under its own.
func (in Inputs) variantOf(job *api.JobSpec) *catalog.Variant {
	var inputs int
	var labels map[string]string
	holds := map[string]int{}
	for _, input := range job.GetInputs() {
		origins, seen := in.Origins[in.Listed[input].File], map[string]bool{}
		if len(origins) > 0 {
			inputs++
		}
		for _, v := range origins {
			if labels == nil {
				labels = map[string]string{}
				maps.Copy(labels, v.GetLabels())
			}
			maps.DeleteFunc(labels, func(name, value string) bool { return v.GetLabels()[name] != value })
			if !seen[v.GetDataset()] {
				seen[v.GetDataset()] = true
				holds[v.GetDataset()]++
			}
		}
	}
	names := slices.Sorted(maps.Keys(holds))
	if whole := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return holds[name] < inputs }); len(whole) > 0 {
		names = whole
	}
	if in.Unnamed && inputs > 0 && inputs < len(job.GetInputs()) {
		names = slices.Insert(names, 0, theArchive)
	}
	if len(labels) == 0 {
		labels = job.GetLabels()
	} else {
		maps.Copy(labels, job.GetLabels())
	}
	return &catalog.Variant{Dataset: strings.Join(names, severalDatasets), Labels: labels, Meta: in.metaOf(job, names)}
}

// metaOf is the metadata on which some of the datasets of a listed job's inputs agree.
func (in Inputs) metaOf(job *api.JobSpec, datasets []string) (meta map[string]string) {
	first := !slices.Contains(datasets, theArchive)
	for _, input := range job.GetInputs() {
		for _, v := range in.Origins[in.Listed[input].File] {
			if !slices.Contains(datasets, v.GetDataset()) {
				continue
			}
			if first {
				meta, first = v.GetMeta(), false
			}
			meta = Agreed(meta, v.GetMeta())
		}
	}
	return meta
}

// checkApart refuses a merge if two of its results would differ only in that one's jobs read from further datasets.
// Those may hold side files, and then the two are parts of one result, or they may hold the sample while the rest do.
func checkApart(variants []*catalog.Variant) error {
	type key struct{ labels, dataset string }
	names := func(v *catalog.Variant) []string {
		return strings.Split(cmp.Or(v.GetDataset(), theArchive), severalDatasets)
	}
	mixed := map[key][][]string{}
	for _, v := range variants {
		if all := names(v); len(all) > 1 {
			for _, name := range all {
				k := key{fmt.Sprintf("%q", v.GetLabels()), name}
				mixed[k] = append(mixed[k], all)
			}
		}
	}
	for i := 0; i < len(variants) && len(mixed) > 0; i++ {
		fewer, labels := names(variants[i]), fmt.Sprintf("%q", variants[i].GetLabels())
		rarest := slices.MinFunc(fewer, func(a, b string) int { return len(mixed[key{labels, a}]) - len(mixed[key{labels, b}]) })
		for _, more := range mixed[key{labels, rarest}] {
			further := slices.DeleteFunc(slices.Clone(more), func(name string) bool { return slices.Contains(fewer, name) })
			if len(further) > 0 && len(further)+len(fewer) == len(more) {
				return invalid("some jobs read from %.200s, and others from %.200s as well, which may be side files or another sample. "+
					"List the jobs again with --dataset for the samples only, or with labels. One job with --input-task and --gather can join what they have made",
					strings.ReplaceAll(strings.Join(fewer, " and "), theArchive, "the archive"), strings.ReplaceAll(strings.Join(further, " and "), theArchive, "the archive"))
			}
		}
	}
	return nil
}

// inStepOrder passes on the members of a dataset of outputs, which lie in the order of their names, with each job's in step order.
func inStepOrder(members func(func(catalog.Member) (bool, error)) error, fn func(catalog.Member) (bool, error)) error {
	var job []catalog.Member
	output := func(m catalog.Member) (number, name string) {
		number, name, _ = strings.Cut(m.Name, "/")
		return number, name
	}
	flush := func() (more bool, err error) {
		slices.SortStableFunc(job, func(a, b catalog.Member) int {
			_, x := output(a)
			_, y := output(b)
			return api.CompareOutputs(x, y)
		})
		more = true
		for i := 0; i < len(job) && more && err == nil; i++ {
			more, err = fn(job[i])
		}
		job = job[:0]
		return more, err
	}
	last, more := "", true
	err := members(func(m catalog.Member) (_ bool, err error) {
		if number, _ := output(m); number != last {
			last = number
			more, err = flush()
		}
		job = append(job, m)
		return more, err
	})
	if more && err == nil {
		_, err = flush()
	}
	return err
}
