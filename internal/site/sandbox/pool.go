package sandbox

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/tess/internal/site/trace"
)

const (
	// idleLife is how long an empty sandbox waits for another job of its user.
	idleLife = 3 * time.Second
	// spareDelay lets jobs that came together have their sandboxes before a spare is built, and short ones end.
	spareDelay = 250 * time.Millisecond
	// spareLife bounds how old a job's view of the machine's mounts can be when it starts.
	spareLife = 30 * time.Second
)

// A Tenant is what two jobs must share to use one sandbox in turn.
type Tenant struct {
	User string
	// Mounts are shown read-only in addition to the host's: each value at the path that is its key.
	Mounts map[string]string
	// Image, if set, is shown read-only as Sandbox.Image.
	Image string
	// Software is shown as Mounts are, but in place of whatever the host has at each path. That needs isolation.
	Software map[string]string
	// Devices are shown in /dev, each under its last name.
	Devices []string
	// Fuse asks for a FUSE mount; see ServeFuse.
	Fuse bool
	// Images asks for a new sandbox, whose supervisor has none of the process ids that an image may need.
	Images bool
}

func (t Tenant) equal(o Tenant) bool {
	return t.User == o.User && t.Image == o.Image && t.Fuse == o.Fuse && t.Images == o.Images && maps.Equal(t.Software, o.Software) && maps.Equal(t.Mounts, o.Mounts) &&
		slices.Equal(t.Devices, o.Devices)
}

// A hostFault is an error that any job would have met.
type hostFault struct{ error }

func (f hostFault) Unwrap() error { return f.error }

// OfHost marks the error for those who do not link this package.
func (hostFault) OfHost() {}

// HostAtFault reports whether err says that the machine builds no sandbox, for a reason that is not the job's.
func HostAtFault(err error) bool { return errors.As(err, new(hostFault)) }

// Acquire returns an empty sandbox, which the caller must Release.
func (h *Host) Acquire(t Tenant) (*Sandbox, error) {
	host, err := h.hostMounts(t)
	if err != nil {
		return nil, fmt.Errorf("build a sandbox: %w", hostFault{err})
	}
	c := h.take(t, host)
	if c != nil && c.Outdated(0) == nil {
		return c, nil
	} else if c != nil {
		h.background.Go(c.destroy)
	}
	c, err = h.build(t)
	if err != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.inUse--
		return nil, fmt.Errorf("build a sandbox: %w", err)
	}
	return c, nil
}

// take returns t's idle sandbox, or else the spare, or nil. A sandbox counts as in use from now on.
func (h *Host) take(t Tenant, host []mount) *Sandbox {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.inUse++
	for _, c := range h.waiting() {
		if maps.Equal(c.tenant.Mounts, t.Mounts) && !slices.Equal(c.host, host) { // the host's files have changed
			h.retire(c)
		}
	}
	for _, c := range slices.Backward(h.idle) {
		if c.tenant.equal(t) {
			h.remove(c)
			return c
		}
	}
	if !t.equal(Tenant{User: t.User}) {
		return nil
	}
	h.orderSpare()
	c := h.spare
	if c != nil {
		h.remove(c)
		c.tenant = t
	}
	return c
}

// Release empties the sandbox and keeps it briefly for its tenant's next job.
func (h *Host) Release(c *Sandbox) {
	lacking := c.seen().Has(trace.FileFailed) // which may be of a file that a new sandbox would show
	reusable := !c.broken && !c.tenant.Images && !lacking && c.Clear() == nil && c.ClearInputs() == nil
	h.mu.Lock()
	defer h.mu.Unlock()
	h.inUse--
	if !reusable || h.closed {
		h.background.Go(c.destroy)
		return
	}
	h.idle = append(h.idle, c)
	h.expire(c, func() bool { return false })
	if len(h.idle) > h.maxIdle {
		h.retire(h.idle[0])
	}
}

// Discard is Release for a sandbox that no other job will want.
func (h *Host) Discard(c *Sandbox) {
	c.destroy()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.inUse--
}

// orderSpare has a sandbox built for whoever comes next. All the sandboxes on a machine are built under one
// lock of the kernel's, and with many pilots the line for it can be a second long. It needs h.mu.
func (h *Host) orderSpare() {
	switch {
	case h.isolation != nil:
	case h.refill == nil:
		h.refill = time.AfterFunc(spareDelay, h.buildSpare)
	default:
		h.refill.Reset(spareDelay)
	}
}

func (h *Host) buildSpare() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed || h.inUse == 0 || h.spare != nil {
		return
	}
	h.background.Go(func() {
		if c, err := h.build(Tenant{}); err == nil { // the next job will meet the error, if it lasts
			h.keepSpare(c)
		}
	})
}

// keepSpare keeps a new sandbox while others are in use, so that an idle pilot has none.
func (h *Host) keepSpare(c *Sandbox) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed || h.spare != nil {
		h.background.Go(c.destroy)
		return
	}
	h.spare = c
	last := time.Now().Add(spareLife - idleLife)
	h.expire(c, func() bool { return h.spare == c && h.inUse > 0 && time.Now().Before(last) })
}

// The rest need h.mu.

// expire retires c after idleLife, unless it has been taken or is still wanted then.
func (h *Host) expire(c *Sandbox, wanted func() bool) {
	c.expiry = time.AfterFunc(idleLife, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if wanted() {
			h.expire(c, wanted)
		} else if slices.Contains(h.waiting(), c) {
			h.retire(c)
		}
	})
}

// waiting returns a copy of the list of sandboxes that are not in use.
func (h *Host) waiting() []*Sandbox {
	boxes := slices.Clone(h.idle)
	if h.spare != nil {
		boxes = append(boxes, h.spare)
	}
	return boxes
}

func (h *Host) remove(c *Sandbox) {
	c.expiry.Stop()
	h.idle = slices.DeleteFunc(h.idle, func(other *Sandbox) bool { return other == c })
	if h.spare == c {
		h.spare = nil
	}
}

func (h *Host) retire(c *Sandbox) {
	h.remove(c)
	h.background.Go(c.destroy)
}
