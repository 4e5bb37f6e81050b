package logtail

import (
	"errors"
	"math"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/tail"
)

// rules are the product's decisions, as the model calls them. Each switch puts one of release 0.9 back, by hiding from the product what that did not ask.
type rules struct {
	trustsAnyCopy     bool // every store that has a copy is current
	trustsAnEmptyOne  bool // for a leader, so is one that has none
	testifiesBehind   bool // a member testifies whatever its own log has
	neverYields       bool // a store keeps what an era began without
	countsWhenDeposed bool // a leader counts on a store's new process without asking whether it still leads
	vouchesIfWhole    bool // a restore that lacks at most one store's log says that nothing is lost
	growsAtOnce       bool // a small group gives votes whatever the stores have
	trustsItsZones    bool // two stores of a site are twins only by the asker's zones, and never in a grid of one site
	seatsAtOnce       bool // no release did this: a store that was marked lost is seated in one step
}

func revived(c *tail.Chain) *tail.Chain { return c.Revive(1) }

func heartbeatOf(leader, committed *api.TailPoint, vouches bool) *api.TailAppend {
	m := &api.TailAppend{Leader: leader, Committed: committed}
	if vouches {
		m.Vouches = 1
	}
	return m
}

// testify returns the furthest committed entry, or nil if the member must wait.
func (r rules) testify(own setting, last *api.TailPoint, answers map[seat]answer) *api.TailPoint {
	for _, a := range answers {
		if r.trustsAnyCopy && a.err == nil {
			a.standing.Current = true
		}
	}
	if r.testifiesBehind {
		last = last.At(math.MaxUint64, 0)
	}
	t, err := testify([]setting{own}, last, answers, nil)
	if zone := zoning(own.stores(), false); r.trustsItsZones && errors.Is(err, errTwins) && (!placement.Apart(own.stores()) || zone(own.stores()[0]) != "") {
		return last.At(1, 1) // no store knows of more than the asker has
	} else if err != nil {
		return nil
	}
	return last.At(t.Committed.GetTerm(), t.Committed.GetIndex())
}

func (r rules) judge(o *office, name string, s *api.TailStanding, committed uint64) error {
	if r.neverYields && s.Committed != nil && o.ledger.lacks(s.Committed, o.self.At(o.self.Term, committed)) {
		return errOtherHistory
	}
	if r.trustsAnyCopy && s.Committed != nil {
		s.Current = true
	} else if r.trustsAnEmptyOne && s.Committed == nil {
		s = proto.CloneOf(s)
		s.Current, s.Committed = true, &api.TailPoint{Group: 1, Term: 1, Index: 1, Run: 1}
	}
	return o.judge(name, s, committed, 0)
}

// restore reports whether a restore lets running jobs go on, and whether it says that nothing is lost.
func (r rules) restore(found source, stores []*api.Node, heard map[string]*api.TailStanding, without []string) (whole, claims bool, err error) {
	v, err := inquest{Options: Options{Without: without}, stores: stores, heard: heard}.judge(found)
	return v.Whole, v.Proven || r.vouchesIfWhole && v.Whole, err
}
