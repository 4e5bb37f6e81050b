package logtail

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica/core"
)

// keepers is how many stores are sent the entries. Any two will do, so one that is slow costs nothing.
const keepers = 3

// The reasons for which a leader does not claim a store.
var (
	errOtherHistory = errors.New("it has followed matchmakers with another history than these")
	errRestored     = errors.New("it follows matchmakers that were restored since. Stop these, and start them with empty folders")
	errOtherLeader  = errors.New("other matchmakers have claimed it")
	errOvertaken    = errors.New("the grid has gone on since this restore. Stop all matchmakers, and restore again")
	errOutran       = errors.New("it has more of the log than the last restore found. To get that back, stop all matchmakers, and restore again with --store and its address, and --without the stores that follow these")
	errForgot       = errors.New("it has lost its copy of the log")
	errUntried      = errors.New("it has not answered yet")
)

// ErrReplaced is why a leader answers nobody once a store has turned to a restored group.
var ErrReplaced = errors.New("these matchmakers have been replaced")

// ErrNoStores is why a new grid cannot keep its log yet.
var ErrNoStores = errors.New("fewer than two stores have joined, and the matchmakers confirm nothing until two stores have a copy")

// An office is what one leader knows of the stores, and decides from that. It is not safe for concurrent use.
type office struct {
	self   *api.TailPoint
	ledger *Ledger
	stores map[string]*store // nil until they are listed
	// removed are those that have left while this leader was in doubt. What they may have confirmed with another is still to be ruled out.
	removed []*store
	// small says that the group has one or two voters now, and doubted that it had when this leader's process started.
	// All its disks may then be old, and only the stores can tell.
	small, doubted bool
	// unproven says that this leader's era began on the stores' word, and that no leader of it is known to have claimed them.
	unproven bool
	// proved says that the doubt has ended: the stores that this leader has claimed would have known of any entry that it lacks.
	proved bool
	// marksLost says that every matchmaker knows of Roster.Lost.
	marksLost bool
	// mixed says that some matchmaker is of release 0.9, whose testimony and leaders believe twins.
	mixed bool
	began uint64 // an entry of this leader's term
	held  uint64 // how far the log is confirmed
}

type store struct {
	node         *api.Node
	zone         string // stores of one zone count as one copy
	namedAt      uint64 // the log up to here names it, at this address, and not as lost
	hasLog       bool   // its folder had a copy when it was looked at
	declaredLost bool   // and it is still on the roster
	wasLost      bool   // on the roster, when the stores were last listed
	excused      bool   // an operator has told this leader not to wait for its word

	trouble  error  // why it is not claimed
	lookedAt uint64 // how far the log was committed when it last answered
	approved word   // of its last answer, if that had nothing against this leader
	fenced   word   // the best of those on which it has been claimed
	left     bool   // when it last answered, it followed a later group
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
	return &office{self: self, ledger: ledger, doubted: doubted, small: doubted, unproven: core.Era(self.Term) > 0}
}

// list takes the stores of a directory, which the log has by an index. What was known of one holds only while it keeps its address.
func (o *office) list(nodes []*api.Node, index uint64) {
	old := o.stores
	o.stores = map[string]*store{}
	for _, n := range nodes {
		s := old[n.Name]
		if s == nil || s.node.Address != n.Address {
			s = &store{trouble: errUntried, namedAt: index}
		}
		if s.wasLost {
			s.namedAt = index
		}
		s.node, s.wasLost, o.stores[n.Name] = n, o.ledger.GetRoster().hasLost(n.Name), s
	}
	for name, s := range old {
		if o.stores[name] == nil && !o.proved {
			o.removed = append(o.removed, s)
		}
	}
	o.take(o.ledger)
}

// twoZones reports whether the stores that pass a test are in more than one zone.
func (o *office) twoZones(passes func(*store) bool) bool {
	var first *store
	for _, s := range o.stores {
		if passes(s) {
			if first = cmp.Or(first, s); first.zone != s.zone {
				return true
			}
		}
	}
	return false
}

// suffice reports whether the stores that pass a test can confirm an entry.
func (o *office) suffice(passes func(*store) bool) bool {
	return o.twoZones(func(s *store) bool { return passes(s) && o.counts(s) })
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
	judged := o.store(name)
	judged.left = s.Committed.CompareGroup(o.self) > 0
	otherHistory := s.Committed.CompareGroup(o.self) == 0 && o.ledger.lacks(s.Committed, o.self.At(o.self.Term, committed))
	// A leader in office has every confirmed entry. What an era has begun without is thus something that this store alone was sent.
	yields := o.inOffice() && o.ledger.leftEra(s.Committed)
	switch {
	case judged.left:
		return errRestored
	case o.ledger.GetSuccession().overtaken(name, s, askedMs):
		return errOvertaken
	case o.ledger.GetForebear().outranBy(name, s):
		return errOutran
	case otherHistory && !yields:
		return errOtherHistory
	case s.Leader.Compare(o.self) > 0, s.Leader.Compare(o.self) == 0 && s.Leader.Run != o.self.Run:
		return errOtherLeader
	}
	judged.approved, judged.hasLog, judged.lookedAt = o.worth(name, s), s.Base != nil, committed
	if o.ledger.GetSuccession() != nil { // the restore has weighed the stores, and has skipped what they may have forgotten
		judged.approved = current
	}
	if s.Committed.CompareGroup(o.self) == 0 && core.Era(s.Committed.GetTerm()) == core.Era(o.self.Term) { // which only a leader in office sends
		o.unproven = false
	}
	if s.Damaged {
		judged.owed = committed
	}
	if failed(judged.trouble) && !o.mayClaim() { // it is the others that it now waits for
		judged.trouble = errUntried
	}
	return nil
}

// awaited names the stores of the succession that fail a test. One that has been removed is not waited for.
func (o *office) awaited(passes func(*store) bool) []string {
	return slices.DeleteFunc(slices.Clone(o.ledger.GetSuccession().GetStores()), func(name string) bool { return o.stores[name] == nil || passes(o.stores[name]) })
}

// mayClaim reports whether enough stores have been judged. A claim shuts out other leaders, which one that will never serve should not do.
func (o *office) mayClaim() bool {
	if o.ledger.GetSuccession() != nil {
		return o.consent(whenJudged)
	}
	return !o.inDoubt(whenJudged)
}

func whenJudged(s *store) word  { return max(s.approved, s.fenced) }
func whenClaimed(s *store) word { return s.fenced }

// consent reports whether a restored group could serve with the stores that have spoken. The restore may have heard none of them.
func (o *office) consent(said func(*store) word) bool {
	spoke := func(s *store) bool { return said(s) > silent }
	return len(o.awaited(spoke)) == 0 && o.count(spoke) >= min(2, len(o.stores)) && !o.inDoubt(said)
}

// inDoubt reports whether this leader may lack a confirmed entry, for all that the stores have said.
func (o *office) inDoubt(said func(*store) word) bool {
	return (o.doubted || o.unproven) && !o.proved && len(o.suspects(said)) > 0
}

// claimed notes that a store now takes no earlier leader's entries.
func (o *office) claimed(name string, resumes bool) {
	s := o.store(name)
	s.trouble, s.fenced, s.resumes, s.lagging, s.held = nil, max(s.fenced, s.approved, forgetful), resumes, false, 0
	o.noteProof()
	o.choose()
}

// maySucceed reports whether the succession is to be ended. Until then the stores keep the old group's log, for another restore.
func (o *office) maySucceed() bool {
	succession := o.ledger.GetSuccession()
	return succession != nil && !succession.Drill && o.consent(whenClaimed)
}

// inOffice reports whether no other history can still count on the stores. Until then they are sent nothing but claims.
func (o *office) inOffice() bool {
	return o.ledger.GetSuccession() == nil && !o.inDoubt(whenClaimed)
}

// noteProof keeps a store that joins later from raising the doubt anew.
func (o *office) noteProof() { o.proved = o.stores != nil && o.inOffice() }

// lost notes that a store's claim has failed or ended.
func (o *office) lost(name string, why error) {
	s := o.store(name)
	s.trouble, s.held = why, 0
	if s.broke = true; objects(why) {
		s.approved = silent
	}
	o.choose()
}

func objects(why error) bool {
	return slices.ContainsFunc([]error{errOtherHistory, errRestored, errOtherLeader, errOvertaken, errOutran}, func(e error) bool { return errors.Is(why, e) })
}

// choose picks the keepers: with room, at different sites, central so that no answer waits for a region's link, and otherwise those that are prompt, and need no state to be sent.
func (o *office) choose() {
	var left []*store
	for _, s := range o.stores {
		if s.trouble == nil && o.counts(s) {
			left = append(left, s)
		} else {
			s.chosen = false
		}
	}
	sites := map[string]bool{}
	var first *store
	rank := func(s *store, n int) (rank int) {
		for _, worse := range []bool{n == 1 && first.zone == s.zone, s.short, s.node.Draining, sites[s.node.Site], s.node.Region != "", s.lagging, s.held == 0 && !s.resumes, !s.chosen} {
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
	return s.node != nil && o.counts(s) && o.inOffice() && (s.chosen || s.owed > 0 && !s.short || s.held > 0 && o.count(func(s *store) bool { return s.chosen && s.held == 0 }) > 0)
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
	return o.count(func(s *store) bool { return s.left }) > 0
}

// advance returns how far the log may be told.
func (o *office) advance() uint64 {
	if o.replaced() {
		return o.held
	}
	for _, s := range o.stores {
		if s.held > o.held && o.suffice(func(other *store) bool { return other.held >= s.held }) {
			o.held = s.held
		}
	}
	return o.held
}

// keeping reports whether as many stores keep the log as should.
func (o *office) keeping() bool {
	return o.suffice(func(s *store) bool { return s.held > 0 })
}

// stalled says why waiting for the stores is of no use at present, if so.
func (o *office) stalled() error {
	hopeful := func(s *store) bool { return s.trouble == nil || errors.Is(s.trouble, errUntried) }
	switch {
	case o.replaced():
		return fmt.Errorf("%w: %s", ErrReplaced, o.troublesOf(func(s *store) bool { return s.left }))
	case len(o.stores) < 2:
		return ErrNoStores
	case len(o.awaited(func(s *store) bool { return s.fenced > silent || hopeful(s) })) > 0:
		return fmt.Errorf("after a restore the matchmakers confirm nothing until every store has turned to them. Start it, or if it is lost, restore again with --without: %s", o.troubles(failed))
	case o.count(hopeful) < 2:
		return fmt.Errorf("the matchmakers confirm nothing until two stores have a copy. Start the stores, or make room on them: %s", o.troubles(failed))
	case o.count(o.seated) == o.count(func(s *store) bool { return o.counts(s) && hopeful(s) }) && o.count(o.seated) < 2: // the others are about to be enrolled
	case !o.suffice(hopeful) && o.count(func(s *store) bool { return hopeful(s) && !o.counts(s) }) > 0:
		return o.awaitsTheOld()
	case !o.suffice(hopeful):
		return fmt.Errorf("the matchmakers confirm nothing until stores at two sites have a copy, one of them central if there are fewer than three matchmakers. Start the stores: %s", o.troubles(failed))
	}
	return o.awaitsProof()
}

// awaitsProof names the stores that keep this leader in doubt, if those that are yet to answer cannot end it.
func (o *office) awaitsProof() error {
	atBest := func(s *store) word {
		if whenJudged(s) == silent && !failed(s.trouble) {
			return current
		}
		return whenJudged(s)
	}
	if !o.inDoubt(atBest) {
		return nil
	}
	hiders := o.hiders(atBest)
	if len(hiders) == 0 {
		return fmt.Errorf("the matchmakers confirm nothing until you vouch for some stores, since %w. If their disks are not old copies, "+
			"run `tess admin quorum lost NAME` for each, which leaves it in use: %s", errTwins, strings.Join(o.twins(atBest), ", "))
	}
	return fmt.Errorf("after this start, the matchmakers confirm nothing while the silent stores could know more than they. Start those on their own disks. "+
		"If they are gone, and no matchmaker's disk is an old copy, run `tess admin quorum lost NAME` for each: %s", o.troublesOf(func(s *store) bool { return hiders[s] }))
}

// awaitsTheOld names the stores whose word the new ones need.
func (o *office) awaitsTheOld() error {
	var old []string
	for _, name := range slices.Sorted(maps.Keys(o.stores)) {
		if s := o.stores[name]; o.seated(s) && (failed(s.trouble) || !o.counts(s)) {
			old = append(old, name)
		}
	}
	return fmt.Errorf("the matchmakers confirm nothing until two stores have a copy, and a new store counts only once the old ones have heard of it. "+
		"Start these where they were, or run `tess admin quorum lost NAME` for each whose disk is gone for good: %s", strings.Join(old, ", "))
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
		s := o.stores[name]
		why := s.trouble
		if whenJudged(s) == forgetful && !failed(why) {
			why = errForgot
		}
		if shown(s) && len(lines) < most {
			lines = append(lines, fmt.Sprintf("%s: %v", name, why))
		}
	}
	return strings.Join(lines, "; ")
}
