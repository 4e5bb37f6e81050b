package logtail

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
)

// seat returns a store's place on the roster, or nil.
func (r *Roster) seat(name string) *Seat {
	if i := slices.IndexFunc(r.GetSeats(), func(s *Seat) bool { return s.Name == name }); i >= 0 {
		return r.Seats[i]
	}
	return nil
}

func (r *Roster) hasLost(name string) bool { return slices.Contains(r.GetLost(), name) }

// without returns the roster less some stores, which it may mark as lost. A log from before release 0.9 has none.
func (r *Roster) without(names []string, marks bool) *Roster {
	if r == nil {
		return nil
	}
	next := &Roster{Lost: slices.Clone(r.Lost)}
	for _, s := range r.Seats {
		if !slices.Contains(names, s.Name) {
			next.Seats = append(next.Seats, s)
		} else if marks {
			next.Lost = append(next.Lost, s.Name)
		}
	}
	return next
}

// seated reports whether the roster has a store's name.
func (o *office) seated(s *store) bool {
	roster := o.ledger.GetRoster()
	return roster == nil || roster.seat(s.node.Name) != nil
}

// counts reports whether a store's copy can confirm an entry. A restore must not be able to overlook it, so it must be
// at the address that the roster gives, or be the very folder that was there. Only such a folder has been sent the log.
func (o *office) counts(s *store) bool {
	roster := o.ledger.GetRoster()
	return roster == nil || o.seated(s) && (s.hasLog || roster.seat(s.node.Name).Address == s.node.Address)
}

// knownToTheRoster reports whether the stores of the roster have the entry that names a store. A new grid's has fewer than two.
func (o *office) knownToTheRoster(s *store) bool {
	knows := func(other *store) bool { return o.counts(other) && other.held >= s.namedAt }
	if seated := o.count(o.seated); seated < 2 {
		return o.count(knows) == seated
	}
	return o.suffice(knows)
}

// enrol returns the command, if any, that brings the roster up to date with the directory and with the operator's declarations.
// A lost store that answers again takes two steps: its mark is cleared, and it is seated once the roster's stores have that entry.
func (o *office) enrol() *Command {
	old, next := o.ledger.GetRoster(), new(Roster)
	for _, name := range slices.Sorted(maps.Keys(o.stores)) {
		s, seat := o.stores[name], old.seat(name)
		switch present := (&Seat{Name: name, Address: s.node.Address}); {
		case s.declaredLost && !o.marksLost:
		case s.declaredLost, old.hasLost(name) && (s.trouble != nil || !o.inOffice()):
			next.Lost = append(next.Lost, name)
		case s.wasLost:
		case seat.GetAddress() != present.Address && (old == nil || s.trouble == nil) && o.inOffice() && o.knownToTheRoster(s):
			next.Seats = append(next.Seats, present)
		case old == nil:
			return nil
		case seat != nil:
			next.Seats = append(next.Seats, seat)
		}
	}
	if proto.Equal(old, next) {
		return nil
	}
	return &Command{Kind: &Command_Roster{next}}
}

// awaitsVouching reports whether a store is a twin that answers. An operator's word then says that its disk is not old, and it keeps its seat.
func (o *office) awaitsVouching(s *store) bool {
	return o.inDoubt(whenJudged) && o.suspects(whenJudged)[s] && whenJudged(s) == restarted && !failed(s.trouble)
}

// declareLost has a store taken off the roster. A folder that answers under its name is then a new store like any other.
func (o *office) declareLost(name string) error {
	s := o.stores[name]
	if s == nil {
		return fmt.Errorf("no store is named %q", name)
	}
	awaited := o.inDoubt(whenJudged) && o.suspects(whenJudged)[s]
	emptied := awaited && whenJudged(s) == forgetful
	if o.awaitsVouching(s) {
		s.excused = true
		return nil
	} else if o.counts(s) && !failed(s.trouble) && !emptied {
		return fmt.Errorf("%s is answering, so it is not lost", name)
	}
	if o.ledger.GetRoster() == nil && !awaited {
		return errors.New("every store counts until the upgraded grid has heard them all, so there is no need")
	}
	s.excused = awaited
	s.declaredLost = o.ledger.GetRoster() != nil && o.seated(s)
	return nil
}

// take notes a change of the ledger, the directory's stores or the group's size.
func (o *office) take(ledger *Ledger) {
	o.ledger = ledger
	var seated []*api.Node
	for _, s := range o.stores {
		s.declaredLost = s.declaredLost && o.seated(s)
		if ledger.GetRoster() != nil && o.seated(s) {
			seated = append(seated, s.node)
		}
	}
	zone := zoning(seated, o.small)
	for name, s := range o.stores {
		if s.zone = "store " + name; placement.Among(seated, s.node) && zone(s.node) != "" {
			s.zone = zone(s.node)
		}
	}
	o.noteProof()
	o.choose()
}

// zoning returns what groups the stores that may fall silent together, and so count as one copy. "" is a store by itself.
// A zone is a site, unless the centre has only one, since every answer would then wait for a region's link.
// A group of one or two must hear the stores at every start, so for it all the regions are one zone.
// Two zones must be left when one is lost, so a grouping is used only if it gives three.
func zoning(stores []*api.Node, small bool) func(*api.Node) string {
	centralSites := placement.Apart(slices.DeleteFunc(slices.Clone(stores), func(n *api.Node) bool { return n.Region != placement.Centre }))
	bySite := func(n *api.Node) string {
		if n.Site == "" || n.Region == placement.Centre && !centralSites {
			return ""
		}
		return "site " + n.Site
	}
	byCentre := func(n *api.Node) string {
		if n.Region != placement.Centre {
			return "regions"
		}
		return bySite(n)
	}
	zones := func(zone func(*api.Node) string) (n int) {
		named := map[string]bool{}
		for _, store := range stores {
			if z := zone(store); z == "" || !named[z] {
				named[z], n = true, n+1
			}
		}
		return n
	}
	switch {
	case small && zones(byCentre) >= keepers:
		return byCentre
	case zones(bySite) >= keepers:
		return bySite
	}
	return func(*api.Node) string { return "" }
}
