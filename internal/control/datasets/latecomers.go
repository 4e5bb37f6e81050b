package datasets

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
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
	of      string // its dataset or task
	past    catalog.Past
	unheard []*api.Node // those of them that had no say in its hash, or are known to differ
}

// grounds is all that the catalogue adds to a handover's verdict. If any of it changes, the copies are compared again.
type grounds struct {
	file          uint64
	hash, unheard string
}

func (f handover) grounds() grounds {
	return grounds{f.GetId(), string(f.GetHash()), fmt.Sprint(api.Addresses(f.unheard))}
}

// unlikeCopy describes a file whose bytes a drain would lose, though an origin that stays lists one of its size.
func (svc *Service) unlikeCopy(ctx context.Context, search *strandedSearch, of string, files []*api.File) (problem string, _ error) {
	handovers, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) ([]handover, error) { return svc.handovers(r, search, of, files) })
	if err != nil {
		return "", err
	}
	comparing, ctx := errgroup.WithContext(ctx)
	comparing.SetLimit(aheadTurns)
	for _, f := range handovers {
		if _, done := search.alike.Load(f.grounds()); done || len(search.leavers(f.File)) == 0 {
			continue
		}
		comparing.Go(func() error {
			err := svc.agreeWithHash(ctx, search, f)
			if err == nil {
				err = svc.outlastsDrain(ctx, search, f)
			}
			if err == nil {
				search.alike.Store(f.grounds(), true)
			}
			return err
		})
	}
	if err := comparing.Wait(); err != nil {
		return err.Error(), nil //nolint:nilerr // it describes the file
	}
	return "", nil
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
		unheard := slices.DeleteFunc(slices.Clone(search.drained), func(n *api.Node) bool {
			return len(f.GetHash()) == 0 || !slices.Contains(past.LeftOut, n.GetName()) && !disputed[auditedCopy{f.GetId(), n.GetName()}]
		})
		all = append(all, handover{f, of, past, unheard})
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

// outlastsDrain objects unless the staying origins have what the draining ones can still give of a file.
func (svc *Service) outlastsDrain(ctx context.Context, search *strandedSearch, f handover) error {
	staying := svc.finalHashes(ctx, search.staying, f.File, f.Adler32)
	stays := func(hash []byte) bool {
		return len(hash) > 0 && staying.any(func(a *api.HashResponse) bool { return bytes.Equal(a.GetHash(), hash) })
	}
	if stays(f.GetHash()) || staying.any((*api.HashResponse).GetFits) {
		return nil
	}
	drained := search.leavers(f.File)
	leaving := svc.finalHashes(ctx, drained, f.File, f.Adler32)
	if f.Adler32 != nil && leaving.any(func(a *api.HashResponse) bool { return len(a.GetHash()) > 0 && !a.GetFits() }) {
		staying = svc.finalHashes(ctx, search.staying, f.File, nil) // an origin of release 0.7 gives its hash whatever its checksum
	}
	wouldBeLost := func(a *api.HashResponse) bool {
		isTheFile := a.GetFits() || len(a.GetHash()) > 0 && (len(f.GetHash()) == 0 || bytes.Equal(a.GetHash(), f.GetHash()))
		return isTheFile && !stays(a.GetHash())
	}
	// A leaver's missing folder says nothing while it may hide the last good copy.
	unchecked := len(f.GetHash()) == 0 && f.Adler32 == nil
	firstCopyStays := unchecked && slices.ContainsFunc(f.past.Seen, func(origin string) bool {
		return len(staying[origin].GetHash()) > 0
	})
	expected := func(origin string) bool {
		return f.past.Expects(origin) || !firstCopyStays && !f.past.IsGoneFrom(origin)
	}
	if unsure := leaving.unsure(drained, expected); outOfSight(leaving[unsure]) {
		return f.awayAt(unsure)
	} else if unsure == "" && !leaving.any(wouldBeLost) {
		return nil
	}
	return fmt.Errorf("no origin but %s has shown the same bytes for %q of %s: copy it again", search.leaving, f.GetPath(), f.of)
}

// unasked returns the origins that may have a copy of a file, for all that its list could tell, and those that were left out of its first read.
func (h *hasher) unasked(origins []*api.Node, f *api.File, past catalog.Past) []*api.Node {
	return slices.DeleteFunc(slices.Clone(origins), func(n *api.Node) bool {
		alike, _ := h.audited.Load(auditedCopy{f.GetId(), n.GetName()})
		heard := len(f.GetOrigins()) > 0 || alike == nil && slices.Contains(past.Seen, n.GetName())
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
