package factory

import (
	"context"
	"errors"

	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/site/sitetoken"
)

// heldToken stays on its key if pilots read another file, so that the leader knows that the site needs that key.
func (c *Config) heldToken() *sitetoken.Held {
	if c.Pilot.TokenFile == "" || "@"+c.Pilot.TokenFile == c.Join {
		return sitetoken.Joined(c.invitation, c.Join)
	}
	return sitetoken.New(c.invitation, errors.New("pilot.token_file is not the factory's own file: put a new token in both, and restart the factory"))
}

// followKey renews the site's token after a rotation, and gives new pilots the new one.
func (f *Factory) followKey(ctx context.Context) error {
	if f.newestKey <= f.jobKey {
		return nil
	}
	f.token.Follow(ctx, f.grid, f.newestKey, f.log)
	job := f.job
	var err error
	if job.Token, err = auth.FormatInvitation(f.token.Invitation()); err != nil || job.Token == f.job.Token {
		return err
	}
	if _, replaced := f.backend.(Lender); !replaced {
		renewed, err := f.cfg.backend(ctx, job)
		if err != nil {
			return err
		}
		f.backend = renewed
	}
	f.job, f.jobKey = job, auth.KeyID(f.token.Token())
	return nil
}

// oldestKey is what the pilots that have yet to join need. They keep their places in the site's queue, and the retirement waits.
func (f *Factory) oldestKey() (key uint32) {
	for _, e := range f.Pilots {
		if !e.Joined && !e.Doomed {
			key = auth.OlderKey(key, max(e.Key, 1)) // release 0.8 has not noted it
		}
	}
	return key
}
