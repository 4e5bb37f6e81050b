package datasets

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
)

// strandedHold is how long a check waits for a search before it says that one is under way.
const strandedHold = 2 * time.Second

// A strandedSearch looks for a file of a dataset that only origins that are down or draining have.
type strandedSearch struct {
	leaving          string // their names and states
	staying, drained []*api.Node
	anyDown          bool
	abandon          func()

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
	wanted := &strandedSearch{done: make(chan struct{})}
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
		return search.problem
	case <-ctx.Done():
	case <-time.After(strandedHold):
	}
	return "the leader is still looking for files that are only at the origins " + wanted.leaving
}

// searchFor starts a search, unless a recent one was about the same origins. It returns the one to report.
func (s *Stranded) searchFor(wanted *strandedSearch) *strandedSearch {
	s.mu.Lock()
	defer s.mu.Unlock()
	lease := s.Service.Front.Directory().Lease()
	if s.newest != nil && s.newest.leaving != wanted.leaving {
		s.newest.abandon()
		s.newest, s.last = nil, nil
	}
	if s.newest != nil && !s.newest.ended.IsZero() && time.Since(s.newest.ended) > lease/4 {
		s.newest, s.last = nil, s.newest
	}
	if s.newest == nil && wanted.leaving != "" && s.leading != nil {
		ctx, cancel := context.WithCancel(s.leading)
		s.newest, wanted.abandon = wanted, cancel
		s.running.Go(func() {
			defer cancel()
			problem, err := s.Service.findStranded(ctx, wanted)
			if err != nil {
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
	datasets, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (all []*catalog.Header, err error) {
		err = catalog.List(r, func(h *catalog.Header) { all = append(all, h) })
		return all, err
	})
	if err != nil {
		return "", err
	}
	for _, h := range datasets {
		for from := uint64(0); from < h.GetDataset().GetFiles(); from += catalog.PageSize {
			files, err := svc.notHeldBy(ctx, h, from, search.staying)
			if err == nil {
				files, err = svc.lackedBy(ctx, search.staying, files, true)
			}
			if err == nil && !search.anyDown { // what no origin has is not lost by retiring one
				var nowhere []*api.File
				nowhere, err = svc.lackedBy(ctx, search.drained, files, false)
				files = slices.DeleteFunc(files, func(f *api.File) bool { return slices.Contains(nowhere, f) })
			}
			if err != nil {
				return "", err
			} else if len(files) > 0 {
				problem = fmt.Sprintf("no origin but %s may have %q of the dataset %s", search.leaving, files[0].GetPath(), h.Ref())
				if needsProof(files[0]) {
					problem += ", with the other names that it had when it was added: copy those too, or read it once before the drain"
				}
				return problem, nil
			}
		}
	}
	return "", nil
}

// notHeldBy returns those of a page of a dataset's files in the archive whose entries name none of some origins.
func (svc *Service) notHeldBy(ctx context.Context, h *catalog.Header, from uint64, origins []*api.Node) ([]*api.File, error) {
	return frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (files []*api.File, err error) {
		left := catalog.PageSize
		err = h.Members(r, from, func(m catalog.Member) (bool, error) {
			f, err := catalog.File(r, m.File)
			if err == nil && f.GetObject() == "" && !slices.ContainsFunc(origins, func(n *api.Node) bool { return slices.Contains(f.GetOrigins(), n.GetName()) }) {
				files = append(files, f)
			}
			left--
			return left > 0, err
		})
		return files, err
	})
}

// needsProof reports whether an entry's first read has yet to show that its name has not moved.
func needsProof(entry *api.File) bool { return entry.GetPinned() && len(entry.GetHash()) == 0 }

// lackedBy returns the entries that none of some origins lists, but with another size or as a version that was replaced.
// If one needs proof, the origin must also have the very file that was listed, or all its other names.
// If lenient is set, an origin lacks a name that it cannot serve, which is otherwise an error.
func (svc *Service) lackedBy(ctx context.Context, origins []*api.Node, entries []*api.File, lenient bool) ([]*api.File, error) {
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
	return svc.pick(ctx, entries, func(r pebble.Reader, entry *api.File) (bool, error) {
		for _, f := range copies[entry.GetPath()] {
			origin, names := f.GetOrigins()[0], otherNames[entry.GetId()]
			lacks := func(name string) bool {
				return !slices.ContainsFunc(copies[name], func(c listedFile) bool { return c.GetOrigins()[0] == origin && c.GetSize() == entry.GetSize() })
			}
			if needsProof(entry) && !catalog.PinHolds(entry, origin, f.GetStamps()) && (len(names) == 0 || slices.ContainsFunc(names, lacks)) {
				continue
			}
			if lags, err := catalog.Lags(r, entry, origin, f.GetStamps()); err != nil || !lags && f.GetSize() == entry.GetSize() {
				return false, err
			}
		}
		return true, nil
	})
}
