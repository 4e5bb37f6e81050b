package origin

import (
	"context"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/origin/archive"
)

// closedArchive fails every listing at one path.
type closedArchive struct {
	archive.Archive
	at string
}

func (a closedArchive) List(context.Context, string, func(archive.Entry) error) error {
	return archive.Closed{Path: a.at}
}

// Bug 8392.
func TestAClosedPathFailsNoOtherOfALenientListing(t *testing.T) {
	for _, c := range []struct {
		asked         string
		lenient, want bool
	}{{"run/closed", true, true}, {"run/closed", false, false}, {"run", true, false}} {
		s, p := &server{archive: closedArchive{at: "run/closed"}}, &pager{sent: time.Now().Add(time.Hour)}
		err := s.listPath(t.Context(), c.asked, &api.ListRequest{AllowMissing: true, AllowRefused: c.lenient}, p)
		if refused := p.page.GetRefused()[c.asked] != ""; refused != c.want || (err == nil) != c.want || len(p.page.GetMissing()) > 0 {
			t.Errorf("%+v gave {%v} and %v", c, &p.page, err)
		}
	}
}
