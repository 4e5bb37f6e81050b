package datasets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/crash"
)

// strandedHold is how long a check waits for a search before it says that one is under way.
const strandedHold = 2 * time.Second

// removalPatience is how long a search is kept for a removal that has no verdict yet, and so will ask again.
const removalPatience = 5 * strandedHold

const stillLooking = "the leader is still looking for files that are only at the origins "

// A strandedSearch looks for a file of a dataset that only origins that are down or draining have.
type strandedSearch struct {
	leaving          string // their names and states
	staying, drained []*api.Node
	anyDown          bool
	abandon          func()
	began            time.Time
	alike            *sync.Map // by grounds: the files whose copies have been compared, in this search or those before it
	cleared          sync.Map  // the datasets in which nothing has been found

	done    chan struct{}
	problem string
	ended   time.Time
}

// Stranded finds out whether the origins that are down or draining can be done without.
type Stranded struct {
	Service *Service

	mu           sync.Mutex
	newest, last *strandedSearch // last is the one before it, if that was about the same origins
	leading      context.Context // nil while this member does not lead
	awaitedUntil time.Time       // by a removal
	running      sync.WaitGroup
}

// Lead lets searches run until a leadership ends, and waits for them.
func (s *Stranded) Lead(leading context.Context) {
	s.mu.Lock()
	s.leading = leading
	s.mu.Unlock()
	<-leading.Done()
	s.mu.Lock()
	s.leading, s.newest, s.last = nil, nil, nil
	s.mu.Unlock()
	s.running.Wait()
}

// Problem says why they cannot, or returns "".
func (s *Stranded) Problem(ctx context.Context, nodes []*api.NodeState) string {
	wanted := &strandedSearch{done: make(chan struct{}), alike: new(sync.Map), began: time.Now()}
	var leaving []string
	for _, n := range nodes {
		switch node := n.GetNode(); {
		case node.GetRole() != api.Role_ROLE_ORIGIN:
		case !n.GetUp():
			leaving, wanted.anyDown = append(leaving, node.GetName()+" (down)"), true
		case node.GetDraining():
			leaving, wanted.drained = append(leaving, node.GetName()+" (draining)"), append(wanted.drained, node)
		default:
			wanted.staying = append(wanted.staying, node)
		}
	}
	if len(wanted.staying)+len(wanted.drained) > 0 { // or else each is reported as down
		wanted.leaving = strings.Join(leaving, ", ")
	}
	search := s.searchFor(wanted)
	if wanted.leaving == "" {
		return ""
	}
	select {
	case <-search.done:
		return s.presentProblem(ctx, search)
	case <-ctx.Done():
	case <-time.After(strandedHold):
	}
	return stillLooking + wanted.leaving
}

// doubt outdates the searches that have begun so far, if they are for the retirement of an origin. Its cause must be in the catalogue by now.
func (svc *Service) doubt(origin string) { svc.doubtedAt.Store(origin, time.Now()) }

// outdated reports whether a search may have judged a file on grounds that no longer hold.
func (svc *Service) outdated(search *strandedSearch) bool {
	return slices.ContainsFunc(search.drained, func(n *api.Node) bool {
		at, doubted := svc.doubtedAt.Load(n.GetName())
		return doubted && !at.(time.Time).Before(search.began)
	})
}

// presentProblem brings a search that has ended up to date with the datasets that have been added since it began.
func (s *Stranded) presentProblem(ctx context.Context, search *strandedSearch) string {
	if search.problem != "" {
		return search.problem
	}
	ctx, cancel := context.WithTimeout(ctx, strandedHold)
	defer cancel()
	if _, problem, err := s.Service.strandedOfDatasets(ctx, search); err == nil && ctx.Err() == nil && !s.Service.outdated(search) {
		return problem
	}
	return stillLooking + search.leaving // the next search takes them in
}

// MayRemove refuses the removal of an origin that still answers, unless the others have its files. One that is down may be lost for good.
// Its errors are Connect errors.
func (s *Stranded) MayRemove(ctx context.Context, nodes []*api.NodeState, name string) error {
	i := slices.IndexFunc(nodes, func(n *api.NodeState) bool { return n.GetNode().GetName() == name && n.GetUp() })
	if i < 0 {
		return nil
	}
	leaver := proto.CloneOf(nodes[i])
	leaver.Node.Draining = true
	s.awaitUntil(time.Now().Add(removalPatience))
	problem := s.Problem(ctx, slices.Replace(slices.Clone(nodes), i, i+1, leaver))
	err := s.verdict(problem, name, func(last *strandedSearch) string { return s.presentProblem(ctx, last) })
	if connect.CodeOf(err) != connect.CodeUnavailable {
		s.awaitUntil(time.Time{})
	}
	return err
}

func (s *Stranded) awaitUntil(t time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.awaitedUntil = t
}

// verdict lets a check that has passed stand for a search that is still running, since that may take hours.
func (s *Stranded) verdict(problem, name string, since func(*strandedSearch) string) error {
	s.mu.Lock()
	last := s.last
	s.mu.Unlock()
	if strings.HasPrefix(problem, stillLooking) && last != nil && last.problem == "" {
		problem = since(last)
	}
	switch {
	case problem == "":
		return nil
	case strings.HasPrefix(problem, stillLooking):
		return connect.NewError(connect.CodeUnavailable, errors.New(problem))
	}
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s. Drain %s and wait for `tess grid --check` to pass, or to give such files up, stop it first", problem, name))
}

// dropOutdated ends a search that is about other origins. The caller holds s.mu.
func (s *Stranded) dropOutdated(wanted *strandedSearch) {
	if wanted.leaving == "" && time.Now().Before(s.awaitedUntil) { // only the removal sees an undrained origin as leaving
		return
	}
	if s.newest != nil && (s.newest.leaving != wanted.leaving || !slices.Equal(api.Addresses(s.newest.staying), api.Addresses(wanted.staying))) {
		s.newest.abandon()
		s.newest, s.last = nil, nil
	}
}

// searchFor starts a search, unless a recent one was about the same origins. It returns the one to report.
func (s *Stranded) searchFor(wanted *strandedSearch) *strandedSearch {
	s.mu.Lock()
	defer s.mu.Unlock()
	lease := s.Service.Front.Directory().Lease()
	s.dropOutdated(wanted)
	if s.newest != nil && !s.newest.ended.IsZero() && time.Since(s.newest.ended) > lease/4 {
		s.newest, s.last, wanted.alike = nil, s.newest, s.newest.alike
	}
	if s.newest == nil && wanted.leaving != "" && s.leading != nil {
		ctx, cancel := context.WithCancel(s.leading)
		s.newest, wanted.abandon = wanted, cancel
		s.running.Go(func() {
			defer cancel()
			var problem string
			err := crash.Catch(ctx, func() (err error) { problem, err = s.Service.findStranded(ctx, wanted); return err })
			if ctx.Err() != nil || errors.Is(err, context.Canceled) || errors.Is(err, replica.ErrNotLeader) { // it has no verdict, so a removal asks again
				problem = stillLooking + wanted.leaving
			} else if err != nil {
				problem = fmt.Sprintf("cannot tell whether any file is only at the origins %s: %v", wanted.leaving, err)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			wanted.problem, wanted.ended = problem, time.Now()
			close(wanted.done)
		})
	}
	switch {
	case s.newest == nil:
		return wanted
	case s.newest.ended.IsZero() && s.last != nil && (s.last.problem != "" || time.Since(s.last.ended) < lease):
		return s.last
	}
	return s.newest
}

func (svc *Service) findStranded(ctx context.Context, search *strandedSearch) (problem string, _ error) {
	datasets, problem, err := svc.strandedOfDatasets(ctx, search)
	if problem != "" || err != nil {
		return problem, err
	}
	return svc.strandedOfTasks(ctx, search, datasets)
}

// strandedOfDatasets looks at those that a search has yet to clear, and returns all.
func (svc *Service) strandedOfDatasets(ctx context.Context, search *strandedSearch) (_ []*catalog.Header, problem string, _ error) {
	datasets, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (all []*catalog.Header, err error) {
		err = catalog.List(r, func(h *catalog.Header) { all = append(all, h) })
		return all, err
	})
	if err != nil {
		return nil, "", err
	}
	for _, h := range datasets {
		if _, cleared := search.cleared.Load(h.Ref()); cleared {
			continue
		}
		for from := uint64(0); from < h.GetDataset().GetFiles(); from += catalog.PageSize {
			if problem, err = svc.strandedAmong(ctx, search, "the dataset "+h.Ref(), func(r pebble.Reader) (ids []uint64, err error) {
				err = h.Members(r, from, func(m catalog.Member) (bool, error) {
					ids = append(ids, m.File)
					return len(ids) < catalog.PageSize, nil
				})
				return ids, err
			}); problem != "" || err != nil || ctx.Err() != nil {
				return nil, problem, cmp.Or(err, ctx.Err())
			}
		}
		search.cleared.Store(h.Ref(), true)
	}
	return datasets, "", nil
}

// strandedOfTasks looks at the unfinished tasks whose datasets have been removed.
func (svc *Service) strandedOfTasks(ctx context.Context, search *strandedSearch, datasets []*catalog.Header) (problem string, _ error) {
	listed := map[string]bool{}
	for _, h := range datasets {
		listed[h.Ref()] = true
	}
	spans, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (map[uint64]uint32, error) {
		spans := map[uint64]uint32{}
		return spans, queue.List(r, "", 0, func(id uint64, p *queue.Progress) (bool, error) {
			if p.GetEndedMs() != 0 {
				return true, nil
			}
			v, err := queue.Read(r, id)
			if err != nil {
				return false, err
			}
			refs := v.Info.GetSpec().GetDatasets()
			for _, in := range v.Info.GetSpec().SecondInputs() {
				refs = append(refs, in.GetDataset())
			}
			if slices.ContainsFunc(refs, func(ref string) bool { return ref != "" && !listed[ref] }) {
				spans[id] = v.Info.GetSpan()
			}
			return true, nil
		})
	})
	for task, span := range spans {
		for job := uint32(0); job < span && problem == "" && err == nil; {
			problem, err = svc.strandedAmong(ctx, search, fmt.Sprint("task ", task), func(r pebble.Reader) (ids []uint64, _ error) {
				v, err := queue.Read(r, task)
				if err == nil && job == 0 {
					for _, with := range v.Info.GetWith() {
						ids = append(ids, with.GetFiles()...)
					}
				}
				for common := len(ids); err == nil && job < span && len(ids) < common+catalog.PageSize; job++ {
					var plan *queue.Plan
					plan, err = v.Plan(job)
					ids = append(append(ids, plan.GetFiles()...), plan.GetFriends()...)
				}
				return slices.DeleteFunc(ids, func(id uint64) bool { return id == 0 }), err
			})
		}
	}
	return problem, err
}

// strandedAmong looks at one page of the files of a dataset or a task.
func (svc *Service) strandedAmong(ctx context.Context, search *strandedSearch, of string, page func(pebble.Reader) ([]uint64, error)) (problem string, _ error) {
	doubted, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) ([]*api.File, error) {
		ids, err := page(r)
		if err != nil {
			return nil, err
		}
		return search.inDoubt(r, ids)
	})
	if err != nil {
		return "", err
	}
	stays, err := svc.listedAt(ctx, search.staying, doubted, true)
	for _, f := range doubted {
		inPlace := slices.ContainsFunc(stays[f], func(origin string) bool { return slices.Contains(f.GetOrigins(), origin) })
		if !inPlace && len(f.GetPathsAt()) == 0 {
			f.Origins = nil // it may have moved to any leaver
		}
	}
	for i := 0; i < len(search.drained) && err == nil; i++ {
		err = svc.addLeaver(ctx, search.drained[i], doubted)
	}
	files := stays.lacking(doubted)
	if err == nil && !search.anyDown { // what no origin has is not lost by retiring one
		var leaves places
		leaves, err = svc.listedAt(ctx, search.drained, files, false)
		nowhere := leaves.lacking(files)
		if err == nil {
			if problem, err = svc.awayFrom(ctx, search.drained, of, nowhere); problem != "" {
				return problem, nil
			}
		}
		// No listing has asked for a replica that has a path of its own, so such a file is judged by its bytes alone.
		files = slices.DeleteFunc(files, func(f *api.File) bool { return len(f.GetPathsAt()) > 0 || slices.Contains(nowhere, f) })
		doubted = slices.DeleteFunc(doubted, func(f *api.File) bool { return len(f.GetPathsAt()) == 0 && slices.Contains(nowhere, f) })
	}
	if err != nil {
		return "", err
	} else if len(files) == 0 {
		return svc.unlikeCopy(ctx, search, of, doubted)
	}
	problem = fmt.Sprintf("no origin but %s may have %q of %s", search.leaving, files[0].GetPath(), of)
	if needsProof(files[0]) {
		problem += ", with the other names that it had when it was added: copy those too, or read it once before the drain"
	}
	return problem, nil
}

// awayFrom describes one of some files that no origin lists, and a draining one may have on a disk that is not mounted.
func (svc *Service) awayFrom(ctx context.Context, drained []*api.Node, of string, files []*api.File) (problem string, _ error) {
	var paths []string
	for _, f := range files {
		paths = append(paths, f.GetPath())
	}
	gone, sizes := map[copyAt]bool{}, map[copyAt]int64{}
	svc.lookUp(ctx, drained, paths, func(origin string, l originListing) {
		for _, f := range l.files {
			if l.unproven[f.GetPath()] == "" {
				sizes[copyAt{origin, f.GetPath()}] = f.GetSize()
			}
		}
		for path, missing := range l.missing {
			gone[copyAt{origin, path}] = missing && l.noFolder[path] == "" && l.unproven[path] == ""
		}
	})
	_, err := svc.pick(ctx, files, func(r pebble.Reader, f *api.File) (bool, error) {
		past, err := catalog.PastOf(r, f)
		vouched, failure := catalog.Vouched(r, f.GetId())
		for _, n := range holders(drained, f) {
			name := n.GetName()
			size, shown := sizes[copyAt{name, f.GetPath()}]
			replaced := shown && size != f.GetSize()
			if vouched && !past.IsGoneFrom(name) && !gone[copyAt{name, f.GetPath()}] && !replaced {
				problem = fmt.Sprintf("no origin shows %q of %s, which %s is to hand over. %s", f.GetPath(), of, name, content.ForgetAdvice(name, path.Dir(f.GetPath())))
			}
		}
		return false, errors.Join(err, failure)
	})
	return problem, err
}

// inDoubt returns those of some files in the archive that the staying origins must be asked about. An entry says where its
// file was when it was added. That is good enough while an origin is only down, but not for retiring one.
func (search *strandedSearch) inDoubt(r pebble.Reader, ids []uint64) (files []*api.File, _ error) {
	for _, id := range ids {
		f, err := catalog.File(r, id)
		if err != nil {
			return nil, err
		} else if f.GetObject() != "" {
			continue
		}
		past, err := catalog.PastOf(r, f)
		if err != nil {
			return nil, err
		}
		for _, n := range slices.Concat(search.staying, search.drained) {
			if at, err := catalog.PathAt(r, f, n.GetName()); err != nil {
				return nil, err
			} else if at != "" && len(holders([]*api.Node{n}, f)) == 0 {
				proto.Merge(f, &api.File{PathsAt: map[string]string{n.GetName(): at}})
			}
		}
		if len(search.drained) > 0 || !slices.ContainsFunc(search.staying, func(n *api.Node) bool {
			return slices.Contains(f.GetOrigins(), n.GetName()) && !slices.Contains(past.Gone, n.GetName())
		}) {
			files = append(files, f)
		}
	}
	return files, nil
}

// needsProof reports whether an entry's first read has yet to show that its name has not moved.
func needsProof(entry *api.File) bool { return entry.GetPinned() && len(entry.GetHash()) == 0 }

// places are the origins that list each entry's file.
type places map[*api.File][]string

func (at places) lacking(entries []*api.File) []*api.File {
	return slices.DeleteFunc(slices.Clone(entries), func(f *api.File) bool { return len(at[f]) > 0 })
}

// listedAt returns which of some origins list each entry's file, and not with another size or as a version that was replaced.
// If one needs proof, the origin must also have the very file that was listed, or all its other names.
// If lenient is set, an origin lacks a name that it cannot serve, which is otherwise an error.
func (svc *Service) listedAt(ctx context.Context, origins []*api.Node, entries []*api.File, lenient bool) (places, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	var paths []string
	otherNames, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (map[uint64][]string, error) {
		all := map[uint64][]string{}
		for _, f := range entries {
			names, err := catalog.OtherNames(r, f.GetId())
			if err != nil {
				return nil, err
			}
			all[f.GetId()], paths = names, append(append(paths, f.GetPath()), names...)
		}
		return all, nil
	})
	if err != nil {
		return nil, err
	}
	ls := svc.newLister(false)
	ls.lenient = lenient
	defer ls.close()
	l, err := ls.askOrigins(ctx, origins, paths, nil)
	if err != nil {
		return nil, err
	}
	copies := map[string][]listedFile{}
	for _, f := range l.files {
		copies[f.GetPath()] = append(copies[f.GetPath()], f)
	}
	at := places{}
	_, err = svc.pick(ctx, entries, func(r pebble.Reader, entry *api.File) (bool, error) {
		for _, f := range copies[entry.GetPath()] {
			origin, names := f.GetOrigins()[0], otherNames[entry.GetId()]
			lacks := func(name string) bool {
				return !slices.ContainsFunc(copies[name], func(c listedFile) bool { return c.GetOrigins()[0] == origin && c.GetSize() == entry.GetSize() })
			}
			if needsProof(entry) && !catalog.PinHolds(entry, origin, f.GetStamps()) && (len(names) == 0 || slices.ContainsFunc(names, lacks)) {
				continue
			}
			if lags, err := catalog.Lags(r, entry, origin, f.GetStamps()); err != nil {
				return false, err
			} else if !lags && f.GetSize() == entry.GetSize() {
				at[entry] = append(at[entry], origin)
			}
		}
		return false, nil
	})
	return at, err
}
