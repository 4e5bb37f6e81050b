package store

import (
	"errors"
	"os"
	"testing"

	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/waittest"
)

func TestACrashAsksAboutNoObjectThatWasLongStored(t *testing.T) {
	t.Parallel()
	const objects = 50
	g := newCalmGrid(t, "s0", "s1")
	s, unsealed := g.stores[0], waittest.QuietDir(t)
	g.putMany(1, objects)
	waittest.Until(t, "no file goes while the running store is copied", func() bool {
		return errors.Join(os.RemoveAll(unsealed), os.CopyFS(unsealed, os.DirFS(s.Dir))) == nil
	})
	s.stop()
	check(t, errors.Join(os.RemoveAll(s.Dir), os.CopyFS(s.Dir, os.DirFS(unsealed))))
	before := total(t, "repair_questions", g.stores[1])
	g.start(s)
	waittest.Until(t, "the surveys", g.surveyed)
	asked := total(t, "repair_questions", g.stores[1]) - before
	bugtest.Shows(t, asked >= objects, "5401: a crash leaves no seal, so the other stores ask about every object", asked)
}
