package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/auth"
)

// offerCycles is how many of its factory's cycles an offer stands for.
const offerCycles = 3

// Once a factory's newest pilot is like another of its last recentPilots, the next is expected to be like one of those.
// That lapses hostCycles after the newest came, since the site may have other hosts. While all those are drained, looking for others costs
// pilots that do nothing, so it lapses only after drainedCycles.
const recentPilots, hostCycles, drainedCycles = 8, 32, 256

// A berth is where a pilot started, and the one user whom it serves there, if it names one.
type berth struct{ host, user string }

// A factory is what one has last offered.
type factory struct {
	until    float64
	problem  string
	machine  schedule.Machine
	supply   int              // how many of those the scheduler counts on
	steady   bool             // it offers machines that are never reclaimed
	patience float64          // how long its pilots may have cores to spare
	left     map[string]int64 // its pilots that have been forgotten since, and what each had sent
	known    map[string]bool  // its pilots that were heard then
	recent   []berth          // of the last of them that were new, oldest first
	quiet    int              // offers since the last
	welcome  bool             // the last came while its host took work
	token    string           // its id
	key      uint32           // the oldest that it or its coming pilots need
	stake
}

func madeBy(factory, pilot string) bool {
	rest, ok := strings.CutPrefix(pilot, factory)
	return ok && strings.HasPrefix(rest, "-")
}

// Offer implements api.DemandHandler.
func (s *Service) Offer(ctx context.Context, req *api.OfferRequest) (*api.OfferResponse, error) {
	site := s.cfg.Node.Directory().Site(auth.Caller(ctx).GetSite())
	if site == nil {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("the token's site is not in the grid's layout"))
	}
	if req.GetFactory() == "" || req.GetMachine().GetTotal().GetCores() == 0 || !(req.GetCycleS() > 0) || !priced(req.GetHolding()) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("an offer needs a factory's name, a machine with cores, a cycle, and no price below 0"))
	}
	return ask(ctx, s, func(r *reconciler) *api.OfferResponse {
		at := r.sites.get(site.GetName())
		key := at.loan(req.GetFactory())
		if req.GetDryRun() {
			defer r.sites.putBack(at, req.GetFactory(), at.factories[req.GetFactory()], at.silent[req.GetFactory()])
		}
		resp := r.sites.pilotStates(at, req.GetFactory())
		resp.Matchmakers = api.Addresses(r.dir.Servers(api.Role_ROLE_MATCHMAKER, ""))
		f := &factory{left: map[string]int64{}, until: r.now + offerCycles*req.GetCycleS(), problem: req.GetProblem(), patience: req.GetIdleS()}
		f.token, f.key, resp.NewestKey = auth.Caller(ctx).GetId(), auth.OlderKey(auth.Caller(ctx).GetKeyId(), req.GetOldestKey()), r.dir.NewestKey()
		f.noteHosts(at, req.GetFactory())
		at.factories[req.GetFactory()] = f
		delete(at.silent, req.GetFactory())
		const unknown = math.MaxInt64 / 2
		m := machine(req.GetMachine(), site.GetRegion())
		m.Memory, m.Disk = cmp.Or(m.Memory, unknown), cmp.Or(m.Disk, unknown)
		if req.GetTimeS() > 0 {
			m.Deadline = r.now + req.GetTimeS()
		}
		m.Deadline = at.deadline("", m.Deadline)
		m.Tags, m.User = at.vouch(m.Tags), auth.Caller(ctx).GetOnlyUser()
		m.OneUser = m.User != ""
		f.machine = m
		shared := purse{r.sites, r.dir.Budget(at.name)}
		if shared.Budget != nil && shared.refusal(req.GetHolding()) != "" {
			req.Lendable, f.problem = 0, shared.refusal(req.GetHolding())
		}
		if at.draining {
			req.Lendable = 0
		}
		f.steady = !m.Reclaimable && req.GetLendable() > 0
		f.supply = int(req.GetLendable())
		r.sites.sched.SetSupply(key, m, f.supply)
		m.Place = retry.Place(at.name, "", "")
		if !r.health.Stores.Full && !at.draining && !f.landsOnDrained(at) {
			life := min(cmp.Or(req.GetTimeS(), unknown), cmp.Or(at.deadline("", 0), unknown)-r.now)
			resp.Wanted = uint32(r.sites.sched.Wanted(key, m, life, f.likely(at, m)...))
			if !req.GetDryRun() {
				r.repack(site.GetRegion())
			}
		}
		h := req.GetHolding()
		f.holding, f.bid = h, schedule.Bid{Region: m.Region, Site: at.name, Cores: m.Cores, PerHour: h.GetPilotHour(), Coming: int(h.GetComing())}
		if shared.Budget != nil {
			f.bid.Pilots = min(int(resp.GetWanted())-f.bid.Coming, int(h.GetStartable()))
			shared.grant(f, req.GetCycleS())
			resp.MayStart = new(uint32(f.granted))
			// The plan must not count one budget in every region. One pilot keeps in view the jobs that fit only this factory's.
			f.supply = min(f.supply, max(f.bid.Coming+f.granted, 1))
			r.sites.sched.SetSupply(key, m, f.supply)
		}
		return resp
	})
}

// putBack undoes an offer, given what the site had under that name before. Either may be nil.
func (ss *sites) putBack(s *site, name string, heard, silent *factory) {
	if heard != nil {
		s.factories[name] = heard
		ss.sched.SetSupply(s.loan(name), heard.machine, heard.supply)
	} else {
		delete(s.factories, name)
		ss.sched.SetSupply(s.loan(name), schedule.Machine{}, 0)
	}
	if silent != nil {
		s.silent[name] = silent
	}
}

func priced(h *api.Holding) bool {
	return h.GetPerHour() >= 0 && h.GetPilotHour() >= 0 && !math.IsInf(h.GetPerHour()+h.GetPilotHour(), 0)
}

// noteHosts carries on from the factory's last offer.
func (f *factory) noteHosts(s *site, name string) {
	last := cmp.Or(s.factories[name], &factory{})
	f.known, f.recent, f.quiet, f.welcome = map[string]bool{}, last.recent, last.quiet+1, last.welcome
	for _, p := range s.pilots {
		if madeBy(name, p.name) && p.request != nil {
			f.known[p.name] = true
			if !last.known[p.name] {
				newest := berth{p.request.GetMachine().GetHost(), p.request.GetUser()}
				f.recent, f.quiet = append(f.recent[max(len(f.recent)-recentPilots+1, 0):], newest), 0
				f.welcome = s.stateOf(newest.host) < finishing
			}
		}
	}
}

// settled reports whether the factory's pilots have begun to start where others did, the last within so many cycles.
func (f *factory) settled(cycles int) bool {
	n := len(f.recent) - 1
	return n >= 1 && slices.Contains(f.recent[:n], f.recent[n]) && f.quiet < cycles
}

// landsOnDrained needs a pilot that came during the drain, since the batch system may have been told of it too.
func (f *factory) landsOnDrained(s *site) bool {
	return !f.welcome && f.settled(drainedCycles) && !slices.ContainsFunc(f.recent, func(b berth) bool { return s.stateOf(b.host) < finishing })
}

// likely returns what the factory's next pilot may be like if it takes work, if that is known. m is what it offers.
func (f *factory) likely(s *site, m schedule.Machine) (machines []schedule.Machine) {
	if !f.settled(hostCycles) {
		return nil
	}
	for i, b := range f.recent {
		if !slices.Contains(f.recent[:i], b) && s.stateOf(b.host) < finishing {
			next := m
			next.Place, next.User = retry.Place(s.name, b.host, ""), cmp.Or(m.User, b.user)
			next.OneUser = next.User != ""
			machines = append(machines, next)
		}
	}
	return machines
}

// steadyLenders names the sites whose factories offer machines that are never reclaimed.
func (ss *sites) steadyLenders() (names []string) {
	for _, s := range ss.byName {
		if slices.ContainsFunc(slices.Collect(maps.Values(s.factories)), func(f *factory) bool { return f.steady }) {
			names = append(names, s.name)
		}
	}
	slices.Sort(names)
	return names
}

// sitesExplained is how many factories get a line each in the reasons for a wait.
const sitesExplained = 5

// whyNotLent names the factories whose pilots would fit a user's job, if they are failing or have pilots waiting. The former come first.
func (ss *sites) whyNotLent(user string, needs schedule.Needs) []string {
	var failing, waiting []string
	for _, s := range ss.byName {
		for _, f := range s.factories {
			tags := s.vouch(f.machine.Tags)
			lacks := func(tag string) bool { return !api.IsBuildTag(tag) && !api.HasTag(tags, tag) }
			switch {
			case !needs.Within(f.machine.Resources) || slices.ContainsFunc(needs.Tags, lacks) || f.machine.OneUser && f.machine.User != user:
			case f.problem != "":
				failing = append(failing, fmt.Sprintf("site %s could run it, but its factory has a problem: %s", s.name, f.problem))
			case f.bid.Coming > 0:
				waiting = append(waiting, fmt.Sprintf("site %s has been asked for %d pilots that would fit it, which have yet to start", s.name, f.bid.Coming))
			}
		}
	}
	slices.Sort(failing)
	slices.Sort(waiting)
	lines := slices.Concat(failing, waiting)
	return lines[:min(len(lines), sitesExplained)]
}

// pilotStates says what has become of a factory's pilots.
func (ss *sites) pilotStates(s *site, factory string) *api.OfferResponse {
	resp := &api.OfferResponse{Incomplete: ss.now < ss.graceUntil}
	resp.SentBytes = map[string]int64{}
	if f := s.factories[factory]; f != nil {
		resp.Left, resp.SentBytes = slices.Sorted(maps.Keys(f.left)), maps.Clone(f.left)
	}
	for _, p := range s.pilots {
		if !madeBy(factory, p.name) || p.tooOld {
			continue
		}
		if p.gone(ss.generation) {
			resp.Left = append(resp.Left, p.name)
		} else {
			resp.Connected = append(resp.Connected, p.name)
		}
		resp.SentBytes[p.name] = p.request.GetSentBytes()
		resp.LongestS = max(resp.GetLongestS(), p.firstLeft)
		resp.Largest = resp.GetLargest().Widened(p.request.GetMachine())
	}
	slices.Sort(resp.Connected)
	maps.DeleteFunc(resp.SentBytes, func(_ string, bytes int64) bool { return bytes <= 0 })
	return resp
}

// forget keeps a pilot's name for its factory, to which one that came and went within a cycle would look like a failure.
func (s *site) forget(p *pilot) {
	delete(s.pilots, p.name)
	for name, f := range s.factories {
		if madeBy(name, p.name) && !p.tooOld {
			f.left[p.name] = p.request.GetSentBytes()
		}
	}
}

// repack empties and dismisses the factories' pilots that a region can do without. None of that is
// logged: a new leader gives work to a pilot that has yet to go.
func (r *reconciler) repack(region string) {
	for _, d := range r.sched.Repack(region, r.patience) {
		p := r.pilots[d.Pilot]
		p.dismissed = true
		r.disenrol(p)
		r.touch(p)
		for _, id := range d.Moves {
			r.displace(r.attempts[id])
		}
	}
}

// patience is 0 for a pilot that no factory would replace.
func (r *reconciler) patience(id uint64) float64 {
	p := r.pilots[id]
	for name, f := range p.site.factories {
		if madeBy(name, p.name) {
			return f.patience
		}
	}
	return 0
}

// gone reports whether a pilot no longer counts against its site's limits. A broken connection frees its jobs
// early, but says little of the pilot, which may be behind a gateway that is restarting.
func (p *pilot) gone(g *generation) bool {
	return p.request.GetLeaving() || p.expired && (p.hungUp == 0 || g.now >= p.heard+g.lease())
}
