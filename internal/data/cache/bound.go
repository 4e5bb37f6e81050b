package cache

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/turn"
)

// A cache whose leader is silent knows the pins as of some moment, and keeps them on disk for a restart. Others may still have
// a leader, and every job that it has bound here since has come through one of the region's relays. So if each relay
// can name the files of its bindings since that moment, the cache knows all that it must keep. Otherwise it evicts nothing for a reader.

const (
	// pinsFile holds an api.SavedPins.
	pinsFile = "pins.v1"
	// relayTimeout bounds a question to the relays.
	relayTimeout = 3 * time.Second
	// wordLasts is how long their answer is acted on.
	wordLasts = 250 * time.Millisecond
)

// boundFiles knows which files bound jobs read, without a leader.
type boundFiles struct {
	node   *node.Node
	blocks *disks.Set
	relays *http.Client

	saved   *api.SavedPins // as found at the start
	token   atomic.Pointer[string]
	asOf    atomic.Pointer[time.Time] // of the pins in blocks; nil until a leader has given any
	settles atomic.Int64              // answers from the leader, each of which ends what the relays had retained

	asking turn.Lock
	word   atomic.Pointer[relaysWord]
}

// A relaysWord is the outcome of asking every relay.
type relaysWord struct {
	complete bool      // every bound job's files are pinned or retained
	upTo     time.Time // the relays have named the files of all bindings before it; zero if they have not
	settles  int64
	expires  time.Time
}

// loadBoundFiles knows nothing if the file is missing or damaged.
func loadBoundFiles(n *node.Node, blocks *disks.Set) *boundFiles {
	b := &boundFiles{node: n, blocks: blocks, saved: &api.SavedPins{}}
	if raw, err := os.ReadFile(filepath.Join(n.Dir, pinsFile)); err != nil || proto.Unmarshal(raw, b.saved) != nil {
		b.saved.Reset()
	}
	b.token.Store(&b.saved.RelayToken)
	b.word.Store(&relaysWord{})
	b.relays = dial.WithToken(n.Dialer.Bulk(api.Role_ROLE_RELAY), func() string { return *b.token.Load() })
	return b
}

// pinnedAsOf notes that the store has the pins of all jobs that were bound before t.
func (b *boundFiles) pinnedAsOf(t time.Time) { b.asOf.Store(&t) }

// settled notes an answer from the leader.
func (b *boundFiles) settled(token string) {
	b.token.Store(&token)
	b.settles.Add(1)
}

// keep saves the pins. However old the copy, the relays can make up for it.
func (b *boundFiles) keep(ctx context.Context) error {
	for saved := (*time.Time)(nil); ctx.Err() == nil; {
		select {
		case <-time.After(b.node.Directory().Lease() / 6):
		case <-ctx.Done():
		}
		if asOf := b.asOf.Load(); asOf != saved {
			saveHint(filepath.Join(b.node.Dir, pinsFile), &api.SavedPins{Files: b.blocks.Pinned(), RelayToken: *b.token.Load(), AsOfMs: asOf.UnixMilli()})
			saved = asOf
		}
	}
	return nil
}

// latest returns nil if the relays must be asked again.
func (b *boundFiles) latest() *relaysWord {
	if word := b.word.Load(); word.settles == b.settles.Load() && time.Now().Before(word.expires) {
		return word
	}
	return nil
}

// ask retains the files of the jobs that the pins may lack, unless another reader just has.
func (b *boundFiles) ask(ctx context.Context) {
	b.asking.Lock()
	defer b.asking.Unlock()
	if b.latest() != nil {
		return
	}
	began, last, word := time.Now(), b.word.Load(), &relaysWord{settles: b.settles.Load()}
	switch asOf := b.asOf.Load(); {
	case last.settles == word.settles && !last.upTo.IsZero():
		word.upTo = last.upTo
	case asOf != nil:
		word.upTo = *asOf
	case b.saved.GetAsOfMs() > 0 && b.saved.GetAsOfMs() <= began.UnixMilli():
		b.blocks.Retain(b.saved.GetFiles())
		word.upTo = time.UnixMilli(b.saved.GetAsOfMs())
	}
	lasts := wordLasts
	if word.complete = !word.upTo.IsZero() && b.retainHanded(ctx, word.upTo); word.complete {
		word.upTo = began
	} else {
		lasts += 10 * time.Since(began) // or a silent relay would hold readers up for most of the time
	}
	word.expires = time.Now().Add(lasts)
	b.word.Store(word)
}

// retainHanded retains the files of the bindings since a time, and reports whether each relay could name all of its own.
func (b *boundFiles) retainHanded(ctx context.Context, since time.Time) bool {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	req := &api.HandedRequest{WithinS: (time.Since(since) + relayTimeout).Seconds()} // however late it arrives
	var asking sync.WaitGroup
	var unsure atomic.Bool
	for _, relay := range b.node.Directory().Servers(api.Role_ROLE_RELAY, b.node.Region) {
		asking.Go(func() {
			resp, err := api.NewHandoutsClient(b.relays, "https://"+relay.GetAddress()).Handed(ctx, req)
			if err != nil || resp.GetRecordedS() < time.Since(since).Seconds() {
				unsure.Store(true)
			}
			b.blocks.Retain(resp.GetFiles())
		})
	}
	asking.Wait()
	return !unsure.Load()
}
