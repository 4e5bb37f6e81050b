package tail

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"google.golang.org/protobuf/proto"
)

// A file is a run of records: a length and a CRC-32, both of four bytes, and a message.
const (
	recordHead = 8
	// MaxMessage bounds a message, on the wire and on the disk.
	MaxMessage = 16 << 20
)

var (
	errDamaged = errors.New("the log's tail is damaged or cut short")
	// errCutOff is what a crash or a failed write leaves too.
	errCutOff = fmt.Errorf("%w: a record is unfinished", errDamaged)
)

func appendRecord(to []byte, m proto.Message) ([]byte, error) {
	start := len(to)
	to, err := proto.MarshalOptions{}.MarshalAppend(append(to, make([]byte, recordHead)...), m)
	if err != nil {
		return nil, err
	}
	body := to[start+recordHead:]
	binary.BigEndian.PutUint32(to[start:], uint32(len(body)))
	binary.BigEndian.PutUint32(to[start+4:], crc32.ChecksumIEEE(body))
	return to, nil
}

// eachRecord calls visit with every message until that returns false. It returns errDamaged if r goes on with what is no record.
func eachRecord[T any, M interface {
	*T
	proto.Message
}](r io.Reader, visit func(M) bool) error {
	in := bufio.NewReader(r)
	for {
		var head [recordHead]byte
		if _, err := io.ReadFull(in, head[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return unreadable(err)
		}
		size := binary.BigEndian.Uint32(head[:])
		if size == 0 {
			return errCutOff
		} else if size > MaxMessage {
			return errDamaged
		}
		body, m := make([]byte, size), M(new(T))
		if _, err := io.ReadFull(in, body); err != nil {
			return unreadable(err)
		}
		if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(head[4:]) || proto.Unmarshal(body, m) != nil {
			return errDamaged
		}
		if !visit(m) {
			return nil
		}
	}
}

func unreadable(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errCutOff
	}
	return errors.Join(errDamaged, err)
}
