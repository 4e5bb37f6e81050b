package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
)

// A part is filed by task, job, piece and attempt. All of a job's go to the same caches, in whichever region
// the caller names. The log says which attempt's part counts and has its hash, so a load needs no survey.

const (
	partsPrefix = "/v1/parts/"
	// A larger part crosses a link once, and so has one copy: making it again now and then costs less than a second crossing for all.
	mostSentTwice = 256 << 10
	// mostSlowRounds bounds the tries at a cache that lives and never sends all of a part.
	mostSlowRounds = 10
)

// ErrLost says that no server has a part, or that those which may have it have long been unreachable.
var ErrLost = errors.New("no cache has it")

func partsPath(id *api.AttemptID) string {
	return fmt.Sprintf("%s%d/%s", partsPrefix, id.GetTask(), jobOf(id).number())
}

func partPath(id *api.AttemptID, piece, attempt uint32, hash parcel.Hash) string {
	return fmt.Sprintf("%s/%d/%d/%s", partsPath(id), piece, attempt, hash)
}

// PutPart stores an attempt's part on the given caches, which are one region's.
// Of another region's it passes over those that have lately failed, since the caller has its own to fall back on.
func (c *Client) PutPart(ctx context.Context, capability string, id *api.AttemptID, region string, caches []*api.Node, p *parcel.Parcel) error {
	caches, n := c.willing(c.caches, partsPath(id), caches), copies
	if region != c.region {
		caches = slices.DeleteFunc(caches, func(n *api.Node) bool { return c.caches.Avoided(n.GetAddress()) })
		if p.Size > mostSentTwice {
			n = 1
		}
	}
	path := partPath(id, id.GetPiece(), id.GetAttempt(), p.Hash)
	stored, failed := c.replicate(ctx, c.caches, caches, n, func(ctx context.Context, address string, _ bool) error {
		_, err := c.sendWhole(ctx, c.caches, liveness.Request{Address: address, Path: path, Token: capability}, p)
		return err
	})
	if stored {
		return nil
	}
	return explain(failed)
}

// LoadPart unpacks a part of id's job into dir, from whichever of its region's caches has it, or from a store that they handed it to.
// For servers that do not answer it waits until WaitLeases after began, and for caches as long as the piece ran,
// less what earlier merges have waited, if that is longer. If the leader hears one of them, the shorter wait ends with ErrOutOfReach.
// The wait starts again when a silent one shows life, as behind a full link: making the part again would only fill that more.
func (c *Client) LoadPart(ctx context.Context, capability string, id *api.AttemptID, part *api.Part, caches []*api.Node, dir string, began time.Time) (*parcel.Manifest, error) {
	hash := parcel.HashFrom(part.GetHash())
	req := liveness.Request{Path: partPath(id, part.GetPiece(), part.GetAttempt(), hash), Token: capability}
	wait := max(WaitLeases*c.directory().Lease(), waitForOne*c.patience())
	giveUp := began.Add(wait)
	for round := 0; ; round++ {
		unheard, cut, extra := false, false, time.Duration(0)
		for _, s := range c.partHolders(id, caches) {
			req.Address = s.address
			heard := s.via.Heard(s.address)
			m, err := c.unpack(ctx, s.via, req, hash, dir, c.patience()<<min(round, 2), func(*parcel.Manifest) error { return nil })
			if err == nil || errors.Is(err, parcel.ErrLocal) {
				return m, err
			}
			if errors.Is(err, liveness.ErrSilent) && s.via.Heard(s.address) > heard && round < mostSlowRounds {
				giveUp = time.Now().Add(wait)
			}
			if liveness.Status(err) != http.StatusNotFound && !errors.Is(err, parcel.ErrCorrupt) {
				unheard, cut = true, cut || cutOff(part.GetHeard(), s.address, err)
				if s.via == c.caches {
					extra = max(api.Duration(max(part.GetRanS()-part.GetWaitedS(), 0))-wait, 0)
				}
			}
		}
		if ctx.Err() == nil && cut && round > 0 && time.Now().After(giveUp) {
			return nil, ErrOutOfReach
		}
		if ctx.Err() == nil && (!unheard || round > 0 && time.Now().After(giveUp.Add(extra))) {
			return nil, ErrLost
		}
		if err := dial.Pause(ctx, round+3, c.patience()/2); err != nil {
			return nil, err
		}
	}
}

// partHolders lists all that may have a job's parts. The stores come last, since a cache lets go of one only after they have it.
func (c *Client) partHolders(id *api.AttemptID, caches []*api.Node) (all []server) {
	for _, n := range c.caches.Prefer(rank(partsPath(id), c.today(caches)), c.patience()) {
		all = append(all, server{c.caches, n.GetAddress()})
	}
	for _, n := range c.stores.Prefer(placement.AtCentre(c.directory()), c.patience()) {
		all = append(all, server{c.stores, n.GetAddress()})
	}
	return all
}

// DiscardParts frees the parts of a job that has committed, as far as the caches answer.
func (c *Client) DiscardParts(ctx context.Context, capability string, id *api.AttemptID, merge *api.Piece) {
	byRegion := map[string]url.Values{}
	for _, part := range merge.GetParts() {
		if byRegion[part.GetRegion()] == nil {
			byRegion[part.GetRegion()] = url.Values{}
		}
		byRegion[part.GetRegion()].Add("piece", fmt.Sprint(part.GetPiece()))
	}
	var asking sync.WaitGroup
	for region, query := range byRegion {
		caches := merge.GetCaches()[region].GetNodes()
		for _, n := range caches {
			req := liveness.Request{Method: http.MethodDelete, Address: n.GetAddress(), Path: partsPath(id) + "?" + query.Encode(), Token: capability}
			asking.Go(func() { _, _ = c.caches.Fetch(ctx, req, c.patience()) })
		}
	}
	asking.Wait()
}
