package matchmaker

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
)

// A storePoll is what the stores answered at one moment.
type storePoll struct {
	stores  []*api.Node
	answers map[string]storeclient.Holding
	reading reading // that they were asked for
	roll    string  // as roll gives it
}

// rollKey is where Generations have the roll, and is no store's name.
const rollKey = ""

// roll changes whenever a store is removed, since that revokes its token. The stores' generations do not show one that came and went.
func roll(d *api.Directory) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, d.GetRevoked(), d.GetKeyIds())))
}

func (p storePoll) generations() storeclient.Generations {
	generations := storeclient.Generations{rollKey: p.roll}
	for _, store := range p.stores {
		generations[store.GetName()] = cmp.Or(p.answers[store.GetName()].Generation, "silent")
	}
	return generations
}

func (p storePoll) every(ok func(name string, s *storeclient.Standing) bool) bool {
	for name, answer := range p.answers {
		if !ok(name, answer.Standing) {
			return false
		}
	}
	return true
}

// firstRelease reports whether some store does not say what it has surveyed, so that only an audit can count its copies.
func (p storePoll) firstRelease() bool {
	return !p.every(func(_ string, s *storeclient.Standing) bool { return s != nil })
}

// current reports whether a store has counted the copies of all its objects on the others as they are now.
func (p storePoll) current(name string, s *storeclient.Standing) bool {
	if s == nil {
		return true
	}
	for _, store := range p.stores {
		if store.GetDraining() != slices.Contains(s.Draining, store.GetName()) {
			return false
		}
	}
	others := storeclient.Generations{}
	for _, store := range p.stores {
		others[store.GetName()] = p.answers[store.GetName()].Generation
	}
	delete(others, name)
	return s.Surveyed != nil && maps.Equal(s.Surveyed, others)
}

// uncounted names the stores that answer and are not current.
func (p storePoll) uncounted() (problems []problem) {
	for _, store := range p.stores {
		if name := store.GetName(); !p.current(name, p.answers[name].Standing) {
			problems = append(problems, problem{check: checkSingleCopy, counting: true,
				text: "store " + name + " is still counting and restoring the copies of its outputs, since a store started, stopped or changed"})
		}
	}
	return problems
}

// unread names the stores that have yet to read what a check or a drain needs of them.
func (p storePoll) unread() (problems []problem) {
	for _, store := range p.answering().stores {
		if s := p.answers[store.GetName()].Standing; p.reading.ticket != "" && (s == nil || !s.Read) {
			problems = append(problems, problem{check: checkSingleCopy, counting: true, reading: true, text: "store " + store.GetName() + " is still reading its copies"})
		}
	}
	return problems
}

// answering leaves out the stores that did not answer.
func (p storePoll) answering() storePoll {
	p.stores = slices.DeleteFunc(slices.Clone(p.stores), func(n *api.Node) bool {
		_, answered := p.answers[n.GetName()]
		return !answered
	})
	return p
}

func (p storePoll) complete() bool { return len(p.answers) == len(p.stores) }

// surveyed reports whether all stores answered and are current.
func (p storePoll) surveyed() bool { return p.complete() && p.every(p.current) }

func (p storePoll) twoCopies() bool {
	return p.every(func(_ string, s *storeclient.Standing) bool {
		return s == nil || s.Status.GetSingleCopies() == 0 && s.Lost == 0
	})
}

// remember reports whether the stores all know that the present generations have been audited.
func (p storePoll) remember() bool {
	return p.every(func(_ string, s *storeclient.Standing) bool {
		return s == nil || maps.Equal(s.Audited, p.generations())
	})
}

// cannotHaveLost reports whether at most one store has come, fallen silent or changed since every object had two copies, with no removal or restore between.
func (p storePoll) cannotHaveLost() bool {
	if !p.every(func(_ string, s *storeclient.Standing) bool { return s == nil || !s.Revived }) {
		return false
	}
	now := p.generations()
	return !p.firstRelease() && !p.every(func(_ string, s *storeclient.Standing) bool {
		either := maps.Clone(now)
		maps.Copy(either, s.Audited)
		maps.DeleteFunc(either, func(name, _ string) bool { return now[name] == s.Audited[name] })
		return s.Audited == nil || s.Audited[rollKey] != p.roll || len(either) > 1
	})
}
