package archive

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/tess/internal/data/remote"
)

// XRootD's own protocol has the questions that its HTTP cannot ask: which servers make up a cluster, and all that a folder holds.
// The numbers are those of its XProtocol.hh.
const (
	xrootVersion = 0x0500

	xrootAuth, xrootQuery, xrootDirlist, xrootProtocol = 3000, 3001, 3004, 3006
	xrootLogin, xrootStat, xrootLocate                 = 3007, 3017, 3027
	xrootNotAuthorized, xrootNotFound                  = 3010, 3011
	xrootQueryConfig, xrootWithStats                   = 7, 2

	xrootOK, xrootPartial, xrootAttention, xrootError = 0, 4000, 4001, 4003
	xrootRedirect, xrootWait, xrootWaitForAnswer      = 4004, 4005, 4006

	xrootAbleTLS, xrootWantTLS = 0x02, 0x04
	xrootGoToTLS               = 0x40000000
	xrootIsManager             = 0x02

	xrootLocateAll      = 0x0004 | 0x0100 | 0x0400 // those that are down too, by name
	xrootLocateDistinct = 0x0001                   // only one of those that share a file system

	xrootPatience = time.Minute
	xrootGreeting = 5 * time.Second  // after which a port is taken not to speak the protocol
	xrootRest     = 30 * time.Second // for which such a server is not glanced at
	xrootIdle     = 2 * time.Second
	xrootLevels   = 8
)

var errNoXroot = errors.New("no xroot session")

// xrootClient keeps its sessions for a moment, since a listing has many questions for each server.
type xrootClient struct {
	access *remote.Client
	secure bool     // the archive's URL is https
	silent sync.Map // when an address last was

	mu   sync.Mutex
	idle map[string][]*xrootSession
}

// with runs use in a session. The server may have closed one that was kept, so then it tries a new one.
func (c *xrootClient) with(ctx context.Context, address string, use func(context.Context, *xrootSession) error) error {
	ctx, cancel := context.WithTimeout(ctx, xrootPatience)
	defer cancel()
	for s := c.take(address, nil); ; s = nil {
		kept := s != nil
		if !kept {
			var err error
			if s, err = c.open(ctx, address); err != nil {
				return fmt.Errorf("%w with %s: %s", errNoXroot, address, err.Error())
			}
		}
		stop := context.AfterFunc(ctx, s.close)
		err := use(ctx, s)
		answered := err == nil || errors.Is(err, ErrMissing)
		if stop() && answered {
			c.keep(address, s)
		} else {
			s.close()
		}
		if answered || !kept || ctx.Err() != nil {
			return err
		}
	}
}

func (c *xrootClient) keep(address string, s *xrootSession) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle[address] = append(c.idle[address], s)
	s.expiry = time.AfterFunc(xrootIdle, func() {
		if c.take(address, s) != nil {
			s.close()
		}
	})
}

// take removes a session from those kept: the one given, or with nil any.
func (c *xrootClient) take(address string, wanted *xrootSession) *xrootSession {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.idle[address], func(s *xrootSession) bool { return wanted == nil || s == wanted })
	if i < 0 {
		return nil
	}
	s := c.idle[address][i]
	s.expiry.Stop()
	c.idle[address] = slices.Delete(c.idle[address], i, i+1)
	return s
}

func (c *xrootClient) open(ctx context.Context, address string) (*xrootSession, error) {
	ctx, cancel := context.WithTimeout(ctx, xrootGreeting)
	defer cancel()
	transport, err := c.access.Transport()
	if err != nil {
		return nil, err
	}
	conn, err := transport.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	s := &xrootSession{conn: conn, close: func() { _ = conn.Close() }}
	stop := context.AfterFunc(ctx, s.close)
	if err := c.login(ctx, s, address, transport.TLSClientConfig.Clone()); !stop() || err != nil {
		s.close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return s, nil
}

// ask returns a server's own answer.
func (c *xrootClient) ask(ctx context.Context, address string, request uint16, parameters []byte, data string) (answer string, err error) {
	err = c.with(ctx, address, func(ctx context.Context, s *xrootSession) error {
		status, body, err := s.call(ctx, request, parameters, data)
		if err == nil && status != xrootOK {
			return fmt.Errorf("%s sends the question about %q to another server", address, data)
		}
		answer = text(body)
		return err
	})
	return answer, err
}

func (c *xrootClient) isManager(ctx context.Context, address string) (manager bool, err error) {
	err = c.with(ctx, address, func(_ context.Context, s *xrootSession) error {
		manager = s.flags&xrootIsManager != 0
		return nil
	})
	return manager, err
}

// locate returns the servers next below a manager that export a path, or with no path all of them.
func (c *xrootClient) locate(ctx context.Context, address, path string, options uint16) (places []string, err error) {
	err = c.with(ctx, address, func(ctx context.Context, s *xrootSession) error {
		status, answer, err := s.call(ctx, xrootLocate, binary.BigEndian.AppendUint16(nil, options), "*"+path)
		switch {
		case err != nil:
			return errors.New(err.Error()) // a manager's "not found" says nothing of files
		case status == xrootRedirect && len(answer) > 4:
			host, _, _ := strings.Cut(text(answer[4:]), "?")
			places = []string{fmt.Sprintf("Mr%s:%d", host, binary.BigEndian.Uint32(answer))}
		case status == xrootOK:
			places = strings.Fields(text(answer))
		}
		if len(places) == 0 {
			return errors.New("it names none")
		}
		return nil
	})
	return places, err
}

func (c *xrootClient) login(ctx context.Context, s *xrootSession, address string, config *tls.Config) error {
	token, err := c.access.Token(ctx)
	if err != nil {
		return err
	}
	if _, err := s.conn.Write([]byte{15: 4, 18: 2012 >> 8, 19: 2012 & 0xff}); err != nil {
		return err
	}
	if _, _, err := s.receive(); err != nil {
		return err
	}
	// The servers that it names will be sent the token, so its word must be as safe as the archive's URL.
	flags, needsTLS := byte(xrootAbleTLS), token != "" && c.secure
	if needsTLS {
		flags |= xrootWantTLS
	}
	_, answer, err := s.call(ctx, xrootProtocol, append(binary.BigEndian.AppendUint32(nil, xrootVersion), flags), "")
	if len(answer) >= 8 {
		s.flags = binary.BigEndian.Uint32(answer[4:])
	}
	switch {
	case err != nil:
		return err
	case s.flags&xrootGoToTLS != 0:
		config.ServerName, _, _ = net.SplitHostPort(address)
		s.conn = tls.Client(s.conn, config)
	case needsTLS:
		return errors.New("it offers no TLS there; set xrd.tls")
	}
	const anyIPVersion, asynchronousV5, sessionID = 0x02 | 0x10, 0x80 | 5, 16
	_, answer, err = s.call(ctx, xrootLogin, []byte{4: 't', 'e', 's', 's', 13: anyIPVersion, asynchronousV5}, "")
	if err != nil || len(answer) <= sessionID {
		return err
	}
	switch ways := text(answer[sessionID:]); {
	case token != "" && strings.Contains(ways, "P=ztn"):
		credential := binary.BigEndian.AppendUint16([]byte("ztn\x00\x00T\x00\x00"), uint16(len(token)+1))
		_, _, err = s.call(ctx, xrootAuth, []byte{12: 'z', 't', 'n'}, string(credential)+token+"\x00")
	case strings.Contains(ways, "P=unix"):
		_, _, err = s.call(ctx, xrootAuth, []byte{12: 'u', 'n', 'i', 'x'}, "unix\x00tess tess\x00")
	case !strings.Contains(ways, "P=host"):
		err = fmt.Errorf("it wants a login by %q, and tess has only unix, and ztn with a token; with a certificate alone, name the files or take them from Rucio", ways)
	}
	return err
}

func text(b []byte) string { return strings.TrimRight(string(b), "\x00") }

type xrootSession struct {
	conn   net.Conn
	close  func()
	flags  uint32 // the server's
	expiry *time.Timer
}

// xrootRefusal gives a server's error its class.
func xrootRefusal(code uint32, message string) error {
	switch code {
	case xrootNotFound:
		return fmt.Errorf("%s: %w", message, ErrMissing)
	case xrootNotAuthorized:
		return fmt.Errorf("%s: it %w", message, errDenied)
	}
	return errors.New(message)
}

// call makes one request, and waits or repeats it as the server says.
func (s *xrootSession) call(ctx context.Context, request uint16, parameters []byte, data string) (status uint16, answer []byte, err error) {
	message := binary.BigEndian.AppendUint16([]byte{0, 1}, request)
	message = append(append(message, parameters...), make([]byte, 16-len(parameters))...)
	message = append(binary.BigEndian.AppendUint32(message, uint32(len(data))), data...)
	_, err = s.conn.Write(message)
	for err == nil {
		var body []byte
		if status, body, err = s.receive(); err != nil {
			break
		}
		if status == xrootAttention && len(body) >= 16 { // it wraps the answer that was promised
			status, body = binary.BigEndian.Uint16(body[10:]), body[16:]
		}
		switch {
		case status == xrootWaitForAnswer:
		case status == xrootPartial:
			answer = append(answer, body...)
		case status == xrootError && len(body) >= 4:
			err = xrootRefusal(binary.BigEndian.Uint32(body), text(body[4:]))
		case status == xrootWait && len(body) >= 4:
			select {
			case <-ctx.Done():
			case <-time.After(time.Duration(binary.BigEndian.Uint32(body)) * time.Second):
			}
			_, err = s.conn.Write(message)
		default:
			return status, append(answer, body...), nil
		}
	}
	return 0, nil, err
}

func (s *xrootSession) receive() (status uint16, body []byte, err error) {
	var head [8]byte
	if _, err := io.ReadFull(s.conn, head[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(head[4:])
	if size > 1<<26 {
		return 0, nil, errors.New("it speaks another protocol on that port")
	}
	body = make([]byte, size)
	_, err = io.ReadFull(s.conn, body)
	return binary.BigEndian.Uint16(head[2:]), body, err
}
