package schedule

import (
	"cmp"
	"slices"
)

// A board holds the jobs that one region may take at one tier. It is a treap of users in fair-share
// order, in which each node knows the least that any job below it needs. A search for the first user
// with a job that fits therefore skips whole subtrees of users whose jobs are too large.
type board struct {
	index  int // of its seats in user.seats
	root   *seat
	anyone *user   // if set, all jobs share this user's seat
	stale  []*seat // whose user's share has changed; they are moved before the next search
}

// A seat is one user's place on one board. It is in the treap exactly while it has lanes.
type seat struct {
	user        *user
	board       *board
	lanes       []*lane
	share       float64 // the user's, when the seat was last moved
	stale       bool
	own, below  size // least over its own lanes, and over its subtree
	left, right *seat
}

// A lane is a seat's jobs of one class, in a heap by rank.
type lane struct {
	seat   *seat
	class  *class
	life   float32 // that they need
	region int
	least  size // may be less than any job's need, since removals do not raise it
	posts  []post
}

// A post is a job in a lane.
type post struct {
	rank float64
	job  *job
}

// A spot is where a job stands in one region.
type spot struct {
	lack      int64 // bytes of its inputs that are neither held nor on order
	lane      *lane // nil if it is not posted
	pos       int32
	absent    int32 // inputs that are not wholly held
	overflows bool  // the region's caches cannot keep the job's inputs
	avoided   bool  // the job has failed on all its pilots, and there are others
	barred    bool  // the region cannot afford to fetch them again
}

func (p post) before(q post) bool {
	return p.rank < q.rank || p.rank == q.rank && p.job.serial < q.job.serial
}

// add posts j, which must not be posted in the board's region.
func (b *board) add(j *job, region int, rank float64) {
	st := cmp.Or(b.anyone, j.task.user).seat(b)
	at := slices.IndexFunc(st.lanes, func(l *lane) bool { return l.class == j.class && l.life == j.need.life })
	if at < 0 {
		at = len(st.lanes)
		st.lanes = append(st.lanes, &lane{seat: st, class: j.class, life: j.need.life, region: region, least: nothing()})
		if at == 0 {
			st.share, st.own = st.user.share, j.need
			b.root = b.root.insert(st)
		}
	}
	l := st.lanes[at]
	j.spots[region].lane = l
	l.posts = append(l.posts, post{rank, j})
	l.fix(len(l.posts) - 1)
	if least := l.least.least(j.need); least != l.least {
		l.least = least
		st.summarize()
	}
}

// remove takes j off the lane.
func (l *lane) remove(j *job) {
	sp := &j.spots[l.region]
	at, n := int(sp.pos), len(l.posts)-1
	sp.lane = nil
	l.posts[at], l.posts[n] = l.posts[n], post{}
	l.posts = l.posts[:n]
	if at < n {
		l.fix(at)
	}
	if n > 0 {
		return
	}
	st := l.seat
	st.lanes = without(st.lanes, l)
	if len(st.lanes) == 0 {
		st.board.root = st.board.root.delete(st)
	} else {
		st.summarize()
	}
}

// fix moves the post at i to its place in the heap. It is written out because this is the hottest
// path of the package, and container/heap would box every post.
func (l *lane) fix(i int) {
	p := l.posts[i]
	for i > 0 && p.before(l.posts[(i-1)/2]) {
		l.set(i, l.posts[(i-1)/2])
		i = (i - 1) / 2
	}
	for c := 2*i + 1; c < len(l.posts); c = 2*i + 1 {
		if c+1 < len(l.posts) && l.posts[c+1].before(l.posts[c]) {
			c++
		}
		if !l.posts[c].before(p) {
			break
		}
		l.set(i, l.posts[c])
		i = c
	}
	l.set(i, p)
}

func (l *lane) set(i int, p post) {
	l.posts[i] = p
	p.job.spots[l.region].pos = int32(i)
}

// A query describes a pilot's free part to a board.
type query struct {
	free  size
	shape *shape
	user  *user           // the only one that it serves, if set
	takes func(*job) bool // a last check, which few jobs fail
}

// first returns the best job that fits of the first user that has one.
func (b *board) first(q *query) *job {
	if q.user != nil && b.anyone == nil {
		return q.user.seat(b).best(q)
	}
	for _, st := range b.stale {
		st.stale = false
		if len(st.lanes) > 0 {
			b.root = b.root.delete(st)
			st.share = st.user.share
			b.root = b.root.insert(st)
		}
	}
	clear(b.stale)
	b.stale = b.stale[:0]
	return b.root.first(q)
}

func (st *seat) first(q *query) *job {
	for ; st != nil && st.below.fits(q.free); st = st.right {
		if j := st.left.first(q); j != nil {
			return j
		}
		if j := st.best(q); j != nil {
			return j
		}
	}
	return nil
}

func (st *seat) best(q *query) *job {
	if st.user.capped || !st.own.fits(q.free) {
		return nil
	}
	var best post
	for _, l := range st.lanes {
		if !l.least.fits(q.free) || !l.class.taggedBy(q.shape) || best.job != nil && best.before(l.posts[0]) {
			continue
		}
		if p := l.first(q); p.job != nil && (best.job == nil || p.before(best)) {
			best = p
		}
	}
	return best.job
}

// first returns the head of the lane or, if that lacks disk or time, some other job that fits.
// A search that finds none tightens the lane's summary, so that it is not repeated.
func (l *lane) first(q *query) post {
	least := nothing()
	for _, p := range l.posts {
		if p.job.need.fits(q.free) && q.takes(p.job) {
			return p
		}
		least = least.least(p.job.need)
	}
	if least != l.least {
		l.least = least
		l.seat.summarize()
	}
	return post{}
}

// summarize brings the summaries of a seat in the treap, and of its ancestors, up to date.
func (st *seat) summarize() {
	own := nothing()
	for _, l := range st.lanes {
		own = own.least(l.least)
	}
	if own != st.own {
		st.own = own
		st.board.root.refresh(st)
	}
}

func (st *seat) refresh(target *seat) {
	if st != target {
		(*st.toward(target)).refresh(target)
	}
	st.sum()
}

func (st *seat) sum() *seat {
	st.below = st.own
	if st.left != nil {
		st.below = st.below.least(st.left.below)
	}
	if st.right != nil {
		st.below = st.below.least(st.right.below)
	}
	return st
}

// toward returns the child link under which other belongs.
func (st *seat) toward(other *seat) **seat {
	if other.share < st.share || other.share == st.share && other.user.serial < st.user.serial {
		return &st.left
	}
	return &st.right
}

func (st *seat) insert(n *seat) *seat {
	if st == nil {
		n.left, n.right = nil, nil
		return n.sum()
	}
	link := st.toward(n)
	child := (*link).insert(n)
	*link = child
	if child.user.priority <= st.user.priority {
		return st.sum()
	}
	if link == &st.left {
		st.left, child.right = child.right, st
	} else {
		st.right, child.left = child.left, st
	}
	st.sum()
	return child.sum()
}

func (st *seat) delete(n *seat) *seat {
	if st == n {
		return join(st.left, st.right)
	}
	link := st.toward(n)
	*link = (*link).delete(n)
	return st.sum()
}

func join(a, b *seat) *seat {
	switch {
	case a == nil:
		return b
	case b == nil:
		return a
	case a.user.priority > b.user.priority:
		a.right = join(a.right, b)
		return a.sum()
	default:
		b.left = join(a, b.left)
		return b.sum()
	}
}

// A tier is one of a region's boards. Pilots take from the lowest that has a job for them.
type tier int

// The planner's tiers. The other policies use the boards in their own way.
const (
	urgentTier   tier = iota // merges, interrupted jobs and small tasks, by fair share
	criticalTier             // jobs that would be the night's tail, most urgent first
	anchoredTier             // that would be dear to run elsewhere, by fair share
	mobileTier               // by fair share
	surplusTier              // better run elsewhere, but not worth an idle slot
	partialTier              // of which only some steps can run here
	tiers        tier = 7
	unposted     tier = -1
)

func (t tier) byRankAlone() bool { return t == criticalTier || t == surplusTier }

// rerank moves j within the lane.
func (l *lane) rerank(j *job, rank float64) {
	if at := int(j.spots[l.region].pos); l.posts[at].rank != rank {
		l.posts[at].rank = rank
		l.fix(at)
	}
}
