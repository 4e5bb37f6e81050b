package crew

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const idle = time.Minute

func join(t *testing.T, dir string) (m *Member, left *atomic.Bool) {
	m, left = New(dir, idle), new(atomic.Bool)
	go m.Run(t.Context(), func() { left.Store(true) })
	time.Sleep(time.Second)
	return m, left
}

func TestIdlePilotsStayWhileOneWorksAndThenAllLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir() + "/crew"
		a, _ := join(t, dir)
		b, left := join(t, dir)
		b.Holds(true)
		for range 10 {
			if time.Sleep(idle); a.Quit() {
				t.Fatal("a pilot quit while another had work")
			}
		}
		b.Holds(false)
		time.Sleep(idle + idle/2)
		b.Holds(true)
		if !a.Quit() {
			t.Fatal("an idle crew stays")
		}
		if time.Sleep(idle / 4); !left.Load() {
			t.Error("a pilot that got a job at the last moment keeps the whole allocation")
		}
	})
}

func TestAPilotThatWasNotHeardKeepsItsWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		if err := os.Mkdir(dir+"/busy", 0o700); err != nil {
			t.Fatal(err)
		}
		a, _ := join(t, dir)
		b, left := join(t, dir)
		b.Holds(true)
		time.Sleep(idle)
		quit := a.Quit()
		if time.Sleep(idle); !quit || left.Load() {
			t.Fatalf("the idle pilot quit: %t; the busy one left: %t", quit, left.Load())
		}
		b.Holds(false)
		if time.Sleep(idle / 4); !left.Load() {
			t.Error("it stays after its work is done")
		}
	})
}
