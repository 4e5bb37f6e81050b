package datasets

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/crash"
)

// The leader goes through the datasets to find the copies that had no say in their files' hashes. latecomers.go compares them.

const (
	aheadTurns = 8    // files at a time
	aheadPage  = 128  // entries that are looked at together
	aheadRate  = 5000 // entries a second
	aheadTasks = 256  // the newest tasks, whose datasets go first
	// aheadRest is after how many leases a file that was on tape, or could not be hashed, is tried again.
	aheadRest = 1440
)

// A sweep is how far one dataset has been gone through. A new leader starts again, and finds the hashes in the catalogue.
type sweep struct {
	next  uint64
	again time.Time // if it has passed over a file
}

// An unhashed file is one with no checksum, of which some origins have never been asked.
type unhashed struct {
	*api.File
	index   uint64 // in its dataset
	origins []*api.Node
	past    catalog.Past
}

type hasher struct {
	*Service
	turns errgroup.Group
	pace  *rate.Limiter

	audited sync.Map // by auditedCopy: whether it was found alike

	mu      sync.Mutex
	sweeps  map[uint64]*sweep    // by dataset
	serving map[string]bool      // the origins that were not draining at the last round
	resting map[string]time.Time // origins that were away or busy, and until when they are not asked
}

// HashAhead has latecomers' copies compared until ctx, that of one leadership, ends.
func (svc *Service) HashAhead(ctx context.Context) {
	h := &hasher{Service: svc, pace: rate.NewLimiter(aheadRate, aheadPage), resting: map[string]time.Time{}}
	h.turns.SetLimit(aheadTurns)
	for ctx.Err() == nil {
		changed := svc.Front.Node.Changed()
		round, end := context.WithTimeout(ctx, svc.Front.Directory().Lease())
		if len(svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "")) > 1 {
			changed = nil
			svc.Front.Note(round, "hash files ahead of need", h.work(ctx, round))
		}
		select {
		case <-round.Done():
		case <-changed: // a second origin may have joined
		}
		end()
	}
	_ = h.turns.Wait()
	svc.disputed.Clear() // another leader may end them
}

// work starts readings until the round ends, so that a dataset which has become urgent waits no longer than that.
func (h *hasher) work(ctx, round context.Context) error {
	datasets, err := frontend.Read(round, h.Front, func(r pebble.Reader) ([]*catalog.Header, error) {
		if err := catalog.EachDispute(r, func(d *catalog.Dispute) bool { // an earlier leader's
			h.audited.LoadOrStore(auditedCopy{d.GetFile(), d.GetOrigin()}, false)
			return true
		}); err != nil {
			return nil, err
		}
		return byUrgency(r)
	})
	if err != nil {
		return err
	}
	for origin := range h.missedRead.Range { // its drain may have begun and ended between two rounds
		h.missedRead.Delete(origin)
		delete(h.serving, origin.(string))
	}
	h.keepOnly(datasets, h.Front.Directory().Servers(api.Role_ROLE_ORIGIN, ""))
	for _, d := range datasets {
		for s, goOn := h.sweeps[d.GetId()], true; goOn && h.position(s) < d.GetDataset().GetFiles(); {
			if err := cmp.Or(h.pace.WaitN(ctx, aheadPage), round.Err()); err != nil {
				return err
			}
			from := h.position(s)
			end := from + aheadPage
			files, err := h.page(d, from, end)
			if err != nil {
				return err
			}
			for _, f := range files {
				if goOn = round.Err() == nil && h.advance(s, from, f.index+1, f.origins); !goOn {
					break
				}
				from = f.index + 1
				h.turns.Go(func() error { return crash.Catch(ctx, func() error { h.audit(ctx, s, f); return nil }) })
			}
			goOn = goOn && h.advance(s, from, end, nil)
		}
	}
	return nil
}

// byUrgency lists the archive's datasets: those that unfinished tasks read, and then those last added or asked for.
func byUrgency(r pebble.Reader) (datasets []*catalog.Header, _ error) {
	needed, tasks := map[string]int{}, 0
	err := queue.List(r, "", 0, func(id uint64, p *queue.Progress) (bool, error) {
		if tasks++; p.GetEndedMs() == 0 {
			chain, err := queue.ReadChain(r, id)
			if err != nil {
				return false, err
			}
			for _, ref := range chain[0].Info.GetSpec().GetDatasets() {
				needed[ref] = 1
			}
		}
		return tasks < aheadTasks, nil
	})
	urgency := map[*catalog.Header]int{}
	err = cmp.Or(err, catalog.List(r, func(d *catalog.Header) {
		if inArchive(d) {
			datasets, urgency[d] = append(datasets, d), needed[d.Ref()]
		}
	}))
	latest := func(d *catalog.Header) int64 { return max(d.GetDataset().GetAddedMs(), d.GetWarmAskedMs()) }
	slices.SortFunc(datasets, func(a, b *catalog.Header) int {
		return cmp.Or(urgency[b]-urgency[a], cmp.Compare(latest(b), latest(a)))
	})
	return datasets, err
}

// keepOnly leaves a sweep for each of the datasets, and for no other. All begin again for an origin that has joined or been resumed.
func (h *hasher) keepOnly(datasets []*catalog.Header, origins []*api.Node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	before := h.serving
	h.serving = map[string]bool{}
	for _, n := range origins {
		if h.serving[n.GetName()] = !n.GetDraining(); !n.GetDraining() && !before[n.GetName()] {
			h.sweeps = nil
		}
	}
	sweeps := make(map[uint64]*sweep, len(datasets))
	for _, d := range datasets {
		s := h.sweeps[d.GetId()]
		if s == nil || s.next >= d.GetDataset().GetFiles() && !s.again.IsZero() && time.Now().After(s.again) {
			s = &sweep{}
		}
		sweeps[d.GetId()] = s
	}
	h.sweeps = sweeps
}

func (h *hasher) position(s *sweep) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return s.next
}

// advance moves a sweep on, unless it has been put back meanwhile or one of the origins is resting.
func (h *hasher) advance(s *sweep, from, to uint64, origins []*api.Node) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.next != from || slices.ContainsFunc(origins, func(n *api.Node) bool { return time.Now().Before(h.resting[n.GetName()]) }) {
		return false
	}
	s.next = to
	return true
}

func (h *hasher) page(d *catalog.Header, index, end uint64) (files []unhashed, err error) {
	origins := h.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "")
	err = h.Front.Log.View(func(r pebble.Reader) error {
		return d.Members(r, index, func(m catalog.Member) (bool, error) {
			f, err := catalog.File(r, m.File)
			if err == nil && f.Adler32 == nil && f.GetObject() == "" && f.GetSize() > 0 {
				var past catalog.Past
				past, err = catalog.PastOf(r, f)
				if unasked := h.unasked(origins, f, past); len(unasked) > 0 {
					files = append(files, unhashed{f, index, unasked, past})
				}
			}
			index++
			return index < end, err
		})
	})
	return files, err
}

func (h *hasher) putOff(s *sweep, f unhashed, origin *api.Node, outcome api.HashAheadResponse_Outcome) {
	lease := h.Front.Directory().Lease()
	h.mu.Lock()
	defer h.mu.Unlock()
	if outcome == api.HashAheadResponse_OUTCOME_NOT_NOW {
		s.next, h.resting[origin.GetName()] = min(s.next, f.index), time.Now().Add(lease)
	} else if s.again.IsZero() {
		s.again = time.Now().Add(aheadRest * lease)
	}
}

// ask returns an origin's last word.
func (h *hasher) ask(ctx context.Context, origin *api.Node, req *api.HashAheadRequest) api.HashAheadResponse_Outcome {
	for {
		// A job may have had the file read meanwhile, or the reading may have ended between two requests.
		var entry *api.File
		_ = h.Front.Log.View(func(r pebble.Reader) (err error) { entry, err = catalog.File(r, req.GetFile().GetId()); return err })
		if len(entry.GetHash()) > len(req.GetFile().GetHash()) {
			return api.HashAheadResponse_OUTCOME_UNSPECIFIED
		}
		brief, cancel := context.WithTimeout(ctx, hashPatience)
		resp, err := h.archiveAt(origin).HashAhead(brief, req)
		cancel()
		if err != nil {
			return api.HashAheadResponse_OUTCOME_NOT_NOW
		} else if resp.GetOutcome() != api.HashAheadResponse_OUTCOME_PENDING {
			return resp.GetOutcome()
		}
	}
}
