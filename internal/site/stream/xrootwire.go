package stream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/api"
)

// This is the reading half of version 4 of the xroot protocol, as xrootd.org defines it in XProtocol.hh.
// Later versions add a checksum to each page, which would only cost time on loopback.
const (
	rootVersion  = 0x400
	rootIsServer = 1

	askQuery    = 3001
	askClose    = 3003
	askProtocol = 3006
	askLogin    = 3007
	askOpen     = 3010
	askPing     = 3011
	askRead     = 3013
	askStat     = 3017
	askSet      = 3018
	askEnd      = 3023
	askVector   = 3025
	askLocate   = 3027

	statusOK    = 0
	statusError = 4003
	statusWait  = 4005

	codeInvalid     = 3000
	codeTooLong     = 3002
	codeNotOpen     = 3004
	codeDenied      = 3010
	codeNotFound    = 3011
	codeUnsupported = 3013

	queryChecksum = 3
	queryConfig   = 7

	opensToWrite = 0x0002 | 0x0008 | 0x0020 | 0x0200 | 0x8000 // delete, new, update, append and write only
	opensPacked  = 0x0001
	opensAndStat = 0x0400
	statReadable = 16

	rootHeadLen = 24
	elementLen  = 16 // of a vector's: a handle, a length and an offset
	// A vector may be as large as XRootD's own server allows. Clients that ask are told less, so that theirs fit in rootWhole.
	mostElements, mostElement = 1024, 2<<20 - elementLen
	toldElements, toldElement = 128, 256 << 10
	mostOpen                  = 1 << 16
)

var be = binary.BigEndian //nolint:gochecknoglobals // a short name

// words makes the bytes of some 32-bit numbers.
func words(numbers ...uint32) (b []byte) {
	for _, n := range numbers {
		b = be.AppendUint32(b, n)
	}
	return b
}

var errNotRoot = errors.New("that is not the xroot protocol")

func shakeHands(in io.Reader, out io.Writer) error {
	want := words(0, 0, 0, 4, 2012)
	got := make([]byte, len(want))
	if _, err := io.ReadFull(in, got); err != nil || !bytes.Equal(got, want) {
		return errNotRoot
	}
	_, err := out.Write(words(0, 8, rootVersion, rootIsServer))
	return err
}

// rootRequest is a stream's number, a code, 16 bytes of parameters, a length and that much data.
type rootRequest []byte

func readRootRequest(in io.Reader) (rootRequest, error) {
	q := make(rootRequest, rootHeadLen)
	if _, err := io.ReadFull(in, q); err != nil {
		return nil, err
	}
	length := be.Uint32(q[rootHeadLen-4:])
	if length > 4*mostElements*elementLen {
		return nil, errNotRoot
	}
	q = append(q, make([]byte, length)...)
	_, err := io.ReadFull(in, q.data())
	return q, err
}

func (q rootRequest) stream() uint16 { return be.Uint16(q) }
func (q rootRequest) code() uint16   { return be.Uint16(q[2:]) }
func (q rootRequest) params() []byte { return q[4:20] }
func (q rootRequest) data() []byte   { return q[rootHeadLen:] }
func (q rootRequest) text() string   { return strings.TrimRight(string(q.data()), "\x00") }

// rootReply is a status with a body, or else with parts of files.
type rootReply struct {
	status uint16
	body   []byte
	parts  []part
	vector []byte  // the element that goes before each part, if they have them
	handle *handle // of the first part
}

func refuse(code uint32, why string) rootReply {
	return rootReply{status: statusError, body: append(words(code), why+"\x00"...)}
}

// frame is all that goes before the parts.
func (r rootReply) frame(stream uint16) []byte {
	length := int64(len(r.body) + len(r.vector))
	for _, p := range r.parts {
		length += p.length()
	}
	return append(words(uint32(stream)<<16|uint32(r.status), uint32(length)), r.body...)
}

// rootFiles is what one connection has open. It does no I/O.
type rootFiles struct {
	session *Session
	address string
	// trusted is set once the client has named one of the session's files, which takes its secret.
	trusted bool
	open    map[uint32]*handle
	serial  uint32
}

func (f *rootFiles) reply(q rootRequest) rootReply {
	switch q.code() {
	case askProtocol:
		return rootReply{body: words(rootVersion, rootIsServer)}
	case askLogin:
		return rootReply{body: make([]byte, 16)} // a session's name, and no demand for credentials
	case askPing, askSet, askEnd:
		return rootReply{}
	case askRead:
		return f.withHandle(q.params(), func(h *handle) rootReply { return readReply(h, q.params()) })
	case askVector:
		return f.readVector(q.data())
	case askClose:
		return f.withHandle(q.params(), func(*handle) rootReply {
			delete(f.open, be.Uint32(q.params()))
			return rootReply{}
		})
	case askOpen:
		return f.withInput(q, func(in *api.Input) rootReply { return f.openFile(in, be.Uint16(q.params()[2:])) })
	case askStat:
		if len(q.data()) == 0 {
			return f.withHandle(q.params()[12:], func(h *handle) rootReply { return statReply(h.input) })
		}
		return f.withInput(q, statReply)
	case askLocate:
		return f.withInput(q, func(*api.Input) rootReply { return rootReply{body: []byte("Sr" + f.address + "\x00")} }) // a server, for reading
	case askQuery:
		switch be.Uint16(q.params()) {
		case queryConfig:
			return configReply(q.text())
		case queryChecksum:
			return f.withInput(q, checksumReply)
		}
	}
	return refuse(codeUnsupported, "a job's inputs can only be opened and read")
}

func (f *rootFiles) withHandle(number []byte, then func(*handle) rootReply) rootReply {
	h := f.open[be.Uint32(number)]
	if h == nil {
		return refuse(codeNotOpen, "that file is not open")
	}
	return then(h)
}

func (f *rootFiles) withInput(q rootRequest, then func(*api.Input) rootReply) rootReply {
	path, _, _ := strings.Cut(q.text(), "?")
	path = "/" + strings.TrimLeft(path, "*/") // a star asks for every server that has the file
	decoded, _ := url.PathUnescape(path)      // some clients do that themselves
	for _, path := range []string{decoded, path} {
		if session, in := f.session.server.find(path); session == f.session {
			f.trusted = true
			return then(in)
		}
	}
	return refuse(codeNotFound, "that is not one of the job's inputs")
}

func (f *rootFiles) openFile(in *api.Input, options uint16) rootReply {
	switch {
	case options&opensToWrite != 0:
		return refuse(codeDenied, "inputs can only be read")
	case len(f.open) == mostOpen:
		return refuse(codeDenied, "too many files are open")
	}
	f.serial++
	f.open[f.serial] = &handle{input: in}
	body := words(f.serial)
	if options&(opensPacked|opensAndStat) != 0 {
		body = append(body, words(0, 0)...) // it is not compressed
	}
	if options&opensAndStat != 0 {
		body = append(body, statReply(in).body...)
	}
	return rootReply{body: body}
}

func statReply(in *api.Input) rootReply {
	return rootReply{body: fmt.Appendf(nil, "%d %d %d 0\x00", in.GetFile().GetId(), in.GetFile().GetSize(), statReadable)}
}

func checksumReply(in *api.Input) rootReply {
	if in.GetFile().Adler32 == nil {
		return refuse(codeUnsupported, "the archive has given no adler32 for this file; every block has been checked against its hash")
	}
	return rootReply{body: fmt.Appendf(nil, "adler32 %08x\x00", in.GetFile().GetAdler32())}
}

// configReply has a line for each setting: its value, or its name if it has none.
func configReply(names string) (r rootReply) {
	for name := range strings.FieldsSeq(names) {
		if value, known := map[string]int{"readv_iov_max": toldElements, "readv_ior_max": toldElement, "bind_max": 0}[name]; known {
			name = strconv.Itoa(value)
		}
		r.body = append(r.body, name+"\n"...)
	}
	return r
}

// readReply is short at the file's end. A list of what to read next is only a hint, and is not taken.
func readReply(h *handle, params []byte) rootReply {
	offset, length := int64(be.Uint64(params[4:])), int32(be.Uint32(params[12:]))
	if offset < 0 || length < 0 {
		return refuse(codeInvalid, "a read's offset or length is negative")
	}
	return rootReply{parts: []part{h.read(offset, int64(length))}, handle: h}
}

func (f *rootFiles) readVector(vector []byte) rootReply {
	switch {
	case len(vector) == 0 || len(vector)%elementLen != 0:
		return refuse(codeInvalid, "a vector read must have whole elements")
	case len(vector) > mostElements*elementLen:
		return refuse(codeTooLong, fmt.Sprintf("a vector read may have at most %d elements", mostElements))
	}
	r, total := rootReply{vector: vector, handle: f.open[be.Uint32(vector)]}, int64(len(vector))
	for element := range slices.Chunk(vector, elementLen) {
		h, length, offset := f.open[be.Uint32(element)], int64(be.Uint32(element[4:])), int64(be.Uint64(element[8:]))
		switch total += length; {
		case h == nil:
			return refuse(codeNotOpen, "that file is not open")
		case length > mostElement || total >= 1<<31:
			return refuse(codeTooLong, fmt.Sprintf("a vector read may have at most %d bytes in an element, and under 2 GiB in all", mostElement))
		case offset < 0 || h.read(offset, length).span != span{offset, offset + length}: // a vector has no short reads
			return refuse(codeInvalid, "a vector read goes outside the file")
		}
		r.parts = append(r.parts, h.read(offset, length))
	}
	return r
}
