package split

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
)

// Inputs is the files that a task runs over.
type Inputs struct {
	Sets    []Set                         // to divide into jobs
	Listed  map[string]catalog.Member     // by the names that listed jobs give them
	Origins map[uint64][]*catalog.Variant // of those files
	Unnamed bool                          // the listed jobs' task names no dataset, so the files without origins are paths of the archive

	BracesAreText bool // those that nothing fills are not refused. It is not for listed jobs.
}

// A Set is a dataset, or the outputs of a task. A job takes files of only one of its variants.
type Set struct {
	Files    uint64
	Variants []*catalog.Variant // at least one
	Env      map[string]string  // for its jobs
	Members  func(fn func(catalog.Member) (more bool, err error)) error
}

// Datasets makes a set of each dataset.
func Datasets(r pebble.Reader, datasets []*catalog.Header) (in Inputs, _ error) {
	for i, h := range datasets {
		name := h.GetDataset().GetName()
		for j, other := range datasets {
			if j != i && other.GetId() == h.GetId() {
				return in, invalid("the dataset %s is given twice", other.Ref())
			} else if j != i && other.GetDataset().GetName() == h.GetDataset().GetName() {
				name = h.Ref()
			}
		}
		set := Set{Files: h.GetDataset().GetFiles(), Members: func(fn func(catalog.Member) (bool, error)) error { return h.Members(r, 0, fn) }}
		if byName := set.Members; h.GetSeal().GetSourceTask() != 0 {
			set.Members = func(fn func(catalog.Member) (bool, error)) error { return inStepOrder(byName, fn) }
		}
		variants := h.GetSeal().GetVariants()
		if len(variants) == 0 {
			variants = []*catalog.Variant{{}}
		}
		mixed := slices.ContainsFunc(variants, func(v *catalog.Variant) bool { return v.GetDataset() != variants[0].GetDataset() })
		for _, v := range variants {
			// A merge goes by this name, so beside other datasets it must say which of them it is a part of.
			if mixed && len(datasets) > 1 {
				name = h.Ref() + ":" + v.GetDataset()
			} else if mixed {
				name = v.GetDataset()
			}
			set.Variants = append(set.Variants, &catalog.Variant{Dataset: name, Labels: v.GetLabels(), Meta: Overlaid(v.GetMeta(), h.GetDataset().GetMeta())})
		}
		in.Sets = append(in.Sets, set)
	}
	return in, nil
}

// A Finder finds the files that listed jobs name. NAME@VERSION:PATH leaves no doubt. Any other name is looked for in the datasets
// that the task names, and failing that must mean one file among the archive and the uploads and outputs of the user and their colleagues.
type Finder struct {
	Reader     pebble.Reader
	User       string
	Named      []*catalog.Header
	MaySee     func(*catalog.Header) bool
	IsFamiliar func(*catalog.Header) bool // it is no stranger's
	Sources    []*catalog.Header          // those that Find has taken files from

	found   map[string]catalog.Member
	missing map[string][]string        // by clean path: how the jobs spell it
	held    map[uint64]map[uint64]bool // by dataset: the wanted files that it was seen to have
}

// Find locates the inputs of all the jobs.
func (f *Finder) Find(jobs []*api.JobSpec) (Inputs, error) {
	f.found, f.missing, f.held = map[string]catalog.Member{}, map[string][]string{}, map[uint64]map[uint64]bool{}
	for i, job := range jobs {
		for _, input := range job.GetInputs() {
			if err := f.want(input); err != nil {
				return Inputs{}, fmt.Errorf("job %d: %w", i, err)
			}
		}
	}
	for _, look := range []func() error{f.searchQualified, f.searchNamed, f.searchUnnamed, f.refuseStrangers} {
		if len(f.missing) == 0 {
			break
		}
		if err := look(); err != nil {
			return Inputs{}, err
		}
	}
	for i := 0; i < len(jobs) && len(f.missing) > 0; i++ {
		for _, input := range jobs[i].GetInputs() {
			if f.found[input].File == 0 {
				return Inputs{}, invalid("job %d: its input %q is in no dataset: add it with `tess dataset add`", i, input)
			}
		}
	}
	origins, err := f.noteOrigins(jobs)
	return Inputs{Listed: f.found, Origins: origins, Unnamed: len(f.Named) == 0}, err
}

func (f *Finder) want(input string) error {
	if _, seen := f.found[input]; seen {
		return nil
	}
	path, err := CleanPath(input)
	f.found[input], f.missing[path] = catalog.Member{}, append(f.missing[path], input)
	return err
}

func (f *Finder) take(path string, file *api.File, from *catalog.Header) {
	for _, input := range f.missing[path] {
		f.found[input] = catalog.Member{File: file.GetId(), Size: file.GetSize()}
	}
	delete(f.missing, path)
	if from != nil && !slices.ContainsFunc(f.Sources, func(h *catalog.Header) bool { return h.GetId() == from.GetId() }) {
		f.Sources = append(f.Sources, from)
	}
}

func (f *Finder) noteHeld(h *catalog.Header, file *api.File) {
	if f.held[h.GetId()] == nil {
		f.held[h.GetId()] = map[uint64]bool{}
	}
	f.held[h.GetId()][file.GetId()] = true
}

func (f *Finder) searchNamed() error {
	hits, err := f.search(f.Named, false)
	for path, hit := range hits {
		f.take(path, hit.file, hit.in)
	}
	return err
}

func (f *Finder) searchUnnamed() error {
	hits, err := f.searchStored(f.IsFamiliar)
	if err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(f.missing)) {
		archived, err := catalog.Lookup(f.Reader, path, f.User)
		switch hit, stored := hits[path]; {
		case err != nil:
			return err
		case stored && archived != nil && !bytes.Equal(archived.GetHash(), hit.file.GetHash()):
			return invalid("the input %q is in both the archive and %s: write it as %[2]s:%[1]s, or name its dataset with --dataset", path, hit.in.Ref())
		case archived != nil:
			f.take(path, archived, nil)
		case stored:
			f.take(path, hit.file, hit.in)
		}
	}
	return nil
}

// refuseStrangers says how to name an input that only a stranger's dataset has.
func (f *Finder) refuseStrangers() error {
	hits, err := f.searchStored(f.MaySee)
	if len(hits) == 0 {
		return err
	}
	path := slices.Min(slices.Collect(maps.Keys(hits)))
	return invalid("the input %q is only in %s, which is not yours or a colleague's: write it as %[2]s:%[1]s, or add the archive's file with `tess dataset add`", path, hits[path].in.Ref())
}

func (f *Finder) searchQualified() error {
	for path := range f.missing {
		name, rest, _ := strings.Cut(path, "@")
		version, member, qualified := strings.Cut(rest, ":")
		if !qualified {
			continue
		}
		h, err := catalog.Find(f.Reader, name+"@"+version)
		if err != nil || !f.MaySee(h) {
			continue // it is some other path, or is reported as missing
		}
		file, err := h.Search(f.Reader, member)
		if err != nil {
			return err
		}
		f.noteHeld(h, file)
		f.take(path, file, h)
	}
	return nil
}

func (f *Finder) searchStored(among func(*catalog.Header) bool) (map[string]hit, error) {
	var stored []*catalog.Header
	err := catalog.List(f.Reader, func(h *catalog.Header) {
		if (h.GetSeal().GetSourceTask() != 0 || h.GetSeal().GetUpload() != "") && among(h) {
			stored = append(stored, h)
		}
	})
	if err != nil {
		return nil, err
	}
	return f.search(stored, true)
}

type hit struct {
	file *api.File
	in   *catalog.Header
}

// search refuses a file that two of the datasets differ on. With anyVersion, the first version of a name speaks for the rest.
func (f *Finder) search(datasets []*catalog.Header, anyVersion bool) (map[string]hit, error) {
	hits, names := map[string]hit{}, map[string]bool{}
	for path := range f.missing {
		names[path] = true
	}
	for _, h := range datasets {
		err := h.SearchAll(f.Reader, names, func(path string, file *api.File) error {
			f.noteHeld(h, file)
			first, found := hits[path]
			if !found {
				hits[path] = hit{file, h}
			} else if first.file.GetId() != file.GetId() && (!anyVersion || first.in.GetDataset().GetName() != h.GetDataset().GetName()) {
				return invalid("the input %q is in both %s and %s: write it as %[2]s:%[1]s, or name one with --dataset", path, first.in.Ref(), h.Ref())
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return hits, nil
}
