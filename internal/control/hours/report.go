package hours

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

const (
	columns = 120
	// notable is the share of a period's time that a cause must have taken to be its limit.
	notable = 0.1
)

// OfPeriod explains the time between the first and the last work of a period. unlogged must have been taken from the Clerk before r was.
func OfPeriod(r pebble.Reader, unlogged []*Entry, fromMs, toMs int64) (*api.Hours, error) {
	sheets, err := read(r, unlogged, fromMs, toMs)
	var all sums
	for _, s := range sheets {
		if s.GetFirstMs() < toMs && s.GetLastMs() > fromMs {
			all.worked(max(s.GetFirstMs(), fromMs), min(s.GetLastMs(), toMs))
		}
	}
	h := &api.Hours{FromMs: all.firstMs, ToMs: all.lastMs, TakenS: float64(all.lastMs-all.firstMs) / 1000}
	if h.GetTakenS() == 0 || err != nil {
		return &api.Hours{FromMs: fromMs, ToMs: toMs}, err
	}
	var seconds sums
	parts, step := divide(sheets, h), h.GetTakenS()/columns
	for i := range parts {
		p, column := &parts[i], &api.HoursColumn{Cores: map[string]float64{}}
		p.counted()
		for k, amount := range p.rows {
			if all.add(k, amount); k.kind.isCause() {
				name, _, _, _ := k.kind.words()
				column.Cores[name] += amount / step
			}
		}
		all.jobMs, h.Columns = max(all.jobMs, p.jobMs), append(h.Columns, column)
		p.shareTime(&seconds, step)
	}
	seconds.fit(h.GetTakenS())
	h.Causes, h.LentCoreS, h.Regions = causes(&seconds, &all), all.total(lentCores), regions(parts, &all, step)
	h.Sites, h.Origins = sites(parts, &all, step), origins(parts, &all, step)
	h.Bounds = bounds(parts, &all, h)
	h.Limit = behindLinks(limit(&seconds, h), parts)
	if least := h.GetBounds()[0].GetSeconds(); least > 0 {
		h.OverBound = h.GetTakenS() / least
	}
	return h, nil
}

// read returns the sheets that overlap a period.
func read(r pebble.Reader, unlogged []*Entry, fromMs, toMs int64) (sheets []*Sheet, err error) {
	for _, width := range widths() {
		from, to := periodKeys(width).U64(uint64(max(fromMs/1000-int64(width), 0))), periodKeys(width).U64(uint64(max(toMs/1000+1, 1)))
		err := record.Each(r, from, to, func(_ record.Key, s *Sheet) (bool, error) {
			sheets = append(sheets, s)
			return true, nil
		})
		if err != nil {
			return nil, err
		}
	}
	unlogged, err = unapplied(r, unlogged)
	for _, e := range unlogged {
		sheets = append(sheets, e.GetPeriods()...)
	}
	return sheets, err
}

// divide spreads the sheets over h's columns. A period with work is taken to have had it evenly from its first to its last.
func divide(sheets []*Sheet, h *api.Hours) []sums {
	// Entries split a period, and a correction comes without the times of the work that it corrects.
	periods := map[period]*sums{}
	for _, s := range sheets {
		p := period{s.GetWidthS(), s.GetStartS()}
		periods[p] = cmp.Or(periods[p], &sums{})
		periods[p].merge(s, 1)
	}
	for _, s := range sheets {
		for _, width := range widths() {
			if wider := periods[period{width, s.GetStartS() - s.GetStartS()%int64(width)}]; wider != nil && width > s.GetWidthS() {
				wider.worked(s.GetFirstMs(), s.GetLastMs())
			}
		}
	}
	parts, perMs := make([]sums, columns), columns/float64(h.GetToMs()-h.GetFromMs())
	spread := func(s *Sheet, fromMs, toMs int64, overMs float64) {
		from, to := float64(fromMs-h.GetFromMs())*perMs, float64(toMs-h.GetFromMs())*perMs
		for i := int(max(from, 0)); i < columns && float64(i) < to && from < to; i++ {
			parts[i].merge(s, (min(to, float64(i+1))-max(from, float64(i)))/(overMs*perMs))
		}
	}
	for p, sum := range periods {
		s := sum.into(&Sheet{WidthS: p.width, StartS: p.start})
		if s.GetLastMs() <= s.GetFirstMs() {
			spread(s, s.fromMs(), s.toMs(), float64(s.toMs()-s.fromMs()))
			continue
		}
		around, idle := sum.takeIdleEnds()
		spread(sum.into(&Sheet{}), s.GetFirstMs(), s.GetLastMs(), float64(s.GetLastMs()-s.GetFirstMs()))
		from, to := max(s.fromMs(), h.GetFromMs()), min(s.toMs(), h.GetToMs())
		endsMs := max(1000*idle, float64(max(s.GetFirstMs()-from, 0)+max(to-s.GetLastMs(), 0)))
		spread(around, from, s.GetFirstMs(), endsMs)
		spread(around, s.GetLastMs(), to, endsMs)
	}
	return parts
}

// takeIdleEnds removes the idle time before the first work and after the last, and returns it with its seconds.
func (s *sums) takeIdleEnds() (*Sheet, float64) {
	var ends sums
	busy, idle := s.total(busySeconds), s.total(idleSeconds)
	outside := max(idle-max(float64(s.lastMs-s.firstMs)/1000-busy, 0), 0)
	for k, amount := range s.rows {
		switch {
		case outside == 0:
		case k.kind == idleSeconds, k.kind == NoWork:
			ends.add(k, amount*outside/idle)
		case k.kind == lentCores, k.kind == siteCores:
			ends.add(k, amount*outside/(busy+idle))
		}
		s.rows[k] -= ends.rows[k]
	}
	return ends.into(&Sheet{}), outside
}

// shareTime adds a column's seconds, shared as its cores were.
func (s *sums) shareTime(seconds *sums, length float64) {
	busy, idle, cores := s.total(busySeconds), s.total(idleSeconds), s.counted()-s.total(NoWork)
	seconds.add(key{kind: NoWork}, idle)
	if cores <= 1e-9*length { // nothing was lent
		seconds.add(key{kind: Machine}, busy)
		return
	}
	for k, amount := range s.rows {
		if k.kind.isCause() && k.kind != NoWork {
			seconds.add(k, busy*amount/cores)
		}
	}
}

// limit names the cause that cost most, with its place if one had over two thirds of it. If none cost much, it is the number of cores.
// Every night has a tail, so that counts only if one job sets the bound, or it outlasts the running.
func limit(seconds *sums, h *api.Hours) *api.Spent {
	worst, most := Running, notable*(h.GetTakenS()-seconds.total(NoWork)-seconds.total(Unrecorded))
	for kind := FairShare; kind <= Tail; kind++ {
		usual := kind == Tail && h.GetBounds()[0].GetResource() != "job" && seconds.total(Tail) < seconds.total(Running)
		if cost := seconds.total(kind); cost > most && !usual {
			worst, most = kind, cost
		}
	}
	name, _, _, _ := worst.words()
	l := &api.Spent{Cause: name, Seconds: seconds.total(worst)}
	for k, s := range seconds.rows {
		if k.kind == worst && worst != Running && s > l.GetSeconds()*2/3 {
			l.Place = k.place
		}
	}
	l.Text = worst.resource(l.GetPlace())
	return l
}

// behindLinks names an origin in place of the links, if they were full only of copies.
//
// The planner orders no more than an origin sends, and fills the links from other regions, so at each moment jobs do wait for a link.
// But every byte must first leave an origin. If the origins at their best could have sent far less than the links carried, and one of them
// was near its best while the jobs waited, then faster links would only have carried more copies.
func behindLinks(l *api.Spent, parts []sums) *api.Spent {
	if link, _, _, _ := Link.words(); l.GetCause() != link {
		return l
	}
	var waited, links, origins float64
	meanwhile := map[string]float64{} // what each origin sent, weighted by the wait
	for i := range parts {
		wait := parts[i].total(Link)
		waited, links = waited+wait, links+wait*parts[i].total(fetchedBytes)
		for k, sent := range parts[i].rows {
			if k.kind == originBytes {
				meanwhile[k.place] += wait * sent
			}
		}
	}
	busiest := ""
	for _, name := range slices.Sorted(maps.Keys(meanwhile)) {
		if origins += waited * best(parts, key{originBytes, name}); meanwhile[name] > meanwhile[busiest] {
			busiest = name
		}
	}
	if origins >= fullLink*links || meanwhile[busiest] <= fullLink*waited*best(parts, key{originBytes, busiest}) {
		return l
	}
	name, _, _, _ := Origin.words()
	return &api.Spent{Cause: name, Place: busiest, Seconds: l.GetSeconds(), Text: Origin.resource(busiest) + ", which sent all that it could while the links carried copies"}
}

// bounds pours what the period's jobs needed into all that could have supplied it.
func bounds(parts []sums, all *sums, h *api.Hours) []*api.Bound {
	until := func(supply Kind, need float64) (seconds float64) {
		for i := 0; i < len(parts) && need > 0; i++ {
			has := parts[i].total(supply)
			seconds, need = seconds+h.GetTakenS()/columns*min(1, need/has), need-has
		}
		return min(seconds, h.GetTakenS())
	}
	list := []*api.Bound{
		{Resource: "cores", Seconds: until(lentCores, all.total(Running)), Text: "the work that was kept, over the cores that were lent"},
		{Resource: "links", Seconds: until(linkBytes, all.total(coldBytes)), Text: "the bytes that no region had, over all the links"},
		{Resource: "job", Seconds: min(max(float64(all.jobMs-h.GetFromMs())/1000, 0), h.GetTakenS()), Text: "the last job to end, had each started when it was submitted"},
	}
	slices.SortStableFunc(list, func(a, b *api.Bound) int { return cmp.Compare(b.GetSeconds(), a.GetSeconds()) })
	return list
}

func regions(parts []sums, all *sums, step float64) (list []*api.RegionHours) {
	names := map[string]bool{}
	for k := range all.rows {
		names[k.place] = names[k.place] || k.kind == lentCores || k.kind == fetchedBytes
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if of := func(kind Kind) float64 { return all.rows[key{kind, name}] }; names[name] {
			link, origin := (&api.FetchWaits{
				CappedS: of(cappedSeconds), OfOrigins: of(originFetches), OriginsQueuedS: of(originQueued), OfOthers: of(otherFetches), OthersQueuedS: of(otherQueued),
			}).Split()
			list = append(list, &api.RegionHours{
				Name: name, FetchedBytes: of(fetchedBytes), LinkBytes: of(linkBytes), ServedBytes: of(servedBytes), LentCoreS: of(lentCores), RunningCoreS: of(Running),
				BestServedBytesPerS: best(parts, key{servedBytes, name}) / step, LinkWaitS: link, OriginWaitS: origin,
			})
		}
	}
	return list
}

func origins(parts []sums, all *sums, step float64) (list []*api.OriginHours) {
	for k, sent := range all.rows {
		if k.kind == originBytes {
			list = append(list, &api.OriginHours{Name: k.place, SentBytes: sent, BestBytesPerS: best(parts, k) / step})
		}
	}
	slices.SortFunc(list, func(a, b *api.OriginHours) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return list
}

// best is a row's highest mean for each column, over any tenth of them.
func best(parts []sums, k key) (most float64) {
	const window = columns / 10
	sum := 0.0
	for i := range parts {
		if sum += parts[i].rows[k]; i >= window {
			sum -= parts[i-window].rows[k]
		}
		most = max(most, sum/window)
	}
	return most
}

func sites(parts []sums, all *sums, step float64) (list []*api.SiteHours) {
	for k, pilots := range all.rows {
		if each := func(kind Kind) float64 { return all.rows[key{kind, k.place}] / pilots }; k.kind == shapePilots {
			site := &api.SiteHours{Name: k.place, PilotCores: each(shapeCores), PilotMemoryBytes: each(shapeMemory), PilotGpus: each(shapeGPUs), Reclaimable: each(shapeReclaimable)}
			for i := range parts {
				site.Cores = append(site.Cores, float32(parts[i].rows[key{siteCores, k.place}]/step))
			}
			list = append(list, site)
		}
	}
	slices.SortFunc(list, func(a, b *api.SiteHours) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return list
}

// Lent returns the core-seconds that each site lent in a period. unlogged must have been taken from the Clerk before r was.
func Lent(r pebble.Reader, unlogged []*Entry, fromMs, toMs, nowMs int64) (map[string]float64, error) {
	sheets, err := read(r, unlogged, fromMs, toMs)
	lent := map[string]float64{}
	for _, s := range sheets {
		end := max(min(s.toMs(), nowMs), s.fromMs()+1)
		share := float64(min(end, toMs)-max(s.fromMs(), fromMs)) / float64(end-s.fromMs())
		for _, row := range s.GetRows() {
			if kind := Kind(row.GetKind()); (kind == siteCores || kind == withheldCores) && share > 0 {
				lent[row.GetPlace()] += share * row.GetAmount()
			}
		}
	}
	return lent, err
}
