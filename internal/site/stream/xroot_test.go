package stream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/data/content"
)

// rootClient speaks the protocol by the numbers of its specification.
type rootClient struct {
	*bench
	conn net.Conn
	path string
}

func (b *bench) connect() *rootClient {
	u, err := url.Parse(b.URL(0))
	b.must(err)
	c := &rootClient{bench: b, path: u.EscapedPath()[1:]}
	c.conn, err = net.Dial("tcp", u.Host)
	b.must(err)
	b.t.Cleanup(func() { c.conn.Close() })
	_, _ = c.conn.Write(words(0, 0, 0, 4, 2012))
	c.hear()
	return c
}

func (c *rootClient) tell(code uint32, data []byte, params ...uint32) {
	_, _ = c.conn.Write(slices.Concat(words(7<<16|code), words(append(params, 0, 0, 0, 0)[:4]...), words(uint32(len(data))), data))
}

func (c *rootClient) fill(p []byte) {
	c.t.Helper()
	_, err := io.ReadFull(c.conn, p)
	c.must(err)
}

func (c *rootClient) hear() (status uint16, body []byte) {
	c.t.Helper()
	head := make([]byte, 8)
	c.fill(head)
	body = make([]byte, be.Uint32(head[4:]))
	c.fill(body)
	return be.Uint16(head[2:]), body
}

// ask does so again for as long as it is told to wait.
func (c *rootClient) ask(code uint32, data []byte, params ...uint32) (status uint16, body []byte) {
	c.t.Helper()
	for status = 4005; status == 4005; status, body = c.hear() {
		c.tell(code, data, params...)
	}
	return status, body
}

func (b *bench) openRoot() (c *rootClient, file uint32) {
	c = b.connect()
	c.ask(3007, nil)
	_, body := c.ask(3010, []byte(c.path+"?xrd.appname=test"), 0x10)
	return c, be.Uint32(body)
}

func TestRootRequests(t *testing.T) {
	const size = 5<<20 + 3
	b := newBench(t, size, time.Hour)
	c, f := b.openRoot()
	stranger, err := b.server.Open(b.inputs, 0, &b.meter)
	b.must(err)
	path, stat := []byte(c.path), []byte("0 5242883 16 0\x00")
	vector := [][]byte{words(f, 10, 0, size-10), words(f, 0, 0, 9), words(f, 2097136, 0, 1), words(f, 5, 0, 3)}
	for name, q := range map[string]struct {
		code    uint32
		data    []byte
		params  []uint32
		want    []byte
		refusal uint32
	}{
		"read":           {code: 3013, params: []uint32{f, 0, 1, size - 2}, want: b.data[1 : size-1]},
		"read to end":    {code: 3013, params: []uint32{f, 0, size - 5, 1<<31 - 1}, want: b.data[size-5:]},
		"read past end":  {code: 3013, params: []uint32{f, 1<<31 - 1, 1<<32 - 1, 10}},
		"negative":       {code: 3013, params: []uint32{f, 1 << 31, 0, 10}, refusal: 3000},
		"no handle":      {code: 3013, params: []uint32{99, 0, 0, 10}, refusal: 3004},
		"vector":         {code: 3025, data: slices.Concat(vector...), want: slices.Concat(vector[0], b.data[size-10:], vector[1], vector[2], b.data[1:2097137], vector[3], b.data[3:8])},
		"vector past":    {code: 3025, data: words(f, 10, 0, size-9), refusal: 3000},
		"vector wraps":   {code: 3025, data: words(f, 10, 1<<31-1, 1<<32-1), refusal: 3000},
		"vector cut":     {code: 3025, data: words(f, 10, 0), refusal: 3000},
		"vector long":    {code: 3025, data: bytes.Repeat(vector[0], 1025), refusal: 3002},
		"element long":   {code: 3025, data: words(f, 2097137, 0, 0), refusal: 3002},
		"stat":           {code: 3017, data: path, want: stat},
		"stat of handle": {code: 3017, params: []uint32{0, 0, 0, f}, want: stat},
		"open and stat":  {code: 3010, data: path, params: []uint32{0x410}, want: append(words(f+1, 0, 0), stat...)},
		"limits":         {code: 3001, data: []byte("readv_ior_max tpc readv_iov_max"), params: []uint32{7 << 16}, want: []byte("262144\ntpc\n128\n")},
		"checksum":       {code: 3001, data: path, params: []uint32{3 << 16}, want: []byte("adler32 00000abc\x00")},
		"open to update": {code: 3010, data: path, params: []uint32{0x20}, refusal: 3010},
		"remove":         {code: 3014, data: path, refusal: 3013},
		"list":           {code: 3004, data: []byte("/"), refusal: 3013},
		"no secret":      {code: 3010, data: []byte(strings.Replace(c.path, b.secret, "X", 1)), refusal: 3011},
		"another's":      {code: 3010, data: []byte(strings.Replace(c.path, b.secret, stranger.secret, 1)), refusal: 3011},
	} {
		status, body := c.ask(q.code, q.data, q.params...)
		if q.refusal == 0 && (status != 0 || !bytes.Equal(body, q.want)) || q.refusal != 0 && (status != 4003 || be.Uint32(body) != q.refusal) {
			t.Errorf("%s: %d %.80q", name, status, body)
		}
	}
	other := b.connect()
	other.ask(3007, nil)
	if status, _ := other.ask(3013, nil, f, 0, 0, 10); status != 4003 {
		t.Error("another connection read through the handle")
	}
	b.settles(nil)
}

func TestALateRootAnswerMustBeAskedForAgain(t *testing.T) {
	for name, c := range map[string]struct {
		then func(c *rootClient, f uint32)
		want error
	}{
		"it is":                {func(c *rootClient, f uint32) { c.ask(3013, nil, f, 0, 0, 10) }, nil},
		"the client goes on":   {func(c *rootClient, f uint32) { c.ask(3013, nil, f, 0, 10, 10) }, ErrGaveUp},
		"the client hangs up":  {func(*rootClient, uint32) {}, ErrGaveUp},
		"it closes, and exits": {func(c *rootClient, f uint32) { c.ask(3003, nil, f) }, ErrGaveUp},
	} {
		for cause, holdUp := range map[string]func(*bench){"stall": func(b *bench) { b.stall(2 * patience) }, "freeze": (*bench).freeze} {
			t.Run(name+" after a "+cause, func(t *testing.T) {
				b := newBench(t, 100, 0)
				client, f := b.openRoot()
				b.current().requests.Wait() // a freeze before the open is judged may have come before its answer was sent
				holdUp(b)
				client.tell(3013, nil, f, 0, 0, 10)
				if status, _ := client.hear(); status != 4005 {
					t.Fatalf("got status %d", status)
				}
				c.then(client, f)
				client.conn.Close()
				if err := b.Settle(t.Context()); !errors.Is(err, c.want) {
					t.Errorf("got %v", err)
				}
			})
		}
	}
}

func TestARootAnswerThatIsHeldUpOnItsWaySpoilsTheRun(t *testing.T) {
	b := newBench(t, rootWhole+batchBytes, 0)
	goOn := make(chan struct{})
	b.before(func(_ context.Context, offset int64) error {
		if offset == rootWhole {
			<-goOn
			time.Sleep(2 * patience)
		}
		return nil
	})
	c, f := b.openRoot()
	got := make([]byte, 8+len(b.data))
	for c.tell(3013, nil, f, 0, 0, 1<<30); ; c.tell(3013, nil, f, 0, 0, 1<<30) {
		if c.fill(got[:8]); be.Uint16(got[2:]) == 0 {
			break
		}
		c.fill(got[8:][:be.Uint32(got[4:])])
	}
	c.fill(got[8 : rootWhole-joinBytes])
	close(goOn)
	if c.fill(got[rootWhole-joinBytes:]); !bytes.Equal(got[8:], b.data) {
		t.Error("wrong bytes")
	}
	b.settles(ErrGaveUp)
}

func TestAFreezeDuringARootLoginSpoilsTheRun(t *testing.T) {
	b := newBench(t, 100, 0)
	c := b.connect()
	b.freeze()
	c.ask(3007, nil)
	b.settles(ErrGaveUp)
}

func TestARootReadThatFailsIsToldToTheRunFirst(t *testing.T) {
	b := newBench(t, 100, time.Hour)
	b.before(func(context.Context, int64) error { return content.ErrUnavailable })
	c, f := b.openRoot()
	c.tell(3013, nil, f, 0, 0, 10)
	if rest, _ := io.ReadAll(c.conn); len(rest) > 0 || b.failure.Load() == nil || !errors.Is(*b.failure.Load(), content.ErrUnavailable) {
		t.Errorf("got %q, and the run heard %v", rest, b.failure.Load())
	}
}
