package pilot

import (
	"context"
	"math/rand/v2"
	"time"

	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/site/sitetoken"
)

func (cfg *Config) siteToken() *sitetoken.Held {
	switch {
	case cfg.PerHour != nil: // a factory's pilot is never started again
		return sitetoken.New(cfg.Invitation, nil)
	case cfg.TokenFile != "":
		return sitetoken.Joined(cfg.Invitation, "@"+cfg.TokenFile)
	}
	return sitetoken.Joined(cfg.Invitation, "")
}

// keyOutdated reports whether the session would end with a key that is to be retired. It needs u.mu.
func (u *uplink) keyOutdated() bool { return auth.KeyNeeded(u.session) < u.dir.NewestKey() }

// followKey renews the site's token after a rotation, and then the session.
func (l *loop) followKey(ctx context.Context) {
	u := l.uplink
	for wait := time.Duration(0); ; {
		select {
		case <-u.newKey:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(wait + rand.N(u.lease()/4+1)): // every pilot of the grid has heard at the same moment
		case <-ctx.Done():
			return
		}
		u.siteToken.Follow(ctx, u.grid, u.directory().NewestKey(), l.log)
		if auth.KeyID(u.siteToken.Token()) > auth.KeyNeeded(u.token()) && u.renew(ctx) == nil { // the loop learns of a failure that matters from its relay
			signal(l.changed)
		}
		u.toGrid.CloseIdleConnections()
		u.mu.Lock()
		if u.keyOutdated() {
			wait = min(2*wait+u.dir.Lease()/4, 10*u.dir.Lease())
			signal(u.newKey)
		} else {
			wait = 0
		}
		u.mu.Unlock()
	}
}
