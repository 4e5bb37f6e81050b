package logtail

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/api"
	"example.org/tess/internal/data/tail"
)

// The simulation runs the real decisions of leaders, stores and restores, and the stores' real files, on disks in memory.
// Raft is a model: any leader has all that is committed, and only the newest can commit more.

// An entry's id is never given twice, in any history.
type entry struct {
	term, id uint64
	command  *Command
}

// A group is one history of one group of matchmakers. Entry i is at log[i-1].
type group struct {
	epoch, id uint64
	origin    []uint64 // the ids that it was restored with
	committed []entry
	term      uint64
	small     bool
	suffixes  [][]entry // logs of earlier leaders, from which the next may come
	leaders   []*leader // the newest last
	stopped   bool
}

func ledgerOf(log []entry) (l *Ledger) {
	for _, e := range log {
		if e.command != nil {
			l = l.after(e.command)
		}
	}
	return l
}

func (g *group) ids(upTo uint64) []uint64 {
	ids := slices.Clone(g.origin)
	for _, e := range g.committed[:upTo] {
		ids = append(ids, e.id)
	}
	return ids
}

type leader struct {
	group     *group
	self      *api.TailPoint
	log       []entry
	begun     uint64 // the index of its reign's entry
	committed uint64
	compacted uint64
	office    *office // nil until its reign is committed
	sessions  map[string]*session
}

func (l *leader) holds(term, index uint64) bool {
	return index >= l.compacted && index <= uint64(len(l.log)) && l.log[index-1].term == term
}

// A session is a feeder's, with the messages that are on their way.
type session struct {
	standing *api.TailStanding
	judged   bool
	asked    bool // the claim has been sent
	claimed  bool
	vouches  uint64
	after    *api.TailPoint
	wants    bool
	state    *api.TailPoint
	sent     []*api.TailAppend
	acks     []*api.TailAck
	broken   error // which the leader learns after the acknowledgements
}

type simStore struct {
	node   *api.Node
	fs     *vfs.MemFS
	disk   *tail.Disk
	images []*vfs.MemFS
	down   bool
	// A store that has lost data is sent the directory when it reports again. No other is, so that only the log can name new stores.
	harmed bool
	knows  int
}

// A saved is a backup.
type saved struct {
	source
	ids []uint64
}

type world struct {
	rand    *rand.Rand
	serial  uint64
	stores  []*simStore
	groups  []*group // that run
	made    []*group // restored, and not started yet
	real    *group   // the one that told last
	images  []*group // of its disk, from when it was small
	backups []saved
	ledgers map[uint64]*Ledger // by the id of the entry that leaves it

	told []uint64
	// exposed says that the promise does not cover another lost disk: the last one has not been made up for.
	exposed bool
	grown   bool           // stores have joined
	named   map[uint64]int // by an entry's id: the directory has the first so many stores from there on
	seen    map[string]int

	neverDoubts bool // a small group's leader trusts its disk, which the seeds must notice
}

var errBroken = errors.New("the connection broke")

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func newWorld(seed uint64) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), ledgers: map[uint64]*Ledger{}, seen: map[string]int{}}
	w.named = map[uint64]int{}
	var nodes []*api.Node
	for range pick(w.rand, []int{2, 3, 3, 3, 4, 6}) {
		nodes = append(nodes, w.addStore())
	}
	w.real = w.found(nil, &Ledger{Required: true, Roster: rosterOf(nodes...)}, len(nodes))
	for _, s := range w.stores { // as any store on a roster has been
		_, err := s.disk.Append(&api.TailAppend{Leader: &api.TailPoint{Group: w.real.id, Term: 1}, Claim: s.disk.Standing()})
		check(err)
	}
	w.groups = []*group{w.real}
	w.backUp(w.real)
	return w
}

func (w *world) addStore() *api.Node {
	s := &simStore{node: &api.Node{Name: fmt.Sprint("store-", len(w.stores)), Address: "there", Site: fmt.Sprint("site-", w.rand.IntN(4))}}
	w.stores = append(w.stores, s)
	w.reboot(s, vfs.NewCrashableMem())
	return s.node
}

// directory returns the stores that some entries name.
func (w *world) directory(ids []uint64) []*simStore {
	n := 0
	for _, id := range ids {
		n = max(n, w.named[id])
	}
	return w.stores[:n]
}

func (w *world) entry(term uint64, c *Command) entry {
	w.serial++
	return entry{term, w.serial, c}
}

func (w *world) found(origin []uint64, l *Ledger, stores int) *group {
	g := &group{epoch: l.Epoch, id: w.rand.Uint64(), origin: origin, term: 1, small: true}
	w.commitTo(g, []entry{w.entry(1, &Command{Kind: &Command_Found{l}})})
	w.named[w.serial] = stores
	return g
}

func (w *world) commitTo(g *group, log []entry) {
	for i := len(g.committed); i < len(log); i++ {
		w.ledgers[log[i].id] = ledgerOf(log[:i+1])
	}
	g.committed = slices.Clone(log)
}

func (w *world) elect(g *group) {
	log := slices.Clone(g.committed)
	if len(g.leaders) > 0 {
		g.suffixes = append(g.suffixes, g.leaders[len(g.leaders)-1].log)
	}
	g.suffixes = slices.DeleteFunc(g.suffixes, func(s []entry) bool { return len(s) < len(log) || s[len(log)-1].id != log[len(log)-1].id })
	if len(g.suffixes) > 0 {
		s := pick(w.rand, g.suffixes)
		log = slices.Clone(s[:len(log)+w.rand.IntN(len(s)-len(log)+1)])
	}
	g.term++
	l := &leader{group: g, self: &api.TailPoint{Epoch: g.epoch, Group: g.id, Term: g.term, Run: w.rand.Uint64()}, compacted: 1, sessions: map[string]*session{}}
	l.log = append(log, w.entry(g.term, nil))
	before := ledgerOf(log).lastTerm()
	first := uint64(slices.IndexFunc(l.log, func(e entry) bool { return e.term > before })) + 1
	l.log = append(l.log, w.entry(g.term, &Command{Kind: &Command_Begin{&Reign{Term: g.term, Run: l.self.Run, Index: first}}}))
	l.begun = uint64(len(l.log))
	if g.small { // there is no other member to be deposed by
		g.leaders = nil
	}
	g.leaders = append(g.leaders[max(len(g.leaders)-2, 0):], l)
}

// lead takes one step of what a leader does by itself.
func (w *world) lead(l *leader) {
	g := l.group
	switch w.rand.IntN(3) {
	case 0:
		var c *Command
		if l.office != nil && l.office.maySucceed() {
			c = &Command{Kind: &Command_Succeeded{true}}
		} else if l.office != nil && !slices.ContainsFunc(l.log[l.committed:], func(e entry) bool { return e.command != nil }) {
			if c = l.office.enrol(); len(c.GetRoster().GetSeats()) > len(l.office.ledger.Roster.Seats) {
				w.seen["a new store is enrolled"]++
			} else if err := l.office.stalled(); err != nil && err.Error() == l.office.awaitsTheOld().Error() {
				w.seen["a new store waits for the old ones"]++
			}
		}
		l.log = append(l.log, w.entry(l.self.Term, c))
		if w.rand.IntN(4) == 0 { // the stores join
			w.named[w.serial] = len(w.stores)
		}
	case 1:
		if from := max(l.committed, l.begun-1); l.self.Term == g.term {
			l.committed = from + uint64(w.rand.IntN(len(l.log)-int(from)+1))
			w.commitTo(g, l.log[:l.committed])
		}
	case 2:
		if w.rand.IntN(10) == 0 {
			l.compacted = max(l.compacted, l.committed)
		}
	}
	if l.committed < l.begun {
		return
	}
	ledger := w.ledgers[l.log[l.committed-1].id]
	if l.office == nil {
		l.office = newOffice(l.self, ledger, g.small && !w.neverDoubts)
	}
	var nodes []*api.Node
	for _, s := range w.directory(g.ids(l.committed)) {
		nodes = append(nodes, s.node)
	}
	l.office.ledger, l.office.doubted, l.office.small = ledger, l.office.doubted && g.small, g.small
	l.office.list(nodes, l.committed)
	w.tell(l)
}

// tell has a caller hear of all that the leader may say. Every answer must go on from all earlier ones.
func (w *world) tell(l *leader) {
	o := l.office
	held := min(o.advance(), l.committed)
	if held < l.begun-1 {
		return
	}
	ids := l.group.ids(held)
	if n := min(len(ids), len(w.told)); !slices.Equal(ids[:n], w.told[:n]) {
		panic(fmt.Sprintf("a leader of epoch %d told\n%v after\n%v", l.group.epoch, ids, w.told))
	}
	if len(ids) > len(w.told) {
		if w.real != l.group {
			w.real, w.images = l.group, nil
			w.seen["a restored group serves"]++
		}
		w.told = ids
	}
	// The margin is back when two stores have all that this leader may tell, and it counts on no disk that has gone.
	stale := o.count(func(s *store) bool { return s.trouble == nil && l.sessions[s.node.Name].broken != nil })
	uninformed := w.grown && slices.ContainsFunc(w.stores, func(s *simStore) bool { return s.harmed })
	if o.count(func(s *store) bool { return s.held >= o.held }) >= 2 && !uninformed && stale == 0 && l.group == w.real && l.self.Term == l.group.term && len(ids) == len(w.told) {
		w.exposed = false
	}
}

// feed takes one step of a session, as a feeder would.
func (w *world) feed(l *leader, store *simStore) {
	o, name := l.office, store.node.Name
	s := l.sessions[name]
	lose := func(why error) {
		o.lost(name, why)
		delete(l.sessions, name)
	}
	switch {
	case o.stores[name] == nil:
	case s == nil && store.down:
		o.lost(name, errBroken)
	case s == nil:
		l.sessions[name] = &session{standing: store.disk.Standing()}
	case !s.judged:
		s.judged = true
		if err := o.judge(name, s.standing, l.committed, 0); err != nil {
			w.seen[err.Error()]++
			l.group.stopped = l.group.stopped || errors.Is(err, errOtherHistory) && o.doubted && l.self.Term == l.group.term
			lose(err)
		}
	case !s.asked:
		if s.asked = o.mayClaim(); s.asked {
			s.sent = append(s.sent, &api.TailAppend{Leader: l.self, Claim: s.standing})
		}
	case len(s.acks) > 0 && w.rand.IntN(2) == 0:
		if s.claimed {
			o.acked(name, s.acks[0])
		} else {
			s.claimed, s.after = true, o.resume(s.standing, l.holds)
			if o.claimed(name, s.after != nil); l.self.Term == l.group.term {
				s.vouches = s.standing.Life
			}
			if store.harmed && l.group == w.real && l.self.Term == l.group.term {
				store.harmed, store.knows = false, len(o.stores)
			}
		}
		s.acks = s.acks[1:]
	case s.broken != nil:
		lose(s.broken)
	case len(s.sent) > 0 && w.rand.IntN(3) > 0:
		n := 1 + w.rand.IntN(len(s.sent))
		ack, err := store.disk.Append(s.sent[:n]...)
		if s.sent, s.broken = s.sent[n:], err; err == nil {
			s.acks, s.wants = append(s.acks, ack), w.rand.IntN(8) == 0
		}
	case s.state != nil && w.rand.IntN(2) == 0:
		if s.broken = w.rebase(l, store, s.state); s.state.Compare(s.after) > 0 {
			s.after = s.state
		}
		s.state = nil
	case s.claimed:
		w.send(l, name, s)
	}
	w.tell(l)
}

func (w *world) send(l *leader, name string, s *session) {
	m := &api.TailAppend{Leader: l.self}
	if l.office.inOffice() {
		m.Committed, m.Vouches = l.office.committed(l.committed), s.vouches
	}
	if l.office.keeps(name) {
		if s.after.GetIndex() < l.compacted {
			s.after = nil
		}
		if s.state == nil && (s.after == nil || s.wants) {
			s.state = l.self.At(l.self.Term, l.committed)
		}
		last := min(uint64(len(l.log)), s.after.GetIndex()+uint64(w.rand.IntN(12)), l.committed)
		for m.After = s.after; s.after != nil && s.after.Index < last; {
			e := l.log[s.after.Index]
			m.Entries = append(m.Entries, &api.TailEntry{Term: e.term, Sealed: binary.BigEndian.AppendUint64(nil, e.id)})
			s.after = s.after.At(e.term, s.after.Index+1)
		}
	}
	s.sent = append(s.sent, m)
}

func (w *world) rebase(l *leader, store *simStore, base *api.TailPoint) error {
	state, _ := binary.Append(nil, binary.BigEndian, l.group.ids(base.Index))
	parts := []*api.TailPart{{Standing: &api.TailStanding{Leader: l.self, Committed: l.office.committed(base.Index), Base: base}}, {State: state}, {End: true}}
	head, err := tail.Receive(store.fs, tail.Folder, func() (*api.TailPart, error) {
		if len(parts) == 0 {
			return nil, io.ErrUnexpectedEOF
		}
		defer func() { parts = parts[1:] }()
		return parts[0], nil
	})
	check(err)
	return store.disk.Rebase(head)
}

// reboot starts a store on a disk.
func (w *world) reboot(s *simStore, fs *vfs.MemFS) {
	disk, err := tail.Open(fs, tail.Folder)
	check(err)
	s.fs, s.disk = fs, disk
	for _, g := range w.groups {
		for _, l := range g.leaders {
			if session := l.sessions[s.node.Name]; session != nil && (session.asked || w.rand.IntN(2) == 0) {
				session.broken, session.asked, session.judged = errBroken, true, true
			}
		}
	}
}

// cutPower returns what has been synced.
func cutPower(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

func (w *world) backUp(g *group) {
	last := g.committed[len(g.committed)-1]
	at := &api.TailPoint{Epoch: g.epoch, Group: g.id, Term: last.term, Index: uint64(len(g.committed))}
	w.backups = append(w.backups, saved{source{at, w.ledgers[last.id]}, g.ids(at.Index)})
}

// restore makes a group from a backup and every store but one that may be named. It must have all that was told.
func (w *world) restore(without *simStore) *group { return w.restoreGiven(0, without) }

// restoreGiven is for an operator who gives the addresses of the first so many stores.
func (w *world) restoreGiven(named int, without *simStore) *group {
	heard, disks := map[string]*api.TailStanding{}, map[string]*tail.Disk{}
	backup := pick(w.rand, w.backups)
	from := backup
	for known := 0; known < max(named, len(w.directory(from.ids))); {
		known = max(named, len(w.directory(from.ids)))
		for _, s := range w.stores[:known] {
			if s != without {
				heard[s.node.Name], disks[s.node.Name] = s.disk.Standing(), s.disk
				named = max(named, s.knows)
			}
		}
		if names := furthest(heard); len(names) > 0 && !backup.outruns(heard) {
			name := pick(w.rand, names)
			ids := fetch(disks[name])
			from = saved{source{heard[name].Last, w.ledgers[ids[len(ids)-1]]}, ids}
		} else if len(names) > 0 {
			w.seen["the backup is further"]++
		}
	}
	if len(from.ids) < len(w.told) || !slices.Equal(from.ids[:len(w.told)], w.told) {
		panic(fmt.Sprintf("a restore brought back\n%v after\n%v", from.ids, w.told))
	}
	var floor uint64
	if without != nil {
		floor = w.serial // as a right clock would be
	}
	w.seen["restore"]++
	return w.found(from.ids, from.successor(heard, floor), 0)
}

func fetch(d *tail.Disk) (ids []uint64) {
	r, err := d.Read()
	check(err)
	defer r.Close()
	check(r.Each(func(p *api.TailPart) error {
		for id := range slices.Chunk(p.State, 8) {
			ids = append(ids, binary.BigEndian.Uint64(id))
		}
		for _, e := range p.Entries {
			ids = append(ids, binary.BigEndian.Uint64(e.Sealed))
		}
		return nil
	}))
	return ids
}

// work takes one step of any leader.
func (w *world) work() {
	w.groups = slices.DeleteFunc(w.groups, func(g *group) bool { return g.stopped })
	if len(w.groups) == 0 {
		return
	}
	g := pick(w.rand, w.groups)
	if len(g.leaders) == 0 {
		w.elect(g)
	}
	l := g.leaders[len(g.leaders)-1]
	if w.rand.IntN(4) == 0 {
		l = pick(w.rand, g.leaders)
	}
	if l.office == nil || w.rand.IntN(4*len(w.stores)) == 0 {
		w.lead(l)
	} else {
		w.feed(l, pick(w.rand, w.stores))
	}
}
