package userapi

import (
	"bytes"
	"context"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
)

// checkUncut refuses a log whose middle is missing. Only its text tells: the limit may have changed since it was cut, or while its job ran.
func (svc *Service) checkUncut(ctx context.Context, o *output, f parcel.File) error {
	if f.Name != "stdout" && f.Name != "stderr" || f.Size < int64(len(api.LogCut)) {
		return nil
	}
	var cut cutFinder
	if err := svc.stores.Stream(ctx, svc.readCapability(o.stored.GetObject()), o.stored, f.Name, &cut); err != nil || !cut.found {
		return err
	}
	return invalid("the %s of job %s passed the grid's max_log, so its middle is missing: have the program write it to a file", f.Name, o.name)
}

// cutFinder looks for api.LogCut in what is written to it.
type cutFinder struct {
	found bool
	last  []byte
}

func (c *cutFinder) Write(p []byte) (int, error) {
	text := slices.Concat(c.last, p)
	c.found = c.found || bytes.Contains(text, []byte(api.LogCut))
	c.last = text[max(len(text)-len(api.LogCut), 0):]
	return len(p), nil
}
