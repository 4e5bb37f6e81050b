package datasets

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
)

// An origin that was down when a file with no checksum was added, or that joined later, had no say in its hash. This file compares its copy after all.

// finalHashes is askHashes, once all the readings have ended. A copy that has the checksum, if there is one, need show no more.
func (svc *Service) finalHashes(ctx context.Context, origins []*api.Node, f *api.File, adler32 *uint32) []*api.HashResponse {
	for round := rand.Text(); ; {
		if answers := slices.Collect(maps.Values(svc.askEach(ctx, origins, f, adler32, round))); !slices.ContainsFunc(answers, (*api.HashResponse).GetPending) {
			return answers
		}
	}
}

// unlikeCopy describes a file whose bytes a drain would lose, though an origin that stays lists one of its size.
func (svc *Service) unlikeCopy(ctx context.Context, search *strandedSearch, of string, files []*api.File) (problem string, _ error) {
	unheard, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (map[*api.File][]*api.Node, error) { return svc.unheardLeavers(r, search, files) })
	if err != nil {
		return "", err
	}
	comparing, ctx := errgroup.WithContext(ctx)
	comparing.SetLimit(aheadTurns)
	for _, f := range files {
		if _, done := search.alike.Load(f.GetId()); done || len(search.leavers(f)) == 0 {
			continue
		}
		comparing.Go(func() error {
			if !svc.agreeWithHash(ctx, unheard[f], f) {
				return fmt.Errorf("%q of %s was first read without %s, which has not shown the same bytes for it: "+
					"mend or remove that copy. Or if it is right or newer, copy it again, add the file again, rerun what has read wrong bytes, "+
					"and remove the old version of the dataset with `tess dataset rm`", f.GetPath(), of, search.leaving)
			} else if !svc.outlastsDrain(ctx, search, f) {
				return fmt.Errorf("no origin but %s has shown the same bytes for %q of %s: copy it again", search.leaving, f.GetPath(), of)
			}
			search.alike.Store(f.GetId(), true)
			return nil
		})
	}
	if err := comparing.Wait(); err != nil {
		return err.Error(), nil //nolint:nilerr // it describes the file
	}
	return "", nil
}

// unheardLeavers returns, for files that have been read, the draining origins that may have had no say in that, or are known to differ.
func (svc *Service) unheardLeavers(r pebble.Reader, search *strandedSearch, files []*api.File) (map[*api.File][]*api.Node, error) {
	unheard, disputed := map[*api.File][]*api.Node{}, map[auditedCopy]bool{}
	if err := svc.eachDispute(r, func(d *catalog.Dispute) bool { disputed[auditedCopy{d.GetFile(), d.GetOrigin()}] = true; return true }); err != nil {
		return nil, err
	}
	for _, f := range files {
		past, err := catalog.PastOf(r, f)
		if err != nil {
			return nil, err
		}
		for _, n := range search.drained {
			if len(f.GetHash()) > 0 && (slices.Contains(past.Draining, n.GetName()) || disputed[auditedCopy{f.GetId(), n.GetName()}]) {
				unheard[f] = append(unheard[f], n)
			}
		}
	}
	return unheard, nil
}

// agreeWithHash reports whether each of some origins shows that it has a file's bytes, or no good copy.
// That another has the same bytes by now is no excuse: it may have been mended since its wrong ones were read.
func (svc *Service) agreeWithHash(ctx context.Context, origins []*api.Node, f *api.File) bool {
	answers := svc.finalHashes(ctx, origins, f, nil)
	return len(answers) == len(origins) && !slices.ContainsFunc(answers, func(a *api.HashResponse) bool {
		return a.GetFailed() || len(a.GetHash()) > 0 && !bytes.Equal(a.GetHash(), f.GetHash())
	})
}

// leavers returns the draining origins that are expected to have a file, under any path.
func (search *strandedSearch) leavers(f *api.File) []*api.Node {
	return append(holders(search.drained, f), slices.DeleteFunc(slices.Clone(search.drained), func(n *api.Node) bool { return f.GetPathsAt()[n.GetName()] == "" })...)
}

// outlastsDrain reports whether the staying origins have what the draining ones can still give of a file.
func (svc *Service) outlastsDrain(ctx context.Context, search *strandedSearch, f *api.File) bool {
	staying := svc.finalHashes(ctx, search.staying, f, f.Adler32)
	stays := func(hash []byte) bool {
		return len(hash) > 0 && slices.ContainsFunc(staying, func(a *api.HashResponse) bool { return bytes.Equal(a.GetHash(), hash) })
	}
	if stays(f.GetHash()) || slices.ContainsFunc(staying, (*api.HashResponse).GetFits) {
		return true
	}
	drained := search.leavers(f)
	leaving := svc.finalHashes(ctx, drained, f, f.Adler32)
	if f.Adler32 != nil && slices.ContainsFunc(leaving, func(a *api.HashResponse) bool { return len(a.GetHash()) > 0 && !a.GetFits() }) {
		staying = svc.finalHashes(ctx, search.staying, f, nil) // an origin of release 0.7 gives its hash whatever its checksum
	}
	return len(leaving) == len(drained) && !slices.ContainsFunc(leaving, func(a *api.HashResponse) bool {
		isTheFile := len(a.GetHash()) > 0 && (len(f.GetHash()) == 0 || bytes.Equal(a.GetHash(), f.GetHash()))
		return a.GetFailed() || a.GetFits() && !stays(a.GetHash()) || isTheFile && !stays(a.GetHash())
	})
}

// unasked returns the origins that may have a copy of a file, for all that its list could tell, and those that were draining at its first read.
func (h *hasher) unasked(origins []*api.Node, f *api.File, past catalog.Past) []*api.Node {
	return slices.DeleteFunc(slices.Clone(origins), func(n *api.Node) bool {
		alike, _ := h.audited.Load(auditedCopy{f.GetId(), n.GetName()})
		heard := len(f.GetOrigins()) > 0 || alike == nil && slices.Contains(past.Seen, n.GetName())
		return alike == true || n.GetDraining() && alike == nil || heard && !slices.Contains(past.Draining, n.GetName()) || slices.Contains(past.Gone, n.GetName())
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
			switch answers := h.finalHashes(ctx, []*api.Node{origin}, f.File, nil); {
			case len(answers) == 0, wasUnlike && (answers[0].GetUnproven() || answers[0].GetNoFolder()):
				outcome = api.HashAheadResponse_OUTCOME_NOT_NOW
			case answers[0].GetFailed():
				outcome = api.HashAheadResponse_OUTCOME_NOT_THIS
			case len(answers[0].GetHash()) > 0 && (wasUnlike || !bytes.Equal(answers[0].GetHash(), f.GetHash())):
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
