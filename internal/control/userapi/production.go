package userapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/datasets"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/syntax/glob"
)

const mostSources = 1000

// A production gathers the outputs of some tasks for one dataset.
type production struct {
	req      *api.AddDatasetRequest
	base     *catalog.Header // the version that it extends, or nil
	sources  []*catalog.Source
	readers  []string // the groups that may see every source
	private  bool     // a new source is hidden from groups of its owner's
	variants split.Variants
	files    []product
}

type product struct {
	task         uint64
	job, variant uint32
	file         *api.File
	standsIn     bool
}

// holdOutputs makes a listing of tasks' outputs, which are not removed until release is called.
func (svc *Service) holdOutputs(ctx context.Context, req *api.AddDatasetRequest, l *datasets.Listing) (_ func(), err error) {
	p := &production{req: req}
	tasks, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) ([]uint64, error) { return p.begin(ctx, r) })
	if err != nil {
		return nil, err
	}
	var held []func()
	release := func() {
		for _, letGo := range held {
			letGo()
		}
	}
	defer func() {
		if err != nil {
			release()
		}
	}()
	for _, task := range tasks { // in order, so that no two requests wait for each other
		unlock, err := svc.outputs.lock(ctx, task)
		if err != nil {
			return nil, err
		}
		held = append(held, unlock)
	}
	leave, err := svc.front.EnterLarge(ctx)
	if err != nil {
		return nil, err
	}
	held = append(held, leave)
	added, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) ([]*results, error) { return p.read(ctx, r) })
	if err != nil {
		return nil, err
	}
	if err := p.checkMeta(); err != nil {
		return nil, err
	}
	p.joinSample(added)
	if err := p.checkNamesakes(added); err != nil {
		return nil, err
	}
	for _, all := range added {
		if err := svc.fetchMatches(ctx, all, cmp.Or(req.GetGlob(), p.base.GetSeal().GetGlob())); err != nil {
			return nil, err
		}
		for _, o := range all.outputs {
			variant := p.variant(all.variants.List[o.variant])
			for _, f := range o.files {
				p.files = append(p.files, product{all.task, o.job, variant, f, o.isStandIn(f)})
			}
		}
	}
	p.leaveOutStandIns()
	return release, p.fill(l)
}

// begin returns in order all the tasks that the dataset is to be made of.
func (p *production) begin(ctx context.Context, r pebble.Reader) (tasks []uint64, err error) {
	if err := glob.Check(p.req.GetGlob()); err != nil {
		return nil, invalid("--glob %q: %v", p.req.GetGlob(), err)
	}
	if p.req.GetExtends() != 0 {
		if p.base, err = datasets.Find(ctx, r, fmt.Sprintf("%s@%d", p.req.GetName(), p.req.GetExtends())); err != nil {
			return nil, err
		} else if p.base.GetSeal().GetSourceTask() == 0 {
			return nil, invalid("%s is not made of tasks' outputs, so it cannot be extended with them", p.base.Ref())
		}
	}
	for _, key := range slices.Sorted(maps.Keys(p.base.GetDataset().GetMeta())) {
		if _, given := p.req.GetMeta()[key]; !given { // a sum of weights would go stale
			return nil, invalid("%s has --meta %s, which more files may change: give it again", p.base.Ref(), key)
		}
	}
	for _, source := range p.base.GetSeal().Sources() {
		tasks = append(tasks, source.GetTask())
	}
	if tasks = append(tasks, p.req.GetFromTasks()...); len(tasks) > mostSources {
		return nil, invalid("a dataset may be made of at most %d tasks", mostSources)
	}
	slices.Sort(tasks)
	for i := 1; i < len(tasks); i++ {
		if tasks[i] == tasks[i-1] {
			return nil, invalid("the dataset would have the outputs of task %d twice", tasks[i])
		}
	}
	return tasks, nil
}

// read takes over the base's files, and returns the results of the tasks that are new.
func (p *production) read(ctx context.Context, r pebble.Reader) (added []*results, _ error) {
	p.sources, p.readers = p.base.GetSeal().Sources(), p.base.GetSeal().GetGroups()
	outputs := p.base.GetDataset().GetFiles()
	for _, task := range p.req.GetFromTasks() {
		if s, err := readOriginal(ctx, r, task); err != nil {
			return nil, err
		} else if s.GetVerdict().GetHoldsBack() {
			return nil, record.Refuse(record.ErrTooEarly, "%s", s.GetVerdict().Describe())
		} else if s.GetState() != queue.Done {
			return nil, record.Refuse(record.ErrTooEarly, "task %d is incomplete: %d of %d jobs have committed; see `tess why %[1]d`", task, s.GetCommitted(), s.GetTotal())
		}
		chain, err := queue.ReadChain(r, task)
		if err != nil {
			return nil, err
		}
		all, err := readResults(chain)
		if err != nil {
			return nil, err
		}
		if outputs += uint64(len(all.outputs)); outputs > datasets.MaxListed {
			return nil, invalid("a dataset may be made of at most %d outputs", datasets.MaxListed)
		}
		p.readers = slices.DeleteFunc(slices.Clone(chain[0].Progress.GetReaders()), func(group string) bool {
			return len(p.sources) > 0 && !slices.Contains(p.readers, group)
		})
		p.private = p.private || chain[0].Info.GetSpec().GetPrivate() || len(chain[0].Info.GetHiddenFrom()) > 0
		added, p.sources = append(added, all), append(p.sources, &catalog.Source{Task: task, FailedJobs: all.failed})
	}
	if len(p.sources) > 1 && !p.req.GetAllowOverlap() {
		if err := p.checkOverlap(r); err != nil {
			return nil, err
		}
	}
	return added, p.inherit(r)
}

func (p *production) inherit(r pebble.Reader) error {
	var variants []uint32
	for _, v := range p.base.GetSeal().GetVariants() {
		variants = append(variants, p.variant(v))
	}
	return p.base.Members(r, 0, func(m catalog.Member) (bool, error) {
		task, job, nameErr := p.base.GetSeal().JobOf(m.Name)
		f, err := catalog.File(r, m.File)
		if err = cmp.Or(nameErr, err); err != nil {
			return false, err
		}
		standsIn := strings.HasSuffix(f.GetPath(), api.EmptySuffix)
		if standsIn {
			v, err := queue.Read(r, task)
			if err != nil {
				return false, err
			}
			standsIn = isSkim(v.Info)
		}
		f.Id, p.files = 0, append(p.files, product{task, job, variants[m.Variant], f, standsIn})
		return true, queue.CheckKept(r, f)
	})
}

// checkMeta refuses an extension whose metadata may describe only its new files, since it would replace that of the old ones too.
func (p *production) checkMeta() error {
	if p.req.GetReplaceMeta() {
		return nil
	}
	for _, v := range p.base.GetSeal().GetVariants() {
		meta := split.Overlaid(v.GetMeta(), p.base.GetDataset().GetMeta())
		for _, key := range slices.Sorted(maps.Keys(meta)) {
			if now, given := p.req.GetMeta()[key]; given && now != meta[key] {
				return invalid("files of %s have %s=%s, and --meta would give them %[2]s=%[4]s too. If the new files are another sample, "+
					"add them under a name of their own, and give a task both with --dataset. If the new value is for all, add --replace-meta", p.base.Ref(), key, meta[key], now)
			}
		}
	}
	return nil
}

// checkNamesakes refuses outputs that would be one sample by their dataset's name and their labels, if their metadata differs.
// The sample could keep only what they agree on.
func (p *production) checkNamesakes(added []*results) error {
	variants := slices.Clone(p.base.GetSeal().GetVariants())
	for _, all := range added {
		variants = append(variants, all.variants.List...)
	}
	var samples split.Variants
	var metas []map[string]string // the first of each
	for _, v := range variants {
		meta := split.Overlaid(v.GetMeta(), p.req.GetMeta())
		i := samples.Of(&queue.Plan{Dataset: v.GetDataset(), Labels: v.GetLabels()})
		if i == len(metas) {
			metas = append(metas, meta)
		}
		for _, key := range slices.Sorted(maps.Keys(split.Overlaid(metas[i], meta))) {
			one, hasOne := metas[i][key]
			if other, hasOther := meta[key]; one != other || hasOne != hasOther {
				return invalid("some outputs of the sample %q have %s=%s, and others %[2]s=%[4]s. If they are different samples, add them under names of their own, "+
					"and give a task both with --dataset. If they are one, give its value with --meta %[2]s=VALUE", v.GetDataset(), key, one, other)
			}
		}
	}
	return nil
}

// joinSample keeps a dataset that is one sample so, when it is extended by tasks over datasets of other names.
// A task that has several samples, or other metadata than the rest, keeps its names.
func (p *production) joinSample(added []*results) {
	base := p.base.GetSeal().GetVariants()
	if len(catalog.Samples(base)) != 1 {
		return
	}
	meta := func(v *catalog.Variant) map[string]string { return split.Overlaid(v.GetMeta(), p.req.GetMeta()) }
	unlike := func(v *catalog.Variant) bool {
		return !slices.ContainsFunc(base, func(old *catalog.Variant) bool { return maps.Equal(meta(old), meta(v)) })
	}
	for _, all := range added {
		if variants := all.variants.List; len(catalog.Samples(variants)) == 1 && !slices.ContainsFunc(variants, unlike) {
			for _, v := range variants {
				v.Dataset = base[0].GetDataset()
			}
		}
	}
}

func (p *production) variant(v *catalog.Variant) uint32 {
	return uint32(p.variants.Of(&queue.Plan{Dataset: v.GetDataset(), Labels: v.GetLabels(), Meta: v.GetMeta()}))
}

func (p *production) fill(l *datasets.Listing) error {
	if len(p.variants.List) > maxVariants {
		return invalid("a dataset may have at most %d combinations of dataset and labels", maxVariants)
	}
	slices.SortFunc(p.sources, func(a, b *catalog.Source) int { return cmp.Compare(a.GetTask(), b.GetTask()) })
	slices.SortStableFunc(p.files, func(a, b product) int { return cmp.Compare(a.task, b.task) })
	seal := l.Seal
	seal.Restricted, seal.Variants, seal.Glob = true, p.variants.List, cmp.Or(seal.GetGlob(), p.base.GetSeal().GetGlob())
	seal.SourceTask, seal.FailedJobs, seal.LaterSources = p.sources[0].GetTask(), p.sources[0].GetFailedJobs(), p.sources[1:]
	if !p.req.GetPrivate() {
		seal.Groups, l.Private = p.readers, p.private
	}
	for _, f := range p.files {
		l.Files, l.Names, l.Variants = append(l.Files, f.file), append(l.Names, seal.NameOf(f.task, f.job, f.file.GetPath())), append(l.Variants, f.variant)
	}
	return nil
}
