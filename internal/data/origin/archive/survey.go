package archive

import (
	"context"
	"net/http"
	"time"
)

// KeepRoster asks an XRootD cluster for its data servers until ctx ends, so that one which the manager drops
// is missed though nothing was listed while it was up. For any other archive it only waits.
func KeepRoster(ctx context.Context, a Archive, every func() time.Duration) error {
	d, _ := webDAVOf(a)
	for answered := false; d.roster != nil && d.roster.file != "" && ctx.Err() == nil; {
		if !answered && !d.xrootd.Load() {
			if resp, err := d.do(ctx, http.MethodOptions, d.url("."), nil, nil); err == nil {
				answered = resp.StatusCode < http.StatusBadGateway
				_ = resp.Body.Close()
			}
		}
		_, _ = d.volumes(ctx, ".", false) // a listing says what is wrong
		select {
		case <-time.After(every()):
		case <-ctx.Done():
		}
	}
	<-ctx.Done()
	return nil
}
