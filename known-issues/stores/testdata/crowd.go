//go:build ignore

// The crowd of the script for bug 8862: many clients, each with connections of its own, upload at the same moment.
package main

import (
	"context"
	"encoding/pem"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/dial"
)

type from struct {
	net.Dialer
	net.ListenConfig
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	n, size, id, limit := flag.Int("n", 1000, ""), flag.Int("size", 10000, ""), flag.Int("id", 0, ""), flag.Duration("limit", 2*time.Minute, "")
	flag.Parse()
	ca, token := []byte(os.Getenv("CA")), os.Getenv("TOKEN")
	block, _ := pem.Decode(ca)
	ca = block.Bytes
	d, err := dial.New(ca, "")
	must(err)
	c := dial.WithToken(d.Matchmakers(func() []string { return strings.Fields(os.Getenv("MM")) }), func() string { return token })
	ctx := context.Background()
	dir, err := api.NewAdminClient(c, dial.MatchmakerURL).GetDirectory(ctx, &api.GetDirectoryRequest{})
	must(err)
	tasks := api.NewTasksClient(c, dial.MatchmakerURL)
	rs := make([]*api.Reservation, *n)
	var g errgroup.Group
	g.SetLimit(32)
	for i := range rs {
		g.Go(func() (err error) {
			for range 200 {
				if rs[i], err = tasks.Reserve(ctx, &api.ReserveRequest{Size: int64(*size + 4096)}); err == nil {
					break
				}
				time.Sleep(100 * time.Millisecond)
			}
			return err
		})
	}
	must(g.Wait())
	noise := parceltest.Noise("x", *size+*n)
	ps := make([]*parcel.Parcel, *n)
	for i := range ps {
		ps[i], _ = parcel.New([]parcel.Source{parcel.Bytes("result", noise[i:i+*size])}, nil)
	}
	fmt.Println("ready")
	fmt.Scanln()
	began := time.Now()
	limited, cancel := context.WithTimeout(ctx, *limit)
	defer cancel()
	stored, errs := make([]*api.Stored, *n), map[string]int{}
	var took []float64
	var mu sync.Mutex
	var all sync.WaitGroup
	for i := range rs {
		all.Go(func() {
			dialer, _ := dial.On(&from{Dialer: net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 88, byte(*id), byte(i>>6))}}}, ca, "")
			client := storeclient.New(&http.Client{Transport: dialer.Bulk(api.Role_ROLE_STORE)}, func() *api.Directory { return dir })
			s, err := client.Put(limited, rs[i].GetCapability(), rs[i].GetObject(), ps[i])
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				stored[i], took = s, append(took, time.Since(began).Seconds())
			} else if len(errs) < 3 {
				errs[fmt.Sprintf("%.300s", err)]++
			}
		})
	}
	all.Wait()
	slices.Sort(took)
	took = append([]float64{0}, took...)
	fmt.Printf("%d of %d stored; half %.1f last %.1f %v\n", len(took)-1, *n, took[len(took)/2], took[len(took)-1], errs)
}
