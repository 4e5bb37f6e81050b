package logtail

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

// A fingerprint stands for a state, or a part of one.
type fingerprint [16]byte

type printer []byte

func (p *printer) add(values ...uint64) {
	for _, v := range values {
		*p = binary.AppendUvarint(*p, v)
	}
}

func (p *printer) flags(values ...bool) {
	for _, v := range values {
		if *p = append(*p, 0); v {
			(*p)[len(*p)-1] = 1
		}
	}
}

func (p *printer) log(h history) { *p = append(append(*p, byte(len(h))), h...) }

func (p *printer) sum() fingerprint {
	sum := sha256.Sum256(*p)
	return fingerprint(sum[:])
}

// fingerprints returns that of all a restore can see, and that of the whole. Members have no names, so their order is left out.
func (m *model) fingerprints(s *modelState) (ofStores, whole fingerprint) {
	p := make(printer, 0, 512)
	p.log(s.told)
	p.add(uint64(s.harmedMembers))
	for _, store := range s.stores {
		standing := store.chain.Standing()
		for _, at := range []*api.TailPoint{standing.Leader, standing.Committed} {
			p.add(at.GetTerm(), at.GetIndex(), at.GetRun())
		}
		p.log(store.log)
		p.flags(store.harmed, standing.Current)
	}
	ofStores = p.sum()
	p.add(uint64(s.elections), uint64(s.tasks), uint64(s.removals), uint64(s.declarations))
	p.flags(s.outrun)
	var members []string
	for _, member := range s.members {
		if s.elections < m.elections { // nothing else reads them
			members = append(members, strconv.FormatBool(member.harmed)+string(member.log))
		}
	}
	slices.Sort(members)
	for _, member := range members {
		p.log(history(member))
	}
	for _, l := range s.leaders {
		o := l.office
		p.log(l.log)
		p.flags(o.inOffice())
		for _, gone := range o.removed {
			p.add(uint64(whenJudged(gone)), uint64(gone.fenced))
		}
		enrols := o.count(o.seated) < len(o.stores) || m.grows && m.alone(l.log)
		for _, n := range m.nodes {
			known := o.store(n.Name)
			if enrols {
				p.add(known.held, known.namedAt)
			} else {
				p.add(max(known.held, s.told.size()))
			}
			if !o.inOffice() {
				p.add(uint64(known.approved), uint64(known.fenced))
			}
			p.flags(known.declaredLost, known.wasLost, known.excused)
			p.flags(known.trouble == nil && (!o.inOffice() || known.node != nil && !o.seated(known)))
		}
	}
	return ofStores, p.sum()
}

// A path is how a state was reached.
type path struct {
	before *path
	format string
	args   []any
}

func (p *path) String() string {
	if p == nil {
		return ""
	}
	return p.before.String() + "\n  " + fmt.Sprintf(p.format, p.args...)
}

// search visits every state, the nearest first. It stops at a breach of one of some kinds, or of any if there are none, and passes others over.
func (m *model) search(kinds ...string) (states int, found string) {
	type visit struct {
		*modelState
		how *path
	}
	seen, restored := map[fingerprint]bool{}, map[fingerprint]bool{}
	try := func(at visit, step func()) {
		defer func() {
			switch p := recover().(type) {
			case nil:
			case breach:
				if found == "" && (len(kinds) == 0 || slices.Contains(kinds, p.kind)) {
					found = fmt.Sprintf("%s: %s, after%v", p.kind, p.detail, at.how)
				}
			default:
				panic(p)
			}
		}()
		step()
	}
	for level := []visit{{m.start(), nil}}; len(level) > 0 && found == ""; {
		var next []visit
		for _, at := range level {
			try(at, func() {
				m.checkLeaders(at.modelState)
				if ofStores, _ := m.fingerprints(at.modelState); !restored[ofStores] {
					restored[ofStores] = true
					m.checkRestores(at.modelState)
				}
			})
			try(at, func() {
				m.steps(at.modelState, func(s *modelState, format string, args ...any) {
					if s == nil {
						return
					}
					if _, whole := m.fingerprints(s); !seen[whole] {
						seen[whole] = true
						next = append(next, visit{s.clone(), &path{at.how, format, args}})
					}
				})
			})
		}
		level = next
	}
	return len(seen), found
}

// bounds returns the grids that are searched. TESS_MODEL_LARGE=1 allows more, and takes minutes.
func bounds() map[string]bound {
	all := map[string]bound{
		"three machines":     {members: 3, sites: "abc", listed: 3, elections: 2, tasks: 1, harmedMembers: 1, harmedSites: "a"},
		"five matchmakers":   {members: 5, sites: "abc", listed: 3, elections: 1, tasks: 1, harmedMembers: 2, harmedSites: "a"},
		"a sole matchmaker":  {members: 1, sites: "abc", listed: 3, elections: 2, tasks: 1, harmedMembers: 1, harmedSites: "a"},
		"a site of two":      {members: 3, sites: "aabc", listed: 4, elections: 1, tasks: 1, harmedMembers: 1, harmedSites: "a"},
		"a store joins":      {members: 3, sites: "abcd", listed: 3, elections: 1, tasks: 0, harmedMembers: 1, harmedSites: "a"},
		"stores are removed": {members: 3, sites: "abcd", listed: 3, removals: 2},
		"a store is removed": {members: 3, sites: "abc", listed: 3, elections: 1, tasks: 1, harmedMembers: 1, removals: 1},
		"a store is lost":    {members: 1, sites: "abc", listed: 3, elections: 1, tasks: 1, harmedMembers: 1, harmedSites: "a", declarations: 1},
		"every store is old": {members: 3, sites: "abc", listed: 3, elections: 0, tasks: 2, harmedSites: "abc"},
	}
	for name, b := range all {
		if os.Getenv("TESS_MODEL_LARGE") != "" {
			b.tasks++
			all[name] = b
		}
	}
	return all
}

func TestNoStateOfTheModelBreaksAPromise(t *testing.T) {
	t.Parallel()
	for name, b := range bounds() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, found := newModel(b, rules{}).search()
			if t.Log(states, "states"); found != "" {
				t.Error(found)
			}
		})
	}
}

// twinBounds returns grids in which one site's stores can come to confirm an entry by themselves.
func twinBounds() map[string]bound {
	return map[string]bound{
		"two sites":           {members: 3, sites: "aab", listed: 3, elections: 1, tasks: 1, harmedMembers: 1, harmedSites: "a"},
		"a second site joins": {members: 3, sites: "aab", listed: 2, elections: 1, harmedMembers: 1, harmedSites: "a"},
		"a third site leaves": {members: 3, sites: "aabc", listed: 4, elections: 1, harmedMembers: 1, harmedSites: "a", removals: 1, removesLast: true},
		"the group grows":     {members: 3, sites: "aab", listed: 3, elections: 1, tasks: 1, harmedMembers: 1, harmedSites: "a", grows: true},
	}
}

// A restore may forget here, since both stores that confirmed an entry can be old.
func TestASiteWhoseStoresConfirmByThemselvesMayGoBack(t *testing.T) {
	t.Parallel()
	for name, b := range twinBounds() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, found := newModel(b, rules{}).search(electedWithout, strandsAStore, restoreBoasts, servesWithout, servesOutrun)
			if t.Log(states, "states"); found != "" {
				t.Error(found)
			}
		})
	}
}

func TestTheModelFindsTheBugsOfRelease09(t *testing.T) {
	t.Parallel()
	for bug, c := range map[string]struct {
		rules
		grid, kind string
	}{
		"6401":                {rules{trustsAnyCopy: true}, "three machines", electedWithout},
		"6403":                {rules{testifiesBehind: true}, "a store joins", electedWithout},
		"6404":                {rules{neverYields: true}, "three machines", strandsAStore},
		"6410":                {rules{countsWhenDeposed: true}, "three machines", servesOutrun},
		"8003":                {rules{trustsAnEmptyOne: true}, "a sole matchmaker", servesWithout},
		"6601":                {rules{vouchesIfWhole: true}, "stores are removed", restoreBoasts},
		"8550":                {rules{growsAtOnce: true}, "the group grows", servesWithout},
		"8551, by a join":     {rules{trustsItsZones: true}, "a second site joins", electedWithout},
		"8551, by a removal":  {rules{trustsItsZones: true}, "a third site leaves", electedWithout},
		"a wrong fix of 8411": {rules{seatsAtOnce: true}, "a store is lost", servesWithout},
		"5093":                {rules{vouchesIfWhole: true}, "every store is old", restoreBoasts},
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			_, found := newModel(cmp.Or(bounds()[c.grid], twinBounds()[c.grid]), c.rules).search(c.kind)
			if t.Log(found); !strings.HasPrefix(found, c.kind) {
				t.Errorf("no state shows that %s", c.kind)
			}
		})
	}
}

// Stores that are removed while they are cut off, and run on, are current for a history that has ended.
func TestStoresThatWereRemovedAndRunOnAreNotBelieved(t *testing.T) {
	t.Parallel()
	b := bounds()["stores are removed"]
	b.removedRunOn = true
	_, found := newModel(b, rules{}).search(restoreBoasts)
	bugtest.Shows(t, found != "", "6411: a restore believes them", found)
}
