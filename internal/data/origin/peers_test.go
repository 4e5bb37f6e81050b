package origin

import (
	"context"
	"errors"
	"hash/adler32"
	"net/http"
	"os"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

// withMirror has the first origin make the file's tree. It then starts a second over a copy of the archive, and has reads go to that.
// This leader lists no datasets, so the mirror gets the tree only when a reader needs it.
func withMirror(t *testing.T) (s *site, first *node.Node, folder string) {
	s, folder = newSite(t, nil), t.TempDir()
	s.entry.Adler32 = new(adler32.Checksum(s.data))
	s.check(s.read())
	s.check(os.WriteFile(folder+"/file", s.data, 0o600))
	a, err := archive.Open(archive.Config{Location: folder})
	s.check(err)
	mirror := s.Join(&api.Node{Name: "mirror", Role: api.Role_ROLE_ORIGIN}, "")
	s.Run(mirror, func(ctx context.Context) error { return Run(ctx, mirror, Config{Archive: a}) })
	first, s.origin = s.origin, mirror
	return s, first, folder
}

func TestAMirrorTakesATreeUnlessItIsDamagedOrItsKeeperHangs(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		spoil    func(s *site, first *node.Node)
		hashings int64
	}{
		"sound": {func(*site, *node.Node) {}, 1},
		"damaged": {func(s *site, first *node.Node) {
			s.check(os.Truncate((&trees{dir: first.Dir + "/trees"}).path(s.entry), content.TreeLen(s.entry.Size)-1))
		}, 2},
		"hangs": {func(s *site, first *node.Node) {
			s.stop()
			n := s.Join(&api.Node{Name: "origin", Role: api.Role_ROLE_ORIGIN, Address: first.Address}, first.Dir)
			n.Mux.HandleFunc(api.TreesLookProcedure, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
			s.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, first, _ := withMirror(t)
			c.spoil(s, first)
			if s.check(s.read()); s.setHashes.Load() != c.hashings {
				t.Errorf("the file was hashed %d times, want %d", s.setHashes.Load(), c.hashings)
			}
		})
	}
}

func TestABorrowedTreeSendsNoWrongByteOfAWrongCopy(t *testing.T) {
	t.Parallel()
	s, _, folder := withMirror(t)
	parceltest.Flip(t, folder, s.data)
	if err := s.outcome(); !errors.Is(err, content.ErrUnavailable) || !strings.Contains(err.Error(), "adler32") {
		t.Fatalf("got %v, want the copy set aside", err)
	}
	s.check(os.WriteFile(folder+"/file", s.data, 0o600))
	waittest.Until(t, "the mended copy", func() bool { return s.read() == nil })
}
