package simgrid

import (
	"context"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// A year of running would take a week to simulate, so the grid is off between its visits. Certificates are renewed after the short
// stops, and have all expired after the long one. Each visit also makes a new key, and retires the one before.
func TestAGridLastsAYear(t *testing.T) {
	simulate(t, 3, func(g *grid) { // whose tasks are archived when they are by default
		const day = 24 * time.Hour
		g.build(shape{matchmakers: 3, origins: 1, regions: 1, pilots: 1, slots: 4})
		ctx, u := context.Background(), g.newUser("user")
		brief := must(g.admin.Admin.IssueToken(ctx, &api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "guest", LifetimeS: (30 * day).Seconds()}))
		for _, stop := range []time.Duration{40 * day, 55 * day, 85 * day, auth.CertificateLife + 100*day} {
			g.within(10*lease, "a chain ends", u.chains)
			must(g.admin.Admin.RotateKey(ctx, new(api.RotateKeyRequest)))
			g.renewTokens(u)
			g.eventually(20*lease, "the old key is retired", func() error {
				_, err := g.admin.Admin.RotateKey(ctx, &api.RotateKeyRequest{Retire: true})
				return err
			})
			g.kill(g.machines...)
			g.pulse.Stop()
			time.Sleep(stop)
			g.pulse.Reset(time.Second)
			for _, m := range g.machines {
				g.start(m)
			}
			g.eventually(3*lease, "the grid is sound", func() error { _, err := g.check(); return err })
			g.within(3*lease, "all outputs have been read again", u.audit)
		}
		u.keepsPace()
		if _, err := g.client(brief.GetToken()).Tasks.ListTasks(ctx, new(api.ListTasksRequest)); err == nil {
			g.failf("a token has outlived its time")
		}
	})
}

// renewTokens hands out new ones to people, as an admin must before a key is retired. Servers and pilots renew their own.
func (g *grid) renewTokens(u *user) {
	issue := func(role api.Role, name string) *api.IssueTokenResponse {
		return must(g.admin.Admin.IssueToken(context.Background(), &api.IssueTokenRequest{Role: role, Name: name}))
	}
	u.Client = g.client(issue(api.Role_ROLE_USER, u.name).GetToken())
	g.admin = g.client(issue(api.Role_ROLE_ADMIN, "admin").GetToken())
}
