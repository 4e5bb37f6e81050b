package tail

import (
	"bufio"
	"encoding/binary"
	"errors"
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

var errDamaged = errors.New("the log's tail is damaged or cut short")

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
			return errors.Join(errDamaged, err)
		}
		size := binary.BigEndian.Uint32(head[:])
		if size == 0 || size > MaxMessage {
			return errDamaged
		}
		body, m := make([]byte, size), M(new(T))
		_, err := io.ReadFull(in, body)
		if err != nil || crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(head[4:]) || proto.Unmarshal(body, m) != nil {
			return errors.Join(errDamaged, err)
		}
		if !visit(m) {
			return nil
		}
	}
}
