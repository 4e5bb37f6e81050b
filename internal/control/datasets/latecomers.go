package datasets

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/data/content"
)

// An origin that was down when a file with no checksum was added, or that joined later, had no say in its hash. This file compares its copy after all.

// finalHashes is askHashes, once all the readings have ended. A copy that has the checksum, if there is one, need show no more.
func (svc *Service) finalHashes(ctx context.Context, origins []*api.Node, f *api.File, adler32 *uint32) answers {
	for round := rand.Text(); ; {
		if all := answers(svc.askEach(ctx, origins, f, adler32, round)); !all.any((*api.HashResponse).GetPending) {
			return all
		}
	}
}

// A handover is a file that draining origins are to be retired from.
type handover struct {
	*api.File
	entry      *api.File // as it is in the catalogue, while File has the origins that may have it now
	of         string    // its dataset or task
	past       catalog.Past
	unheard    []*api.Node // those of them that had no say in its hash, or are known to differ
	leavers    []*api.Node // those that may have it
	logsTakers bool        // the log can take them
}

// grounds is all that the catalogue adds to a handover's verdict. If any of it changes, the copies are compared again.
type grounds struct {
	file          uint64
	hash, unheard string
	leavers       string
	logsTakers    bool
}

func (f handover) grounds() grounds {
	return grounds{f.GetId(), string(f.GetHash()), fmt.Sprint(api.Addresses(f.unheard)), fmt.Sprint(api.Addresses(f.leavers)), f.logsTakers}
}

// unlikeCopy describes a file whose bytes a drain would lose, though an origin that stays lists one of its size.
func (svc *Service) unlikeCopy(ctx context.Context, search *strandedSearch, of string, files []*api.File) (problem string, _ error) {
	handovers, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) ([]handover, error) { return svc.handovers(r, search, of, files) })
	if err != nil {
		return "", err
	}
	var mu sync.Mutex
	var passed []handover
	taken := map[string][]uint64{}
	comparing, compared := errgroup.WithContext(ctx)
	comparing.SetLimit(aheadTurns)
	for _, f := range handovers {
		if _, done := search.alike.Load(f.grounds()); done || len(f.leavers) == 0 {
			continue
		}
		comparing.Go(func() error {
			if err := svc.agreeWithHash(compared, search, f); err != nil {
				return err
			}
			takers, err := svc.outlastsDrain(compared, search, f)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			passed = append(passed, f)
			for _, origin := range takers {
				if f.isNewTaker(origin) {
					taken[origin] = append(taken[origin], f.GetId())
				}
			}
			return nil
		})
	}
	if objection := comparing.Wait(); objection != nil {
		problem = objection.Error()
	}
	if err := svc.logTakers(ctx, taken, false); err != nil {
		return "", err
	}
	for _, f := range passed {
		search.alike.Store(f.grounds(), true)
	}
	return problem, nil
}

func (svc *Service) handovers(r pebble.Reader, search *strandedSearch, of string, files []*api.File) (all []handover, _ error) {
	disputed := map[auditedCopy]bool{}
	if err := svc.eachDispute(r, func(d *catalog.Dispute) bool { disputed[auditedCopy{d.GetFile(), d.GetOrigin()}] = true; return true }); err != nil {
		return nil, err
	}
	for _, f := range files {
		past, err := catalog.PastOf(r, f)
		if err != nil {
			return nil, err
		}
		entry, err := catalog.File(r, f.GetId())
		if err != nil {
			return nil, err
		}
		unheard := slices.DeleteFunc(slices.Clone(search.drained), func(n *api.Node) bool {
			return len(f.GetHash()) == 0 || !slices.Contains(past.LeftOut, n.GetName()) && !disputed[auditedCopy{f.GetId(), n.GetName()}]
		})
		all = append(all, handover{f, entry, of, past, unheard, search.leavers(f), svc.Front.Known(queue.Mended)})
	}
	return all, nil
}

// awayAt describes the trouble of an origin that may have a file on a disk that is not mounted.
func (f handover) awayAt(origin string) error {
	return fmt.Errorf("%s does not show %q of %s, which it is to hand over. %s", origin, f.GetPath(), f.of, content.ForgetAdvice(origin, path.Dir(f.GetPath())))
}

// agreeWithHash objects unless each unheard origin shows that it has a file's bytes, or no good copy.
// That another has the same bytes by now is no excuse: it may have been mended since its wrong ones were read.
func (svc *Service) agreeWithHash(ctx context.Context, search *strandedSearch, f handover) error {
	shown := svc.finalHashes(ctx, f.unheard, f.File, nil)
	if unsure := shown.unsure(f.unheard, f.past.Expects); outOfSight(shown[unsure]) {
		return f.awayAt(unsure)
	} else if unsure == "" && !shown.any(func(a *api.HashResponse) bool { return differs(a, f.GetHash()) }) {
		return nil
	}
	return fmt.Errorf("%q of %s was first read without %s, which has not shown the same bytes for it: "+
		"mend or remove that copy. Or if it is right or newer, copy it again, add the file again, rerun what has read wrong bytes, "+
		"and remove the old version of the dataset with `tess dataset rm`", f.GetPath(), f.of, search.leaving)
}

// leavers returns the draining origins that are expected to have a file, under any path.
func (search *strandedSearch) leavers(f *api.File) []*api.Node {
	return append(holders(search.drained, f), slices.DeleteFunc(slices.Clone(search.drained), func(n *api.Node) bool { return f.GetPathsAt()[n.GetName()] == "" })...)
}

// outlastsDrain objects unless the staying origins have what the draining ones can still give of a file. It returns those that have.
func (svc *Service) outlastsDrain(ctx context.Context, search *strandedSearch, f handover) (takers []string, _ error) {
	staying := svc.finalHashes(ctx, search.staying, f.File, f.Adler32)
	stays := func(hash []byte) bool {
		return staying.any(func(a *api.HashResponse) bool { return agrees(a, hash) })
	}
	if takers = staying.who(func(a *api.HashResponse) bool { return a.GetFits() || agrees(a, f.GetHash()) }); len(takers) > 0 {
		return takers, nil
	}
	leaving := svc.finalHashes(ctx, f.leavers, f.File, f.Adler32)
	if f.Adler32 != nil && leaving.any(func(a *api.HashResponse) bool { return len(a.GetHash()) > 0 && !a.GetFits() }) {
		staying = svc.finalHashes(ctx, search.staying, f.File, nil) // an origin of release 0.7 gives its hash whatever its checksum
	}
	isTheFile := func(a *api.HashResponse) bool {
		return a.GetFits() || len(a.GetHash()) > 0 && (len(f.GetHash()) == 0 || bytes.Equal(a.GetHash(), f.GetHash()))
	}
	wouldBeLost := func(a *api.HashResponse) bool { return isTheFile(a) && !stays(a.GetHash()) }
	// A leaver's missing folder says nothing while it may hide the last good copy.
	unchecked := len(f.GetHash()) == 0 && f.Adler32 == nil
	firstCopyStays := unchecked && slices.ContainsFunc(slices.Concat(f.past.Stamped, f.past.Compared), func(origin string) bool {
		return len(staying[origin].GetHash()) > 0
	})
	expected := func(origin string) bool {
		return f.past.Expects(origin) || !firstCopyStays && !f.past.IsGoneFrom(origin)
	}
	if unsure := leaving.unsure(f.leavers, expected); outOfSight(leaving[unsure]) {
		return nil, f.awayAt(unsure)
	} else if unsure == "" && !leaving.any(wouldBeLost) {
		given := leaving.who(isTheFile)
		if unchecked && !firstCopyStays && len(given) == 0 { // it has moved already, and any copy may be the file
			return staying.who(isTheFile), nil
		}
		return staying.who(func(a *api.HashResponse) bool {
			return slices.ContainsFunc(given, func(leaver string) bool { return agrees(a, leaving[leaver].GetHash()) })
		}), nil
	}
	return nil, fmt.Errorf("no origin but %s has shown the same bytes for %q of %s: copy it again", search.leaving, f.GetPath(), f.of)
}

// unasked returns the origins that may have a copy of a file, for all that its list could tell, and those that were left out of its first read.
func (h *hasher) unasked(origins []*api.Node, f *api.File, past catalog.Past) []*api.Node {
	return slices.DeleteFunc(slices.Clone(origins), func(n *api.Node) bool {
		alike, _ := h.audited.Load(auditedCopy{f.GetId(), n.GetName()})
		heard := len(f.GetOrigins()) > 0 || alike == nil && slices.Contains(past.Stamped, n.GetName())
		return alike == true || n.GetDraining() && alike == nil || heard && !slices.Contains(past.LeftOut, n.GetName()) || slices.Contains(past.Gone, n.GetName())
	})
}

type auditedCopy struct {
	file   uint64
	origin string
}

// A sweep comes back after so many leases for files that have yet to be read, and for copies that may have been mended.
const unreadLeases, unlikeLeases = 3, 10

func (h *hasher) comeBack(s *sweep, leases time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if at := time.Now().Add(leases * h.Front.Directory().Lease()); s.again.IsZero() || at.Before(s.again) {
		s.again = at
	}
}

// audit has an origin report its copy if that differs from the one that was read first.
func (h *hasher) audit(ctx context.Context, s *sweep, f unhashed) {
	if len(f.GetHash()) == 0 {
		h.comeBack(s, unreadLeases)
		return
	}
	for _, origin := range f.origins {
		outcome, its := h.ask(ctx, origin, &api.HashAheadRequest{File: f.File}), auditedCopy{f.GetId(), origin.GetName()}
		_, wasUnlike := h.audited.Load(its)
		if outcome == api.HashAheadResponse_OUTCOME_UNSPECIFIED {
			switch answer := h.finalHashes(ctx, []*api.Node{origin}, f.File, nil)[its.origin]; {
			case answer == nil:
				outcome = api.HashAheadResponse_OUTCOME_NOT_NOW
			case !tells(answer, wasUnlike || f.past.Expects(its.origin)):
				h.comeBack(s, unlikeLeases)
				continue
			case len(answer.GetHash()) > 0 && wasUnlike, differs(answer, f.GetHash()):
				if h.ask(ctx, origin, &api.HashAheadRequest{File: f.File, Lead: true}) != api.HashAheadResponse_OUTCOME_UNSPECIFIED {
					h.audited.Store(its, false)
					h.noteDispute(ctx, &catalog.Dispute{File: its.file, Origin: its.origin, Path: f.GetPath()})
					h.comeBack(s, unlikeLeases)
					continue
				}
			}
		}
		if outcome != api.HashAheadResponse_OUTCOME_UNSPECIFIED {
			h.putOff(s, f, origin, outcome)
			return
		}
		if !wasUnlike || h.noteDispute(ctx, &catalog.Dispute{File: its.file, Origin: its.origin, Over: true}) {
			h.audited.Store(its, true)
		} else {
			h.comeBack(s, unlikeLeases)
		}
	}
}
