package schedule

// pin keeps j's inputs in r.
func (p *stager) pin(j *job, r *region) {
	j.passes = p.overflows(j, r)
	for _, in := range j.inputs {
		in.file.stake(r).count(j, 1)
		p.activate(in.file)
		if !j.passes {
			p.rank(in.file, r, Pinned)
			p.setAside(in.file, r, p.appetite(j))
		}
	}
}

// unpin undoes pin.
func (p *stager) unpin(j *job, r *region) {
	tight := r.tight() // then the link may be waiting for the room
	if r.refused {
		r.refused = false
		r.stir()
	}
	for _, in := range j.inputs {
		in.file.stake(r).count(j, -1)
		p.giveBack(in.file, r)
		if tight {
			p.rerank(in.file)
		}
	}
}

// repin judges again whether j, which is pinned in r, is too large for that.
func (p *stager) repin(j *job, r *region) {
	if j.passes || mayOverflow(j, r) {
		p.unpin(j, r)
		p.pin(j, r)
	}
}

// unpinFrom lets go of the inputs that only j's steps from end on read.
func (p *stager) unpinFrom(j *job, end uint32) {
	for _, in := range j.inputs {
		if j.ranIn != nil && (in.first >= end || in.end <= j.next) {
			in.file.stake(j.ranIn).count(j, -1)
			p.giveBack(in.file, j.ranIn)
		}
	}
}
