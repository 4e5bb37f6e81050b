package dispatch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// OldKeyUsers names the pilots and factories that need a key before the newest, or have one of the distrusted tokens.
// It goes through every pilot, and is only for an admin who is about to retire keys.
func (s *Service) OldKeyUsers(ctx context.Context, newest uint32, distrusted []string) ([]string, error) {
	outdated := func(token string, key uint32) bool { return key < newest || slices.Contains(distrusted, token) }
	var unheard bool
	users, err := ask(ctx, s, func(r *reconciler) (users []string) {
		unheard = r.now < r.graceUntil && len(r.dir.GetLayout().GetSites()) > 0
		pilots := map[string][]string{}
		for _, p := range r.roll {
			// One that has gone silent may come back, and is waited for as long as its lease.
			if p.request != nil && !p.gone(r.generation) && outdated(p.session.GetId(), auth.OlderKey(p.session.GetKeyId(), p.request.GetOldestKey())) {
				pilots[p.site.name] = append(pilots[p.site.name], p.name)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(r.sites.byName)) {
			if names := pilots[name]; len(names) > 0 {
				users = append(users, fmt.Sprintf("%d pilots of %s or their jobs (such as %s)", len(names), name, slices.Min(names)))
			}
			for key, f := range r.sites.byName[name].factories {
				if outdated(f.token, f.key) {
					users = append(users, fmt.Sprintf("factory %s of %s or its waiting pilots", key, name))
				}
			}
		}
		for _, region := range r.dir.GetLayout().GetRegions() { // whose pilots may be alive, and not have heard of the new key
			name := region.GetName()
			if r.now >= r.graceUntil && len(r.dir.Servers(api.Role_ROLE_RELAY, name)) > 0 && !(returns{r}).hasSpoken(name) {
				users = append(users, "perhaps the pilots of region "+name+", which is cut off or has just come back")
			}
		}
		return users
	})
	if err != nil {
		return nil, err
	} else if len(users) == 0 && unheard {
		return nil, unavailable(errors.New("the leader is new, and may not have heard from every pilot and factory: ask again in a lease"))
	}
	return users, nil
}
