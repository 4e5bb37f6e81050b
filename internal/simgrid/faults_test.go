package simgrid

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/logtail"
	"example.org/tess/internal/control/matchmaker"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/platform/folder"
	"example.org/tess/internal/simgrid/simdisk"
	"example.org/tess/internal/simgrid/simnet"
)

// A nemesis harms a grid in many ways at once, within what docs/reference/promises.md covers. Any nodes may be down together.
// Of the disks that cannot be replaced, it only ever damages those of one store and of a minority of the matchmakers.
type nemesis struct {
	*grid
	frail      []*machine
	frailStore *machine
	backup     []byte

	cutsMu sync.Mutex
	cuts   map[*fault]func(a, b *machine) bool
}

// A fault is one harm, which ends by itself. All its choices come from its own source, so they do not depend on the others' timing.
type fault struct {
	*nemesis
	*rand.Rand
	kind   string
	length time.Duration
}

func (g *grid) newNemesis() *nemesis {
	n, r := &nemesis{grid: g, cuts: map[*fault]func(a, b *machine) bool{}}, g.random(1)
	members := g.all("matchmaker")
	r.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	n.frailStore = pick(r, g.all("store"))
	n.frail = slices.Concat(members[:len(members)/2], []*machine{n.frailStore})
	for _, role := range []string{"cache", "relay", "origin"} {
		n.frail = append(n.frail, g.all(role)...)
	}
	var backup bytes.Buffer
	check(matchmaker.Download(context.Background(), g.admin, &backup))
	n.backup = backup.Bytes()
	return n
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func kinds() map[string]func(*fault) {
	return map[string]func(*fault){
		"kill": (*fault).kills, "stop": (*fault).stops, "power cut": (*fault).cutsPower, "pause": (*fault).pauses, "reclaim": (*fault).reclaims,
		"cut": (*fault).cutsOff, "bad link": (*fault).spoilsLink, "sickness": (*fault).sickens, "drain": (*fault).drains,
		"empty disk": (*fault).empties, "old disk": (*fault).rollsBack, "rot": (*fault).rots, "restore": (*fault).restores,
	}
}

// rage starts faults for a time, and returns once the last has ended. Each seed leaves some kinds out, so that others meet more often.
func (n *nemesis) rage(length time.Duration) {
	r, all := n.random(2), kinds()
	names := slices.Sorted(maps.Keys(all))
	r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names, gap := names[:3+r.IntN(len(names)-2)], time.Duration(5+r.IntN(20))*time.Second
	if only := os.Getenv("TESS_SIM_FAULTS"); only != "" {
		names = strings.Split(only, ",")
	}
	var raging sync.WaitGroup
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Duration(r.ExpFloat64() * float64(gap))) {
		f := &fault{nemesis: n, Rand: rand.New(rand.NewPCG(r.Uint64(), 0)), kind: pick(r, names)}
		f.length = time.Duration(r.Int64N(int64(pick(r, []time.Duration{lease / 20, lease / 2, lease * 5 / 2}))))
		if f.kind == "restore" && len(names) > 1 { // which would otherwise leave little time with a leader
			names = slices.DeleteFunc(names, func(name string) bool { return name == f.kind })
		}
		raging.Go(func() { all[f.kind](f) })
	}
	raging.Wait()
}

// says notes a fault's start, and returns what notes its end.
func (f *fault) says(format string, args ...any) (ended func()) {
	what := f.kind + " of " + fmt.Sprintf(format, args...)
	f.see(f.kind)
	f.note("FAULT %s, for %v", what, f.length.Round(time.Millisecond))
	return func() { f.note("over: %s", what) }
}

// takes waits until no other fault has the machines, which are in the grid's order.
func (f *fault) takes(machines ...*machine) (release func()) {
	var names []string
	for _, m := range machines {
		m.held.Lock()
		names = append(names, m.Name)
	}
	ended := f.says("%s", strings.Join(names, ", "))
	return func() {
		ended()
		for _, m := range machines {
			m.held.Unlock()
		}
	}
}

func (f *fault) victim() *machine {
	role := pick(f.Rand, []string{"leader", "matchmaker", "store", "store", "relay", "cache", "origin", "pilot", "pilot"})
	if role != "leader" {
		return pick(f.Rand, f.all(role))
	}
	other := pick(f.Rand, f.all("matchmaker"))
	if state, err := f.admin.WithPatience(0).Overview.Grid(context.Background(), new(api.GridRequest)); err == nil && f.named[state.GetLeader()] != nil {
		return f.named[state.GetLeader()]
	}
	return other
}

// victims is mostly one machine, and otherwise all of its role, of its role in its region, of its site, or of its region or the centre.
func (f *fault) victims() []*machine {
	one, scope := f.victim(), f.IntN(10)
	return slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool {
		role, region := m.Role == one.Role, m.Region == one.Region
		return m != one && (scope > 4 || ![]bool{role, role && region, m.Site == one.Site && region, region, region}[scope])
	})
}

func (f *fault) restart(machines ...*machine) {
	time.Sleep(f.length)
	for _, m := range machines {
		f.start(m)
		time.Sleep(time.Duration(f.Int64N(int64(2 * time.Second))))
	}
}

func (f *fault) kills() {
	machines := f.victims()
	defer f.takes(machines...)()
	f.kill(machines...)
	f.restart(machines...)
}

// stops is SIGTERM.
func (f *fault) stops() {
	m := f.victim()
	defer f.takes(m)()
	f.end(m, nil)
	f.restart(m)
}

// cutsPower strikes during one of the machines' next syncs, or between two.
func (f *fault) cutsPower() {
	machines := f.victims()
	defer f.takes(machines...)()
	var dirs []string
	for _, m := range machines {
		if m.Role != localgrid.Pilot {
			dirs = append(dirs, m.dir)
		}
	}
	var outage *simdisk.Outage
	f.settled(func() {
		outage = f.disks.Threaten(dirs, f.IntN(1+40*len(dirs)), f.Uint64(), func() {
			for _, m := range machines {
				m.host.Mute()
			}
		})
	})
	for by := time.Now().Add(time.Duration(f.Int64N(int64(30 * time.Second)))); !outage.Struck() && time.Now().Before(by); {
		time.Sleep(50 * time.Millisecond)
	}
	var left map[string]simdisk.Image
	f.settled(func() {
		f.note("the power goes, during a sync: %v", outage.Struck())
		left = must(outage.Strike())
		for _, m := range machines {
			m.stop()
			m.host.PowerOff()
		}
	})
	for _, m := range machines {
		f.end(m, left[m.dir])
	}
	f.restart(machines...)
}

func (f *fault) pauses() {
	m := f.victim()
	defer f.takes(m)()
	m.host.Freeze(f.length)
	time.Sleep(f.length)
}

func (f *fault) reclaims() { f.loses(pick(f.Rand, f.all("pilot")), notice) }

func (f *fault) loses(m *machine, notice time.Duration) {
	defer f.takes(m)()
	if notice > 0 {
		m.lent.LeaveBy(time.Now().Add(notice), "the machine is reclaimed")
		time.Sleep(notice)
	}
	f.kill(m)
	f.restart(m)
}

// cutsOff parts some machines from all the rest, or only from some others.
func (f *fault) cutsOff() {
	side, others := f.victims(), f.machines
	if f.IntN(3) == 0 {
		others = f.victims()
	}
	everyone := len(others) == len(f.machines)
	defer f.says("%s from %s", names(side), map[bool]string{true: "the rest", false: names(others)}[everyone])()
	f.setCut(func(a, b *machine) bool {
		return slices.Contains(side, a) && !slices.Contains(side, b) && (everyone || slices.Contains(others, b))
	})
	time.Sleep(f.length)
	f.setCut(nil)
}

func names(machines []*machine) string {
	var all []string
	for _, m := range machines {
		all = append(all, m.Name)
	}
	return strings.Join(all, ", ")
}

func (f *fault) setCut(cut func(a, b *machine) bool) {
	f.cutsMu.Lock()
	defer f.cutsMu.Unlock()
	if f.cuts[f] = cut; cut == nil {
		delete(f.cuts, f)
	}
	cuts := slices.Collect(maps.Values(f.cuts))
	f.net.Cut(func(a, b string) bool {
		return slices.ContainsFunc(cuts, func(cut func(a, b *machine) bool) bool { return cut(f.named[a], f.named[b]) })
	})
}

// shape sets both of a pair of links.
func (g *grid) shape(l *links, to simnet.Link) {
	g.net.Change(func() {
		for _, link := range []*simnet.Link{&l.in, &l.out} {
			link.Rate, link.Delay, link.Queue, link.Loss = to.Rate, to.Delay, to.Queue, to.Loss
		}
	})
}

func (f *fault) spoilsLink() {
	region, bad := pick(f.Rand, slices.Sorted(maps.Keys(f.regions))), farLink()
	bad.Loss, bad.Rate, bad.Queue = pick(f.Rand, []float64{0, 0.002, 0.01, 0.1}), pick(f.Rand, []float64{bad.Rate, 500e3, 30e3}), pick(f.Rand, []time.Duration{bad.Queue, 2 * time.Second})
	defer f.says("%s: %v", region, bad)()
	f.shape(f.regions[region], bad)
	time.Sleep(f.length)
	f.shape(f.regions[region], farLink())
}

// sickens has a machine answer late or thinly, but answer.
func (f *fault) sickens() {
	m := f.victim()
	bad := pick(f.Rand, []simnet.Link{{Delay: 300 * time.Millisecond}, {Delay: 2 * time.Second}, {Rate: 20e3, Queue: time.Second}, {Loss: 0.2}})
	defer f.says("%s: %v", m.Name, bad)()
	f.shape(&m.links, bad)
	time.Sleep(f.length)
	f.shape(&m.links, nearLink())
}

// drains has an admin begin to take a server out, and think better of it. The grid may refuse.
func (f *fault) drains() {
	m := pick(f.Rand, f.all(pick(f.Rand, []string{"store", "cache", "relay", "origin"})))
	defer f.says("%s", m.Name)()
	for _, state := range []api.SetNodeStateRequest_State{api.SetNodeStateRequest_STATE_DRAINING, api.SetNodeStateRequest_STATE_ACTIVE} {
		f.eventually(30*lease, "an admin is answered", func() error {
			_, err := f.admin.Admin.SetNodeState(context.Background(), &api.SetNodeStateRequest{Name: m.Name, State: state})
			if f.note("admin: %v %s: %v", state, m.Name, err); state == api.SetNodeStateRequest_STATE_DRAINING {
				time.Sleep(f.length)
				return nil
			}
			return err
		})
	}
}

// swapsDisk kills a frail machine, and changes what its disk holds.
func (f *fault) swapsDisk(change func(m *machine, now simdisk.Image) simdisk.Image) {
	role := pick(f.Rand, []string{"matchmaker", "matchmaker", "store", "store", "cache", "relay", "origin"})
	m := pick(f.Rand, slices.DeleteFunc(slices.Clone(f.frail), func(m *machine) bool { return m.Role != role }))
	defer f.takes(m)()
	f.kill(m)
	now := must(simdisk.Take(m.dir))
	next := change(m, now)
	if check(next.Put(m.dir)); len(next) == 0 && role == "store" {
		check(folder.Mark(m.dir)) // tess store init
	}
	if f.IntN(2) == 0 {
		m.old = now
	}
	f.restart(m)
}

func (f *fault) empties() { f.swapsDisk(func(*machine, simdisk.Image) simdisk.Image { return nil }) }

func (f *fault) rollsBack() {
	f.swapsDisk(func(m *machine, _ simdisk.Image) simdisk.Image { return m.old })
}

// rots flips bits in all files but those at the top, which say who the node is.
func (f *fault) rots() {
	f.swapsDisk(func(_ *machine, now simdisk.Image) simdisk.Image {
		rotten := maps.Clone(now)
		for _, path := range now.Paths() {
			if file := now[path]; strings.Contains(path, "/") && len(file.Data) > 0 && f.IntN(2) == 0 {
				file.Data = slices.Clone(file.Data)
				file.Data[f.IntN(len(file.Data))] ^= 1 << f.IntN(8)
				rotten[path] = file
			}
		}
		return rotten
	})
}

// restores loses every matchmaker's disk, and brings the grid back from a backup that is older than all its tasks.
func (f *fault) restores() {
	members := f.all("matchmaker")
	defer f.takes(members...)()
	f.kill(members...)
	first := members[0]
	host := f.net.Boot(first.Name, first.ip)
	from, began := logtail.Options{Network: host, Patience: 15 * time.Second}, time.Now()
	f.eventually(30*lease, "the backup is restored", func() error {
		if time.Since(began) > 4*lease { // a store with no disk cannot join while there are no matchmakers
			from.Without = []string{f.frailStore.Name}
		}
		for _, m := range members {
			m.old = nil // the manual has them emptied
			check(m.old.Put(m.dir))
		}
		_, found, err := matchmaker.Restore(context.Background(), first.dir, first.Name, first.Address, bytes.NewReader(f.backup), from)
		if err == nil {
			f.note("restored from %s; whole: %v", found.From, found.Whole)
		}
		return err
	})
	host.Kill()
	f.restart(members...)
}
