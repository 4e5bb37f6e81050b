package stream

import (
	"net"
	"net/url"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/waittest"
)

func TestAnotherAccountGetsNoAnswerThoughItKnowsTheURL(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root, to be another account")
	}
	b := newBench(t, 100, time.Hour)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread() // or the thread would end, and with it the sandboxes that other tests had started from it
	defer func() { b.must(unix.Setfsuid(0)) }()
	for address, greeting := range map[string][]byte{b.URL(0): words(0, 0, 0, 4, 2012), b.server.base: []byte("GET / HTTP/1.0\r\n\r\n")} {
		for uid, served := range map[int]bool{1234: false, nobody: true} {
			u, err := url.Parse(address)
			b.must(err)
			b.must(unix.Setfsuid(uid))
			conn, err := net.Dial("tcp", u.Host)
			b.must(err)
			if was, _ := unix.SetfsuidRetUid(0); was != uid {
				t.Skip("this root has no other accounts")
			}
			_, _ = conn.Write(greeting)
			if _, err := conn.Read(make([]byte, 1)); (err == nil) != served {
				t.Errorf("%s, for account %d: %v", u.Scheme, uid, err)
			}
			conn.Close()
		}
	}
}

func TestASocketThatHasGoneHasNoOwner(t *testing.T) {
	gone := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}
	if socket, known := socketAt(gone, gone); known {
		t.Errorf("it is %d's", socket.UID)
	}
}

func TestBothWaysOfAskingTheKernelCountUnreadBytes(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(err)
	defer l.Close()
	program, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	must(err)
	tcp, err := l.AcceptTCP()
	must(err)
	defer tcp.Close()
	c := &conn{Conn: tcp, tcp: tcp}
	expect := func(what string, want int64, wantOpen bool) {
		for _, ask := range []way{socketAt, socketInTables} {
			waittest.Until(t, what, func() bool { got, open := c.unreadBy(ask); return got == want && open == wantOpen })
		}
	}
	_, err = c.Write(make([]byte, 100))
	must(err)
	expect("all to be unread", 100, true)
	must(tcp.CloseWrite())
	_, err = program.Read(make([]byte, 40))
	must(err)
	expect("the rest to be unread", 60, true)
	must(program.Close())
	expect("the end to be closed", 0, false)
}

func TestAConnectionIsServedOnlyIfSomeWayTellsItsOwner(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	program, err := net.DialTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, l.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer program.Close()
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	silent := func(_, _ net.Addr) (socketState, bool) { return socketState{}, false }
	stranger := func(_, _ net.Addr) (socketState, bool) { return socketState{UID: uint32(os.Geteuid()) + 1}, true }
	if isOurs(conn, silent) || isOurs(conn, silent, stranger) || !isOurs(conn, silent, socketInTables) {
		t.Error("only the connection that is known to be this account's may be served")
	}
	if far, _ := farEnd(conn, socketInTables); far.Inode == 0 || int(far.UID) != os.Geteuid() {
		t.Errorf("the tables give %+v", far)
	}
}
