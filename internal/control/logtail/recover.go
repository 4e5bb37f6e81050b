package logtail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/tail"
	"example.org/tess/internal/platform/dial"
)

// bystanderWait is how long a restore waits for the servers that it can do without.
const bystanderWait = 3 * time.Second

// Options say which stores a restore asks.
type Options struct {
	Addresses  []string      // of stores that the backup may not know; any one names the rest
	Without    []string      // the names of servers that are declared lost, and so are not waited for, nor believed
	BackupOnly bool          // go back to the backup, whatever the stores have
	Patience   time.Duration // how long to wait for a store
	Proxy      string
	Network    dial.Network
}

// A State is the matchmakers' at some entry.
type State struct {
	File     string // a backup of it
	At       replica.Mark
	Ledger   *Ledger
	Registry *registry.State
	Spent    queue.Spent
	Issued   *api.ListTokensResponse
}

func (s *State) source() source {
	return source{at: &api.TailPoint{Epoch: s.Ledger.GetEpoch(), Group: s.At.Group, Term: s.At.Term, Index: s.At.Index}, ledger: s.Ledger}
}

// Replay applies runs of entries to a state. before is as in replica.Config.
type Replay func(state io.Reader, entries iter.Seq2[[]*replica.Entry, error], before uint64) (*State, error)

// Recovered is what a new group is to begin with.
type Recovered struct {
	*State
	From   string          // the store that it came from; empty for the backup
	Poison *replica.Poison // if set, the log was taken only up to there
	Verdict
	// QuietMs is the last time at which all the stores that have this log knew a leader to be at work.
	QuietMs int64
	// LacksChanges says that a server has a later directory than the state, as after a change by an admin that the stores did not get.
	LacksChanges bool
	// Forgotten is what Options.BackupOnly has done without, if that could be read. It shows which numbers have been used.
	Forgotten *Recovered

	Successor      *Ledger
	DirectoryEpoch uint64 // the highest that a store knew
}

// Recover finds the furthest state that the stores have of a backup's grid. It changes nothing on them.
func Recover(ctx context.Context, backup *State, o Options, replay Replay) (*Recovered, error) {
	v, err := newSurvey(backup.Registry, o)
	if err != nil {
		return nil, err
	}
	defer v.transport.CloseIdleConnections()
	r, err := v.furthest(ctx, backup, replay)
	if err != nil {
		return nil, err
	}
	if o.BackupOnly {
		r = &Recovered{State: backup, Forgotten: r}
	}
	r.DirectoryEpoch = v.directory.GetEpoch()
	r.LacksChanges = r.DirectoryEpoch > r.Registry.GetDirectory().GetEpoch() || len(v.others.pastEpoch(r.Registry.GetDirectory().GetEpoch())) > 0 && !v.led
	var floor uint64
	if o.BackupOnly || v.inquest().lost() > 0 { // there is nothing else to go by, and the worst that a wrong clock does is that such a store refuses the group
		floor = uint64(max(time.Now().Unix(), 0))
	}
	r.Successor = r.source().successor(v.heard, floor)
	r.Successor.Roster = r.Successor.Roster.without(o.Without, r.Registry.AllReported(queue.Mended))
	succession := r.Successor.Succession
	if r.Whole && r.Registry.AllReported(queue.Mended) {
		r.Successor.Forebear = &Forebear{End: r.source().at, Without: o.Without}
	} else if !r.Whole {
		succession.Drill = v.led
		succession.date(v.heard, time.Now().UnixMilli())
	}
	succession.Matchmakers = api.Addresses(slices.Concat(r.Registry.GetDirectory().Servers(api.Role_ROLE_MATCHMAKER, ""), v.directory.Servers(api.Role_ROLE_MATCHMAKER, "")))
	return r, nil
}

// furthest hears every store, and returns the furthest state. That is nil for a log that Options.BackupOnly cannot read.
func (v *survey) furthest(ctx context.Context, backup *State, replay Replay) (r *Recovered, err error) {
	if len(v.stores())+len(v.Addresses) == 0 && !v.BackupOnly {
		return nil, errors.New("the backup is from before any store had joined. Give a store's address with --store, or --backup-only if the grid never had one")
	}
	v.askOthers(ctx, v.directory)
	// The log can name a store that none of those heard had heard of.
	for heard := false; !heard; heard = len(v.silent()) == 0 {
		if err := v.hearAll(ctx); err != nil {
			return nil, err
		}
		if r, err = v.take(ctx, backup, replay); err != nil && v.BackupOnly {
			return nil, ctx.Err()
		} else if err != nil {
			return nil, err
		}
		v.learn(r.Registry.GetDirectory())
		v.askOthers(ctx, r.Registry.GetDirectory())
	}
	q := v.inquest()
	q.poisoned = r.Poison != nil
	r.Verdict, err = q.judge(r.source())
	for _, name := range furthest(v.heard) {
		r.QuietMs = min(cmp.Or(r.QuietMs, math.MaxInt64), max(v.heard[name].LedMs, 1))
	}
	return r, err
}

func (v *survey) inquest() inquest {
	return inquest{Options: v.Options, stores: v.stores(), heard: v.heard, others: v.others, led: v.led}
}

// stores lists those to be heard. A bystander can only add to them, so that a cache which has been broken into cannot hide one.
// A name that has gone to another machine thus comes twice.
func (v *survey) stores() []*api.Node {
	stores := v.directory.Servers(api.Role_ROLE_STORE, "")
	for _, name := range v.others.pastEpoch(v.directory.GetEpoch()) {
		for _, n := range v.others[name].Directory.Servers(api.Role_ROLE_STORE, "") {
			if !slices.ContainsFunc(stores, func(known *api.Node) bool { return seatOf(known) == seatOf(n) }) {
				stores = append(stores, n)
			}
		}
	}
	return stores
}

// askOthers asks the bystanders of a directory that have not been asked.
func (v *survey) askOthers(ctx context.Context, d *api.Directory) {
	ctx, cancel := context.WithTimeout(ctx, bystanderWait)
	defer cancel()
	unasked := slices.DeleteFunc(slices.Clone(d.GetNodes()), func(n *api.Node) bool { return v.askedOthers[seatOf(n)] })
	for _, n := range unasked {
		v.askedOthers[seatOf(n)] = true
	}
	maps.Copy(v.others, askBystanders(ctx, v.dialer, unasked, v.seenPass))
}

// A survey asks the stores what they have.
type survey struct {
	Options
	dialer         *dial.Dialer
	transport      *http.Transport
	pass, seenPass string
	sealer         sealer

	directory   *api.Directory               // the newest
	heard       map[string]*api.TailStanding // by name
	at          map[string]string            // the address at which each was heard
	answers     map[string]error             // by address
	seats       map[seat]bool                // the entries of directories for which some store has answered
	others      bystanders
	askedOthers map[seat]bool
	led         bool // some store has a leader at work
}

func newSurvey(grid *registry.State, o Options) (*survey, error) {
	if grid.GetDirectory() == nil {
		return nil, errors.New("the backup describes no grid")
	}
	dialer, err := dial.On(o.Network, grid.CaCertificate, o.Proxy)
	if err != nil {
		return nil, err
	}
	pass, err := grid.Authority().Pass()
	seenPass, unsigned := grid.Authority().SeenPass()
	return &survey{
		Options: o, dialer: dialer, transport: dialer.Control(api.Role_ROLE_STORE, silence), pass: pass, sealer: grid.CaKey, directory: grid.Directory,
		heard: map[string]*api.TailStanding{}, at: map[string]string{}, answers: map[string]error{}, seats: map[seat]bool{},
		seenPass: seenPass, others: bystanders{}, askedOthers: map[seat]bool{},
	}, cmp.Or(err, unsigned)
}

func (v *survey) client(transport http.RoundTripper, address string) api.TailClient {
	return tailClient(transport, address, func() string { return v.pass })
}

func (v *survey) learn(d *api.Directory) {
	if d.GetEpoch() > v.directory.GetEpoch() {
		v.directory = d
	}
}

// silent lists the stores that are still waited for. Those that the operator gave have no name.
func (v *survey) silent() []*api.Node {
	nodes := v.stores()
	for _, address := range v.Addresses {
		if err, asked := v.answers[address]; err != nil || !asked {
			nodes = append(nodes, &api.Node{Address: address})
		}
	}
	return slices.DeleteFunc(nodes, func(n *api.Node) bool { return v.seats[seatOf(n)] || slices.Contains(v.Without, n.Name) })
}

// ask calls each silent store once.
func (v *survey) ask(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, max(v.Patience, silence)+tail.SettleTime)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, n := range v.silent() {
		calls.Go(func() {
			standing, err := v.client(v.transport, n.Address).Look(ctx, &api.TailRequest{Settle: true})
			mu.Lock()
			defer mu.Unlock()
			name := standing.GetName()
			if v.answers[n.Address] = err; err == nil && name != "" && !slices.Contains(v.Without, name) {
				v.note(seat{name, n.Address}, standing)
			}
		})
	}
	calls.Wait()
}

// A seat is a server on one machine. Its name alone may have gone to another folder.
type seat struct{ name, address string }

func seatOf(n *api.Node) seat { return seat{n.GetName(), n.GetAddress()} }

// note takes a store's answer. Of two with one name, the one that was last in the grid counts.
func (v *survey) note(from seat, standing *api.TailStanding) {
	d := standing.GetDirectory()
	if first, twice := v.heard[from.name]; !twice || d.GetEpoch() > first.GetDirectory().GetEpoch() {
		v.heard[from.name], v.at[from.name] = standing, from.address
	}
	v.seats[from], v.led = true, v.led || standing.GetLed()
	if listed := d.Node(from.name); listed != nil { // where it was, if it has moved with its folder
		v.seats[seatOf(listed)] = true
	}
	v.learn(d)
}

func (v *survey) unasked(n *api.Node) bool {
	_, asked := v.answers[n.Address]
	return !asked
}

func (v *survey) hearAll(ctx context.Context) error {
	for began, failures := time.Now(), 0; len(v.silent()) > 0; failures++ {
		if !slices.ContainsFunc(v.silent(), v.unasked) {
			if time.Since(began) > v.Patience {
				return v.silence()
			}
			if err := dial.Pause(ctx, failures, time.Second); err != nil {
				return err
			}
		}
		v.ask(ctx)
		for _, err := range v.answers {
			if connect.CodeOf(err) == connect.CodePermissionDenied { // the backup has been shut out
				return err
			}
		}
	}
	return nil
}

func (v *survey) silence() error {
	var lines []string
	for _, n := range v.silent() {
		lines = append(lines, fmt.Sprintf("  %s at %s: %v", cmp.Or(n.Name, "the store"), n.Address, cmp.Or(v.answers[n.Address], errors.New("another store answers there"))))
	}
	return fmt.Errorf("any store may have the newest of what users were told, and these do not answer:\n%s\n"+
		"Start them, which needs no matchmaker. Give --store ADDRESS if they have moved, or --without NAME for each that is lost", strings.Join(lines, "\n"))
}

// take returns the furthest state of those that have been heard.
func (v *survey) take(ctx context.Context, backup *State, replay Replay) (*Recovered, error) {
	names := furthest(v.heard)
	if len(names) == 0 || backup.source().outruns(v.heard) {
		return &Recovered{State: backup}, nil
	}
	failures := map[string]error{}
	for _, name := range names {
		state, err := v.fetch(ctx, name, replay, 0)
		poison, poisoned := errors.AsType[*replica.Poison](err)
		if poisoned {
			state, err = v.fetch(ctx, name, replay, poison.Index)
		}
		if err == nil {
			return &Recovered{State: state, From: name, Poison: poison}, nil
		}
		failures[name] = fmt.Errorf("replay the log that %s has: %w", name, err)
	}
	return nil, errors.Join(append(slices.Collect(maps.Values(failures)),
		errors.New("try again, give --without NAME to do without such a store, or --backup-only to go back to the backup"))...)
}

func (v *survey) fetch(ctx context.Context, name string, replay Replay, before uint64) (state *State, err error) {
	transport := v.dialer.Bulk(api.Role_ROLE_STORE) // a ping would wait behind the log, and give up on a thin link
	defer transport.CloseIdleConnections()
	err = download(ctx, v.client(transport, v.at[name]), v.sealer, func(in *fetched) (err error) {
		s := v.heard[name]
		if in.standing.GetLast().Compare(s.Last) < 0 {
			return errors.New("it has less than it had a moment ago")
		}
		s.Leader, s.Committed, s.Last = in.standing.Leader, in.standing.Committed, in.standing.Last // which are further, if the grid still runs
		state, err = replay(in, in.entries, before)
		return err
	})
	return state, err
}
