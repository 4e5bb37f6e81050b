package virtual

import "slices"

type store struct {
	server
	site   string
	intake *pipe
}

// upload sends a finished job's output to two stores, if its turn has come, and commits it once they have it. Until then it is lost with its pilot.
func (w *world) upload(a *attempt) {
	p, r := a.pilot, a.pilot.region
	if first := p.uploads[0]; a.flow != nil || a != first && !skipsQueue(w.Output(a.job.Job), w.Output(first.job.Job)) {
		return
	}
	stores, central := w.keepers(a)
	if len(stores) < 2 {
		w.after(w.lease/4, func() {
			if slices.Contains(p.uploads, a) {
				w.upload(a)
			}
		})
		return
	}
	var link *pipe
	if central {
		link = r.out
	}
	bytes := float64(w.Output(a.job.Job))
	stored := func() {
		a.flow, p.uploads = nil, slices.DeleteFunc(p.uploads, func(o *attempt) bool { return o == a })
		w.meter.UploadWaitS += w.now - a.since
		w.after(w.Latency, func() {
			w.report(a)
			if !central && a.job.Deliver {
				deliver(w, bytes, r)
			}
		})
		if len(p.uploads) > 0 {
			w.upload(p.uploads[0])
		}
	}
	if a.flow = pour(bytes, stored, p.site.out, link, stores[0].intake, stores[1].intake); a.flow == nil {
		stored()
	}
}

func deliver(w *world, bytes float64, from *region) {
	w.undelivered++
	pour(bytes, func() { w.undelivered, w.delivered = w.undelivered-1, w.now }, from.out)
}
