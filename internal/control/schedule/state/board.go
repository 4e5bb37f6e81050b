package state

import (
	"cmp"
	"slices"
)

// A board holds the jobs that one region may take at one tier. It is a treap of users in fair-share
// order, in which each node knows the least that any job below it needs. A search for the first user
// with a job that fits therefore skips whole subtrees of users whose jobs are too large.
type board struct {
	index  int // of its seats in user.seats
	Root   *Seat
	anyone *User   // if set, all jobs share this user's seat
	stale  []*Seat // whose user's share has changed; they are moved before the next search
}

// A seat is one user's place on one board. It is in the treap exactly while it has lanes.
type Seat struct {
	User        *User
	Board       *board
	Lanes       []*lane // in the order of their heads
	Share       float64 // the user's, when the seat was last moved
	stale       bool
	loose       bool // it has lost a lane since Own was worked out
	Own, Below  Size // least over its own lanes, and over its subtree
	Left, Right *Seat
}

// A lane is a seat's jobs of one class, in a heap by rank. Those for which a pilot is making room have lanes of their own, since there may be thousands.
type lane struct {
	Seat     *Seat
	class    *Class
	priority int
	life     float32 // that they need
	band     Band
	reserved bool
	region   int
	at       int // in its seat
	head     post
	least    Size // may be less than any job's need, since removals do not raise it
	Posts    []post
	// Starved is since when narrower jobs have been overtaking it; 0 if they have not.
	Starved float64
}

// A post is a job in a lane.
type post struct {
	rank   float64
	serial uint64 // the job's
	Job    *Job
}

// A spot is where a job stands in one region.
type Spot struct {
	Lack      int64 // bytes of its inputs that are neither held nor on order
	Lane      *lane // nil if it is not posted
	Pos       int32
	Absent    int32 // inputs that are not wholly held
	Overflows bool  // the region's caches cannot keep the job's inputs
	Avoided   bool  // the job has failed on all its pilots, and there are others
	Choked    bool  // its output would leave the region too late, and another sooner
	Yields    bool  // it has left the room in the caches to jobs that can start sooner
	Barred    bool  // the region cannot afford to fetch them again
}

// Before orders posts by rank, and then by arrival.
func (p post) Before(q post) bool {
	return p.rank < q.rank || p.rank == q.rank && p.serial < q.serial
}

// Add posts j, which must not be posted in the board's region.
func (b *board) Add(j *Job, region int, rank float64) {
	st, reserved := cmp.Or(b.anyone, j.Task.Owner).seat(b), j.Reserved != nil
	at := slices.IndexFunc(st.Lanes, func(l *lane) bool {
		return l.class == j.Class && l.priority == j.Task.Priority && l.life == j.Need.Life && l.reserved == reserved && l.band == j.Need.Band
	})
	if at < 0 {
		at = len(st.Lanes)
		st.Lanes = append(st.Lanes, &lane{Seat: st, class: j.Class, priority: j.Task.Priority, life: j.Need.Life, band: j.Need.Band, reserved: reserved, region: region, at: at, least: nothing()})
		if at == 0 {
			st.Share, st.Own = st.User.Share, j.Need
			b.Root = b.Root.insert(st)
		}
	}
	l := st.Lanes[at]
	j.Spots[region].Lane = l
	l.Posts = append(l.Posts, post{rank, j.Serial, j})
	l.fix(len(l.Posts) - 1)
	if least := l.least.Least(j.Need); least != l.least {
		l.least = least
		st.setOwn(st.Own.Least(least))
	}
}

// Remove takes j off the lane.
func (l *lane) Remove(j *Job) {
	sp := &j.Spots[l.region]
	at, n := int(sp.Pos), len(l.Posts)-1
	sp.Lane = nil
	l.Posts[at], l.Posts[n] = l.Posts[n], post{}
	l.Posts = l.Posts[:n]
	if at < n {
		l.fix(at)
	}
	if n > 0 {
		return
	}
	st := l.Seat
	st.Lanes = slices.Delete(st.Lanes, l.at, l.at+1)
	for _, later := range st.Lanes[l.at:] {
		later.at--
	}
	if st.loose = len(st.Lanes) > 0; !st.loose {
		st.Board.Root = st.Board.Root.delete(st)
	}
}

// fix moves the post at i to its place in the heap. It is written out because this is the hottest
// path of the package, and container/heap would box every post.
func (l *lane) fix(i int) {
	p := l.Posts[i]
	for i > 0 && p.Before(l.Posts[(i-1)/2]) {
		l.set(i, l.Posts[(i-1)/2])
		i = (i - 1) / 2
	}
	for c := 2*i + 1; c < len(l.Posts); c = 2*i + 1 {
		if c+1 < len(l.Posts) && l.Posts[c+1].Before(l.Posts[c]) {
			c++
		}
		if !l.Posts[c].Before(p) {
			break
		}
		l.set(i, l.Posts[c])
		i = c
	}
	l.set(i, p)
	if l.head != l.Posts[0] {
		l.reorder()
	}
}

// reorder moves a lane whose head has changed to its place among its seat's.
func (l *lane) reorder() {
	l.head = l.Posts[0]
	lanes := l.Seat.Lanes
	swap := func(other *lane) {
		l.at, other.at = other.at, l.at
		lanes[l.at], lanes[other.at] = l, other
	}
	for l.at > 0 && l.head.Before(lanes[l.at-1].head) {
		swap(lanes[l.at-1])
	}
	for l.at+1 < len(lanes) && lanes[l.at+1].head.Before(l.head) {
		swap(lanes[l.at+1])
	}
}

func (l *lane) set(i int, p post) {
	l.Posts[i] = p
	p.Job.Spots[l.region].Pos = int32(i)
}

// A query describes a pilot's free part to a board.
type Query struct {
	Free Size
	// Spare is what a job must also fit if another pilot is making room for it.
	Spare Size
	Shape *Shape
	User  *User           // the only one that it serves, if set
	Takes func(*Job) bool // a last check, which few jobs fail
	// Choosy says that many may, as on a slow machine. A lane is then given up once its first few have.
	Choosy  bool
	Most    int // if set, the search ends once about so many have
	refused int
	Above   *Task // if set, only jobs of a higher priority count
}

// First returns the best job that fits of the first user that has one.
func (b *board) First(q *Query) *Job {
	if q.User != nil && b.anyone == nil {
		return q.User.seat(b).best(q)
	}
	for _, st := range b.stale {
		st.stale = false
		if len(st.Lanes) > 0 {
			b.Root = b.Root.delete(st)
			st.Share = st.User.Share
			b.Root = b.Root.insert(st)
		}
	}
	clear(b.stale)
	b.stale = b.stale[:0]
	return b.Root.first(q)
}

func (st *Seat) first(q *Query) *Job {
	for ; st != nil && st.Below.Fits(q.Free) && (q.Most == 0 || q.refused < q.Most); st = st.Right {
		if j := st.Left.first(q); j != nil {
			return j
		}
		if j := st.best(q); j != nil {
			return j
		}
	}
	return nil
}

func (st *Seat) best(q *Query) *Job {
	if st.User.Capped || !st.Own.Fits(q.Free) {
		return nil
	}
	var best post
	for _, l := range st.Lanes {
		if best.Job != nil && best.Before(l.head) {
			break
		}
		if q.Above != nil && l.priority <= q.Above.Priority || !l.fits(&l.least, q) || !l.class.TaggedBy(q.Shape) {
			continue
		}
		if p := l.first(q); p.Job != nil && (best.Job == nil || p.Before(best)) {
			best = p
		}
	}
	if best.Job == nil && st.loose {
		st.summarize()
	}
	return best.Job
}

func (l *lane) fits(need *Size, q *Query) bool {
	return (!l.reserved || need.Fits(q.Spare)) && need.Fits(q.Free)
}

// first returns the head of the lane or, if that lacks disk or time, some other job that fits.
// A search that finds none tightens the lane's summary, so that it is not repeated.
func (l *lane) first(q *Query) post {
	least := nothing()
	const few = 4
	refused := 0
	for _, p := range l.Posts {
		if l.fits(&p.Job.Need, q) {
			if q.Takes(p.Job) {
				return p
			}
			q.refused++
			if refused++; refused == few && q.Choosy {
				return post{}
			}
		}
		least = least.Least(p.Job.Need)
	}
	if least != l.least {
		l.least = least
		l.Seat.summarize()
	}
	return post{}
}

// summarize brings the summaries of a seat in the treap, and of its ancestors, up to date.
func (st *Seat) summarize() {
	own := nothing()
	st.loose = false
	for _, l := range st.Lanes {
		own = own.Least(l.least)
	}
	st.setOwn(own)
}

func (st *Seat) setOwn(own Size) {
	if own != st.Own {
		st.Own = own
		st.Board.Root.refresh(st)
	}
}

func (st *Seat) refresh(target *Seat) {
	if st != target {
		(*st.toward(target)).refresh(target)
	}
	st.Sum()
}

// Sum works out the least need of st's subtree from its children's.
func (st *Seat) Sum() *Seat {
	st.Below = st.Own
	if st.Left != nil {
		st.Below = st.Below.Least(st.Left.Below)
	}
	if st.Right != nil {
		st.Below = st.Below.Least(st.Right.Below)
	}
	return st
}

// toward returns the child link under which other belongs.
func (st *Seat) toward(other *Seat) **Seat {
	if other.Share < st.Share || other.Share == st.Share && other.User.serial < st.User.serial {
		return &st.Left
	}
	return &st.Right
}

func (st *Seat) insert(n *Seat) *Seat {
	if st == nil {
		n.Left, n.Right = nil, nil
		return n.Sum()
	}
	link := st.toward(n)
	child := (*link).insert(n)
	*link = child
	if child.User.priority <= st.User.priority {
		return st.Sum()
	}
	if link == &st.Left {
		st.Left, child.Right = child.Right, st
	} else {
		st.Right, child.Left = child.Left, st
	}
	st.Sum()
	return child.Sum()
}

func (st *Seat) delete(n *Seat) *Seat {
	if st == n {
		return join(st.Left, st.Right)
	}
	link := st.toward(n)
	*link = (*link).delete(n)
	return st.Sum()
}

func join(a, b *Seat) *Seat {
	switch {
	case a == nil:
		return b
	case b == nil:
		return a
	case a.User.priority > b.User.priority:
		a.Right = join(a.Right, b)
		return a.Sum()
	default:
		b.Left = join(a, b.Left)
		return b.Sum()
	}
}

// A tier is one of a region's boards. Pilots take from the lowest that has a job for them.
type Tier int

// The planner's tiers. The other policies use the boards in their own way.
const (
	UrgentTier   Tier = iota // merges, interrupted jobs and small tasks, by fair share
	TurnTier                 // tasks that are in turn, and jobs that would be the night's tail, earliest first
	AnchoredTier             // that would be dear to run elsewhere, by fair share
	MobileTier               // by fair share
	SurplusTier              // better run elsewhere, but not worth an idle slot
	PartialTier              // of which only some steps can run here
	Tiers        Tier = 7
	Unposted     Tier = -1
)

// Tier says which of its region's boards b is.
func (b *board) Tier() Tier { return Tier(b.index) % Tiers }

func (t Tier) byRankAlone() bool { return t == TurnTier || t == SurplusTier }

// reserve has p, or no pilot if it is nil, make room for j.
func (j *Job) reserve(p *Pilot) {
	j.Reserved = p
	for region, sp := range j.Spots {
		if l := sp.Lane; l != nil {
			rank := l.Posts[sp.Pos].rank
			l.Remove(j)
			l.Seat.Board.Add(j, region, rank)
			if now := j.Spots[region].Lane; len(now.Posts) == 1 {
				now.Starved = l.Starved
			}
		}
	}
}

// Rerank moves j within the lane.
func (l *lane) Rerank(j *Job, rank float64) {
	if at := int(j.Spots[l.region].Pos); l.Posts[at].rank != rank {
		l.Posts[at].rank = rank
		l.fix(at)
	}
}
