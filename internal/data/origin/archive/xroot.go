package archive

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"
)

// XRootD's own protocol has the one question that its HTTP cannot ask: which servers make up a cluster.
// The numbers are those of its XProtocol.hh.
const (
	xrootVersion = 0x0500

	xrootAuth, xrootProtocol, xrootLogin, xrootLocate = 3000, 3006, 3007, 3027

	xrootOK, xrootPartial, xrootAttention, xrootError = 0, 4000, 4001, 4003
	xrootRedirect, xrootWait, xrootWaitForAnswer      = 4004, 4005, 4006

	xrootAbleTLS, xrootWantTLS = 0x02, 0x04
	xrootGoToTLS               = 0x40000000
	// Each server once, those that are down too, by name, and only one of those that share a file system.
	xrootLocateOptions = 0x0001 | 0x0004 | 0x0100 | 0x0400

	xrootPatience = time.Minute
	xrootLevels   = 8
)

// dataServers returns the addresses of the servers below a manager that export a path. It fails if the manager knows of one that is down.
func (d webDAV) dataServers(ctx context.Context, manager, path string, level int) (servers []string, err error) {
	if level > xrootLevels {
		return nil, errors.New("its managers refer to each other in a circle")
	}
	places, err := d.locate(ctx, manager, path)
	if err != nil {
		return nil, fmt.Errorf("ask %s over xroot for its data servers: %w", manager, err)
	}
	for _, place := range places {
		if len(place) < 3 {
			return nil, fmt.Errorf("%s names the server %q", manager, place)
		}
		address := place[2:] // after a letter for its kind, and one for its access
		if host, port, _ := net.SplitHostPort(address); strings.HasPrefix(host, "::") && net.ParseIP(host[2:]).To4() != nil {
			address = net.JoinHostPort(host[2:], port) // its way to write IPv4
		}
		below := []string{address}
		switch place[0] {
		case 'S':
		case 'M':
			if below, err = d.dataServers(ctx, address, path, level+1); err != nil {
				return nil, err
			}
		default:
			return nil, fmt.Errorf("%s is down", address)
		}
		servers = append(servers, below...)
	}
	slices.Sort(servers)
	return slices.Compact(servers), nil
}

func (d webDAV) locate(ctx context.Context, address, path string) (places []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, xrootPatience)
	defer cancel()
	conn, err := d.transport.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	session := &xrootSession{conn}
	if err := d.login(ctx, session, address); err != nil {
		return nil, err
	}
	status, answer, err := session.call(ctx, xrootLocate, binary.BigEndian.AppendUint16(nil, xrootLocateOptions), "*"+path)
	if err != nil {
		return nil, err
	}
	if status == xrootRedirect && len(answer) > 4 {
		host, _, _ := strings.Cut(text(answer[4:]), "?")
		return []string{fmt.Sprintf("Mr%s:%d", host, binary.BigEndian.Uint32(answer))}, nil
	}
	places = strings.Fields(text(answer))
	if status != xrootOK || len(places) == 0 {
		return nil, errors.New("it names none")
	}
	return places, nil
}

func (d webDAV) login(ctx context.Context, s *xrootSession, address string) error {
	token, err := d.token()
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
	flags, needsTLS := byte(xrootAbleTLS), token != "" && d.base.Scheme == "https"
	if needsTLS {
		flags |= xrootWantTLS
	}
	_, answer, err := s.call(ctx, xrootProtocol, append(binary.BigEndian.AppendUint32(nil, xrootVersion), flags), "")
	switch {
	case err != nil:
		return err
	case len(answer) >= 8 && binary.BigEndian.Uint32(answer[4:])&xrootGoToTLS != 0:
		config := d.transport.TLSClientConfig.Clone()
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
		err = fmt.Errorf("it wants a login by %q, and tess has only unix, and ztn with --archive-credentials", ways)
	}
	return err
}

func text(b []byte) string { return strings.TrimRight(string(b), "\x00") }

type xrootSession struct{ conn net.Conn }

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
			err = errors.New(text(body[4:]))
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
	if size > 1<<20 {
		return 0, nil, errors.New("it speaks another protocol on that port")
	}
	body = make([]byte, size)
	_, err = io.ReadFull(s.conn, body)
	return binary.BigEndian.Uint16(head[2:]), body, err
}
