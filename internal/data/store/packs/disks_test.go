package packs

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
	"example.org/tess/internal/platform/waittest"
)

func TestAQuickProbeEndsADisksRestOnlyOnce(t *testing.T) {
	d := &disk{Config: Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Sync: func(*os.File) error { return nil }}}
	d.paces = liveness.NewJudge(func() outlier.Rule { return outlier.Rule{Window: time.Hour, Floor: probeFloor} })
	d.answering = t.Context()
	store, err := Open(d.Config)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	d.store.Store(store)
	stall := func() { d.paces.Condemn(d.Dir, 0, outlier.Of(3*time.Second, 0), outlier.Of(time.Millisecond, 0)) }
	back := func() bool { return d.probe() == nil && d.paces.Verdict(d.Dir) == outlier.Sound }
	stall()
	waittest.Until(t, "it is taken back", back)
	if stall(); back() {
		t.Error("it was taken back again at once")
	}
}
