package scenario

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// names is the set of names in use, by kind.
type names map[[2]string]bool

func (n names) add(kind, name string) error {
	key := [2]string{kind, name}
	switch {
	case !filepath.IsLocal(strings.TrimLeft(name, "/")):
		return fmt.Errorf("%s %q: a name must be usable as a relative path", kind, name)
	case n[key]:
		return fmt.Errorf("%s %q is listed twice", kind, name)
	}
	n[key] = true
	return nil
}

func (n names) need(kind, name, where string) error {
	if !n[[2]string{kind, name}] {
		return fmt.Errorf("%s names the %s %q, which is not listed", where, kind, name)
	}
	return nil
}

func positive(v float64, what string) error {
	if v <= 0 {
		return fmt.Errorf("%s must be above 0", what)
	}
	return nil
}

// Validate reports the first thing that a replay could not make sense of.
func (s *Scenario) Validate() error {
	n := names{{KindControl, Leader}: true, {KindControl, Follower}: true}
	if err := s.validateTopology(n); err != nil {
		return err
	}
	for _, f := range s.Files {
		if err := errors.Join(n.add("file", f.Name), n.need(KindOrigin, f.Origin, f.Name)); err != nil {
			return err
		}
	}
	for _, w := range s.Warm {
		if err := errors.Join(n.need("file", w.File, "warm.jsonl"), n.need(KindRegion, w.Region, "warm.jsonl")); err != nil {
			return err
		}
	}
	for i := range s.Jobs {
		if err := s.Jobs[i].validate(n); err != nil {
			return err
		}
	}
	for _, t := range s.Tasks() {
		if slices.ContainsFunc(t.Jobs, func(i int) bool { return s.Jobs[i].Slices != s.Jobs[t.Jobs[0]].Slices }) {
			return fmt.Errorf("the jobs of task %q differ in their slices", t.Name)
		}
	}
	actions := []string{Kill, Reclaim, Join, Pause, Partition, Wipe, Rollback, Corrupt, Throttle}
	for _, e := range s.Events {
		if !slices.Contains(actions, e.Action) {
			return fmt.Errorf("the event at %g s has the action %q; known ones are %v", e.TimeS, e.Action, actions)
		}
		if err := n.need(e.Kind, e.Target, "events.jsonl"); err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) validate(n names) error {
	if err := n.add("job", string(j.Name)); err != nil {
		return err
	}
	if j.Cores < 1 || j.Start < 0 || j.Fraction < 0 || j.ComputeS < 0 {
		return fmt.Errorf("job %q needs at least 1 core, and no negative start, fraction or compute_s", j.Name)
	}
	if j.Slices < 0 || j.Divisible() && (len(j.Inputs) == 0 || j.Tag == TagFails) {
		return fmt.Errorf("job %q has slices, so they must be 1 or more, it needs an input, and it cannot be tagged %s", j.Name, TagFails)
	}
	for _, in := range j.Inputs {
		if err := n.need("file", in, string(j.Name)); err != nil {
			return err
		}
	}
	return nil
}

func (t *Topology) validateTopology(n names) error {
	errs := []error{positive(t.LimitS, "limit_s"), positive(t.CheckpointIntervalS, "checkpoint_interval_s")}
	for i := range Stores {
		errs = append(errs, n.add(KindStore, StoreName(i)))
	}
	for _, o := range t.Origins {
		errs = append(errs, n.add(KindOrigin, o.Name), positive(o.EgressBytesPerS, o.Name+"'s egress_bytes_per_s"))
	}
	errs = append(errs, n.need(KindOrigin, t.ControlAt, "control_at"))
	for _, r := range t.Regions {
		errs = append(errs, n.add(KindRegion, r.Name), positive(r.LinkBytesPerS, r.Name+"'s link_bytes_per_s"))
		for _, c := range r.CacheNodes {
			errs = append(errs, n.add(KindCache, c.Name))
		}
		for i := range RelaysPerRegion {
			errs = append(errs, n.add(KindRelay, RelayName(r.Name, i)))
		}
	}
	for _, s := range t.Sites {
		errs = append(errs, n.add(KindSite, s.Name), n.need(KindRegion, s.Region, s.Name))
	}
	for _, p := range t.Pilots {
		errs = append(errs, n.add(KindPilot, p.Name), n.need(KindSite, p.Site, p.Name))
	}
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		return errs[i]
	}
	return nil
}
