package datasets

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/turn"
)

const (
	// MaxListed bounds the memory of one listing. A longer list comes from the user in parts.
	MaxListed = 2_000_000
	// longListing is how many entries a listing may gather without a turn.
	longListing = 10_000
	// listSilence is how long an origin may list nothing. It outlasts the origin's own waits for its archive.
	listSilence = 90 * time.Second
)

// A lister asks the origins on behalf of one request.
type lister struct {
	*Service
	silence   time.Duration
	skipEmpty bool
	lenient   bool // a path that cannot be served fails no other
	matching  *frontend.MatchBudget

	mu      turn.Lock
	entries int
	leave   func() // its turn, once it has one
}

// newLister returns one that must be closed.
func (svc *Service) newLister(skipEmpty bool) *lister {
	return &lister{Service: svc, silence: listSilence, skipEmpty: skipEmpty, matching: frontend.NewMatchBudget()}
}

func (ls *lister) close() {
	if ls.leave != nil {
		ls.leave()
	}
}

// grow waits for a turn once the listing is long. So one that only waits for an archive holds nothing that others need.
func (ls *lister) grow(ctx context.Context, entries int) (err error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.entries += entries; ls.entries > longListing && ls.leave == nil {
		ls.leave, err = ls.Front.EnterListing(ctx)
	}
	return err
}

// A listedFile is one origin's copy of a file.
type listedFile struct {
	*api.File
	inodes []uint64 // of its copies on the data servers; 0 if that is not told
	linked bool
}

// An emptyFolder may be where a disk belongs that is not mounted.
type emptyFolder struct {
	where, path string
	ordinary    bool // as a cluster leaves one wherever a data server's last file in it is deleted
}

// originListing is what some origins have of the paths asked for.
type originListing struct {
	files    []listedFile
	empty    []emptyFolder
	missing  map[string]bool   // at all of them
	unproven map[string]string // why one of them may have more than it has listed
	noFolder map[string]string // of one origin: the folder that it lacks above a missing path
	refused  map[string]string // why a path cannot be served, if the lister is lenient
}

// askOrigins returns each origin's files at or under some paths, or those of them that keep accepts.
// It fails if one does not answer.
func (ls *lister) askOrigins(ctx context.Context, origins []*api.Node, paths []string, keep func(string) bool) (originListing, error) {
	all := originListing{missing: map[string]bool{}, unproven: map[string]string{}}
	listings, err := ls.askEach(ctx, origins, paths, keep)
	if err != nil {
		return all, err
	}
	for _, path := range paths {
		if !slices.ContainsFunc(listings, func(l originListing) bool { return !l.missing[path] }) {
			all.missing[path] = true
		}
	}
	for i, l := range listings {
		all.files, all.empty = append(all.files, l.files...), append(all.empty, l.empty...)
		for path, cause := range l.unproven {
			all.unproven[path] = fmt.Sprintf("at the origin %s, %s", origins[i].GetName(), cause)
		}
	}
	return all, nil
}

// askEach is askOrigins, and keeps their answers apart.
func (ls *lister) askEach(ctx context.Context, origins []*api.Node, paths []string, keep func(string) bool) ([]originListing, error) {
	listings := make([]originListing, len(origins))
	group, ctx := errgroup.WithContext(ctx)
	for i, origin := range origins {
		group.Go(func() (err error) {
			listings[i], err = ls.listOrigin(ctx, origin, paths, keep, ls.grow)
			return originError(origin, err)
		})
	}
	return listings, group.Wait()
}

func tooManyListed() error {
	return invalid("those paths hold more than %d files: add them from a list, with --from", MaxListed)
}

func originError(origin *api.Node, err error) error {
	if errors.Is(err, liveness.ErrSilent) {
		return fmt.Errorf("the origin %s has listed nothing for %v: its archive may hang", origin.GetName(), listSilence)
	}
	refusal, fromOrigin := errors.AsType[*connect.Error](err)
	if !fromOrigin {
		return err
	}
	switch refusal.Code() {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeFailedPrecondition, connect.CodeUnimplemented:
		return invalid("%s", refusal.Message())
	default:
		return fmt.Errorf("the origin %s cannot list the archive: %s", origin.GetName(), refusal.Message())
	}
}

// answeredBy takes no answer from another server that has come to have the address. Each has its name in its certificate.
type answeredBy struct {
	connect.HTTPClient
	name string
}

func (a answeredBy) Do(req *http.Request) (*http.Response, error) {
	resp, err := a.HTTPClient.Do(req)
	if err != nil {
		return nil, err
	} else if err := liveness.CheckName(resp, a.name); err != nil && resp.TLS.PeerCertificates[0].Subject.CommonName != "" {
		return nil, errors.Join(err, resp.Body.Close())
	}
	return resp, nil
}

func (svc *Service) archiveAt(origin *api.Node) api.ArchiveClient {
	return api.NewArchiveClient(answeredBy{svc.origins, origin.GetName()}, "https://"+origin.GetAddress(), connect.WithAcceptCompression("gzip", nil, nil)) // which would take a quarter of a listing's time
}

// listOrigin goes on for as long as the origin makes progress, and tells grow of what it gathers. It also returns what came before an error.
func (ls *lister) listOrigin(ctx context.Context, origin *api.Node, paths []string, keep func(string) bool, grow func(context.Context, int) error) (l originListing, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := liveness.Watch(cancel, liveness.Limit{After: ls.silence, Err: liveness.ErrSilent})
	defer func() {
		watchdog.Stop()
		if err != nil && errors.Is(context.Cause(ctx), liveness.ErrSilent) {
			err = liveness.ErrSilent
		}
	}()
	l = originListing{missing: map[string]bool{}, unproven: map[string]string{}, noFolder: map[string]string{}, refused: map[string]string{}}
	stream, err := ls.archiveAt(origin).List(ctx, &api.ListRequest{Paths: paths, AllowMissing: true, AllowRefused: ls.lenient})
	if err != nil {
		return l, err
	}
	defer stream.Close()
	at := []string{origin.GetName()}
	for stream.Receive() {
		watchdog.Heard()
		page, before := stream.Msg(), len(l.files)+len(l.empty)
		for _, path := range page.GetMissing() {
			l.missing[path] = true
		}
		for _, u := range page.GetUnproven() {
			l.unproven[u.GetPath()] = u.GetCause()
		}
		for _, path := range page.GetEmptyFolders() {
			l.empty = append(l.empty, emptyFolder{where: "the origin " + origin.GetName(), path: path})
		}
		for _, part := range page.GetEmptyParts() {
			where := fmt.Sprintf("the data server %s of the origin %s", part.GetServer(), origin.GetName())
			l.empty = append(l.empty, emptyFolder{where, part.GetPath(), part.GetOrdinary()})
		}
		maps.Copy(l.noFolder, page.GetNoFolder())
		maps.Copy(l.refused, page.GetRefused())
		others := map[int][]uint64{}
		for _, c := range page.GetOtherCopies() {
			others[int(c.GetFile())] = append(others[int(c.GetFile())], c.GetInode())
		}
		for i, f := range page.GetFiles() {
			if keep != nil && !keep(f.GetPath()) {
				continue
			}
			listed := listedFile{File: &api.File{Path: f.GetPath(), Size: f.GetSize(), Adler32: f.Adler32, Origins: at, Stamps: f.GetStamps()}, inodes: append(others[i], 0)}
			if i < min(len(page.GetInodes()), len(page.GetLinked())) {
				listed.inodes[len(others[i])], listed.linked = page.GetInodes()[i], page.GetLinked()[i]
			}
			l.files = append(l.files, listed)
		}
		if len(l.files)+len(l.empty) > MaxListed {
			return l, tooManyListed()
		}
		if err := grow(ctx, len(l.files)+len(l.empty)-before); err != nil {
			return l, err
		}
	}
	return l, stream.Err()
}
