package content

import (
	"bytes"
	"io"
	"net"
	"testing"
)

func TestGatheredWritesArriveInOrderThoughNoneFollows(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	reader, err1 := net.Dial("tcp", l.Addr().String())
	writer, err2 := Gather(l).Accept()
	if err1 != nil || err2 != nil {
		t.Fatal(err1, err2)
	}
	defer reader.Close()
	defer writer.Close()
	data, _ := sample(t, 50*fullRecord+9)
	go func() {
		for i, rest := 0, bytes.NewBuffer(data); rest.Len() > 0; i++ {
			if i == 20 {
				_, _ = writer.Write(rest.Next(9))
			}
			_, _ = writer.Write(rest.Next(fullRecord))
		}
	}()
	if got, err := io.ReadAll(io.LimitReader(reader, int64(len(data)))); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("got %d bytes, or others: %v", len(got), err)
	}
}
