package queue

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/results"
)

// A task's deliveries lie among its changing keys, and so go with it.
func deliveryKeys(task uint64) record.Key { return append(changingKeys(task), 'd') } // + number: Delivery

// deliveredKeys is followed by a page, as of states, and holds the Bits of the jobs that have been done.
func (d *Delivery) deliveredKeys() record.Key {
	return append(changingKeys(d.GetTask()), 'b').U32(d.GetNumber())
}

func openDeliveryKeys() record.Key { return record.Key("qwo") }

// folderKey starts the keys of the open deliveries to a folder, and to those within it.
func folderKey(destination, folder string) record.Key {
	return append(openDeliveryKeys().Text(destination), folder+"/"...)
}

func (d *Delivery) openKey() record.Key {
	return append(folderKey(d.GetDestination(), d.GetFolder()), 0).U64(d.GetTask())
}

// yielding is the value under the open key of a delivery that yields. It keeps nobody out of its folder.
const yielding = "y"

// usedKey is there if the log has forgotten a delivery that had marked its folder at a url.
func usedKey(url string) record.Key { return record.Key("qwu").Text(url) }

// WasUsed reports whether a delivery that the log no longer has, or that has begun again, had marked a folder at a url.
func WasUsed(r pebble.Reader, url string) (bool, error) {
	return record.Get(r, usedKey(url), &Delivery{})
}

func (d *Delivery) key() record.Key { return deliveryKeys(d.GetTask()).U32(d.GetNumber()) }

// To names the delivery's folder as users do.
func (d *Delivery) To() string { return d.GetDestination() + ":/" + d.GetFolder() }

const (
	maxDeliveries = 16
	folderTaken   = "another task is being delivered there"
)

// rereads reports whether c uses what lets a destination be read back after a move.
func (c *Command) rereads() bool {
	return c.GetExport().GetDelivery().GetReadingMs() != 0 ||
		slices.ContainsFunc(c.GetDelivered().GetAdvances(), func(a *Advance) bool { return len(a.GetStores()) > 0 || a.GetMarkedMs() != 0 })
}

// Deliveries lists those of a task that is no retry.
func Deliveries(r pebble.Reader, task uint64) (all []*Delivery, err error) {
	err = record.Each(r, deliveryKeys(task), deliveryKeys(task).End(), func(_ record.Key, d *Delivery) (bool, error) {
		all = append(all, d)
		return true, nil
	})
	return all, err
}

// Delivering lists the tasks that have open deliveries.
func Delivering(r pebble.Reader) (tasks []uint64, err error) {
	err = record.Scan(r, openDeliveryKeys(), openDeliveryKeys().End(), func(key record.Key, _ []byte) (bool, error) {
		tasks = append(tasks, key.LastU64())
		return true, nil
	})
	return tasks, err
}

// Has reports whether the delivery has done a job.
func (d *Delivery) Has(r pebble.Reader, job uint32) (bool, error) {
	done, err := record.Bytes(r, d.deliveredKeys().U32(job/statePage))
	return Bits(done).has(job % statePage), err
}

// Undelivered calls fn with the committed jobs that a delivery has yet to do, until it returns false. It goes round from about one job on.
func (c Chain) Undelivered(d *Delivery, from uint32, fn func(v *View, job uint32) (bool, error)) error {
	var pages uint32
	for _, v := range c {
		pages = max(pages, (v.Info.GetSpan()+statePage-1)/statePage)
	}
	for i := range pages {
		page := (from/statePage + i) % pages
		done, err := record.Bytes(c[0].r, d.deliveredKeys().U32(page))
		if err != nil {
			return err
		}
		for _, v := range c { // a job that has committed is in no later retry
			if _, err := v.state(page * statePage); err != nil {
				return err
			} else if v.statesPage != page {
				continue
			}
			for j, st := range v.states {
				if state(st).phase() != committed || Bits(done).has(uint32(j)) {
					continue
				}
				if more, err := fn(v, page*statePage+uint32(j)); !more || err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// Whereabouts says at which destination an object is, if its copies have been dropped and it has not been removed.
func Whereabouts(r pebble.Reader, object string) (*api.WhereaboutsResponse, error) {
	var task uint64
	var number uint32
	nowhere, info := &api.WhereaboutsResponse{}, &Info{}
	if n, _ := fmt.Sscanf(object, "task/%d/%d/", &task, &number); n < 2 {
		return nowhere, nil
	}
	// It does not go by History.Dropped, which a backup may be too old to have.
	_, err := record.Get(r, infoKey(task), info)
	d := info.GetDelivery()
	if err != nil || !d.GetDropCopies() {
		return nowhere, err
	}
	h, err := (&volumes{r: r, task: task}).history(number)
	stored := h.output()
	if err != nil || stored.GetObject() != object {
		return nowhere, err
	}
	return &api.WhereaboutsResponse{
		Task: cmp.Or(info.GetRetryOf(), task), Destination: d.GetDestination(), Folder: d.GetFolder(),
		Consignment: &api.Consignment{Stored: stored, Subfolder: results.JobFolder(number)},
	}, nil
}

// DroppedTo names the destination that has an object's only copy, if the log says that the stores have dropped theirs.
func DroppedTo(r pebble.Reader, object string) (string, error) {
	h, _, err := Maker(r, object)
	if err != nil || !h.GetDropped() {
		return "", err
	}
	where, err := Whereabouts(r, object)
	return where.GetDestination(), err
}

func (h *History) output() *api.Stored { return (&Job{Earlier: h.GetRuns(), History: h}).Output() }

// addDeliveries completes the status of a task, given its progress.
func (all *Statuses) addDeliveries(s *api.TaskStatus, p *Progress) error {
	if p.GetDeliveries() == 0 {
		return nil
	}
	if original := p.GetRetryOf(); original != 0 {
		p, err := ReadProgress(all.r, original)
		if err != nil {
			return err
		}
		whole, err := all.Of(original, p)
		s.Deliveries = whole.GetDeliveries()
		return err
	}
	deliveries, err := Deliveries(all.r, s.GetTask())
	for _, d := range deliveries {
		removed := min(d.GetRemoved(), d.GetJobs())
		status := &api.DeliveryStatus{To: d.To(), Delivered: d.GetJobs() - removed, Bytes: d.GetBytes(), Reason: d.GetStopped(), DropsCopies: d.GetDropCopies()}
		switch {
		case d.GetStopped() != "":
			status.State = api.DeliveryStopped
		case d.GetClosed() && removed > 0: // it is not done, for a client that knows only the state
			status.State, status.Removed, status.Reason = api.DeliveryStopped, removed, fmt.Sprintf("the folder lacks %d whose outputs had been removed", removed)
		case d.GetClosed():
			status.State = api.DeliveryDone
		case d.GetJobs() < s.GetCommitted() && s.GetVerdict().Allows() || HasEnded(s):
			status.State = api.DeliveryCopying
		default:
			status.State = api.DeliveryWaiting
		}
		s.Deliveries = append(s.Deliveries, status)
	}
	return err
}

// HasEnded reports whether none of a task's jobs will run again without a retry.
func HasEnded(s *api.TaskStatus) bool {
	return s.GetState() == Done || s.GetState() == Failed || s.GetState() == Cancelled
}

// delivering applies what commands do to deliveries.
type delivering struct{ *step }

// of lists a task's deliveries.
func (s delivering) of(task uint64) []*Delivery {
	all, err := Deliveries(s.Batch, task)
	s.Check(err)
	return all
}

// checkFree refuses a folder whose files could have the names of those that another task is delivering. Not every destination can refuse
// to overwrite, so this is what keeps two tasks from racing there.
func (s delivering) checkFree(task uint64, d *Delivery) error {
	if d == nil {
		return nil
	}
	var other uint64
	look := func(base record.Key, from, to string) {
		s.Check(record.Scan(s.Batch, slices.Concat(base, []byte(from)), slices.Concat(base, []byte(to)), func(key record.Key, value []byte) (bool, error) {
			rest, _, _ := strings.Cut(string(key[len(base):]), "\x00")
			if isItself := key.LastU64() == task && rest == ""; results.Owns(rest) && !isItself && string(value) != yielding {
				other = key.LastU64()
			}
			return other == 0, nil
		}))
	}
	own := folderKey(d.GetDestination(), d.GetFolder())
	look(own, "\x00", "\x01")
	look(own, "0", ":")
	for folder := d.GetFolder(); strings.Contains(folder, "/"); folder = path.Dir(folder) {
		if results.Owns(path.Base(folder)) {
			task = 0 // not even its own
			look(folderKey(d.GetDestination(), path.Dir(folder)), "\x00", "\x01")
		}
	}
	if other != 0 {
		return record.Refuse(record.ErrTooEarly, "task %d is being delivered to %s, or to a folder that overlaps it: choose another", other, d.To())
	}
	return nil
}

// checkNew is checkFree for a submission. A retry goes where its task does.
func (s delivering) checkNew(info *Info) error {
	if info.GetRetryOf() != 0 {
		return nil
	}
	return s.checkFree(0, info.GetDelivery())
}

// sealed opens the delivery of a new task, or all those of the task that it retries.
func (s delivering) sealed(t *task, info *Info) {
	original := info.GetRetryOf()
	if original == 0 {
		if d := info.GetDelivery(); d != nil {
			s.begin(t.ID, proto.CloneOf(d))
		}
		return
	}
	t.progress.Deliveries = s.progressOf(original).GetDeliveries()
	s.reopen(original)
}

// reopen lets a task's deliveries go on, now that there may be more for them to do.
func (s delivering) reopen(original uint64) {
	for _, d := range s.of(original) {
		if !d.GetClaimed() && s.checkFree(original, d) != nil { // it had made nothing, and its folder has gone to another
			d.Stopped = folderTaken
		} else {
			d.Closed, d.Stopped, d.DoneBefore = false, "", false
			s.list(d)
		}
		s.put(d)
	}
}

func (s delivering) begin(task uint64, d *Delivery) {
	p := s.progressOf(task)
	d.Task, d.Number = task, p.GetDeliveries()+1
	for _, id := range append([]uint64{task}, p.GetRetries()...) {
		s.change(id, func(p *Progress) { p.Deliveries = d.GetNumber() })
	}
	s.list(d)
	s.put(d)
}

// list files a delivery among the open ones.
func (s delivering) list(d *Delivery) {
	var value []byte
	if d.GetYields() {
		value = []byte(yielding)
	}
	s.Set(d.openKey(), value)
}

// leave is for a delivery whose place the log is about to forget. What it has left there still shows that the storage is not empty.
func (s delivering) leave(d *Delivery) {
	if d.GetClaimed() && d.GetUrl() != "" && s.counters.GetVersion() >= formatPast09 {
		s.Put(usedKey(d.GetUrl()), &Delivery{Destination: d.GetDestination()})
	}
}

func (s delivering) put(d *Delivery) {
	s.Put(d.key(), d)
	s.tell(d.GetTask())
}

func (s delivering) tell(task uint64) {
	news := &s.feed.news
	news.Deliveries, news.Settled = append(news.Deliveries, task), append(append(news.Settled, task), s.progressOf(task).GetRetries()...)
}

func (s delivering) export(c *Export) error {
	d, task := c.GetDelivery(), c.GetDelivery().GetTask()
	if s.progressOf(task) == nil {
		return notFound(task)
	}
	all := s.of(task)
	was := &Delivery{Destination: cmp.Or(c.GetRenamedFrom(), d.GetDestination()), Folder: d.GetFolder()}
	i := slices.IndexFunc(all, func(old *Delivery) bool { return old.To() == was.To() })
	if c.GetReplaces() != 0 && (i < 0 || all[i].GetNumber() != c.GetReplaces()) {
		return nil
	}
	if c.GetRenamedFrom() != "" && slices.ContainsFunc(all, func(old *Delivery) bool { return old.To() == d.To() }) { // it has the folder under both names
		return s.export(&Export{Delivery: &Delivery{Task: task, Destination: was.GetDestination(), Folder: was.GetFolder()}, Cancel: true})
	}
	if !c.GetCancel() {
		if i < 0 && len(all) >= maxDeliveries {
			return record.Refuse(record.ErrTooEarly, "task %d has %d deliveries, which is the limit: forget one with `tess export --cancel`", task, len(all))
		}
		if err := s.checkFree(task, d); err != nil && d.GetReadingMs() == 0 {
			return err
		} else if err != nil {
			d.Yields = true
		}
	}
	if i >= 0 {
		d.Unread = d.GetUnread() || all[i].GetUnread()
		d.DoneBefore = d.GetReadingMs() != 0 && !all[i].stopsTime()
		d.DropCopies = all[i].GetDropCopies() && all[i].To() == d.To() // readers look only where the task was submitted to
		s.leave(all[i])
		s.Delete(all[i].key())
		s.Delete(all[i].openKey())
		s.DeleteAll(all[i].deliveredKeys())
	}
	if c.GetCancel() {
		s.tell(task)
	} else {
		s.begin(task, d)
	}
	if !d.GetDoneBefore() {
		expiring(s).restart(task)
	}
	return nil
}

func (s delivering) advance(c *Delivered) {
	for _, a := range c.GetAdvances() {
		d := &Delivery{}
		if !s.Get(deliveryKeys(a.GetTask()).U32(a.GetNumber()), d) || d.GetClosed() {
			continue
		}
		if url := a.GetUrl(); url != "" && cmp.Or(d.GetUrl(), url) != url {
			s.leave(d)
			s.DeleteAll(d.deliveredKeys())
			d.Jobs, d.Bytes, d.Removed = 0, 0, 0
			d.Stores, d.Unread = nil, s.counters.GetVersion() >= formatPast09
		}
		if len(d.GetStores()) == 0 {
			d.Stores = a.GetStores()
		}
		d.Url, d.MarkedMs = cmp.Or(a.GetUrl(), d.GetUrl()), cmp.Or(a.GetMarkedMs(), d.GetMarkedMs())
		s.mark(d, slices.Concat(a.GetJobs(), a.GetReadBack()))
		chain := append([]uint64{d.GetTask()}, s.progressOf(d.GetTask()).GetRetries()...)
		if d.GetDropCopies() {
			for _, id := range chain {
				s.dropCopies(id, a.GetReadBack(), a.GetRegion())
			}
		}
		d.Bytes, d.Claimed = d.GetBytes()+a.GetBytes(), d.GetClaimed() || a.GetClaimed()
		d.Removed += a.GetRemoved()
		d.Unread = d.GetUnread() && d.GetJobs() < s.committed(chain)
		if a.GetClose() && int(a.GetRetries()) == len(chain)-1 {
			d.Removed -= min(a.GetFound(), d.GetRemoved())
			d.Closed, d.Stopped = true, clip(a.GetStopped())
			s.Delete(d.openKey())
			if d.stopsTime() || !d.GetDoneBefore() {
				expiring(s).restart(d.GetTask())
			}
			d.DoneBefore, d.Yields = false, false
		}
		s.put(d)
	}
}

func (s delivering) committed(chain []uint64) (jobs uint32) {
	for _, id := range chain {
		jobs += s.progressOf(id).GetCommitted()
	}
	return jobs
}

func (s delivering) mark(d *Delivery, jobs []uint32) {
	pages := map[uint32]*Bits{}
	for _, job := range jobs {
		page := job / statePage
		if pages[page] == nil {
			done, err := record.Bytes(s.Batch, d.deliveredKeys().U32(page))
			s.Check(err)
			pages[page] = (*Bits)(&done)
		}
		if !pages[page].has(job % statePage) {
			pages[page].Add(job % statePage)
			d.Jobs++
		}
	}
	for _, page := range slices.Sorted(maps.Keys(pages)) {
		s.Set(d.deliveredKeys().U32(page), *pages[page])
	}
}

// dropCopies tombstones the outputs of those jobs that committed in one task or retry.
func (s delivering) dropCopies(task uint64, jobs []uint32, region string) {
	var freed int64
	for _, job := range jobs {
		h := &History{}
		s.Get(jobsKey(task).U32(job), h)
		if stored := h.output(); stored != nil && !h.GetDropped() {
			h.Dropped, stored.Regions, freed = true, strings.Fields(region), freed+charged(stored)
			s.amend(task, job, h)
			s.tombstone(stored.GetObject())
		}
	}
	books(s).free(task, freed)
}

// forget is for a task that is being removed.
func (s delivering) forget(task uint64) {
	for _, d := range s.of(task) {
		s.leave(d)
		s.Delete(d.openKey())
		s.tell(task)
	}
}

// noteProgress tells of a task whose deliveries may have more to do.
func (n *News) noteProgress(task uint64, p *Progress) {
	if p.GetDeliveries() > 0 {
		n.Deliveries = append(n.Deliveries, cmp.Or(p.GetRetryOf(), task))
	}
}
