package stream

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/fence"
)

// A program that is saved whole has its URLs in its memory, and its connections open. So its session listens at an address of its
// own, picked at random from all of loopback, which a session on the next machine takes over, with the secret.
//
// A connection can be saved only at rest: every byte that the program has sent is of a request that has been answered, and it has
// read every byte of the answers. Both ends count bytes, so nothing can be on its way. A new connection then stands in for it, and
// begins with a greeting that tells this side what the old one knew. Over HTTP that is nothing.

// A movable connection returns that greeting, if it is at rest after so many bytes each way.
type movable interface {
	atRest(sent, read int64) (greeting []byte, resting bool)
}

// moving is a session's part in that.
type moving struct {
	listener *net.TCPListener // nil unless it has its own
	conns    sync.Map         // of movable, by the program's address
}

// TakeAddress gives the session the Address that another has had, or failing that a new one. It comes before ServeRoot and Begin.
func (s *Session) TakeAddress(address string) (err error) {
	const tries, pause = 20, 50 * time.Millisecond // an attempt on this machine may just be ending
	host, secret, had := strings.Cut(address, "/")
	for try := 0; had && s.listener == nil && try < tries; try++ {
		if s.listener, err = listenAt(host); err != nil {
			time.Sleep(pause)
		}
	}
	if s.listener == nil {
		if s.listener, err = listenAt(fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(254), rand.N(256), 1+rand.N(254))); err != nil {
			return err
		}
		secret = s.secret
	}
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	delete(s.server.sessions, s.secret)
	s.secret, s.prefix, s.server.sessions[secret] = secret, "http://"+s.listener.Addr().String()+"/"+secret, s
	return nil
}

// ServeHTTPAtAddress follows TakeAddress, unless ServeRoot does.
func (s *Session) ServeHTTPAtAddress() {
	go s.server.http.Serve(listener{s.listener, &s.conns}) //nolint:errcheck // it ends with Close
}

// listenAt takes only an address of loopback, whatever a save says.
func listenAt(address string) (*net.TCPListener, error) {
	host, port, _ := strings.Cut(address, ":")
	at := &net.TCPAddr{IP: net.ParseIP(host)}
	if at.Port, _ = strconv.Atoi(port); !at.IP.IsLoopback() {
		return nil, fmt.Errorf("%q is no address of loopback", address)
	}
	marked := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) (err error) {
		return errors.Join(c.Control(func(fd uintptr) { err = fence.Mark(int(fd)) }), err)
	}}
	marked.SetMultipathTCP(false)
	tcp, err := marked.Listen(context.Background(), "tcp4", at.String())
	if err != nil {
		return nil, fmt.Errorf("listen for streamed reads: %w", err)
	}
	return tcp.(*net.TCPListener), nil
}

// Address is empty unless TakeAddress has been called.
func (s *Session) Address() string {
	if s.listener == nil {
		return ""
	}
	return s.listener.Addr().String() + "/" + s.secret
}

// ErrNotOurs says that a program's connection is to something else.
var ErrNotOurs = errors.New("the program has a network connection open")

// Greeting returns what a new connection must begin with, to stand in for one of a frozen program that has sent and read so many bytes.
func (s *Session) Greeting(local, peer string, sent, read int64) ([]byte, error) {
	if s.listener == nil || s.listener.Addr().String() != peer {
		return nil, ErrNotOurs
	}
	if c, known := s.conns.Load(local); known {
		if greeting, resting := c.(movable).atRest(sent, read); resting {
			return greeting, nil
		}
	}
	return nil, errors.New("a streamed read is under way")
}

// requests counts those of an HTTP connection by their empty lines, since none that is served has a body.
type requests struct {
	bytes, ended, answered int64
	newlines               int // in a row
}

func (r *requests) note(read []byte) {
	r.bytes += int64(len(read))
	for _, b := range read {
		if b == '\n' {
			r.newlines++
		} else if b != '\r' {
			r.newlines = 0
		}
		if b == '\n' && r.newlines == 2 {
			r.ended++
		}
	}
}

func (c *conn) idle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.requests.answered++
}

func (c *conn) atRest(sent, read int64) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.requests
	return nil, r.bytes == sent && (sent == 0 || r.newlines == 2) && r.ended == r.answered && c.written.Load() == read && c.gone == nil && !c.shut
}

// counted is a root:// connection.
type counted struct {
	net.Conn
	read, written atomic.Int64
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func (c *counted) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.written.Add(int64(n))
	return n, err
}

// rootMark begins a greeting, where XRootD's own begins with zeros. A line of JSON follows.
const rootMark = "tess"

type rootGreeting struct {
	Secret string // if the client has shown that it knows it
	Serial uint32
	Open   map[uint32]string // the folder of each file
}

// rests notes that all requests in so many bytes have been listed, or with -1 that another has come.
func (c *rootConn) rests(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.served = bytes
}

func (c *rootConn) atRest(sent, read int64) ([]byte, bool) {
	if !c.writing.TryLock() {
		return nil, false
	}
	defer c.writing.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.served != sent || c.conn.written.Load() != read {
		return nil, false
	}
	for _, call := range c.calls {
		if call != nil {
			return nil, false
		}
	}
	g := rootGreeting{Serial: c.files.serial, Open: map[uint32]string{}}
	if c.files.trusted {
		g.Secret = c.session.secret
	}
	for number, h := range c.files.open {
		g.Open[number] = c.session.folderOf(h.input)
	}
	text, err := json.Marshal(g)
	return []byte(rootMark + string(text) + "\n"), err == nil
}

// folderOf undoes in.
func (s *Session) folderOf(input *api.Input) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, other := range s.others {
		if other == input {
			return strconv.Itoa(s.first+i) + otherMark
		}
	}
	return strconv.Itoa(s.first + slices.Index(s.inputs, input))
}

// takeOver reads a greeting, if the connection begins with one.
func (f *rootFiles) takeOver(in *bufio.Reader) (greeted bool, _ error) {
	if head, err := in.Peek(len(rootMark)); string(head) != rootMark {
		return false, err
	}
	var line []byte
	for err := bufio.ErrBufferFull; err != nil; {
		var part []byte
		if part, err = in.ReadSlice('\n'); err != nil && !errors.Is(err, bufio.ErrBufferFull) || len(line) > 64*mostOpen {
			return true, cmp.Or(err, io.ErrShortBuffer)
		}
		line = append(line, part...)
	}
	var g rootGreeting
	if err := json.Unmarshal(line[len(rootMark):], &g); err != nil {
		return true, err
	}
	f.serial, f.trusted = g.Serial, g.Secret == f.session.secret
	for number, folder := range g.Open {
		input := f.session.in(folder)
		if input == nil || !f.trusted {
			return true, errNotRoot
		}
		f.open[number] = &handle{input: input}
	}
	return true, nil
}
