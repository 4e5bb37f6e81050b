package logtail

import (
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/tail"
)

// The model is of the log, its copy on the stores, testimony and restore. modelsearch_test.go visits every state of it.
//
// Stores are real Chains, leaders are real offices, and testimony and a restore's verdict are the real functions (modelrules_test.go).
// Raft and the members' recovery are reduced to what package sim checks of them: the newest leader commits an entry by writing it to
// any majority, and a member that has lost data votes only once all have reported, or in a new era on the stores' word.
// Nothing is ever down. Each step chooses who takes part, which covers every pause, cut and restart of a member.

// A bound says how large the grid is, and how much may happen to it.
type bound struct {
	members int
	sites   string // a letter for each store
	listed  int    // the first so many are there from the start, and the others may join

	elections, tasks int
	harmedMembers    int    // whose disks go back to any earlier entry, or are empty
	harmedSites      string // whose stores' disks do, each by itself. Sites are alike, so one can stand for any
	removals         int    // of stores, which keep their folders and start again
	removedRunOn     bool
	removesLast      bool // and not the second first
	declarations     int  // that the last store is lost, though it may return
	grows            bool // the first member is alone at the start. No disk is harmed until users have been told of the others
}

// A history is a log, with entrySize bytes for each entry: its era, its term in that era, its leader's run, its kind, and a set of stores.
type history string

const (
	entrySize                         = 5
	begins, submits, lists, seatsKind = 'b', 't', 'l', 's'
	admits, promotes                  = 'a', 'p' // the other members
	lostShift                         = 4        // a roster's lost stores are in the upper bits of its set
)

func (h history) size() uint64              { return uint64(len(h) / entrySize) }
func (h history) upTo(index uint64) history { return h[:index*entrySize] }
func (h history) has(past history) bool     { return strings.HasPrefix(string(h), string(past)) }
func (h history) last() history             { return h[len(h)-entrySize:] }

// find returns the index of the first entry of a kind, or 0.
func (h history) find(kind byte) uint64 {
	for index := uint64(1); index <= h.size(); index++ {
		if h.upTo(index).last()[3] == kind {
			return index
		}
	}
	return 0
}

// with appends an entry of the last one's leader.
func (h history) with(kind, stores byte) history {
	return h + h.last()[:3] + history([]byte{kind, stores})
}

// end is the last entry, with its leader's run.
func (h history) end() *api.TailPoint {
	if h == "" {
		return nil
	}
	e := h.last()
	return &api.TailPoint{Group: 1, Term: uint64(e[0])<<20 | uint64(e[1]), Index: h.size(), Run: uint64(e[2])}
}

func (h history) leader() *api.TailPoint {
	p := h.end()
	p.Index = 0
	return p
}

func (h history) String() string {
	var words []string
	for i := range h.size() {
		e := h.upTo(i + 1).last()
		words = append(words, strings.TrimSuffix(fmt.Sprintf("%d.%d%c%b", e[0], e[1], e[3], e[4]), "0"))
	}
	return "[" + strings.Join(words, " ") + "]"
}

type modelMember struct {
	log    history
	harmed bool // and has not recovered since
}

type modelStore struct {
	chain  *tail.Chain // never changed
	log    history     // that it holds
	harmed bool
}

type modelLeader struct {
	log    history // all committed
	office *office // never changed
}

// A modelState is never changed once it has been visited.
type modelState struct {
	members []modelMember
	stores  []modelStore
	leaders []modelLeader // the newest last. The one before it is paused, and can still reach the stores
	told    history
	// outrun says that the paused leader has had an entry confirmed since an era began without it. That era must never serve, so it takes a restore.
	outrun bool

	elections, tasks, harmedMembers, removals, declarations int
}

// A model makes states under some rules.
type model struct {
	bound
	rules
	nodes    []*api.Node
	genesis  history
	settings map[history]setting
}

func newModel(b bound, r rules) *model {
	m := &model{bound: b, rules: r, settings: map[history]setting{}}
	for i, site := range b.sites {
		m.nodes = append(m.nodes, &api.Node{Name: fmt.Sprint(i), Address: fmt.Sprint(i), Role: api.Role_ROLE_STORE, Site: string(site)})
	}
	first := byte(1<<b.listed - 1)
	m.genesis = history([]byte{0, 1, 1, begins, 0}).with(lists, first).with(seatsKind, first)
	return m
}

func (m *model) among(set byte) (nodes []*api.Node) {
	for i, n := range m.nodes {
		if set&(1<<i) != 0 {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func number(name string) int { return int(name[0] - '0') }

func setOf(nodes []*api.Node) (set byte) {
	for _, n := range nodes {
		set |= 1 << number(n.Name)
	}
	return set
}

// after returns what a log leaves.
func (m *model) after(h history) setting {
	s, known := m.settings[h]
	if known {
		return s
	} else if h == "" {
		return setting{ledger: &Ledger{Required: true}}
	}
	switch s = m.after(h.upTo(h.size() - 1)); h.last()[3] {
	case begins:
		s.ledger = s.ledger.after(&Command{Kind: &Command_Begin{&Reign{Term: h.end().Term, Run: h.end().Run, Index: h.size()}}})
	case lists:
		s.directory = &api.Directory{Epoch: h.size(), Nodes: m.among(h.last()[4])}
	case seatsKind:
		roster := rosterOf(m.among(h.last()[4])...)
		for _, n := range m.among(h.last()[4] >> lostShift) {
			roster.Lost = append(roster.Lost, n.Name)
		}
		s.ledger = s.ledger.after(&Command{Kind: &Command_Roster{roster}})
	}
	m.settings[h] = s
	return s
}

// alone reports whether the first member is the only voter, by a log.
func (m *model) alone(h history) bool { return m.members == 1 || m.grows && h.find(promotes) == 0 }

func (m *model) start() *modelState {
	s := &modelState{members: slices.Repeat([]modelMember{{log: m.genesis}}, m.members), told: m.genesis}
	if m.grows {
		clear(s.members[1:])
	}
	s.stores = slices.Repeat([]modelStore{storeWith("")}, len(m.nodes))
	s.leaders = []modelLeader{m.newLeader(m.genesis, false)}
	for i := range m.listed {
		s = m.feed(s, 0, i)
	}
	return s
}

// storeWith returns a store that has just started, on a disk from when it had a log.
func storeWith(h history) modelStore {
	c := new(tail.Chain)
	if h != "" {
		c.Rebase(&api.TailStanding{Leader: h.leader(), Committed: h.end(), Base: h.end().At(h.end().Term, h.size())})
	}
	return modelStore{chain: revived(c), log: h}
}

func (m *model) newLeader(h history, doubted bool) modelLeader {
	o := newOffice(h.leader(), m.after(h).ledger, doubted)
	o.began, o.marksLost = h.size(), true
	o.list(m.after(h).stores(), h.size())
	return modelLeader{h, o}
}

func (s *modelState) clone() *modelState {
	next := *s
	next.members, next.stores, next.leaders = slices.Clone(s.members), slices.Clone(s.stores), slices.Clone(s.leaders)
	return &next
}

// editOffice gives a clone a copy of a leader's office.
func (s *modelState) editOffice(leader int) *office {
	o := *s.leaders[leader].office
	o.stores, o.removed = maps.Clone(o.stores), slices.Clone(o.removed)
	for name, known := range o.stores {
		o.stores[name] = new(*known)
	}
	s.leaders[leader].office = &o
	return &o
}

// A breach is a broken promise.
type breach struct{ kind, detail string }

const (
	electedWithout = "a leader is elected without a confirmed entry"
	servesWithout  = "a leader is in office without a confirmed entry"
	servesOutrun   = "a leader is in office without what a paused one has had confirmed since its era began"
	strandsAStore  = "a store is shut out for good"
	restoreForgets = "a restore forgets a confirmed entry"
	restoreBoasts  = "a restore says that nothing is lost, and has lost something"
	restoreRefuses = "a restore refuses after covered faults"
)

func (s *modelState) serving() string {
	if s.outrun {
		return servesOutrun
	}
	return servesWithout
}

func breaks(kind, format string, args ...any) { panic(breach{kind, fmt.Sprintf(format, args...)}) }

// steps yields every state that can follow, and says how. A nil one is a step that is refused.
func (m *model) steps(s *modelState, yield func(*modelState, string, ...any)) {
	for quorum := range byte(1 << m.members) {
		if bits.OnesCount8(quorum) == m.members/2+1 {
			m.commits(s, quorum, yield)
			m.electionsBy(s, quorum, yield)
		}
	}
	if m.grows {
		m.commits(s, 1, yield)
		m.electionsBy(s, 1, yield)
	}
	for i, l := range s.leaders {
		listed := setOf(m.after(l.log).stores())
		for set := listed; set > 0; set = (set - 1) & listed {
			if !l.office.inOffice() && m.mayMeet(s, i) {
				yield(m.claim(s, i, set), "leader %v claims the stores %b", l.log, set)
			} else if l.office.inOffice() && bits.OnesCount8(set) == 1 {
				yield(m.feed(s, i, bits.TrailingZeros8(set)), "leader %v feeds store %d", l.log, bits.TrailingZeros8(set))
			}
		}
	}
	m.harms(s, yield)
}

// mayMeet reports whether a leader can count on a store's new process. It takes a majority's word that it still leads.
func (m *model) mayMeet(s *modelState, leader int) bool {
	return leader == len(s.leaders)-1 || m.countsWhenDeposed
}

// commit writes the newest leader's log to a majority. A member that has other entries gives them up.
func (m *model) commit(s *modelState, quorum byte, h history) *modelState {
	next := s.clone()
	for i := range next.members {
		if quorum&(1<<i) != 0 {
			next.members[i] = modelMember{log: h}
		}
	}
	return next
}

func (m *model) commits(s *modelState, quorum byte, yield func(*modelState, string, ...any)) {
	newest := len(s.leaders) - 1
	if newest < 0 {
		return
	}
	l := s.leaders[newest]
	log := func(s *modelState, kind, stores byte) {
		h := l.log.with(kind, stores)
		if m.alone(h) != (quorum == 1) {
			return
		}
		next := m.commit(s, quorum, h)
		next.leaders[newest].log = h
		o := next.editOffice(newest)
		o.ledger = m.after(h).ledger
		o.list(m.after(h).stores(), h.size())
		yield(next, "the members %b commit %v", quorum, h)
	}
	listed := setOf(m.after(l.log).stores())
	if s.tasks < m.tasks {
		more := s.clone()
		more.tasks++
		log(more, submits, 0)
	}
	if joiners := byte(1<<len(m.nodes) - 1<<m.listed); joiners&^listed != 0 {
		log(s, lists, listed|joiners)
	}
	if roster := l.office.enrol().GetRoster(); roster != nil {
		var seated byte
		for _, seat := range roster.Seats {
			seated |= 1 << number(seat.Name)
		}
		for _, name := range roster.Lost {
			seated |= 1 << lostShift << number(name)
		}
		log(s, seatsKind, seated)
		if back := byte(1) << (len(m.nodes) - 1); m.seatsAtOnce && seated&back == 0 && len(roster.Lost) < len(l.office.ledger.Roster.Lost) {
			log(s, seatsKind, seated|back)
		}
	}
	if admitted := l.log.find(admits); m.grows && admitted == 0 && l.log.has(s.told) {
		log(s, admits, 0)
	} else if admitted > 0 && quorum&1 != 0 && m.alone(l.log) && (m.growsAtOnce || l.office.spread() >= admitted) {
		log(s, promotes, 0)
	}
	if last := m.nodes[len(m.nodes)-1].Name; s.declarations < m.declarations && quorum&(quorum+1) == 0 && l.log.has(s.told) { // as the operator has vouched
		next := s.clone()
		next.declarations++
		o := next.editOffice(newest)
		if o.lost(last, errBroken); o.declareLost(last) == nil {
			o.noteProof()
			yield(next, "store %s is declared lost", last)
		}
	}
	if i := 1 + s.removals; s.removals < m.removals {
		if m.removesLast {
			i = m.listed - 1 - s.removals
		}
		s = s.clone()
		if s.removals++; !m.removedRunOn {
			s.stores[i].chain = revived(s.stores[i].chain)
		}
		log(s, lists, listed&^(1<<i))
	}
}

func (m *model) electionsBy(s *modelState, quorum byte, yield func(*modelState, string, ...any)) {
	if s.elections == m.elections {
		return
	}
	var freshest, freshestOfAll history
	var voters []history
	sound := true
	for i, member := range s.members {
		if member.log.end().Compare(freshestOfAll.end()) > 0 {
			freshestOfAll = member.log
		}
		if quorum&(1<<i) == 0 {
			continue
		}
		if voters, sound = append(voters, member.log), sound && !member.harmed; member.log.end().Compare(freshest.end()) > 0 {
			freshest = member.log
		}
	}
	if actsAlone := quorum&1 != 0 && s.members[0].log != "" && m.alone(s.members[0].log); m.grows && (actsAlone != (quorum == 1) || freshest == "") {
		return
	}
	if m.grows && quorum == 1 { // it waits for the reports of only those that it has admitted
		sound = freshest.find(admits) == 0
	}
	elect := func(h history, era, term byte, how string) {
		if m.alone(h) != (quorum == 1) {
			return
		}
		if quorum != 1 && !s.outrun && !h.has(s.told) {
			breaks(electedWithout, "%s, the members %b elect %v after %v was told", how, quorum, h, s.told)
		}
		h += history([]byte{era, term, byte(s.elections + 2), begins, 0})
		next := m.commit(s, quorum, h)
		next.elections++
		next.leaders = slices.DeleteFunc(next.leaders[max(len(next.leaders)-1, 0):], func(l modelLeader) bool { return m.alone(l.log) || s.told.has(l.log) })
		next.leaders = append(next.leaders, m.newLeader(h, quorum == 1))
		yield(next, "%s, the members %b elect %v", how, quorum, h)
	}
	if sound {
		elect(freshest, freshest.last()[0], freshest.last()[1]+1, "as in Raft")
	} else if freshestOfAll != "" {
		elect(freshestOfAll, freshestOfAll.last()[0], freshestOfAll.last()[1]+1, "once all have reported")
	}
	slices.Sort(voters)
	for _, asker := range slices.Compact(voters) {
		for heard := byte(1); heard < 1<<len(m.nodes) && asker != "" && !m.alone(asker); heard++ {
			if floor := m.testimonyOf(s, asker, heard); floor != nil && freshest.end().Compare(floor) >= 0 {
				elect(freshest, byte(s.elections+1), 1, fmt.Sprintf("on the word of the stores %b to the member with %v", heard, asker))
				return
			}
		}
	}
}

func (m *model) testimonyOf(s *modelState, asker history, heard byte) *api.TailPoint {
	answers := map[seat]answer{}
	for i, n := range m.nodes {
		if answers[seatOf(n)] = (answer{err: errBroken}); heard&(1<<i) != 0 {
			answers[seatOf(n)] = answer{standing: s.stores[i].chain.Standing()}
		}
	}
	return m.testify(m.after(asker), asker.end(), answers)
}

// claim has a leader judge some stores, and claim those that have nothing against it.
func (m *model) claim(s *modelState, leader int, set byte) *modelState {
	next := s.clone()
	o, l := next.editOffice(leader), s.leaders[leader]
	for _, n := range m.among(set) {
		err := m.judge(o, n.Name, s.stores[number(n.Name)].chain.Standing(), l.log.size())
		if errors.Is(err, errOtherHistory) && l.office.inOffice() && leader == len(s.leaders)-1 && m.members > 1 {
			breaks(strandsAStore, "store %s has %v, and the leader %v", n.Name, s.stores[number(n.Name)].log, l.log)
		} else if err != nil {
			return nil
		}
	}
	if !o.mayClaim() {
		return nil
	}
	for _, n := range m.among(set) {
		c := &next.stores[number(n.Name)].chain
		*c = (*c).Clone()
		_, err := (*c).Append(&api.TailAppend{Leader: o.self, Claim: (*c).Standing()})
		check(err)
		o.claimed(n.Name, false)
	}
	return next
}

// feed has a leader in office send a store all its log, and tell what that confirms. Only the newest can vouch for it.
func (m *model) feed(s *modelState, leader, store int) *modelState {
	standing := s.stores[store].chain.Standing()
	if known := standing.Current && standing.Leader.Compare(s.leaders[leader].office.self) == 0; !known && !m.mayMeet(s, leader) {
		return nil
	}
	next := m.claim(s, leader, 1<<store)
	if next == nil {
		return nil
	}
	l, to, name := next.leaders[leader], &next.stores[store], m.nodes[store].Name
	o := l.office
	_, err := to.chain.Append(heartbeatOf(o.self, l.log.end(), leader == len(s.leaders)-1))
	check(err)
	if !o.counts(o.store(name)) {
		return next
	}
	base := o.self.At(o.self.Term, l.log.size())
	if news, _ := to.chain.MayRebase(o.self, base); news {
		to.chain.Rebase(&api.TailStanding{Leader: o.self, Committed: l.log.end(), Base: base})
		to.log = l.log
	}
	o.acked(name, &api.TailAck{Held: l.log.size()})
	if told := l.log.upTo(o.advance()); told.has(next.told) {
		next.told, next.outrun = told, next.outrun || !next.leaders[len(next.leaders)-1].log.has(told)
	} else if !next.told.has(told) {
		breaks(next.serving(), "it tells %v after %v", told, next.told)
	}
	return next
}

func (m *model) harms(s *modelState, yield func(*modelState, string, ...any)) {
	earlier := func(h history) []history {
		all := []history{""}
		for index := m.genesis.size(); index <= h.size(); index++ {
			all = append(all, h.upTo(index))
		}
		return all
	}
	if m.grows && m.alone(s.told) {
		return
	}
	for i, member := range s.members {
		for _, h := range earlier(member.log) {
			if s.harmedMembers < m.harmedMembers && s.elections < m.elections && h != member.log && (h != "" || m.members > 1) && (i == 0 || !m.grows) {
				next := s.clone()
				next.members[i] = modelMember{h, true}
				if next.harmedMembers++; m.members == 1 {
					next.leaders = nil
				}
				yield(next, "member %d goes back to %v", i, h)
			}
		}
	}
	for i, store := range s.stores {
		if store.harmed || !strings.Contains(m.harmedSites, m.sites[i:i+1]) {
			continue
		}
		for _, h := range earlier(store.log) {
			next := s.clone()
			next.stores[i] = storeWith(h)
			next.stores[i].harmed = true
			yield(next, "store %d goes back to %v", i, h)
		}
	}
}

func (m *model) harmedAt(s *modelState) map[byte]bool {
	sites := map[byte]bool{}
	for i, store := range s.stores {
		if store.harmed {
			sites[m.sites[i]] = true
		}
	}
	return sites
}

// checkLeaders demands that the newest leader is not in office without all that has been told.
func (m *model) checkLeaders(s *modelState) {
	if n := len(s.leaders); n > 0 && s.leaders[n-1].office.inOffice() && !s.leaders[n-1].log.has(s.told) {
		breaks(s.serving(), "it has %v, and %v was told", s.leaders[n-1].log, s.told)
	}
}

// checkRestores restores the first backup with every store, and without each one. No other server answers.
func (m *model) checkRestores(s *modelState) {
	for lost := -1; lost < len(m.nodes); lost++ {
		harmed := m.harmedAt(s)
		var without []string
		if lost >= 0 {
			without, harmed[m.sites[lost]] = []string{m.nodes[lost].Name}, true
		}
		found, heard, directory := m.genesis, map[string]*api.TailStanding{}, m.after(m.genesis).directory
		for asked := (*api.Directory)(nil); asked != directory; {
			asked = directory
			for _, n := range asked.Nodes {
				if !slices.Contains(without, n.Name) {
					heard[n.Name] = s.stores[number(n.Name)].chain.Standing()
				}
			}
			if names := furthest(heard); len(names) > 0 {
				found = s.stores[number(names[0])].log
			}
			if later := m.after(found).directory; later.Epoch > directory.Epoch {
				directory = later
			}
		}
		whole, claims, err := m.restore(source{found.end(), m.after(found).ledger}, directory.Nodes, heard, without)
		switch covered := len(harmed) <= 1 && m.removals == 0; {
		case err != nil && covered && s.harmedMembers == 0 && len(emptied(heard))+len(without) <= 1:
			breaks(restoreRefuses, "without %v: %v", without, err)
		case err != nil || found.has(s.told):
		case claims:
			breaks(restoreBoasts, "without %v it finds %v, and %v was told", without, found, s.told)
		case covered && whole:
			breaks(restoreForgets, "without %v it finds %v, and %v was told", without, found, s.told)
		}
	}
}
