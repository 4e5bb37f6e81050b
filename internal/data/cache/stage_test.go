package cache

import (
	"context"
	"errors"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/waittest"
)

func TestFilesThatAnOriginPutsOffMakeWayForOthers(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 64<<20)
	p, sound := r.startPlanner(), r.add(block)
	closed := []*file{r.add(block), r.add(block), r.add(block)}
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		if req.File != sound.entry.GetId() {
			return errors.New("the archive answers 403")
		}
		return r.honest(ctx, req, out)
	})
	p.stage(content.AllParts, append(closed, sound)...)
	waittest.Until(t, "the sound file", p.knows(sound, content.AllParts))
	putOff := func(want int) func() bool {
		return func() bool { return len((&api.TellRequest{Failing: r.caches["c0"].stager.failing()}).PutOff()) == want }
	}
	waittest.Until(t, "the others to leave the link", putOff(len(closed)))
	r.caches["c0"].stager.setDelayed(closed[0].entry.GetId(), true)
	waittest.Until(t, "a refusal to end a delay", func() bool { return len(r.caches["c0"].stager.delayedFiles()) == 0 })

	r.origins[0].answer(r.honest)
	for _, f := range closed {
		waittest.Until(t, "a file that has been opened", p.knows(f, content.AllParts))
	}
	waittest.Until(t, "none to be put off", putOff(0))
}
