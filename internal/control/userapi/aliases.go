package userapi

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"unicode"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/platform/liveness"
)

// mostAliasPaths bounds the memory of one request.
const mostAliasPaths = 100_000

// FindAliases implements api.DatasetsHandler.
func (svc *Service) FindAliases(ctx context.Context, req *api.FindAliasesRequest) (*api.FindAliasesResponse, error) {
	if len(req.GetPaths()) > mostAliasPaths {
		return nil, invalid("at most %d paths can be compared at once", mostAliasPaths)
	}
	spellings := map[string][]string{}
	for _, typed := range req.GetPaths() {
		path, err := split.CleanPath(typed)
		if err != nil {
			return nil, err
		}
		spellings[path] = append(spellings[path], typed)
	}
	resp := &api.FindAliasesResponse{Unanswered: true, Refused: map[string]string{}}
	var listed []listedFile
	told := map[string]int{} // of how many paths, by origin
	origins, refused := svc.Directory().Servers(api.Role_ROLE_ORIGIN, ""), map[string]string{}
	svc.lookUp(ctx, origins, slices.Sorted(maps.Keys(spellings)), func(origin string, l originListing) {
		count := len(l.files) + len(l.missing) + len(l.refused)
		listed, resp.Unanswered = append(listed, l.files...), resp.GetUnanswered() && count == 0
		told[origin] += count
		maps.Copy(refused, l.refused)
	})
	for _, origin := range origins {
		if told[origin.GetName()] < len(spellings) && !origin.GetDraining() {
			resp.Silent = append(resp.Silent, origin.GetName())
		}
	}
	seen := pathsOf(listed)
	for path, typed := range spellings {
		if len(resp.GetSilent()) > 0 && !seen[path] {
			resp.Unseen = append(resp.Unseen, typed...)
		}
		for _, spelling := range typed {
			if refused[path] != "" && !seen[path] {
				resp.Refused[spelling] = refused[path]
			}
		}
	}
	files, aliases, err := svc.splitAliases(ctx, listed)
	for _, f := range aliases {
		resp.Aliases = append(resp.Aliases, spellings[f.GetPath()]...)
	}
	slices.Sort(resp.Aliases)
	resp.Aliases = slices.Compact(resp.Aliases)
	for _, f := range slices.DeleteFunc(files, func(f *api.File) bool { return !f.GetPinned() }) {
		for _, typed := range spellings[f.GetPath()] {
			resp.Pinned = append(resp.Pinned, &api.File{Path: typed, OtherNames: f.GetOtherNames()})
		}
	}
	return resp, errors.Join(err, ctx.Err())
}

// lookUp asks some origins for the files of some names, and calls told with each part of an answer, one at a time.
// It does without an origin that fails, or that makes no progress for proofPatience. It holds no more than the names do, so it needs no turn.
func (svc *Service) lookUp(ctx context.Context, origins []*api.Node, paths []string, told func(origin string, l originListing)) {
	const partsAtOnce = 4 // an origin looks for several names of each at a time
	ls := &lister{Service: svc, silence: proofPatience, lenient: true}
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, origin := range origins {
		all.Go(func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			var turns errgroup.Group
			turns.SetLimit(partsAtOnce)
			for run := range slices.Chunk(paths, proofRun) {
				turns.Go(func() error {
					asked := func(path string) bool { return slices.Contains(run, path) }
					l, err := ls.listOrigin(ctx, origin, run, asked, func(context.Context, int) error { return nil })
					if errors.Is(err, liveness.ErrSilent) {
						cancel()
					}
					mu.Lock()
					defer mu.Unlock()
					told(origin.GetName(), l)
					return err
				})
			}
			if err := turns.Wait(); err != nil {
				svc.Node.Log.Warn("an origin did not say what it has of a list's files", "origin", origin.GetName(), "error", err)
			}
		})
	}
	all.Wait()
}

// A listedName is a path, with what all the origins have there.
type listedName struct {
	copies []listedFile
	// These say how likely it is to be the file's own name.
	linked  int // 1 if it passes a symlink somewhere
	servers int // of one origin that have it: a link is only where its file is
	digits  int // `run2` has more than `latest`

	first *listedName // an earlier name of the same file, if there is one
	rank  int
}

func (n *listedName) path() string { return n.copies[0].GetPath() }

// kept returns the earliest name of the same file.
func (n *listedName) kept() *listedName {
	for n.first != nil {
		n = n.first
	}
	return n
}

// namesOf returns the listed paths, the likeliest to be a file's own name first.
func namesOf(listed []listedFile) (names []*listedName) {
	slices.SortStableFunc(listed, func(a, b listedFile) int { return cmp.Compare(a.GetPath(), b.GetPath()) })
	for len(listed) > 0 {
		n, count := &listedName{}, 0
		for ; count < len(listed) && listed[count].GetPath() == listed[0].GetPath(); count++ {
			if n.servers = max(n.servers, len(listed[count].inodes)); listed[count].linked {
				n.linked = 1
			}
		}
		n.copies, listed = listed[:count], listed[count:]
		for _, c := range n.path() {
			if unicode.IsDigit(c) {
				n.digits++
			}
		}
		names = append(names, n)
	}
	slices.SortStableFunc(names, func(a, b *listedName) int {
		return cmp.Or(cmp.Compare(a.linked, b.linked), cmp.Compare(b.servers, a.servers), cmp.Compare(b.digits, a.digits))
	})
	return names
}

type inode struct {
	origin string
	number uint64
}

// inodes returns those of a name's copies, once each. Those that are not told have the number 0.
func (n *listedName) inodes() (all []inode) {
	for _, f := range n.copies {
		for _, number := range f.inodes {
			if i := (inode{f.GetOrigins()[0], number}); !slices.Contains(all, i) {
				all = append(all, i)
			}
		}
	}
	return all
}

// join ties together the names that lead to one inode on any server. It returns the earliest name of each inode.
func join(names []*listedName) map[inode]*listedName {
	earliest := map[inode]*listedName{}
	for rank, n := range names {
		n.rank = rank
		for _, i := range n.inodes() {
			if other := earliest[i]; other == nil && i.number != 0 {
				earliest[i] = n
			} else if other == nil {
				continue
			} else if a, b := other.kept(), n.kept(); a.rank < b.rank {
				b.first = a
			} else if a != b {
				a.first = b
			}
		}
	}
	return earliest
}

// splitAliases returns one path of each file, and the others. A path that is an alias on one server is one on all
// that have the same bytes there, since a mirror may have copied what a link leads to.
//
// It keeps a path that passes no symlink. If that does not settle it, as on XRootD, which does not tell, the path is pinned:
// should it be a link that moves, its jobs fail.
func (svc *Service) splitAliases(ctx context.Context, listed []listedFile) (files, others []*api.File, _ error) {
	names := namesOf(listed)
	earliest := join(names)
	var disputed []*api.File
	for _, n := range names {
		kept, inodes := n.kept(), n.inodes()
		inDispute := len(inodes) > 1 && slices.ContainsFunc(inodes, func(i inode) bool { return earliest[i] != kept })
		for _, f := range n.copies {
			if kept == n {
				files = append(files, f.File)
			} else if others = append(others, f.File); inDispute {
				disputed = append(disputed, proto.CloneOf(f.File))
			}
		}
		if f := kept.copies[0]; kept != n && kept.linked == n.linked {
			f.Pinned, f.OtherNames = true, api.AddOtherNames(f.GetOtherNames(), n.path())
		}
	}
	return files, others, svc.checkAliases(ctx, disputed)
}

// checkAliases refuses to leave out paths that are links at only some origins, unless all their copies are seen to be equal.
func (svc *Service) checkAliases(ctx context.Context, copies []*api.File) error {
	files, err := distinct(copies)
	if err != nil {
		return err
	}
	svc.fetchHashes(ctx, files)
	for _, f := range files {
		const disputed = "%q is a link to another of these files at only some of %v, and its copies %s"
		if string(f.GetHash()) == api.CopiesDiffer {
			return invalid(disputed, f.GetPath(), f.GetOrigins(), "differ: wait for the mirror to catch up")
		} else if len(f.GetHash()) == 0 || slices.ContainsFunc(f.GetOrigins(), func(o string) bool { return f.GetStamps()[o] == 0 }) {
			return invalid(disputed, f.GetPath(), f.GetOrigins(), "could not be compared in time: name only one path to each file")
		}
	}
	return nil
}
