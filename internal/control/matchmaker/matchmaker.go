// Package matchmaker puts a matchmaker together: the replicated machines, and the services that the leader answers.
package matchmaker

import (
	"context"
	"net/http"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/accounting"
	"example.org/tess/internal/control/archive"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/datasets"
	"example.org/tess/internal/control/dispatch"
	"example.org/tess/internal/control/hours"
	"example.org/tess/internal/control/logtail"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/userapi"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/crash"
	"example.org/tess/internal/platform/garbage"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/pebbleio"
	"example.org/tess/internal/web"
)

// machines is the replicated state.
type machines struct {
	registry *registry.Machine
	queue    *queue.Queue
	tail     *logtail.Machine
}

func newMachines() machines {
	return machines{registry: registry.NewMachine(), queue: queue.New(), tail: new(logtail.Machine)}
}

func (m machines) config(dir, name, address string) replica.Config {
	return replica.Config{
		Dir: filepath.Join(dir, "replica"), Name: name, Address: address,
		Machines: map[byte]replica.Machine{
			registry.Tag: m.registry, registry.CredentialsTag: registry.Credentials{}, catalog.Tag: catalog.New(), queue.Tag: m.queue,
			logtail.Tag: m.tail, hours.Tag: hours.Store{Tasks: hours.KeptTasks},
		},
	}
}

// Run serves until ctx ends. If the member's disk fails, the process starts again.
func Run(ctx context.Context, n *node.Node) error { return RunWith(ctx, n, nil) }

// RunWith is Run for a node that shares its process, with other schedulers of compactions than Pebble's. That one's timer would outlive a database that has failed.
func RunWith(ctx context.Context, n *node.Node, compactions func() pebble.CompactionScheduler) error {
	m := newMachines()
	n.Keys.Reprieve(m.registry.Reprieved)
	peers := newPeers(n)
	defer peers.close()
	cfg := peers.configure(m.config(n.Dir, n.Name, n.Address))
	cfg.Files, cfg.Logger, cfg.Compactions = pebbleio.Through(n.Folder), n.Log, compactions
	cfg.Seeds = func() []string {
		return append(n.MatchmakerAddresses(), m.tail.Ledger().GetSuccession().GetMatchmakers()...)
	}
	cfg.VerifyEvery = func() time.Duration { return n.Directory().Lease() }
	cfg.MayJoin = func(name, address string) bool { return m.registry.State().ListsMatchmaker(name, address) }
	spread := new(logtail.Spread)
	cfg.MayGrow = spread.Reaches
	failed := func(err error) error {
		if replica.Curable(err) {
			return n.Restart(ctx, err)
		}
		return err
	}
	log, err := replica.Start(cfg)
	if err != nil {
		return failed(err)
	}
	defer log.Close()
	if state := m.registry.State(); state.GetCaKey() != nil {
		if err := n.Recertify(auth.CA{Certificate: state.GetCaCertificate(), Key: state.GetCaKey()}); err != nil {
			return err
		}
	}
	peers.mount(log)

	members := registry.NewService(m.registry, log, m.queue)
	tail := logtail.New(logtail.Config{
		Node: n, Log: log, Machine: m.tail, Registry: m.registry, Recall: members.Recall, Spread: spread,
	})
	defer tail.Close()
	forward := newForwarder(n, log, newHistoryGuard(n, log, m.registry, tail))
	defer forward.transport.CloseIdleConnections()
	handle := func(pattern string, h http.Handler, roles ...api.Role) {
		n.Mux.Handle(pattern, forward.leaderOnly(n.Guard(onceKept(tail, h), auth.Control, roles...)))
	}
	members.Mount(handle)
	toStores := n.Dialer.Bulk(api.Role_ROLE_STORE)
	defer toStores.CloseIdleConnections()
	toOrigins := n.Dialer.Bulk(api.Role_ROLE_ORIGIN)
	toOrigins.DisableKeepAlives = true // as for a listing
	storeProbe, originProbe := probe{api.Role_ROLE_STORE, n.Directory, toStores}, probe{api.Role_ROLE_ORIGIN, n.Directory, toOrigins}
	link := &uplink{self: n.Name, log: n.Log, measure: func(ctx context.Context) time.Duration { return peers.echoTime(ctx, log.Status()) }}
	quorum{n, log, m.registry, tail, storeProbe, originProbe, link}.mount(forward, members)
	path, h := members.Login(n.Dialer)
	n.Mux.Handle(path, forward.leaderOnly(onceKept(tail, h)))
	stores := storeclient.New(&http.Client{Transport: toStores}, n.Directory)
	auditor := newAuditor(n, log, stores, m.registry.State)
	kept := &copies{auditor: auditor, directory: auditor.directory, stalled: tail.Unkept}
	receipts := kept.receipts(members.Nodes)
	jobs := archive.New(ctx, n, log, toStores, receipts)
	auditor.jobs = jobs
	members.MayRemoveStore = kept.mayRemove
	dispatcher := dispatch.New(dispatch.Config{Node: n, Log: log, Queue: m.queue, Nodes: members.Nodes, Copies: receipts.Check, Known: members.Known, Kept: tail.Await, Unkept: tail.Unkept,
		Logged:    func() *api.Directory { return m.registry.State().GetDirectory() },
		LogsHours: true, Jobs: jobs, Secret: func() []byte { return m.registry.State().GetCaKey() }})
	dispatcher.Mount(handle)
	members.OldKeyUsers, members.Drained, members.Logger = dispatcher.OldKeyUsers, dispatcher.Drained, n.Log
	garbage.Allow(func(live int64) int64 { return headroom(live, dispatcher.Attempts()) })
	large := func() bool { return dispatcher.Attempts() >= manyAttempts }
	go garbage.Unhurry(ctx, large)
	go garbage.UseHugePages(ctx, large)
	visits := &accounting.Archive{Node: n, Log: log, Stores: stores, Batch: accounting.Batch}
	known := members.Known
	users := userapi.New(userapi.Config{
		Node: n, Log: log, Queue: m.queue, Live: dispatcher, Archive: visits, Jobs: jobs, Receipts: receipts, Room: tail.Room,
		Known:     known,
		Withdraw:  members.Withdraw,
		Directory: func() *api.Directory { return m.registry.State().GetDirectory() },
	})
	users.Mount(handle)
	path, h = users.Datasets.Replicas()
	handle(path, h, api.Role_ROLE_ORIGIN)
	stranded := &datasets.Stranded{Service: users.Datasets}
	members.MayRemoveOrigin = stranded.MayRemove
	view := &overview{node: n, log: log, members: members, live: dispatcher.Live, peers: forward.transport, origins: toOrigins, auditor: auditor, stranded: stranded.Problem, tail: tail, logged: m, disk: users.Disk, panics: &crash.Record{Log: n.Log}}
	view.unreadMoves = users.UnreadMoves
	path, h = api.NewOverviewHandler(view, connect.WithReadMaxBytes(1<<20))
	handle(path, h, api.Role_ROLE_USER, api.Role_ROLE_ADMIN, api.Role_ROLE_MATCHMAKER)
	n.Metrics.MustRegister(view)

	// A leader that is asked to stop goes on serving until another has taken over.
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() { log.HandOver(serving); stop() })()
	return n.Serve(serving, web.Mount(n), link.review,
		func(ctx context.Context) error { log.Consult(ctx, tail.Testify); return nil },
		func(ctx context.Context) error {
			keepConnected(ctx, n.Address, n.MatchmakerAddresses, peers.votes, peers.entries, forward.transport)
			return nil
		},
		func(ctx context.Context) error {
			keepConnected(ctx, "", func() []string { return api.Addresses(n.Directory().Servers(api.Role_ROLE_STORE, "")) }, tail.Transport())
			return nil
		},
		func(ctx context.Context) error {
			log.Lead(ctx, func(ctx context.Context) {
				view.lead()
				stores := reach{n.Directory, orStuck(tail.Stuck), storeProbe.strictly(tail.Stuck), view.storesReachedBy, nil, log.HandOver}
				disk := room{users.Disk, members.Nodes, stores.fallsShort, log.HandOver}
				origins := reach{n.Directory, cutOffFromOrigins, originProbe.count, view.originsReachedBy, disk.unfit, log.HandOver}
				startAgainAfter := func(err error) {
					if err != nil {
						panic(n.Restart(context.WithoutCancel(ctx), err)) // the log cannot be closed under a loop that hangs
					}
				}
				go func() { startAgainAfter(awaitHang(ctx, dispatcher.Turn)) }()
				err := runLoops(ctx, view.panics,
					tail.Lead,
					func(ctx context.Context) { shutOutOld(ctx, log, m.queue, members.Known) },
					members.DropStrays,
					func(ctx context.Context) { beckon(ctx, n, m.registry, members.Nodes, tail.Mark) },
					users.Lead,
					stranded.Lead,
					auditor.lead,
					visits.Lead,
					jobs.Lead,
					func(ctx context.Context) { rewindTime(ctx, log) },
					disk.lead,
					stores.lead,
					origins.lead,
					func(ctx context.Context) {
						link.lead(ctx, view.links, func(ctx context.Context, avoid ...string) {
							log.StepAside(ctx, append(avoid, disk.reportedUnfit(false)...)...)
						})
					},
					func(ctx context.Context) { handOverWhenDrained(ctx, n.Name, log, m.registry) },
					func(ctx context.Context) { trimTombstones(ctx, n, log) },
					dispatcher.Lead,
				)
				startAgainAfter(err)
			})
			return nil
		},
		func(ctx context.Context) error {
			select {
			case <-log.Done():
				return failed(log.Err())
			case <-ctx.Done():
				return nil
			}
		})
}
