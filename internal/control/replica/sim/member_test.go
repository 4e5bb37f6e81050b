package sim

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/control/replica/disk"
)

// A member is a machine: a disk, a clock, and at times a running process.
type member struct {
	*world
	number  int
	name    string
	address string // its name, until it moves
	fs      *vfs.MemFS
	images  []*vfs.MemFS // earlier states of the disk
	life    *life        // nil while it is down
	refuses bool         // while down, peers learn so at once
	skew    time.Duration
	slow    bool          // its disk takes up to seconds
	backlog time.Duration // added to each apply
	sync    time.Duration // each write takes one to two times this more
	queued  time.Duration // its entries wait this long for its link

	// A member that has lost data is harmed until it votes again and has applied up to owes.
	harmed bool
	owes   uint64

	early  []*vfs.MemFS // images of the disk from while the group was growing
	narrow bool         // its link loses large packets
	twice  bool         // its name has been started at two addresses
	apart  bool         // it has such a disk, and may be logging a history of its own
}

// A life is one run of a member's process. It does what package replica does, with events for goroutines.
type life struct {
	*member
	core        *core.Core
	disk        *disk.Disk
	pausedUntil time.Duration
	busyUntil   time.Duration // it ticks and sends, and what arrives waits
	staged      bool
	hadState    bool // its disk had one at the start
	stagedApart bool // what is staged is of a history apart
	startedFew  bool // its disk had a state, with one or two voters
	lastNow     int64
	reached     *core.Position // the last entry that it has applied
	waiting     []answer       // for the stores
	reign       *reign
	clients     []func() // tell them that the connection broke
}

func (m *member) openDisk() *disk.Disk {
	d, err := disk.Open(disk.Config{
		FS: m.fs, Dir: "db", Machines: map[byte]disk.Machine{queue.Tag: queue.New()},
		Logger: slog.New(slog.DiscardHandler), Memory: 4 << 20, Fatal: must,
	})
	must(err)
	return d
}

func (m *member) clock() time.Time { return time.Unix(1_800_000_000, 0).Add(m.now + m.skew) }

func (m *member) found() {
	d := m.openDisk()
	_, err := d.Found(1, &core.Member{Id: 1, Name: m.name, Address: m.name, Voter: true}, false, &core.Batch{})
	must(err)
	must(d.Close())
}

// seeds are the first three members. An early disk knows of none.
func (m *member) seeds() (addresses []string) {
	for _, o := range m.members[:min(3, len(m.members))] {
		if !m.apart {
			addresses = append(addresses, o.address)
		}
	}
	return addresses
}

func (m *member) start() {
	if m.life != nil {
		return
	}
	m.note("%s starts", m.name)
	l := &life{member: m, disk: m.openDisk()}
	m.life = l
	saved, err := l.disk.Load()
	must(err)
	voters := slices.DeleteFunc(slices.Clone(saved.Applied.GetMembership().GetMembers()), func(x *core.Member) bool { return !x.Voter })
	l.hadState = saved.Applied != nil
	l.startedFew = saved.Applied != nil && len(voters) <= 2
	l.core = core.New(core.Config{
		Name: m.name, Address: m.address, Seeds: m.seeds, KeepLog: m.keepLog,
		MayJoin: func(string, string) bool { return true },
		Rand:    rand.New(rand.NewPCG(m.rand.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler), SkipRecovery: m.noRecovery,
	}, saved)
	var beat func()
	beat = func() {
		if l.now < l.busyUntil {
			l.core.TickBusy()
		} else {
			l.core.Tick()
		}
		l.later(tick-time.Millisecond+m.upTo(4*time.Millisecond), beat)
	}
	l.do(func() { l.later(m.upTo(tick), beat) })
	if m.stores != nil {
		l.later(tick, l.consult)
		l.later(tick, l.feed)
	}
}

// stop ends the process. Without power, the disk keeps only what was synced.
func (m *member) stop(power bool) {
	l := m.life
	if l == nil {
		return
	}
	m.note("%s stops, power %v", m.name, power)
	m.life, m.refuses = nil, power
	if !power {
		m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{})
	}
	must(l.disk.Close())
	for _, broken := range l.clients {
		broken()
	}
}

func (l *life) later(d time.Duration, event func()) { l.after(d, func() { l.do(event) }) }

// do gives the core an event, unless this life is over, and starts the I/O that follows.
func (l *life) do(event func()) {
	switch {
	case l.life != l:
		return
	case l.now < l.pausedUntil:
		l.later(l.pausedUntil-l.now, event)
		return
	}
	l.core.SetClock(l.clock())
	event()
	out := l.core.Flush()
	if err := l.core.Err(); err != nil {
		l.end(err)
		return
	}
	for _, o := range out.Send {
		if o.Bulk && l.queued > 0 {
			l.later(l.queued, func() { l.send(o) })
		} else {
			l.send(o)
		}
	}
	if out.Write != nil {
		l.write(out.Write)
	}
	if out.Apply != nil {
		l.apply(out.Apply)
	}
	if _, term := l.core.Leader(); term != 0 && !l.apart {
		if other, ok := l.leaders[term]; ok && other != l.number {
			violate("m%d and %s both led term %d", other, l.name, term)
		}
		l.leaders[term] = l.number
	}
}

// end does what a matchmaker does when its core has stopped.
func (l *life) end(err error) {
	l.note("%s at %s ends: %v", l.name, l.address, err)
	switch {
	case errors.Is(err, core.ErrOutdated) && l.harmed && l.startedFew:
		l.tally["outdated"]++
		must(l.disk.MarkOutdated())
		l.after(time.Second, l.start)
	case errors.Is(err, core.ErrMoved) && l.twice:
		l.tally["fenced"]++
	default:
		must(err)
	}
	l.stop(true)
}

func (l *life) diskTime() time.Duration {
	if l.slow {
		return l.upTo(4 * time.Second)
	}
	return l.upTo(20 * time.Millisecond)
}

func (l *life) write(w *core.Write) {
	extra := l.sync
	if extra > 0 {
		extra += l.upTo(extra)
	}
	l.later(extra+l.diskTime(), func() {
		must(l.disk.Write(w))
		if w.Install != nil {
			l.apart = l.stagedApart
			if l.stores != nil && l.hadState && l.core.Status().Applied == 0 {
				l.tally["diverged"]++
				l.lastNow = 0
			}
		}
		l.later(l.upTo(time.Millisecond), func() {
			l.core.Wrote()
			if w.Install != nil {
				l.note("%s installed %d", l.name, w.Install.Position.Index)
				l.staged = false
				l.tally["snapshots"]++
			}
		})
	})
}

func (l *life) apply(a *core.Apply) {
	l.later(l.backlog+l.diskTime()/4, func() {
		before := a.After.GetPosition().GetTerm()
		for _, e := range a.Entries {
			l.checkEntry(e, before)
			before = e.GetTerm()
		}
		state, outcomes, err := l.disk.Apply(a)
		must(err)
		if state.Now < l.lastNow {
			violate("time went back on %s", l.name)
		}
		l.lastNow, l.reached = state.Now, state.Position
		l.later(l.upTo(time.Millisecond), func() { l.core.Applied(state, outcomes) })
	})
}

// checkEntry demands that all members apply the same entries. Without recovery it
// stands back, so that the clients' history has to show the damage.
func (l *life) checkEntry(e *pb.Entry, termBefore uint64) {
	if l.apart {
		return
	}
	entry := fmt.Sprint(e.GetTerm(), " ") + string(e.Data)
	mayDiffer := l.noRecovery
	if l.stores != nil {
		mayDiffer = l.stores.note(e, termBefore) && l.tally["old disks"]+l.tally["empty disks"] > 0
	}
	if first, ok := l.applied[e.GetIndex()]; ok && first != entry && !mayDiffer {
		violate("%s applied another entry %d than the rest", l.name, e.GetIndex())
	}
	l.applied[e.GetIndex()], l.maxApplied = entry, max(l.maxApplied, e.GetIndex())
}

func (l *life) send(o core.Outgoing) {
	to := l.at(o.Address)
	if l.verbose {
		m := &pb.Message{}
		must(proto.Unmarshal(o.Envelope.GetRaft(), m))
		entries := len(m.Entries)
		m.Entries, m.From, m.To = nil, nil, nil
		fmt.Printf("%12v   %s>%s %v +%d %v%v\n", l.now, l.address, to.address, m, entries, o.Envelope.GetProbe(), o.Envelope.GetReport().GetLast())
	}
	if l.jammed(to, o) {
		return
	}
	if o.SnapshotFor == 0 {
		l.carry(l.member, to, func(peer *life) {
			if peer.now < peer.busyUntil {
				peer.later(peer.busyUntil-peer.now, func() { peer.core.Receive(o.Envelope) })
				return
			}
			peer.core.Receive(o.Envelope)
		})
		return
	}
	l.later(l.upTo(50*time.Millisecond), func() {
		var state bytes.Buffer
		snapshot := l.disk.Snapshot()
		must(disk.Export(snapshot, &state))
		must(snapshot.Close())
		arrived := false
		l.carry(l.member, to, func(peer *life) {
			if !peer.staged {
				staged, err := peer.disk.Stage(bytes.NewReader(state.Bytes()))
				must(err)
				peer.stagedApart = l.apart
				arrived, peer.staged = true, peer.core.ReceiveSnapshot(o.Envelope, staged)
			}
		})
		l.later(l.upTo(500*time.Millisecond), func() { l.core.SnapshotSent(o.SnapshotFor, arrived) })
	})
}
