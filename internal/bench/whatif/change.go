// Package whatif changes a scenario's links, caches or sites, and says over several seeds what that would gain.
package whatif

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/syntax/units"
)

// Syntax describes what Apply takes.
const Syntax = `A change is NAME.WHAT=VALUE, and several that are bought together are joined by commas.
  NAME   a region, a site or an origin; or regions, sites or origins for all of them
  WHAT   of a region: link, caches (their number), cache-size or cache-speed (of each)
         of a site: link or cores; of an origin: link
  VALUE  the new one, as in 200Gb/s, 8TB or 12; x2 multiplies the old, and +1 or -1 adds to it`

// Apply makes some changes to s. They replace its lists, so a shallow copy of a scenario may be changed.
func Apply(s *scenario.Scenario, changes string) error {
	s.Regions, s.Sites, s.Origins = slices.Clone(s.Regions), slices.Clone(s.Sites), slices.Clone(s.Origins)
	for change := range strings.SplitSeq(changes, ",") {
		if err := apply(s, change); err != nil {
			return fmt.Errorf("%s: %w", change, err)
		}
	}
	return s.Validate()
}

func apply(s *scenario.Scenario, change string) (err error) {
	target, text, _ := strings.Cut(change, "=")
	dot := strings.LastIndex(target, ".")
	if dot < 0 || text == "" {
		return fmt.Errorf("a change looks like %s.link=x2", s.Regions[0].Name)
	}
	name, what, v, found := target[:dot], target[dot+1:], value(text), false
	each := func(own, all string, do func() error) {
		if err == nil && (name == own || name == all) {
			found, err = true, do()
		}
	}
	for i := range s.Regions {
		each(s.Regions[i].Name, "regions", func() error { return changeRegion(s, &s.Regions[i], what, v) })
	}
	for i := range s.Sites {
		if site := &s.Sites[i]; name != site.Region || what == "cores" { // a site may be named as its region is
			each(site.Name, "sites", func() error { return changeSite(s, site, what, v) })
		}
	}
	for i := range s.Origins {
		each(s.Origins[i].Name, "origins", func() error {
			if what != "link" {
				return fmt.Errorf("an origin has a link, and no %s", what)
			}
			return v.setRate(&s.Origins[i].EgressBytesPerS)
		})
	}
	if !found {
		return fmt.Errorf("the scenario has no region, site or origin called %q", name)
	}
	return err
}

// A value is what follows the equals sign.
type value string

// of applies v to an old amount.
func (v value) of(old float64, parse func(string) (float64, error)) (float64, error) {
	text := string(v)
	if factor, multiplies := strings.CutPrefix(text, "x"); multiplies {
		text, parse = factor, number
	}
	n, err := parse(strings.TrimLeft(text, "+-"))
	switch v[0] {
	case 'x':
		n *= old
	case '+':
		n += old
	case '-':
		n = old - n
	}
	if err == nil && (!(n >= 0) || n > 1e18 || strings.HasPrefix(string(v), "x-")) {
		err = fmt.Errorf("that would make it %g", n)
	}
	return n, err
}

func number(text string) (float64, error) { return strconv.ParseFloat(text, 64) }

func (v value) setRate(rate *float64) error {
	if *rate == 0 && strings.ContainsAny(string(v[0]), "x+-") {
		return fmt.Errorf("the scenario has no limit there to change by %s", v)
	}
	n, err := v.of(*rate, func(text string) (float64, error) {
		r, err := units.ParseRate(text)
		return float64(r), err
	})
	if *rate = n; err == nil && n == 0 {
		err = errors.New("a rate must be above 0")
	}
	return err
}

// count bounds a number of things, each of which the model has to make.
func (v value) count(old int) (int, error) {
	n, err := v.of(float64(old), number)
	if most := 100 * max(old, 100); err == nil && n > float64(most) {
		err = fmt.Errorf("the most that can be tried there is %d", most)
	}
	return int(math.Round(n)), err
}

func changeRegion(s *scenario.Scenario, r *scenario.Region, what string, v value) error {
	r.CacheNodes = slices.Clone(r.CacheNodes)
	switch what {
	case "link":
		return v.setRate(&r.LinkBytesPerS)
	case "caches":
		return setCaches(s, r, v)
	case "cache-size", "cache-speed":
	default:
		return fmt.Errorf("a region has link, caches, cache-size and cache-speed, and no %s", what)
	}
	for i := range r.CacheNodes {
		c := &r.CacheNodes[i]
		if what == "cache-speed" {
			if err := v.setRate(&c.ServeBytesPerS); err != nil {
				return err
			}
			continue
		}
		bytes, err := v.of(float64(c.Bytes), func(text string) (float64, error) {
			size, err := units.ParseSize(text)
			return float64(size), err
		})
		if c.Bytes = int64(bytes); err != nil || c.Bytes == 0 {
			return cmp.Or(err, errors.New("a cache needs some room"))
		}
	}
	return nil
}

// setCaches adds some like the last, or takes the last away.
func setCaches(s *scenario.Scenario, r *scenario.Region, v value) error {
	n, err := v.count(len(r.CacheNodes))
	if err != nil {
		return err
	} else if n == 0 || len(r.CacheNodes) == 0 {
		return fmt.Errorf("%s needs a cache, before and after", r.Name)
	}
	gone := map[string]bool{}
	for _, c := range r.CacheNodes[min(n, len(r.CacheNodes)):] {
		gone[c.Name] = true
	}
	for c := r.CacheNodes[len(r.CacheNodes)-1]; len(r.CacheNodes) < n; {
		c.Name = fmt.Sprintf("%s-new-%d", r.Name, len(r.CacheNodes))
		r.CacheNodes = append(r.CacheNodes, c)
	}
	r.CacheNodes = r.CacheNodes[:n]
	s.Events = slices.DeleteFunc(slices.Clone(s.Events), func(e scenario.Event) bool { return e.Kind == scenario.KindCache && gone[e.Target] })
	return nil
}

func changeSite(s *scenario.Scenario, site *scenario.Site, what string, v value) error {
	switch what {
	case "link":
		return v.setRate(&site.LinkBytesPerS)
	case "cores":
		return setCores(s, site.Name, v)
	}
	return fmt.Errorf("a site has link and cores, and no %s", what)
}

// setCores copies or drops whole pilots, in turn, to come near a number of cores. A copy comes and goes with its original.
func setCores(s *scenario.Scenario, site string, v value) error {
	own, cores := slices.DeleteFunc(slices.Clone(s.Pilots), func(p scenario.Pilot) bool { return p.Site != site }), 0
	for _, p := range own {
		cores += p.Slots
	}
	wanted, err := v.count(cores)
	if err != nil || cores == 0 {
		return err
	}
	s.Pilots = slices.DeleteFunc(slices.Clone(s.Pilots), func(p scenario.Pilot) bool { return p.Site == site })
	copies := map[string][]string{}
	for _, p := range own {
		copies[p.Name] = nil
	}
	for i := 0; 2*wanted >= own[i%len(own)].Slots && wanted > 0; i++ {
		p := own[i%len(own)]
		original := p.Name
		if i >= len(own) {
			p.Name = fmt.Sprintf("%s-new-%d", p.Name, len(s.Pilots))
		}
		s.Pilots, copies[original], wanted = append(s.Pilots, p), append(copies[original], p.Name), wanted-p.Slots
	}
	var events []scenario.Event
	for _, e := range s.Events {
		names, changed := copies[e.Target]
		if !changed || e.Kind != scenario.KindPilot {
			names = []string{e.Target}
		}
		for _, e.Target = range names {
			events = append(events, e)
		}
	}
	s.Events = events
	return nil
}
