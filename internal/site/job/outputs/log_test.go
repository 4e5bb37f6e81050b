package outputs

import (
	"errors"
	"io"
	"strings"
	"testing"

	"example.org/tess/internal/data/parcel"
)

func TestTruncatingALogLeavesItsSnapshotsGood(t *testing.T) {
	read := func(s parcel.Source) string {
		r, err := s.Open()
		must(t, err)
		text, err := io.ReadAll(r)
		must(t, errors.Join(err, r.Close()))
		return string(text)
	}
	for _, c := range []struct{ written, kept int }{{10, 4}, {100_000, 70_000}, {100_000, 0}, {195_000, 190_000}, {300_000, 1000}} {
		l := NewLog("stdout", &Spool{Dir: t.TempDir()}, 200_000, nil)
		_, _ = l.Keep([]byte(strings.Repeat("a", c.written)))
		before := l.Snapshot()
		was := read(before)
		l.Truncate(int64(c.kept))
		_, _ = l.Keep([]byte("bb"))
		if read(before) != was || read(l.Snapshot()) != strings.Repeat("a", c.kept)+"bb" {
			t.Errorf("wrong for %+v", c)
		}
		l.Close()
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
