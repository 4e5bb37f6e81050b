package registry

import (
	"testing"

	"example.org/tess/api"
)

func TestTokensAreOrderedByTheLogThoughTimeWasTakenBack(t *testing.T) {
	const before, present = 7, 3
	token := func(ms int64, at *api.Mark) *api.IssuedToken {
		return &api.IssuedToken{IssuedMs: ms, Claims: &api.Claims{IssuedAt: at}}
	}
	for name, c := range map[string]struct{ first, second *api.IssuedToken }{
		"right clocks":         {token(1, &api.Mark{Group: present, Index: 5}), token(9, &api.Mark{Group: present, Index: 6})},
		"time taken back":      {token(9, &api.Mark{Group: present, Index: 5}), token(1, &api.Mark{Group: present, Index: 6})},
		"before a restore":     {token(9, &api.Mark{Group: before, Index: 5}), token(1, &api.Mark{Group: before, Index: 6})},
		"across a restore":     {token(9, &api.Mark{Group: before, Index: 50}), token(1, &api.Mark{Group: present, Index: 6})},
		"across an upgrade":    {token(9, nil), token(1, &api.Mark{Group: present, Index: 6})},
		"both of release 0.5":  {token(1, nil), token(9, nil)},
		"the first not listed": {new(api.IssuedToken), token(1, nil)},
	} {
		if !issuedLater(c.second, c.first, present) || issuedLater(c.first, c.second, present) {
			t.Errorf("%s: the order is wrong", name)
		}
	}
}
