package store

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

//nolint:gochecknoglobals // flags
var (
	pilots      = flag.Int("pilots", 2000, "for BenchmarkCrowd: how many end a job at once")
	each        = flag.Int("each", 1, "the uploads that each of them makes, one after another")
	median      = flag.Int("median", 10_000, "the median output's bytes")
	spread      = flag.Float64("spread", 1.2, "the deviation of the logarithm of their sizes")
	fault       = flag.String("fault", "", "kill, to kill and restart a store when a tenth is stored, or slow, to give each of its syncs 200 ms with strace")
	storeCores  = flag.String("store-cores", "", "the `cores` to which taskset holds the stores")
	descriptors = flag.Int("descriptors", 0, "a lower limit on each store's open files")
	aged        = flag.Bool("aged", false, "each store first gets -objects others, and has just started again")
	giveUp      = flag.Duration("give-up", 2*time.Minute, "when the pilots do")
)

// BenchmarkCrowd has many pilots, each with connections of its own, end their jobs at the same moment. Three stores run as processes, with
// the default lease and three copies. It then times one more upload, and reads everything back. TESS_TEST_PROGRAM names another build of the stores.
func BenchmarkCrowd(b *testing.B) {
	for b.Loop() {
		c := newCrowdedGrid(b)
		began := time.Now()
		took := c.rush()
		lasted := time.Since(began)
		var cpu float64
		for _, s := range c.stores {
			cpu += s.report()
		}
		began = time.Now()
		_, err := c.client.Put(b.Context(), c.orders.Capability, "task/1/last/", output("last").Parcel(b))
		fmt.Printf("one more upload took %.2f s: %v\n", time.Since(began).Seconds(), err)
		c.readBack(took)
		times := []float64{}
		for _, seconds := range took {
			times = append(times, seconds)
		}
		if slices.Sort(times); len(times) > 0 {
			fmt.Printf("half were stored after %.1f s, 90%% after %.1f s and the last after %.1f s\n", times[len(times)/2], times[len(times)*9/10], times[len(times)-1])
		}
		fmt.Printf("%d of %d stored and read back, for %.0f s of the stores' CPU: %.0f uploads/s\n", len(took), *pilots**each, cpu, float64(len(took))/lasted.Seconds())
	}
}

type crowdedGrid struct {
	b      *testing.B
	stores []*storeProcess
	client *storeclient.Client
	orders crowdOrders
}

func newCrowdedGrid(b *testing.B) *crowdedGrid {
	g := &grid{Grid: nodetest.New(b, &api.Settings{LeaseS: 60, Copies: 3}), t: b}
	path, custody := api.NewCustodyHandler(g)
	g.Matchmaker.Handle(path, custody, auth.Control, api.Role_ROLE_STORE)
	addresses, err := node.FreeAddresses(3)
	check(b, err)
	c, invitation := &crowdedGrid{b: b}, ""
	for i, address := range addresses {
		s := &storeProcess{b: b, name: fmt.Sprint("store-", i), dir: b.TempDir()}
		invitation = g.Invitation(&api.Node{Name: s.name, Role: api.Role_ROLE_STORE, Site: fmt.Sprint("s", i)})
		if *storeCores != "" {
			s.argv = []string{"taskset", "-c", *storeCores}
		}
		if *descriptors > 0 {
			s.argv = append(s.argv, "prlimit", fmt.Sprint("--nofile=", *descriptors))
		}
		if *fault == "slow" && i == 0 {
			s.argv = append(s.argv, "strace", "-Dfo", os.DevNull, "--seccomp-bpf", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=200ms")
		}
		s.argv = append(s.argv, gridtest.Build(b), "store", "--dir", filepath.Join(s.dir, "node"), "--listen", address, "--join", invitation)
		s.start()
		b.Cleanup(s.kill)
		c.stores = append(c.stores, s)
	}
	c.client = storeclient.New(&http.Client{Transport: g.Matchmaker.Dialer.Bulk(api.Role_ROLE_STORE)}, g.Directory)
	c.client.GiveUpAfter = time.Minute
	waittest.Until(b, "the stores to join", func() bool {
		return !slices.ContainsFunc(c.stores, func(s *storeProcess) bool { return !g.Status(s.name).GetDelivers() })
	})
	if *aged {
		c.age()
	}
	time.Sleep(3 * time.Second) // and to meet
	invited, err := auth.ReadInvitation(invitation)
	check(b, err)
	directory, err := proto.Marshal(g.Directory())
	check(b, err)
	c.orders = crowdOrders{
		CA: invited.GetCa(), Directory: directory, Capability: g.capability(&api.Claims{WriteObject: "task/1/", ReadPrefix: "task/1/", Stock: true}),
		Each: *each, Median: *median, Spread: *spread, GiveUp: *giveUp,
	}
	return c
}

func (c *crowdedGrid) age() {
	var filling sync.WaitGroup
	for _, s := range c.stores {
		s.kill()
		filling.Go(func() {
			dir := filepath.Join(s.dir, "node", "objects")
			check(c.b, os.RemoveAll(dir))
			fillDisk(c.b, packs.Config{Dir: dir, Log: slog.New(slog.DiscardHandler)}, func(int) bool { return true })
		})
	}
	filling.Wait()
	for _, s := range c.stores {
		s.start()
	}
}

// rush returns the seconds after which each job's output was stored, if it was. A process has descriptors for only so many pilots.
func (c *crowdedGrid) rush() map[int]float64 {
	took, tenth := map[int]float64{}, make(chan struct{})
	var mu sync.Mutex
	var senders sync.WaitGroup
	share := int(min(max(2e9/float64(*median), 100), 4000))
	c.orders.At = time.Now().Add(time.Second)
	for first := 0; first < *pilots; first += share {
		c.orders.First, c.orders.Last = first, min(first+share, *pilots)
		text, err := json.Marshal(c.orders)
		check(c.b, err)
		cmd := exec.CommandContext(c.b.Context(), os.Args[0])
		cmd.Env, cmd.Stderr = append(os.Environ(), crowdVariable+"="+string(text)), os.Stderr
		out, err := cmd.StdoutPipe()
		check(c.b, err)
		check(c.b, cmd.Start())
		defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }() // until then its pilots keep their connections, as real ones do
		senders.Go(func() {
			for job, seconds := 0, 0.0; ; {
				if _, err := fmt.Fscanln(out, &job, &seconds); err != nil {
					return
				}
				mu.Lock()
				if took[job] = seconds; len(took) == *pilots**each/10 {
					close(tenth)
				}
				mu.Unlock()
			}
		})
	}
	ctx, over := context.WithCancel(c.b.Context())
	go func() { senders.Wait(); over() }()
	for tick := time.Tick(time.Second / 2); ctx.Err() == nil; {
		select {
		case <-tenth:
			if tenth = nil; *fault == "kill" {
				c.stores[0].kill()
				c.stores[0].start()
			}
		case <-tick:
			for _, s := range c.stores {
				s.sample()
			}
		}
	}
	return took
}

func (c *crowdedGrid) readBack(took map[int]float64) {
	var readers errgroup.Group
	readers.SetLimit(16)
	for job := range took {
		readers.Go(func() error {
			object, want, p := c.orders.output(job)
			got, err := c.client.Contents(c.b.Context(), c.orders.Capability, &api.Stored{Object: object, ManifestHash: p.Hash[:], Size: int64(len(want))}, "result")
			if err == nil && !bytes.Equal(got["result"], want) {
				return fmt.Errorf("%s has other bytes", object)
			}
			return err
		})
	}
	check(c.b, readers.Wait())
}

type storeProcess struct {
	b         *testing.B
	name, dir string
	argv      []string
	cmd       *exec.Cmd

	files, threads, memory int // at most
	cpu, earlierCPU        float64
}

func (s *storeProcess) start() {
	log, err := os.OpenFile(filepath.Join(s.dir, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	check(s.b, err)
	defer log.Close()
	s.cmd, s.earlierCPU = exec.Command(s.argv[0], s.argv[1:]...), s.cpu
	s.cmd.Stderr = log
	check(s.b, s.cmd.Start())
}

func (s *storeProcess) kill() { _, _ = s.cmd.Process.Kill(), s.cmd.Wait() }

func (s *storeProcess) sample() {
	p, err := procfs.NewProc(s.cmd.Process.Pid)
	check(s.b, err)
	stat, err := p.Stat()
	check(s.b, err)
	files, _ := p.FileDescriptorsLen() // one that has ended has none
	s.files, s.threads, s.memory, s.cpu = max(s.files, files), max(s.threads, stat.NumThreads), max(s.memory, stat.ResidentMemory()), s.earlierCPU+stat.CPUTime()
}

func (s *storeProcess) report() (cpu float64) {
	log, err := os.ReadFile(filepath.Join(s.dir, "log"))
	check(s.b, err)
	complaints := slices.DeleteFunc(strings.Split(strings.TrimSpace(string(log)), "\n"), func(line string) bool { return strings.Contains(line, "INFO") })
	fmt.Printf("%s: at most %d descriptors, %d threads and %d MB; %d complaints %.300q\n", s.name, s.files, s.threads, s.memory/1e6, len(complaints), complaints[:min(len(complaints), 3)])
	return s.cpu
}

// crowdVariable has the test's program be some of the pilots.
const crowdVariable = "TESS_TEST_CROWD"

type crowdOrders struct {
	CA, Directory             []byte
	Capability                string
	First, Last, Each, Median int
	Spread                    float64
	At                        time.Time
	GiveUp                    time.Duration
}

func (o crowdOrders) output(job int) (object string, content []byte, p *parcel.Parcel) {
	object = "task/1/" + strconv.Itoa(job) + "/1/"
	content = parceltest.Noise(object, int(float64(o.Median)*math.Exp(o.Spread*rand.New(rand.NewPCG(uint64(job), 0)).NormFloat64())))
	p, _ = parcel.New([]parcel.Source{parcel.Bytes("result", content)}, nil) // it is in memory
	return object, content, p
}

// from is a network on which calls come from one address, which has ports of its own.
type from struct {
	net.Dialer
	net.ListenConfig
}

// beCrowd prints each job whose output is stored, and when.
func beCrowd(text string) error {
	var o crowdOrders
	directory := &api.Directory{}
	if err := json.Unmarshal([]byte(text), &o); err != nil {
		return err
	} else if err := proto.Unmarshal(o.Directory, directory); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(context.Background(), o.At.Add(o.GiveUp))
	defer cancel()
	var all errgroup.Group
	var failed atomic.Bool
	for pilot := o.First; pilot < o.Last; pilot++ {
		all.Go(func() error {
			dialer, err := dial.On(&from{Dialer: net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 88, byte(pilot>>14), byte(pilot>>6))}}}, o.CA, "")
			if err != nil {
				return err
			}
			client := storeclient.New(&http.Client{Transport: dialer.Bulk(api.Role_ROLE_STORE)}, func() *api.Directory { return directory })
			for job := pilot * o.Each; job < (pilot+1)*o.Each; job++ {
				object, _, p := o.output(job)
				time.Sleep(time.Until(o.At))
				if _, err := client.Put(ctx, o.Capability, object, p); err == nil {
					fmt.Println(job, time.Since(o.At).Seconds())
				} else if !failed.Swap(true) {
					fmt.Fprintf(os.Stderr, "%.600q\n", err)
				}
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	_, _ = io.WriteString(os.Stdout, "end\n") // or else it is being ended
	time.Sleep(o.GiveUp)
	return nil
}
