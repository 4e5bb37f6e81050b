package relay

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/node/nodetest"
)

// Bug 4775.
func TestAJobIsHandedOutOnlyOnceItsFilesAreInTheRegion(t *testing.T) {
	const bare, sent, lost, large = 1, 2, 3, 4
	file := func(id uint64, size int64, packs ...*api.Input) *api.Input {
		return &api.Input{File: &api.File{Id: id, Size: size}, Packs: packs}
	}
	var tickets []*api.Ticket
	listed := &api.Stock{}
	for task, b := range map[uint64]*api.Binding{
		bare:  {},
		sent:  {Bundle: file(20, 1)},
		lost:  {Bundle: file(30, 1), Software: &api.Shown{Tree: file(31, 1, file(99, 1))}},
		large: {Software: &api.Shown{Tree: file(40, 1, file(99, 1), file(41, api.StockedSoftwareBytes))}},
	} {
		binding, _ := proto.Marshal(b)
		tickets = append(tickets, &api.Ticket{Id: &api.AttemptID{Task: task, Attempt: 1}, Binding: binding})
		listed.Add(task, 0)
	}
	n := nodetest.New(t, &api.Settings{LeaseS: 60}).Join(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	r, unreadable := &relay{node: n, ledger: stock.Open(nil)}, uint64(99)
	p := newProvider(r, func(in *api.Input) error {
		if in.GetFile().GetId() == unreadable {
			return errors.New("cut off")
		}
		return nil
	})
	ask := &api.Ask{Pilot: &api.Claims{}, Request: &api.SyncRequest{Local: &api.Local{Alone: true, Keepers: []uint64{0}, Free: &api.Resources{Cores: 9}}}}
	expect := func(when string, stocked int, want ...uint64) {
		t.Helper()
		ask.Request.Seq++
		r.ledger.Hear(0, ask)
		var got []uint64
		for _, b := range r.ledger.Hand(0, ask, stock.Post{Random: rand.Uint64}) {
			got, ask.Request.Held = append(got, b.GetId().GetTask()), append(ask.Request.Held, &api.Held{Id: b.GetId()})
		}
		if slices.Sort(got); !slices.Equal(got, want) || r.ledger.Stocked() != stocked {
			t.Errorf("%s, it handed out %v and counts %d jobs; want %v and %d", when, got, r.ledger.Stocked(), want, stocked)
		}
	}
	r.ledger.Listed(listed)
	r.addTickets(tickets)
	expect("before any file was read", 2, bare, large)
	p.round()
	_ = p.workers.Wait()
	expect("with one pack unread", 3, sent)
	unreadable = 0
	p.round()
	_ = p.workers.Wait()
	expect("with all read", 4, lost)
	r.ledger.Listed(listed)
	r.addTickets(tickets)
	expect("after new tickets came", 4)
}

func TestASlowTaskHoldsUpNoLaterOne(t *testing.T) {
	n := nodetest.New(t, &api.Settings{LeaseS: 60}).Join(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	r, secondRead, reads := &relay{node: n, ledger: stock.Open(nil)}, make(chan struct{}), make(chan uint64, 9)
	p := newProvider(r, func(in *api.Input) error {
		if reads <- in.GetFile().GetId(); in.GetFile().GetId() == 2 {
			close(secondRead)
		}
		<-secondRead
		return nil
	})
	for task := uint64(1); task <= 2; task++ {
		binding, _ := proto.Marshal(&api.Binding{Bundle: &api.Input{File: &api.File{Id: task}}})
		r.addTickets([]*api.Ticket{{Id: &api.AttemptID{Task: task}, Binding: binding}})
		p.round()
	}
	if _ = p.workers.Wait(); r.ledger.Stocked() != 2 || len(reads) != 2 {
		t.Errorf("%d jobs are ready after %d reads", r.ledger.Stocked(), len(reads))
	}
}

func TestSmallSoftwareInALargePackIsAwaited(t *testing.T) {
	pack := &api.Input{File: &api.File{Id: 2, Size: api.StockedSoftwareBytes + 1}}
	binding, _ := proto.Marshal(&api.Binding{Software: &api.Shown{Tree: &api.Input{File: &api.File{Id: 1, Size: 1}, Packs: []*api.Input{pack}}}})
	needed, _ := brought(&api.Ticket{Binding: binding, MachineDiskBytes: 1})
	bugtest.Shows(t, len(needed) == 0, "4901: the leader stocks it anywhere, and the relay takes it to have run here", needed)
}
