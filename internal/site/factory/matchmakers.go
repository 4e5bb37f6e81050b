package factory

import "slices"

// A site's token names the matchmakers of the day on which it was issued. Each answer names the present ones, and the ledger keeps those.

// learnMatchmakers notes the addresses that the token lacks.
func (f *Factory) learnMatchmakers(addresses []string) {
	if len(addresses) > 0 { // a leader of release 0.7 names none
		f.Matchmakers = slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return slices.Contains(f.cfg.invitation.GetMatchmakers(), a) })
	}
}

func (f *Factory) newMatchmakers() []string { return f.Matchmakers }

func (f *Factory) allMatchmakers() []string {
	return slices.Concat(f.cfg.invitation.GetMatchmakers(), f.Matchmakers)
}
