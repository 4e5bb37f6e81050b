package matchmaker

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

// keepAll is a machine that keeps each command under its first eight bytes.
type keepAll struct{}

func (keepAll) Restore(pebble.Reader) error { return nil }

func (keepAll) Apply(b *pebble.Batch, _ time.Time, cmd []byte) (any, error) {
	return nil, b.Set(append([]byte{'j'}, cmd[:8]...), cmd, nil)
}

// BenchmarkDistance logs 300 MB on two members, and then adds a third, which needs it as a snapshot.
// Under internal/bench/distance they are a long way apart.
func BenchmarkDistance(b *testing.B) {
	const size, commands, callers = 32 << 10, 9200, 512
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		g := nodetest.New(b, nil)
		addresses, err := node.FreeAddresses(3)
		must(err)
		var members []*replica.Replica
		add := func() {
			_, port, _ := net.SplitHostPort(addresses[len(members)])
			addresses[len(members)] = "127.150.0.1:" + port
			n := g.Join(&api.Node{Role: api.Role_ROLE_MATCHMAKER, Name: fmt.Sprint("m", len(members)), Address: addresses[len(members)]}, "")
			cfg := replica.Config{Dir: b.TempDir(), Name: n.Name, Address: n.Address, Machines: map[byte]replica.Machine{'j': keepAll{}}}
			if len(members) == 0 {
				_, err := replica.Bootstrap(cfg)
				must(err)
			}
			first := addresses[:1]
			cfg.Seeds = func() []string { return first }
			peers := newPeers(n)
			log, err := replica.Start(peers.configure(cfg))
			must(err)
			peers.mount(log)
			g.Run(n, func(ctx context.Context) error { defer log.Close(); return n.Serve(ctx) })
			members = append(members, log)
			waittest.Within(b, 5*time.Minute, "all vote", func() bool {
				all := members[0].Status().Members
				return len(all) == len(members) && !slices.ContainsFunc(all, func(m replica.Member) bool { return !m.Healthy })
			})
		}
		add()
		add()
		began := time.Now()
		var wg sync.WaitGroup
		for caller := range callers {
			wg.Go(func() {
				noise := rand.NewChaCha8([32]byte{byte(caller), byte(caller >> 8)})
				for i := caller; i < commands; i += callers {
					cmd := make([]byte, size)
					_, _ = noise.Read(cmd)
					binary.BigEndian.PutUint64(cmd, uint64(i))
					if _, err := members[0].Propose(b.Context(), 'j', cmd); err != nil {
						b.Error(err)
						return
					}
				}
			})
		}
		wg.Wait()
		b.ReportMetric(size*commands/1e6/time.Since(began).Seconds(), "log-MB/s")
		began = time.Now()
		add()
		b.ReportMetric(time.Since(began).Seconds(), "s-to-join")
	}
}
