package origin

import (
	"context"
	"errors"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/origin/archive"
)

type voucher struct {
	api.UnimplementedReplicasHandler
	vouched bool
}

func (v voucher) Vouch(context.Context, *api.VouchRequest) (*api.VouchResponse, error) {
	return &api.VouchResponse{Vouched: v.vouched}, nil
}

func TestOneUsersWrongListIsNotTheOriginsTrouble(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil)
	empty, err := archive.Open(archive.Config{Location: t.TempDir()})
	s.check(err)
	for _, vouched := range []bool{false, true} {
		reader := &trees{life: t.Context(), node: s.origin, archive: empty, copies: voucher{vouched: vouched}, trouble: trouble{node: s.origin}}
		if _, err := reader.read(t.Context(), s.entry, 0, 1); !errors.Is(err, archive.ErrUnproven) {
			t.Fatalf("got %v, want a file that may yet appear", err)
		}
		if reported := reader.trouble.latest.err; (reported != nil) != vouched {
			t.Errorf("vouched for: %v; reported: %v", vouched, reported)
		}
	}
}
