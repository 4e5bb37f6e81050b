package registry

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/secret"
)

// An act is part of the command that makes its change, so no failover can keep one without the other.

const (
	// keptActs is how many are kept of admins', and again of sites', which could otherwise push the admins' out.
	keptActs = 10_000
	// longestAct is in bytes. With keptActs it bounds the record at about 40 MB.
	longestAct = 2000
)

func actKeys() record.Key      { return record.Key{CredentialsTag, 'a'} } // + role + serial: Act
func actCountKeys() record.Key { return record.Key{CredentialsTag, 'n'} } // + role: the last serial

// actOf says that the caller has done something.
func actOf(ctx context.Context, format string, args ...any) *api.Act {
	what, caller := secret.Scrub(fmt.Sprintf(format, args...)), auth.Caller(ctx)
	if len(what) > longestAct {
		what = what[:longestAct] + "..."
	}
	return &api.Act{Role: caller.GetRole(), Name: caller.GetName(), TokenId: caller.GetId(), What: api.Text(what)}
}

// keepAct adds an act, if there is one, and drops the oldest beyond keptActs.
func keepAct(tx *record.Txn, now time.Time, act *api.Act) {
	if act == nil {
		return
	}
	act = proto.CloneOf(act)
	act.AtMs = now.UnixMilli()
	acts, count := actKeys().U32(uint32(act.Role)), actCountKeys().U32(uint32(act.Role))
	last, err := record.Bytes(tx.Batch, count)
	tx.Check(err)
	serial := uint64(1)
	if last != nil {
		serial += record.Key(last).LastU64()
	}
	tx.Set(count, record.Key{}.U64(serial))
	if tx.Put(acts.U64(serial), act); serial > keptActs {
		tx.Delete(acts.U64(serial - keptActs))
	}
}

// announce puts an act in the leader's own log too.
func (s *Service) announce(act *api.Act) {
	if act != nil && s.Logger != nil {
		s.Logger.Info("the grid has been changed", "by", act.Role.Word()+" "+act.Name, "token_id", act.TokenId, "what", act.What)
	}
}

// ListActs implements api.AdminHandler.
func (s *Service) ListActs(ctx context.Context, req *api.ListActsRequest) (*api.ListActsResponse, error) {
	if _, err := s.latest(ctx); err != nil {
		return nil, err
	}
	resp := new(api.ListActsResponse)
	err := s.log.View(func(r pebble.Reader) error {
		return record.Each(r, actKeys(), actKeys().End(), func(_ record.Key, act *api.Act) (bool, error) {
			if act.AtMs >= req.FromMs {
				resp.Acts = append(resp.Acts, act)
			}
			return true, nil
		})
	})
	slices.SortStableFunc(resp.Acts, func(a, b *api.Act) int { return cmp.Compare(a.AtMs, b.AtMs) })
	return resp, err
}

func describeToken(c *api.Claims) string {
	text := c.GetRole().Word() + " " + c.GetName()
	if c.GetHolder() == api.Claims_HOLDER_ROBOT {
		text = "robot " + c.GetName()
	}
	if len(c.GetGroups()) > 0 {
		text += " in " + strings.Join(c.GetGroups(), ", ")
	}
	if c.GetOnlyUser() != "" {
		text += " for " + c.GetOnlyUser()
	}
	return text + ", with id " + c.GetId()
}

func nodeVerb(state api.SetNodeStateRequest_State) string {
	switch state {
	case api.SetNodeStateRequest_STATE_DRAINING:
		return "drain"
	case api.SetNodeStateRequest_STATE_REMOVED:
		return "remove"
	default:
		return "resume"
	}
}

func flag(given bool, name string) string {
	if given {
		return " --" + name
	}
	return ""
}
