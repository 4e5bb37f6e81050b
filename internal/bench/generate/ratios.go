package generate

import (
	"fmt"

	"example.org/tess/internal/bench/scenario"
)

// Ratios are the figures by which a scenario stands for the real night.
type Ratios struct {
	ReadOverLinks, DistinctOverRegion, DistinctOverCaches, JobOverNotice, JobOverInterval, NightOverJob, FillOverNight float64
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
