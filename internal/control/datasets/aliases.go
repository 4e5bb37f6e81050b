package datasets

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
	resp := &api.FindAliasesResponse{Unanswered: true}
	var listed []listedFile
	origins := svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "")
	svc.lookUp(ctx, origins, slices.Sorted(maps.Keys(spellings)), func(_ string, l originListing) {
		count := len(l.files) + len(l.missing) + len(l.refused)
		listed, resp.Unanswered = append(listed, l.files...), resp.GetUnanswered() && count == 0
	})
	files, aliases, err := splitAliases(ctx, listed, svc.fetchHashes)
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
				svc.Front.Node.Log.Warn("an origin did not say what it has of a list's files", "origin", origin.GetName(), "error", err)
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

	compared *api.File // with the hash of its copies, once they have been compared
	ties
}

// ties are what join makes of a name.
type ties struct {
	rank    int
	first   *listedName // an earlier name of the same file, if there is one
	follows bool        // it only leads to other names' files, which need not be the same
	equals  int         // later names that are as likely to be the file's own
	doubted bool        // names are one file only if its copies are equal
}

// torn is 1 if its copies were seen to differ.
func (n *listedName) torn() int {
	if string(n.compared.GetHash()) == api.CopiesDiffer {
		return 1
	}
	return 0
}

// pins reports whether it is left out for a name that is no likelier to be the file's own.
func (n *listedName) pins() bool {
	return n.first != nil && !n.follows && n.linked == n.kept().linked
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

// join ties together the names that lead to one inode on any server, and marks those on whose copies that rests.
func join(names []*listedName) {
	earliest := make(map[inode]*listedName, len(names))
	for rank, n := range names {
		inodes := n.inodes()
		if n.ties = (ties{rank: rank, follows: n.onlyFollows(earliest)}); n.follows {
			n.first = earliest[inodes[0]]
			continue
		}
		for _, i := range inodes {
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
	doubt(names, earliest)
}

// onlyFollows reports whether a name is known to be a link, and each file that it leads to has a better name already.
// Unless its copies differ, one origin must have all those names: or else they may be one file before and after a rename.
func (n *listedName) onlyFollows(earliest map[inode]*listedName) bool {
	symlink := !slices.ContainsFunc(n.copies, func(f listedFile) bool { return !f.linked })
	var targets []*listedName
	for _, i := range n.inodes() {
		other := earliest[i]
		if other == nil || n.torn() == 0 && (!symlink || other.linked == 1) {
			return false
		}
		targets = append(targets, other)
	}
	return n.torn() == 1 || atOneOrigin(targets)
}

// atOneOrigin reports whether some origin has all of some names, of which there is at least one.
func atOneOrigin(names []*listedName) bool {
	return slices.ContainsFunc(names[0].copies, func(at listedFile) bool {
		return !slices.ContainsFunc(names, func(n *listedName) bool {
			return !slices.ContainsFunc(n.copies, func(f listedFile) bool { return f.GetOrigins()[0] == at.GetOrigins()[0] })
		})
	})
}

// doubt marks a name that is left out although one of its copies is not the kept name's.
// It marks a kept name if no one copy has all its equals' names: it may be a link to one file here, and to another there.
func doubt(names []*listedName, earliest map[inode]*listedName) {
	equalsAt := map[inode]int{}
	for _, n := range names {
		if n.pins() {
			n.kept().equals++
			for _, i := range n.inodes() {
				equalsAt[i]++
			}
		}
	}
	for _, n := range names {
		switch inodes := n.inodes(); {
		case n.follows || len(inodes) == 1:
		case n.first != nil:
			n.doubted = slices.ContainsFunc(inodes, func(i inode) bool { return earliest[i] != n.kept() })
		case n.equals > 0:
			n.doubted = !slices.ContainsFunc(inodes, func(i inode) bool { return i.number != 0 && equalsAt[i] == n.equals })
		}
	}
}

// splitAliases returns one path of each file, and the others. A path that is an alias on one server is one on all
// that have the same bytes there, since a mirror may have copied what a link leads to.
//
// It keeps a path that passes no symlink. If that does not settle it, as on XRootD, which does not tell, the path is pinned:
// should it be a link that moves, its jobs fail.
func splitAliases(ctx context.Context, listed []listedFile, fetchHashes hashFetcher) (files, others []*api.File, _ error) {
	names := namesOf(listed)
	for again := true; again; {
		join(names)
		var err error
		if again, err = compareDoubted(ctx, names, fetchHashes); err != nil {
			return nil, nil, err
		}
		slices.SortStableFunc(names, func(a, b *listedName) int { return cmp.Compare(a.torn(), b.torn()) })
	}
	for _, n := range names {
		if err := n.checkCopies(); err != nil {
			return nil, nil, err
		}
		for _, f := range n.copies {
			if n.first == nil {
				files = append(files, f.File)
			} else {
				others = append(others, f.File)
			}
		}
		if f := n.kept().copies[0]; n.pins() {
			f.Pinned, f.OtherNames = true, api.AddOtherNames(f.GetOtherNames(), n.path())
		}
	}
	return files, others, nil
}

// A hashFetcher gives each file the hash of its copies, api.CopiesDiffer, or none.
type hashFetcher func(context.Context, []*api.File)

// compareDoubted compares the copies of the doubted names for which that has not been done, and reports whether any differ.
func compareDoubted(ctx context.Context, names []*listedName, fetchHashes hashFetcher) (torn bool, _ error) {
	var files []*api.File
	for _, n := range names {
		if !n.doubted || n.compared != nil {
			continue
		}
		var copies []*api.File
		for _, f := range n.copies {
			copies = append(copies, proto.CloneOf(f.File))
		}
		one, err := distinct(copies)
		if err != nil {
			return false, err
		}
		n.compared, files = one[0], append(files, one[0])
	}
	fetchHashes(ctx, files)
	return slices.ContainsFunc(files, func(f *api.File) bool { return string(f.GetHash()) == api.CopiesDiffer }), nil
}

// checkCopies refuses to take names for one file on the word of copies that were not seen to be equal.
func (n *listedName) checkCopies() error {
	const disputed = "%q is the same file as another of these at only some of %v, or on only some data servers, and its copies %s"
	f := n.compared
	if n.torn() == 1 && !n.follows {
		return invalid(disputed, f.GetPath(), f.GetOrigins(), "differ: wait for the mirror to catch up")
	} else if n.doubted && (len(f.GetHash()) == 0 || slices.ContainsFunc(f.GetOrigins(), func(o string) bool { return f.GetStamps()[o] == 0 })) {
		return invalid(disputed, f.GetPath(), f.GetOrigins(), "could not be compared in time: name only one path to each file")
	}
	return nil
}
