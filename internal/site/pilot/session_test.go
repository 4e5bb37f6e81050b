package pilot_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/pilot"
)

// loseReplies fails the pilot's requests until done, which makes it ask the matchmakers for a session.
func (s *script) loseReplies(done func() bool) {
	waittest.Until(s.t, "the pilot asks the matchmakers", func() bool {
		select {
		case c := <-s.calls:
			c.answer <- nil
		case <-time.After(10 * time.Millisecond):
		}
		return done()
	})
}

func TestAPilotLeavesWhenItsSiteHasMoved(t *testing.T) {
	s := newScript(t, 3, pilot.Config{AnyUser: true})
	s.next().answer <- nil
	layout := proto.CloneOf(s.grid.Directory().GetLayout())
	layout.Sites[0].Region = "r1"
	_, err := s.grid.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: layout})
	must(t, err)
	s.loseReplies(func() bool { return len(s.left) > 0 })
	must(t, s.gone())
}
