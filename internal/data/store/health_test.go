package store

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/waittest"
)

func (g *grid) inspect(ticket string, deep bool) map[string]storeclient.Holding {
	return g.client.Inspect(g.t.Context(), g.stores[0].Token(auth.Store), g.Directory().Servers(api.Role_ROLE_STORE, ""), ticket, deep)
}

func (g *grid) reports(s *testStore, words string) bool {
	return strings.Contains(fmt.Sprint(g.Status(s.Name).GetProblems()), words)
}

func TestAStoreWhoseDiskFailsOrHangsIsLeftOutUntilItIsWell(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"fails", "has hung"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var sick atomic.Pointer[string]
			released := make(chan struct{})
			cure := sync.OnceFunc(func() { sick.Store(nil); close(released) })
			g := newGrid(t, Config{Sync: func(f *os.File) error {
				if dir := sick.Load(); dir != nil && strings.HasPrefix(f.Name(), *dir) {
					if fault == "fails" {
						return syscall.EIO
					}
					<-released
				}
				return f.Sync()
			}}, "s0", "s1", "s2")
			defer cure()
			all, victim := g.putMany(1, 20), g.stores[0]
			sick.Store(new(victim.Dir))
			waittest.Until(t, "the idle store reports its disk", func() bool { return g.reports(victim, "its disk "+fault) })
			if _, answers := g.inspect("", false)[victim.Name]; answers {
				t.Error("it still says what it holds")
			}
			all = append(all, g.putMany(2, 20)...)
			for _, stored := range all {
				waittest.Until(t, "two copies elsewhere", func() bool {
					h := g.holders(stored)
					return slices.Contains(h, g.stores[1]) && slices.Contains(h, g.stores[2])
				})
			}
			cure()
			waittest.Until(t, "it takes part again", func() bool { return !g.reports(victim, "its disk") && g.surveyed() })
			g.stores[1].stop()
			g.mustRead(append(all, g.putMany(3, 10)...))
		})
	}
}

func TestASickStoreTakesNoCopiesOfCheckpoints(t *testing.T) {
	t.Parallel()
	var failure error
	s := &server{Node: newGrid(t, Config{}).Matchmaker}
	var err error
	s.own, err = packs.Open(packs.Config{Dir: t.TempDir(), Capacity: 1 << 20, Log: s.Log, Sync: func(*os.File) error { return failure }})
	check(t, err)
	defer s.own.Close()
	for _, failure = range []error{nil, syscall.EIO, nil} {
		_ = s.own.Probe() // Reserve tells
		if err := checkpoint.Space(s.space).Reserve(1); (err == nil) != (failure == nil) {
			t.Errorf("with the disk giving %v: %v", failure, err)
		}
	}
}
