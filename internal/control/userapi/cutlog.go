package userapi

import (
	"bytes"
	"context"
	"sync"

	"golang.org/x/sync/singleflight"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	outdir "example.org/tess/internal/results"
)

// mostVerdicts bounds the memory of logs that have been searched.
const mostVerdicts = 1 << 18

// checkUncut refuses a log that was resumed, or whose middle is missing. Only its text tells of that: the limit may have changed since it was cut, or while its job ran.
func (svc *Service) checkUncut(ctx context.Context, o *output, f parcel.File) error {
	if o.resumed && api.LogStream(f.Name) != "" {
		return invalid("the %s of job %s may repeat or lack lines, since the job went on from a save that it made as it ran (--save-signal): have the program write it to a file", api.LogStream(f.Name), o.name)
	}
	if !outdir.MayBeCut(f.Name, f.Size) {
		return nil
	}
	object := o.stored.GetObject()
	cut, err := svc.cutLogs.verdict(ctx, string(o.stored.GetManifestHash())+object+f.Name, func(ctx context.Context) (bool, error) {
		return findCut(ctx, svc.stores, svc.front.ReadCapability(object), o, f)
	})
	if err != nil || !cut {
		return err
	}
	return invalid("the %s of job %s passed the grid's max_log, so its middle is missing: have the program write it to a file", f.Name, o.name)
}

// findCut looks near the end, where an attempt makes its cut. One that took over another's log may have that one's cut anywhere.
func findCut(ctx context.Context, stores *storeclient.Client, capability string, o *output, f parcel.File) (bool, error) {
	if reach := int64(len(api.LogCut) + api.MaxLogTail); o.oneAttempt && f.Size > reach {
		end, err := stores.Peek(ctx, capability, o.stored, f, reach)
		return bytes.Contains(end, []byte(api.LogCut)), err
	}
	var cut outdir.CutFinder
	err := stores.Stream(ctx, capability, o.stored, f.Name, &cut)
	return cut.Found, err
}

// cutLogs remembers which logs are cut, so that a request which runs out of time goes on from there when it is repeated.
type cutLogs struct {
	searches singleflight.Group

	mu  sync.Mutex
	cut map[string]bool
}

// verdict calls search unless the log is known. A search that has begun outlives ctx.
func (c *cutLogs) verdict(ctx context.Context, log string, search func(context.Context) (bool, error)) (bool, error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	found := c.searches.DoChan(log, func() (any, error) {
		c.mu.Lock()
		cut, known := c.cut[log]
		c.mu.Unlock()
		if known {
			return cut, nil
		}
		cut, err := search(context.WithoutCancel(ctx))
		if err == nil {
			c.note(log, cut)
		}
		return cut, err
	})
	select {
	case r := <-found:
		return r.Val.(bool), r.Err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (c *cutLogs) note(log string, cut bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cut == nil || len(c.cut) >= mostVerdicts {
		c.cut = map[string]bool{}
	}
	c.cut[log] = cut
}
