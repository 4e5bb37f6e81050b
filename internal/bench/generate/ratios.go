package generate

import (
	"fmt"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// Ratios are the figures by which a scenario stands for the real night.
type Ratios struct {
	ReadOverLinks, DistinctOverRegion, DistinctOverCaches, JobOverNotice, JobOverInterval, NightOverJob, FillOverNight float64
}

// A Load is what the scored night asks of the grid.
type Load struct {
	Jobs, Slots                     int
	MeanH, MedianH, LongestH        float64
	Named, Read, Written            float64 // bytes
	Rounding                        float64 // what reading whole blocks makes of the columns that are read
	Crashes, Divisible, Reclaimable float64 // shares of the attempts, the work and the slots
}

// Weigh computes a scenario's Load.
func Weigh(s *scenario.Scenario) (l Load) {
	archive := s.Archive()
	var lengths []float64
	var work, columns float64
	for i := range s.Jobs {
		j := &s.Jobs[i]
		if !j.Commits() || j.SubmitS < s.ScoredFromS {
			continue
		}
		lengths, work = append(lengths, s.Hours(j.ComputeS)), work+j.Work()
		l.Written, l.Crashes = l.Written+float64(s.Output(j)), l.Crashes+float64(len(j.Crashes))
		if j.Divisible() {
			l.Divisible += j.Work()
		}
		for _, name := range j.Inputs {
			f := archive.File(name)
			_, length := archive.Extent(j, f)
			l.Named, l.Read = l.Named+float64(f.Size), l.Read+float64(length)
			if sel := archive.Selection(j, f); sel != nil {
				columns, l.Rounding = columns+float64(length), l.Rounding+sel.Cover(scenario.ChunkBytes)*float64(f.Size)
			}
		}
	}
	for _, p := range s.Pilots {
		if p.OnlineAtStart {
			l.Slots += p.Slots
			if s.Sites[slices.IndexFunc(s.Sites, func(site scenario.Site) bool { return site.Name == p.Site })].Reclaimable() {
				l.Reclaimable += float64(p.Slots)
			}
		}
	}
	l.Jobs, l.MeanH, l.MedianH, l.LongestH = len(lengths), sum(lengths)/float64(len(lengths)), scenario.QuantilesOf(lengths).P50, slices.Max(lengths)
	l.Rounding, l.Crashes = l.Rounding/max(columns, 1), l.Crashes/(l.Crashes+float64(l.Jobs))
	l.Divisible, l.Reclaimable = l.Divisible/work, l.Reclaimable/float64(l.Slots)
	return l
}

func (l Load) String() string {
	return fmt.Sprintf("%d jobs on %d slots, %.0f%% reclaimable; a job stands for %.0f min (median %.0f, longest %.0f); %.0f%% of the work is divisible, and %.0f%% of attempts crash\n"+
		"%.3g bytes named, %.3g read, %.3g written; 64 KiB blocks make %.2f times the columns",
		l.Jobs, l.Slots, 100*l.Reclaimable, 60*l.MeanH, 60*l.MedianH, 60*l.LongestH, 100*l.Divisible, 100*l.Crashes, l.Named, l.Read, l.Written, l.Rounding)
}

// Measure computes a scenario's ratios.
func Measure(s *scenario.Scenario) Ratios {
	index, blocks := s.FileIndex(), scenario.BlockSet{}
	var distinct, links, caches float64
	for i := range s.Jobs {
		if j := &s.Jobs[i]; j.Commits() {
			for _, name := range j.Inputs {
				f := &s.Files[index[name]]
				offset, length := j.Span(f.Size)
				distinct += float64(blocks.Add(f, offset, length))
			}
		}
	}
	for _, r := range s.Regions {
		links, caches = links+r.LinkBytesPerS, caches+float64(r.CacheBytes())
	}
	job := s.MeanComputeS()
	return Ratios{
		ReadOverLinks:      s.Bounds.ReadBytes / s.Bounds.FinishS / links,
		DistinctOverRegion: distinct / caches * float64(len(s.Regions)), DistinctOverCaches: distinct / caches,
		JobOverNotice: job / s.NoticeS, JobOverInterval: job / s.CheckpointIntervalS, NightOverJob: s.Bounds.FinishS / job,
		FillOverNight: caches / links / s.Bounds.FinishS,
	}
}

func (r Ratios) String() string {
	return fmt.Sprintf("read/links %.0f, distinct/region's cache %.1f, distinct/all caches %.2f, job/notice %.0f, job/interval %.0f, night/job %.1f, filling the caches/night %.1f",
		r.ReadOverLinks, r.DistinctOverRegion, r.DistinctOverCaches, r.JobOverNotice, r.JobOverInterval, r.NightOverJob, r.FillOverNight)
}
