package replay

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

const diskEvery = 2 * time.Second

func (m *machine) watchDisks(ctx context.Context) {
	peaks := map[string]int64{}
	for flow.Sleep(ctx, diskEvery) == nil {
		for name, p := range m.processes {
			if p.Kind == scenario.KindCache {
				var used int64
				eachFile(p.dir(), func(_ string, _, allocated int64) { used += allocated })
				peaks[name] = max(peaks[name], used)
			}
		}
	}
	for name, peak := range peaks {
		m.log.Add(history.Entry{Disk: &history.Disk{Cache: name, Bytes: peak}})
	}
}

// copyAccessLogs puts what this machine's origins and caches sent to regions after `from` into the history.
func (m *machine) copyAccessLogs(from time.Time) error {
	names := map[string]string{}
	for _, f := range m.scenario.Files {
		names[f.Path()] = f.Name
	}
	type line struct {
		history.Sent
		TimeNs int64  `json:"time_ns"`
		Path   string `json:"path"`
	}
	for _, name := range slices.Sorted(maps.Keys(m.processes)) {
		var lines []line
		if err := scenario.ReadLines(accessLog(m.out, name), line{}, &lines); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, l := range lines {
			if at := unjumped(time.Unix(0, l.TimeNs), from, time.Since(from)); at.After(from) {
				l.File = names[l.Path]
				if m.processes[name].Kind == scenario.KindCache {
					l.Lender = name
				}
				m.log.Later(at, func() history.Entry { return history.Entry{Sent: &l.Sent} })
			}
		}
	}
	return nil
}

// unjumped corrects a log's time that is far outside the night, as when its clock had been moved by whole hours.
// That is exact for a night of up to half an hour.
func unjumped(at, from time.Time, night time.Duration) time.Time {
	off := at.Sub(from.Add(night / 2))
	if off.Abs() < night/2+time.Hour/2 {
		return at
	}
	return at.Add(-off.Round(time.Hour))
}
