package scenario

import (
	"cmp"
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

func notNegative(v float64, what string) error {
	if v < 0 {
		return fmt.Errorf("%s must not be negative", what)
	}
	return nil
}

// Validate reports the first thing that a replay could not make sense of.
func (s *Scenario) Validate() error {
	n := names{{KindControl, Leader}: true, {KindControl, Follower}: true, {KindControl, AllMembers}: true}
	if err := s.validateTopology(n); err != nil {
		return err
	}
	if err := s.validateColumns(n); err != nil {
		return err
	}
	for i := range s.Files {
		if err := s.Files[i].validate(n); err != nil {
			return err
		}
	}
	a := s.Archive()
	for _, w := range s.Warm {
		if err := errors.Join(n.need("file", w.File, "warm.jsonl"), n.need(KindRegion, w.Region, "warm.jsonl")); err != nil {
			return err
		} else if a.File(w.File).AddedS > 0 {
			return fmt.Errorf("warm.jsonl names %q, which is added only later", w.File)
		}
	}
	for i := range s.Jobs {
		if err := s.Jobs[i].validate(n, a); err != nil {
			return err
		}
	}
	for _, t := range s.Tasks() {
		if slices.ContainsFunc(t.Jobs, func(i int) bool { return s.Jobs[i].Slices != s.Jobs[t.Jobs[0]].Slices }) {
			return fmt.Errorf("the jobs of task %q differ in their slices", t.Name)
		}
	}
	actions := []string{Kill, Reclaim, Join, Pause, Partition, Wipe, Rollback, Corrupt, Throttle, Slow}
	for _, e := range s.Events {
		if !slices.Contains(actions, e.Action) {
			return fmt.Errorf("the event at %g s has the action %q; known ones are %v", e.TimeS, e.Action, actions)
		}
		if err := n.need(e.Kind, e.Target, "events.jsonl"); err != nil {
			return err
		}
		if e.Action == Slow && (e.DurationS <= 0 || e.BytesPerS < 1 || slices.Contains([]string{KindPilot, KindSite, KindRegion}, e.Kind)) {
			return fmt.Errorf("the slow event at %g s needs a server as its target, a duration_s, and bytes_per_s of 1 or more", e.TimeS)
		}
		if e.Action == Throttle && e.DurationS > 0 && e.Factor <= 0 {
			return fmt.Errorf("the throttle at %g s needs a factor above 0; a partition stops all traffic", e.TimeS)
		}
	}
	return nil
}

func (s *Scenario) validateColumns(n names) error {
	var errs []error
	for _, l := range s.Layouts {
		errs = append(errs, n.add("layout", l.Name), positive(float64(len(l.Columns)), fmt.Sprintf("the number of columns in layout %q", l.Name)))
		var cluster float64
		for _, c := range l.Columns {
			cluster += float64(c.Bytes)
			errs = append(errs, n.add("column of "+l.Name, c.Name), positive(float64(c.Bytes), fmt.Sprintf("the bytes of column %q", c.Name)))
		}
		if cluster > mostClusterBytes {
			errs = append(errs, fmt.Errorf("the columns of layout %q have over %d bytes together", l.Name, mostClusterBytes))
		}
	}
	for _, set := range s.ColumnSets {
		errs = append(errs, n.add("column set", set.Name))
	}
	return cmp.Or(errs...)
}

func (f *File) validate(n names) error {
	if f.Cost < 0 || f.AddedS < 0 {
		return fmt.Errorf("file %q needs no negative cost or added_s", f.Name)
	} else if f.Layout != "" {
		if err := n.need("layout", f.Layout, f.Name); err != nil {
			return err
		}
	}
	return cmp.Or(n.add("file", f.Name), n.need(KindOrigin, f.Origin, f.Name))
}

func (j *Job) validate(n names, a *Archive) error {
	if err := n.add("job", string(j.Name)); err != nil {
		return err
	}
	if j.Cores < 1 || j.Start < 0 || j.Fraction < 0 || j.ComputeS < 0 {
		return fmt.Errorf("job %q needs at least 1 core, and no negative start, fraction or compute_s", j.Name)
	}
	if j.Slices < 0 || j.Divisible() && (len(j.Inputs) == 0 || j.Tag == TagFails) {
		return fmt.Errorf("job %q has slices, so they must be 1 or more, it needs an input, and it cannot be tagged %s", j.Name, TagFails)
	}
	if j.GPUs < 0 || j.OutputBytes < 0 || j.SoftwareBytes < 0 {
		return fmt.Errorf("job %q needs no negative gpus, output_bytes or software_bytes", j.Name)
	}
	if i := j.AutoSave; i != nil && (j.Saves() || i.PackedBytes < 0 || i.PackedBytes > i.MemoryBytes || i.Changed < 0 || i.Changed > 1) {
		return fmt.Errorf("job %q has auto_save, so it can have no checkpoints or slices, and needs packed_bytes from 0 to memory_bytes and changed from 0 to 1", j.Name)
	}
	if c := j.Crashes; len(c) > 0 && (len(c) > MostCrashes || !slices.IsSorted(c) || c[0] <= 0 || c[len(c)-1] >= 1 || j.Tag == TagFails) {
		return fmt.Errorf("job %q may have up to %d crashes, rising from above 0 to below 1, and none if it is tagged %s", j.Name, MostCrashes, TagFails)
	}
	if j.Columns != "" && (j.Start != 0 || j.Fraction != 1) {
		return fmt.Errorf("job %q reads columns, so it can have no start or fraction", j.Name)
	} else if j.Columns != "" {
		if err := n.need("column set", j.Columns, string(j.Name)); err != nil {
			return err
		}
	}
	for _, in := range j.Inputs {
		switch f := a.File(in); {
		case f == nil:
			return n.need("file", in, string(j.Name))
		case j.Columns != "" && f.Layout == "":
			return fmt.Errorf("job %q reads columns of %q, which has no layout", j.Name, in)
		case f.AddedS > j.SubmitS:
			return fmt.Errorf("job %q is submitted before its input %q is added", j.Name, in)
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
	errs = append(errs, n.need(KindOrigin, t.ControlAt, "control_at"), notNegative(t.ScoredFromS, "scored_from_s"), notNegative(t.StoreBytesPerS, "store_bytes_per_s"))
	errs = append(errs, notNegative(t.ArchiveAgeS, "archive_age_s"), notNegative(t.StartS, "start_s"), notNegative(t.DeliveryBytesPerS, "delivery_bytes_per_s"))
	for _, o := range t.Origins {
		errs = append(errs, notNegative(min(o.ArchiveBytesPerS, o.FileBytesPerS), o.Name+"'s archive_bytes_per_s and file_bytes_per_s"))
		for _, other := range o.Mirrors {
			errs = append(errs, n.need(KindOrigin, other, o.Name))
		}
	}
	for _, r := range t.Regions {
		errs = append(errs, n.add(KindRegion, r.Name), positive(r.LinkBytesPerS, r.Name+"'s link_bytes_per_s"))
		for _, c := range r.CacheNodes {
			errs = append(errs, n.add(KindCache, c.Name), notNegative(c.ServeBytesPerS, c.Name+"'s serve_bytes_per_s"))
		}
		for i := range RelaysPerRegion {
			errs = append(errs, n.add(KindRelay, RelayName(r.Name, i)))
		}
	}
	for _, s := range t.Sites {
		errs = append(errs, n.add(KindSite, s.Name), n.need(KindRegion, s.Region, s.Name), notNegative(s.LinkBytesPerS, s.Name+"'s link_bytes_per_s"))
	}
	for _, s := range t.RegionalStores {
		errs = append(errs, n.add(KindStore, s.Name), n.need(KindSite, s.Site, s.Name))
	}
	for _, p := range t.Pilots {
		errs = append(errs, n.add(KindPilot, p.Name), n.need(KindSite, p.Site, p.Name), notNegative(min(p.Speed, float64(p.GPUs)), p.Name+"'s speed and gpus"))
	}
	return cmp.Or(errs...)
}
