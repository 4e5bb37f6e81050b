package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

// A server lets go of a job's last save, or of a part, only once the stores have it. It hands over all that it has when it drains,
// and a cache hands over those that have lain longest when it needs their room. What no store takes from a draining cache goes to its peers.

const (
	handedPrefix = "/v2/handed-over/"
	handedAtOnce = 16
)

// shelf is a saveDir as the server's routes know it.
type shelf struct {
	filedUnder func(*api.AttemptID) string
	*saveDir
	name       string
	keptLeases time.Duration // for so many, what is on it does not give way
}

func (s *service) partShelf() shelf { return shelf{partsPath, s.parts, "parts", partKeptLeases} }

func (s *service) shelves() []shelf {
	return []shelf{{jobPath, s.saveDir, "saves", keptLeases}, s.partShelf()}
}

func (sh shelf) handedPath(v saved) string {
	return fmt.Sprintf("%s%s/%d/%s/%d/%d/%d/%s", handedPrefix, sh.name, v.task, v.number(), v.piece, v.Attempt, v.Serial, v.Hash)
}

// report lets the leader hold up the retirement or replacement of a server while progress could be lost with it.
func (s *service) report(status *api.NodeStatus) {
	status.SavesIncarnation, status.Problems = *s.incarnation.Load(), append(status.Problems, s.diskProblems()...)
	select {
	case <-s.opened:
		status.UnhandedSaves = uint64(s.saveDir.unhanded() + s.parts.unhanded())
		s.reportDoubts(status)
	default:
		status.UnhandedSaves = 1 // it has yet to look
	}
	if err := s.refusal.Load(); err != nil && s.draining() {
		status.Problems = append(status.Problems, "it cannot hand over the progress of "+oneLine(*err))
	}
}

// handOver runs until ctx ends.
func (s *service) handOver(ctx context.Context, toPeers, toStores *liveness.Client) {
	var asked time.Time // which jobs have ended
	drained := false
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.node.Directory().Lease() / turnsPerLease):
		}
		draining := s.draining()
		if drained && !draining { // those that took its saves may now leave in their turn
			s.saveDir.takeBack()
			s.parts.takeBack()
		}
		if draining && !drained || time.Since(asked) >= s.node.Directory().Lease() && s.burdened() {
			if err := s.dropEnded(ctx); err != nil && ctx.Err() == nil {
				s.node.Log.Warn("cannot learn which jobs have ended", "error", err)
			}
			asked = time.Now()
		}
		drained = draining
		s.passOn(ctx)
		var refusal *error
		for _, sh := range s.shelves() {
			err := forEach(s.due(sh), func(v saved) error { return s.hand(ctx, toPeers, toStores, sh, v) })
			if err != nil && ctx.Err() == nil {
				s.node.Log.Warn("the stores did not take a job's progress", "error", err)
				refusal = &err
			}
		}
		s.refusal.Store(refusal)
	}
}

// burdened reports whether the progress of jobs that have ended may be in the way. On a store it always may, of an output.
func (s *service) burdened() bool {
	saves, parts := s.saveDir.crowded.Swap(false), s.parts.crowded.Swap(false)
	return s.role == api.Role_ROLE_STORE || saves || parts || s.refusal.Load() != nil || s.doubts.Load().unmended
}

func (s *service) draining() bool { return s.node.Directory().Node(s.node.Name).GetDraining() }

// hand gives v to the stores. A draining cache falls back on those that stay, since no store may ever have room for it.
func (s *service) hand(ctx context.Context, toPeers, toStores *liveness.Client, sh shelf, v saved) error {
	err := s.handToStores(ctx, toStores, sh, v)
	if err == nil {
		return nil
	}
	if s.role == api.Role_ROLE_CACHE && s.draining() && s.copyTo(ctx, toPeers, s.peers(), 1, copies, sh, v) == nil {
		sh.markHanded(v)
		return nil
	}
	return v.blame(err)
}

// blame adds the job's name to an error, if there is one.
func (j job) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("job %d.%d: %w", j.task, j.job, err)
}

func (s *service) due(sh shelf) []saved {
	if s.draining() {
		return sh.unhandedSaves()
	}
	if s.role == api.Role_ROLE_STORE { // two that were full would each count on the other
		return nil
	}
	return sh.inTheWay(time.Now().Add(-sh.keptLeases * s.node.Directory().Lease()))
}

// forEach tries all, and returns the first error.
func forEach(all []saved, send func(saved) error) error {
	var sending errgroup.Group
	sending.SetLimit(handedAtOnce)
	for _, v := range all {
		sending.Go(func() error { return send(v) })
	}
	return sending.Wait()
}

// handToStores has two stores hold v. One is enough while a peer answers for another copy, which a draining server cannot count on.
func (s *service) handToStores(ctx context.Context, client *liveness.Client, sh shelf, v saved) error {
	stores := slices.DeleteFunc(placement.AtCentre(s.node.Directory()), func(n *api.Node) bool { return n.GetDraining() || n.GetName() == s.node.Name })
	least := 1
	if s.draining() {
		least = copies
	}
	err := s.copyTo(ctx, client, stores, least, copies, sh, v)
	if err == nil {
		sh.markHanded(v)
	}
	return err
}

// copyTo gives v to the servers until enough of them have it. It fails if none then has it, or fewer than least while there is another.
// A save that is damaged or gone has nothing left to lose.
func (s *service) copyTo(ctx context.Context, client *liveness.Client, servers []*api.Node, least, enough int, sh shelf, v saved) error {
	patience, holders, failures := liveness.Patience(s.node.Directory().Lease()), 0, []error(nil)
	var lacking []liveness.Request
	for _, n := range client.Prefer(rank(sh.filedUnder(v.id()), servers), patience) {
		req := liveness.Request{Method: http.MethodGet, Address: n.GetAddress(), Name: n.GetName(), Path: sh.handedPath(v), Token: s.node.Token(auth.Data)}
		switch _, err := client.Fetch(ctx, req, patience); {
		case err == nil:
			holders++
		case liveness.Status(err) == http.StatusNotFound:
			lacking = append(lacking, req)
		default:
			failures = append(failures, fmt.Errorf("%s: %w", req.Name, err))
		}
		if holders == enough {
			return nil
		}
	}
	for _, req := range lacking {
		switch err := sh.upload(ctx, client, req, v, patience); {
		case err == nil:
			holders++
		case errors.Is(err, fs.ErrNotExist) || liveness.Status(err) == http.StatusUnprocessableEntity:
			return nil
		default:
			failures = append(failures, fmt.Errorf("%s: %w", req.Name, err))
		}
		if holders == enough {
			return nil
		}
	}
	switch {
	case holders == 0:
		return errors.Join(errors.New("no server took it"), errors.Join(failures...))
	case holders < min(least, len(servers)):
		return errors.Join(errors.New("no second server took it"), errors.Join(failures...))
	}
	return nil
}

func (sh shelf) upload(ctx context.Context, client *liveness.Client, req liveness.Request, v saved, patience time.Duration) error {
	if err := sh.prove(v.job, v.Version, func(r io.Reader) io.Reader { return r }); err != nil {
		return err
	}
	f, err := sh.open(v.job, v.Version)
	if err != nil {
		return err
	}
	defer f.Close()
	req.Method, req.Body, req.Size = http.MethodPut, io.NopCloser(f), f.Size()
	_, err = client.Fetch(ctx, req, patience)
	return err
}

// takeHandovers mounts the receiving side. A GET asks whether it has the save, or a later one of the same attempt.
func (s *service) takeHandovers() {
	for _, sh := range s.shelves() {
		route := handedPrefix + sh.name + "/{task}/{job}/{piece}/{attempt}/{serial}/{hash}"
		s.node.Handle(route, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			<-s.opened
			s.takeHandover(w, r, sh)
		}), auth.Data, api.Role_ROLE_CACHE, s.role)
	}
}

func (s *service) takeHandover(w http.ResponseWriter, r *http.Request, sh shelf) {
	j := job{handout: handoutIn(r)}
	number, _, _ := strings.Cut(r.PathValue("job"), "~")
	if _, err := fmt.Sscan(r.PathValue("task")+" "+number+" "+r.PathValue("piece"), &j.task, &j.job, &j.piece); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	v, ok := parseVersion(w, r)
	if !ok {
		return
	}
	if r.Method != http.MethodPut {
		heart := liveness.Beat(w, liveness.Patience(s.node.Directory().Lease()))
		has := slices.ContainsFunc(sh.versions(j), func(o Version) bool {
			return (o == v || o.Attempt == v.Attempt && o.Serial > v.Serial) && sh.vouchesFor(j, o, heart.Watch)
		})
		heart.Stop()
		if !has {
			http.NotFound(w, r)
		}
		return
	}
	s.putWhole(w, r, sh, j, v)
}

// putWhole keeps the parcel that is a request's body.
func (s *service) putWhole(w http.ResponseWriter, r *http.Request, sh shelf, j job, v Version) {
	lease := s.node.Directory().Lease()
	heart := liveness.Beat(w, liveness.Patience(lease))
	m, err := parcel.ReadManifest(r.Body, v.Hash)
	if err == nil && r.ContentLength >= 0 && r.ContentLength != m.Size {
		err = fmt.Errorf("%w: it has %d bytes of %d", parcel.ErrCorrupt, r.ContentLength, m.Size)
	}
	if err == nil {
		err = sh.put(j, v, m, heart.Watch(r.Body), time.Now().Add(-sh.keptLeases*lease))
	}
	heart.Stop()
	if err != nil {
		refuse(w, err)
	}
}

// inTheWay returns the oldest saves from before stale whose room has been wanted since the last call.
func (v *saveDir) inTheWay(stale time.Time) (due []saved) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for e := v.last.Front(); e != nil && v.wanted > 0 && !e.Value.(*saved).at.After(stale); e = e.Next() {
		s := e.Value.(*saved)
		due, v.wanted = append(due, *s), v.wanted-s.size
	}
	v.wanted = 0
	return due
}

func (v *saveDir) unhandedSaves() (all []saved) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for e := v.last.Front(); e != nil; e = e.Next() {
		all = append(all, *e.Value.(*saved))
	}
	return all
}

func (v *saveDir) unhanded() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.last.Len()
}

func (v *saveDir) markHanded(handed saved) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, s := range v.jobs[handed.job] {
		if s.Version == handed.Version && s.in == &v.last {
			s.moveTo(&v.handed)
		}
	}
}

// takeBack counts no save as handed over any more.
func (v *saveDir) takeBack() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for v.last.Len() > 0 {
		v.last.Front().Value.(*saved).moveTo(&v.handed)
	}
	var all []*saved
	for e := v.handed.Front(); e != nil; e = e.Next() {
		all = append(all, e.Value.(*saved))
	}
	slices.SortFunc(all, func(a, b *saved) int { return a.at.Compare(b.at) })
	for _, s := range all {
		s.moveTo(&v.last)
	}
}
