package sealed

import (
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

// A connection starts as an HTTP/1.1 upgrade. From then on the client sends, inside TLS, a
// 4-byte length and an api.ReadRequest; and the server answers, outside TLS, with records and
// messages. A message is messageTag, a 2-byte length, and one of the kinds below with its
// content, encrypted under the session's key with a counter for a nonce.
const (
	// Route is the pattern under which Handler must be mounted.
	Route    = "GET " + path
	path     = "/v1/sealed"
	protocol = "tess-sealed/2"

	messageTag = 'M'

	kindFile  = 'f' // size (8 bytes), hash, key and blocks missed (4 bytes); once, before the records
	kindBeat  = '.' // the server is alive and waiting for a block
	kindError = 'E' // as content.AppendError writes it; ends the reply
	kindBusy  = 'S' // ends the reply with ErrBusy

	maxRequest = 64 << 10
	// idleLimit ends a connection on which the client neither asks nor reads. It can always make another.
	idleLimit = 2 * time.Minute
)

// messages seals or opens those of one connection, in order.
type messages struct {
	aead  cipher.AEAD
	nonce nonce
	count uint64
}

func newMessages(conn *tls.Conn) (*messages, error) {
	state := conn.ConnectionState()
	key, err := state.ExportKeyingMaterial("EXPORTER-"+protocol, nil, keyLen)
	if err != nil {
		return nil, err
	}
	return &messages{aead: newAEAD(key)}, nil
}

func (m *messages) seal(b, message []byte) []byte {
	m.count++
	b = binary.BigEndian.AppendUint16(append(b, messageTag), uint16(len(message)+macLen))
	return m.aead.Seal(b, m.nonce.set(ofMessage, m.count), message, nil)
}

// read reads the message whose tag has just been read, using buf.
func (m *messages) read(r io.Reader, buf []byte) ([]byte, error) {
	if _, err := io.ReadFull(r, buf[:2]); err != nil {
		return nil, err
	}
	buf = buf[:binary.BigEndian.Uint16(buf)]
	if _, err := io.ReadFull(r, buf); err != nil {
		return nil, err
	}
	m.count++
	message, err := m.aead.Open(buf[:0], m.nonce.set(ofMessage, m.count), buf, nil)
	if err != nil || len(message) == 0 {
		return nil, fmt.Errorf("a message was damaged on its way: %w", content.ErrCorrupt)
	}
	return message, nil
}

func writeRequest(w io.Writer, buf []byte, req *api.ReadRequest) error {
	buf, err := proto.MarshalOptions{}.MarshalAppend(buf[:4], req)
	if err != nil || len(buf)-4 > maxRequest {
		return fmt.Errorf("the file's entry is not text, or is longer than %d bytes: %w", maxRequest, content.ErrBadRequest)
	}
	binary.BigEndian.PutUint32(buf, uint32(len(buf)-4))
	_, err = w.Write(buf)
	return err
}

// readRequest uses *buf, and grows it if need be.
func readRequest(r io.Reader, buf *[]byte) (*api.ReadRequest, error) {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	n := int(binary.BigEndian.Uint32(head[:]))
	if n > maxRequest {
		return nil, content.ErrBadRequest
	}
	if n > len(*buf) {
		*buf = make([]byte, n)
	}
	if _, err := io.ReadFull(r, (*buf)[:n]); err != nil {
		return nil, err
	}
	req := &api.ReadRequest{}
	return req, proto.Unmarshal((*buf)[:n], req)
}
