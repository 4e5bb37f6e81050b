package door

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type callers struct {
	net.Listener
	conns chan net.Conn
}

func (c callers) Accept() (net.Conn, error) { return <-c.conns, nil }
func (callers) Close() error                { return nil }

// call returns a caller's end, and a channel that gives the server's once it is seated.
func call(d net.Listener) (net.Conn, <-chan *tls.Conn) {
	near, far := net.Pipe()
	seated := make(chan *tls.Conn, 1)
	go func() {
		conn, _ := d.Accept()
		seated <- tls.Server(conn, new(tls.Config))
	}()
	d.(*door).Listener.(callers).conns <- far
	return near, seated
}

func newDoor(seats int) net.Listener {
	return New(callers{conns: make(chan net.Conn)}, func() int { return seats }, func() {})
}

func isClosed(conn net.Conn) bool {
	_ = conn.SetReadDeadline(time.Now().Add(time.Millisecond))
	_, err := conn.Read(make([]byte, 1))
	return err == io.EOF || err == io.ErrClosedPipe //nolint:errorlint // a pipe wraps neither
}

func TestANewCallerTakesTheSeatOfTheOneIdleForLongest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoor(3)
		var near []net.Conn
		var far []*tls.Conn
		for range 3 {
			conn, seated := call(d)
			near, far = append(near, conn), append(far, <-seated)
		}
		for _, i := range []int{0, 2, 1} {
			SetIdle(far[i], true)
		}
		SetIdle(far[0], false)
		began := time.Now()
		_, seated := call(d)
		<-seated
		if took := time.Since(began); took != settling {
			t.Errorf("it was seated after %v", took)
		}
		if closed := []bool{isClosed(near[0]), isClosed(near[1]), isClosed(near[2])}; !slices.Equal(closed, []bool{false, false, true}) {
			t.Errorf("closed: %v", closed)
		}
	})
}

func TestACallerWaitsWhileAllSeatsAreInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoor(1)
		near, seated := call(d)
		first := <-seated
		_, second := call(d)
		time.Sleep(time.Hour)
		if len(second) > 0 || isClosed(near) {
			t.Fatal("a connection that was in use lost its seat")
		}

		_, _ = first.NetConn().Close(), first.NetConn().Close() // which frees one seat
		<-second
		_, third := call(d)
		time.Sleep(time.Hour)
		if len(third) > 0 {
			t.Fatal("two connections have one seat")
		}

		_ = d.Close()
		<-third
	})
}
