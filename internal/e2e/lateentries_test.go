package e2e

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// The stores are cut off, so the leader's last entries lie in the network when it dies. They arrive after the restore has looked.
func TestADeadLeadersLateEntriesDoNotOvertakeARestore(t *testing.T) {
	t.Parallel()
	var processes atomic.Pointer[[]localgrid.Process]
	var cut sync.RWMutex
	var tunnels atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		all := *processes.Load()
		i := slices.IndexFunc(all, func(p localgrid.Process) bool { return p.Address == r.Host })
		if i < 0 {
			panic(http.ErrAbortHandler)
		}
		far, err := net.Dial("tcp", r.Host)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer far.Close()
		near, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		tunnels.Add(1)
		defer tunnels.Add(-1)
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		gate := new(sync.RWMutex)
		if all[i].Role == "store" {
			gate = &cut
		}
		sent := make(chan []byte, 1000) // the dead leader's socket would forget what is unread
		go func() {
			defer close(sent)
			defer near.Close()
			for buffer := make([]byte, 32<<10); ; {
				n, err := near.Read(buffer)
				if err != nil {
					return
				}
				sent <- slices.Clone(buffer[:n])
			}
		}()
		go func() {
			if _, err := io.Copy(near, far); err == nil {
				near.Close()
			}
		}()
		for p := range sent {
			gate.RLock()
			_, _ = far.Write(p)
			gate.RUnlock()
		}
		time.Sleep(time.Second) // so that the store reads them before it sees the end
	}))
	t.Cleanup(proxy.Close)
	g := gridtest.PrepareBehind(t, gridtest.Small(), func(node string) string {
		if strings.HasPrefix(node, "matchmaker") {
			return proxy.URL
		}
		return ""
	})
	processes.Store(new(g.Processes()))
	startAll(t, g)
	awaitHealthy(g)
	g.Run("admin", "backup", "b")
	task := g.Run("submit", "--name", "precious", "--", "true")

	cut.Lock()
	mend := sync.OnceFunc(cut.Unlock)
	defer mend()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if g.Command(ctx, "submit", "--", "true").Run() == nil {
		t.Fatal("a submission was acknowledged")
	}
	members := named(g, "matchmaker")
	wipe(t, g, members...)
	g.Run(restoreInto(g, "b")...)
	mend()
	g.Eventually("all has arrived", func() bool { return tunnels.Load() == 0 })
	startNodes(t, g, members...)
	checkPrecious(t, g, task)
}
