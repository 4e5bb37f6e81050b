package cache

import (
	"errors"
	"io"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

func TestAReadEndsWithItsRight(t *testing.T) {
	r := newRegion(t, 60, 1, 1, 1<<30)
	f := r.add(96 << 20) // more than a connection buffers
	for user, banned := range map[string]string{"cy": "bob", "ada": "ada"} {
		var want error
		if user == banned {
			want = content.ErrDenied
		}
		in := r.Matchmaker.Keys.For(&api.Claims{Role: api.Role_ROLE_USER, Name: user}).Input(f.entry, 0)
		out, w := io.Pipe()
		go func() { w.CloseWithError(r.client.Copy(t.Context(), w, in, 0, f.entry.GetSize())) }()
		_, began := out.Read(make([]byte, 1))
		_, err := r.Registry.Revoke(t.Context(), &api.RevokeRequest{What: &api.RevokeRequest_Ban{Ban: banned}})
		if err := errors.Join(began, err); err != nil {
			t.Fatal(err)
		}
		r.settle()
		if _, err := io.Copy(io.Discard, out); !errors.Is(err, want) {
			t.Errorf("after a ban of %s, the read of %s ended with %v", banned, user, err)
		}
	}
}
