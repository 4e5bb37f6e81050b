package logtail

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
)

// keepers is how many stores are sent the entries. Any two will do, so one that is slow costs nothing.
const keepers = 3

// The reasons for which a leader does not claim a store.
var (
	errOtherHistory = errors.New("it has followed matchmakers with another history than these")
	errRestored     = errors.New("it follows matchmakers that were restored since. Stop these, and start them with empty folders")
	errOtherLeader  = errors.New("other matchmakers have claimed it")
	errOvertaken    = errors.New("the grid has gone on since this restore. Stop all matchmakers, and restore again")
	errOldStore     = errors.New("it runs a release before 0.7")
	errUntried      = errors.New("it has not answered yet")
)

// ErrNoStores is why a new grid cannot keep its log yet.
var ErrNoStores = errors.New("no store has joined, and the matchmakers confirm nothing until one has a copy")

// An office is what one leader knows of the stores, and decides from that. It is not safe for concurrent use.
type office struct {
	self   *api.TailPoint
	ledger *Ledger
	// doubted says that the group is so small that all its disks may be old. Only the stores can tell.
	doubted bool
	// spreads says that the group may be doubted at its next start. What it tells must then be in two zones.
	spreads bool
	// waived is an index from after the ledger came to say anywhere, or 0. Zones count until two of them have that.
	waived     uint64
	fragileFor int  // calls of waive
	bequeathed bool // a companion had no more need of zones
	companions companions
	stores     map[string]*store
	// heardTerm is that of the last leader of this history whom some store has known in office.
	heardTerm uint64

	refused  bool   // some store has had the log of another group, and kept it
	held     uint64 // as far as may be told
	paused   bool   // the log says, or may come to say, that no more is told
	asked    uint64 // paused_at in the last command of pause
	floor    uint64 // an index that two stores have had under an earlier leader, who may have told more
	inherits bool   // two stores have had every entry of the reign before
}

type store struct {
	node     *api.Node
	zone     string // shared by stores that fall silent together
	trouble  error  // why it is not claimed
	approved bool   // it has had nothing against this leader
	fenced   bool   // it has been claimed at some time
	resumes  bool   // the leader's log has what it lacks
	short    bool   // of room
	owed     uint64 // the index up to which it is to be sent the log even if it is not chosen, since it counts as damaged until then
	broke    bool   // its claim has failed, and it has taken nothing new since
	best     uint64 // the most that it has held
	lagging  bool
	chosen   bool
	held     uint64 // 0 unless it has acknowledged entries since it was claimed
}

func newOffice(self *api.TailPoint, ledger *Ledger, doubted bool) *office {
	return &office{self: self, ledger: ledger, doubted: doubted, spreads: doubted, stores: map[string]*store{}}
}

// list takes the stores of the directory.
func (o *office) list(nodes []*api.Node) {
	old := o.stores
	o.stores = map[string]*store{}
	for _, n := range nodes {
		o.stores[n.Name] = cmp.Or(old[n.Name], &store{trouble: errUntried})
		o.stores[n.Name].node = n
	}
	for name, zone := range zones(nodes) {
		o.stores[name].zone = zone
	}
	o.choose()
}

// zones puts each store with its region, or at the centre with its site. Beside two central stores, all regions are one zone.
// Two must be left when one is lost, so the stores of a centre with one site stand alone, as do all if the zones would be too few.
func zones(nodes []*api.Node) map[string]string {
	central := slices.DeleteFunc(slices.Clone(nodes), func(n *api.Node) bool { return n.Region != placement.Centre })
	centralSites := placement.Apart(central)
	zones, alone, distinct := map[string]string{}, map[string]string{}, map[string]bool{}
	for _, n := range nodes {
		alone[n.Name] = "store " + n.Name
		switch {
		case n.Region != placement.Centre && len(central) > 1:
			zones[n.Name] = "regions"
		case n.Region != placement.Centre:
			zones[n.Name] = "region " + n.Region
		case centralSites && n.Site != "":
			zones[n.Name] = "site " + n.Site
		default:
			zones[n.Name] = alone[n.Name]
		}
		distinct[zones[n.Name]] = true
	}
	if len(distinct) < keepers {
		return alone
	}
	return zones
}

// together reports whether two stores count as one copy of the log.
func (o *office) together(a, b *store) bool {
	return a == b || o.spreads && !o.waives() && a.zone == b.zone
}

// suffice reports whether the stores that pass a test could have an entry that is told. With one alone, its disk might be the one that is old at a restore.
func (o *office) suffice(passes func(*store) bool) bool {
	var first *store
	for _, s := range o.stores {
		if !passes(s) {
			continue
		}
		if first = cmp.Or(first, s); !o.together(first, s) || len(o.stores) == 1 {
			return true
		}
	}
	return len(o.stores) == 0
}

// store returns a stand-in for one that has been removed.
func (o *office) store(name string) *store { return cmp.Or(o.stores[name], new(store)) }

func (o *office) count(counts func(*store) bool) (n int) {
	for _, s := range o.stores {
		if counts(s) {
			n++
		}
	}
	return n
}

// judge says why a store must not be claimed, if so. committed is the leader's index from after the store spoke, and askedMs its time from before.
func (o *office) judge(name string, s *api.TailStanding, committed uint64, askedMs int64) error {
	switch {
	case s.Committed.CompareGroup(o.self) > 0:
		return errRestored
	case o.ledger.GetSuccession().overtaken(name, s, askedMs):
		return errOvertaken
	case s.Committed.CompareGroup(o.self) == 0 && o.ledger.lacks(s.Committed, o.self.At(o.self.Term, committed)):
		return errOtherHistory
	case s.Leader.Compare(o.self) > 0, s.Leader.Compare(o.self) == 0 && s.Leader.Run != o.self.Run:
		return errOtherLeader
	}
	o.store(name).approved = true
	if s.Damaged {
		o.store(name).owed = committed
	}
	o.noteKept(s.Kept)
	if s.Kept.CompareGroup(o.self) == 0 && !o.ledger.lacks(s.Kept, o.self.At(o.self.Term, committed)) {
		o.floor = max(o.floor, s.Kept.GetIndex())
	}
	if s.Committed.CompareGroup(o.self) == 0 {
		o.heardTerm = max(o.heardTerm, s.Committed.GetTerm())
		o.doubted = o.doubted && !o.companions[s.Committed.GetRun()] // a store is told of a committed point only by a leader in office
	}
	return nil
}

// awaited names the stores of the succession that fail a test. One that has been removed is not waited for.
func (o *office) awaited(passes func(*store) bool) []string {
	return slices.DeleteFunc(slices.Clone(o.ledger.GetSuccession().GetStores()), func(name string) bool { return o.stores[name] == nil || passes(o.stores[name]) })
}

// mayClaim reports whether enough stores have been judged. A claim shuts out other leaders, which one that will never serve should not do.
func (o *office) mayClaim() bool {
	approved := func(s *store) bool { return s.approved }
	return len(o.awaited(approved)) == 0 && !o.inDoubt(approved) && (o.ledger.GetSuccession() == nil || o.consent(approved))
}

// consent reports whether a restored group could serve with the stores that pass a test. The restore may have heard none of them.
func (o *office) consent(passes func(*store) bool) bool {
	consents := func(s *store) bool { return passes(s) || !mayKeep(s) }
	return o.suffice(consents) && !o.inDoubt(consents)
}

// inDoubt reports whether the stores that fail a test could include both that have an entry which an old disk lacks.
func (o *office) inDoubt(passes func(*store) bool) bool {
	fails := func(s *store) bool { return !passes(s) }
	return o.doubted && (o.suffice(fails) || o.count(fails) > 1 && o.followsZoneless())
}

// followsZoneless reports whether a leader that counted any two stores may have told more than those that have been heard know of.
func (o *office) followsZoneless() bool {
	return o.ledger.GetAnywhere() || slices.ContainsFunc(o.ledger.GetReigns(), func(r *Reign) bool { return !r.KnowsZones && r.Term >= o.heardTerm })
}

// claimed notes that a store now takes no earlier leader's entries.
func (o *office) claimed(name string, resumes bool) {
	s := o.store(name)
	s.trouble, s.fenced, s.resumes, s.lagging = nil, true, resumes, false
	o.choose()
}

// maySucceed reports whether the succession is to be ended. Until then the stores keep the old group's log, for another restore.
func (o *office) maySucceed() bool {
	succession, fenced := o.ledger.GetSuccession(), func(s *store) bool { return s.fenced }
	return succession != nil && !succession.Drill && len(o.awaited(fenced)) == 0 && o.consent(fenced)
}

// inOffice reports whether no other history can still count on the stores. Until then they are sent nothing but claims.
func (o *office) inOffice() bool {
	return o.ledger.GetSuccession() == nil && !o.inDoubt(func(s *store) bool { return s.fenced })
}

// lost notes that a store's claim has failed or ended.
func (o *office) lost(name string, why error) {
	s := o.store(name)
	s.trouble, s.held, o.refused = why, 0, o.refused || errors.Is(why, errRestored) || errors.Is(why, errOvertaken)
	s.approved, s.broke = s.approved && !objects(why), true
	o.choose()
}

func objects(why error) bool {
	return slices.ContainsFunc([]error{errOtherHistory, errRestored, errOtherLeader, errOvertaken}, func(e error) bool { return errors.Is(why, e) })
}

// choose picks the keepers: with room, at different sites, central so that no answer waits for a region's link, and otherwise those that are prompt, and need no state to be sent.
func (o *office) choose() {
	var left []*store
	for _, s := range o.stores {
		if s.trouble == nil {
			left = append(left, s)
		} else {
			s.chosen = false
		}
	}
	sites := map[string]bool{}
	var first *store
	rank := func(s *store, n int) (rank int) {
		for _, worse := range []bool{n == 1 && o.together(first, s), s.short, s.node.Draining, sites[s.node.Site], s.node.Region != "", s.lagging, s.held == 0 && !s.resumes, !s.chosen} {
			if rank *= 2; worse {
				rank++
			}
		}
		return rank
	}
	for n := 0; len(left) > 0; n++ {
		best := slices.MinFunc(left, func(a, b *store) int { return cmp.Or(rank(a, n)-rank(b, n), cmp.Compare(a.node.Name, b.node.Name)) })
		first, best.chosen, sites[best.node.Site] = cmp.Or(first, best), n < keepers, best.node.Site != ""
		left = slices.DeleteFunc(left, func(s *store) bool { return s == best })
	}
}

// keeps reports whether a store is to be sent entries. One that is no longer chosen goes on until its successor has begun.
func (o *office) keeps(name string) bool {
	s := o.store(name)
	return o.inOffice() && (s.chosen || s.owed > 0 && !s.short || s.held > 0 && o.count(func(s *store) bool { return s.chosen && s.held == 0 }) > 0)
}

// resume returns the entry after which a store is to be sent the log, or nil if it needs the state. holds asks the leader's log.
func (o *office) resume(s *api.TailStanding, holds func(term, index uint64) bool) *api.TailPoint {
	for _, p := range []*api.TailPoint{s.Last, s.Certain} {
		if p.CompareGroup(o.self) == 0 && holds(p.Term, p.Index) {
			return p
		}
	}
	return nil
}

// committed returns the point at which this leader has committed an entry of its own term.
func (o *office) committed(index uint64) *api.TailPoint {
	p := o.self.At(o.self.Term, index)
	p.Run = o.self.Run
	return p
}

// limit returns the last entry that may be sent. A small group's disks may all be put back, so its entries go out as committed ones:
// its next leader would otherwise take a told entry that it lacks for one that nobody needs, and overwrite it.
func limit(small bool, committed uint64) uint64 {
	if small {
		return committed
	}
	return math.MaxUint64
}

// acked notes how far a store has this leader's log.
func (o *office) acked(name string, ack *api.TailAck) {
	s := o.store(name)
	if ack.Held > s.best {
		s.best, s.broke = ack.Held, false
	}
	if ack.Held >= s.owed {
		s.owed = 0
	}
	if s.held = ack.Held; s.short != ack.Short {
		s.short = ack.Short
		o.choose()
	}
}

// cramped reports whether the log must grow no more than it has to, for lack of room on the stores.
func (o *office) cramped() bool {
	return o.count(func(s *store) bool { return s.chosen && s.short }) > 0 && !o.suffice(func(s *store) bool { return s.chosen && !s.short })
}

func (o *office) replaced() bool {
	return o.count(func(s *store) bool { return errors.Is(s.trouble, errRestored) }) > 0
}

// advance returns how far the log may be told.
func (o *office) advance() uint64 {
	if o.replaced() || o.paused {
		return o.held
	}
	for _, s := range o.stores {
		if s.held > o.held && o.suffice(func(other *store) bool { return other.held >= s.held }) {
			o.held = s.held
		}
	}
	return o.held
}

// required reports whether answers wait for the stores. A group that release 0.6 has restored does not know that the grid
// keeps a log, until a store holds one against it.
func (o *office) required() bool { return o.ledger.GetRequired() || o.refused }

// keeping reports whether as many stores keep the log as should.
func (o *office) keeping() bool {
	return o.suffice(func(s *store) bool { return s.held > 0 })
}

// mayRequire reports whether an upgraded grid can begin to wait for the stores, and still bear the loss of one as it did before.
func (o *office) mayRequire() bool {
	mayBeOld := func(s *store) bool { return !mayKeep(s) || errors.Is(s.trouble, errUntried) }
	return o.keeping() && (o.count(mayBeOld) == 0 || o.count(func(s *store) bool { return s.held > 0 }) >= keepers)
}

// stalled says why waiting for the stores is of no use at present, if so.
func (o *office) stalled() error {
	hopeful := func(s *store) bool { return s.trouble == nil || errors.Is(s.trouble, errUntried) }
	switch {
	case len(o.stores) == 0:
		return ErrNoStores
	case o.replaced() && !o.ledger.GetRequired():
		return errors.New("these matchmakers confirm nothing, since the stores keep the log of others. If release 0.6 restored these, stop them, and restore again with this release")
	case o.replaced():
		return fmt.Errorf("these matchmakers have been replaced: %s", o.troubles(objects))
	case len(o.awaited(func(s *store) bool { return s.fenced || hopeful(s) })) > 0:
		return fmt.Errorf("after a restore the matchmakers confirm nothing until every store has turned to them. Start it, or if it is lost, restore again with --without: %s", o.troubles(failed))
	case !o.suffice(hopeful) && o.count(hopeful) > 1:
		return fmt.Errorf("fewer than three matchmakers confirm nothing until stores in two regions or central sites have a copy. Start the stores, or add one elsewhere: %s", o.troubles(failed))
	case !o.suffice(hopeful):
		return fmt.Errorf("the matchmakers confirm nothing until two stores have a copy. Start the stores, make room on them, or add new ones: %s", o.troubles(failed))
	case o.inDoubt(func(s *store) bool { return s.approved || hopeful(s) }):
		return fmt.Errorf("after a start, fewer than three matchmakers confirm nothing while the silent stores could know more than they. Start those, with empty folders if their disks are gone for good, or remove them, or add matchmakers: %s",
			o.troublesOf(func(s *store) bool { return !s.approved && failed(s.trouble) }))
	}
	return nil
}

func failed(why error) bool { return why != nil && !errors.Is(why, errUntried) }

// troubles gives the first few that pass a test.
func (o *office) troubles(shown func(error) bool) string {
	return o.troublesOf(func(s *store) bool { return shown(s.trouble) })
}

func (o *office) troublesOf(shown func(*store) bool) string {
	const most = 5
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(o.stores)) {
		if s := o.stores[name]; shown(s) && len(lines) < most {
			lines = append(lines, fmt.Sprintf("%s: %v", name, s.trouble))
		}
	}
	return strings.Join(lines, "; ")
}
