package matchmaker

import (
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
)

// A storePoll is what the stores answered at one moment.
type storePoll struct {
	stores  []*api.Node
	answers map[string]storeclient.Holding
}

func (p storePoll) generations() storeclient.Generations {
	generations := storeclient.Generations{}
	for name, answer := range p.answers {
		generations[name] = answer.Generation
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
	others := p.generations()
	delete(others, name)
	return s.Surveyed != nil && maps.Equal(s.Surveyed, others)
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

// cannotHaveLost reports whether at most one store has come, gone or changed since every object had two copies.
func (p storePoll) cannotHaveLost() bool {
	now := p.generations()
	return !p.firstRelease() && !p.every(func(_ string, s *storeclient.Standing) bool {
		either := maps.Clone(now)
		maps.Copy(either, s.Audited)
		maps.DeleteFunc(either, func(name, _ string) bool { return now[name] == s.Audited[name] })
		return s.Audited == nil || len(either) > 1
	})
}
