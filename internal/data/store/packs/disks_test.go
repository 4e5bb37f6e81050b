package packs

import (
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/internal/data/parcel"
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

func TestAWriteEndsWhenItsDiskIsFoundToHang(t *testing.T) {
	var hangs atomic.Bool
	cfg := Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Sync: func(*os.File) error {
		if hangs.Load() {
			<-t.Context().Done()
		}
		return nil
	}}
	set, err := OpenSet(open(t, Config{Dir: t.TempDir()}), []Config{cfg}, func(string) (io.Closer, error) { return io.NopCloser(nil), nil }, time.Hour)
	check(t, err)
	t.Cleanup(func() { _ = set.disks[1].store.Load().Close() })
	p := object(t, "x", 1000)
	r := p.Open()
	m, err := parcel.ReadManifest(r, p.Hash)
	check(t, err)
	hangs.Store(true)
	var failed atomic.Bool
	go func() { failed.Store(set.Put("task/1/", m, r, Once) != nil) }()
	waittest.Until(t, "the write fails", func() bool { return set.Sick(0) != nil && failed.Load() })
}
