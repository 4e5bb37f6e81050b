package sealed

import (
	"fmt"
	"io"

	"example.org/tess/internal/data/content"
)

// Decrypting and proving take a reader's core more than twice as long as receiving. So a long
// reply is opened on several, in batches that are large beside the cost of waking a core.
const (
	batchBlocks = 4
	batches     = 6
)

// records is the part of a reply that holds blocks [at, end).
type records struct {
	conn    *conn
	file    content.File
	cipher  Cipher
	at, end int64
	deliver func(content.File, content.Block) error
}

// receive reads the next record into buf.
func (r *records) receive(buf []byte) ([]byte, error) {
	if message, err := r.conn.next(buf); err != nil {
		return nil, err
	} else if message != nil {
		return nil, fmt.Errorf("the reply has a message in place of a block: %w", content.ErrCorrupt)
	}
	record := buf[:RecordLen(r.file.Size, r.at)]
	r.at++
	_, err := io.ReadFull(r.conn.in, record[1:])
	return record, err
}

// inTurn delivers each block before it receives the next.
func (r *records) inTurn(buf []byte) error {
	for r.at < r.end {
		record, err := r.receive(buf)
		if err != nil {
			return err
		}
		b, err := r.cipher.Open(record, r.file, r.at-1)
		if err == nil {
			err = r.deliver(r.file, b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// batch passes from the receiver to a goroutine that opens it, and then to the one that delivers.
type batch struct {
	buf    [batchBlocks][MaxRecordLen]byte
	blocks []content.Block // those that were proved
	opened chan error
}

// inParallel has the same outcome as inTurn: every good block before the first error is delivered, by the calling goroutine.
func (r *records) inParallel(room *[batches]batch) (err error) {
	free, full := make(chan *batch, batches), make(chan *batch, batches)
	for i := range room {
		room[i].opened = make(chan error, 1)
		free <- &room[i]
	}
	var receiveErr error
	go func() {
		defer close(full)
		for r.at < r.end && receiveErr == nil {
			b := <-free
			receiveErr = r.fill(b)
			full <- b
		}
	}()
	for b := range full {
		if openErr := <-b.opened; err == nil {
			if err = r.deliverBatch(b, openErr); err != nil {
				r.conn.raw.Close() // stops the receiver
			}
		}
		free <- b
	}
	if err != nil {
		r.conn.clean = false
		return err
	}
	return receiveErr
}

// fill receives a batch, or as much of one as comes, and starts to open it.
func (r *records) fill(b *batch) (err error) {
	first, received := r.at, make([][]byte, 0, batchBlocks)
	for err == nil && len(received) < batchBlocks && r.at < r.end {
		var record []byte
		if record, err = r.receive(b.buf[len(received)][:]); err == nil {
			received = append(received, record)
		}
	}
	go func() { b.opened <- r.open(b, first, received) }()
	return err
}

func (r *records) open(b *batch, first int64, received [][]byte) error {
	b.blocks = b.blocks[:0]
	for i, record := range received {
		block, err := r.cipher.Open(record, r.file, first+int64(i))
		if err != nil {
			return err
		}
		b.blocks = append(b.blocks, block)
	}
	return nil
}

func (r *records) deliverBatch(b *batch, openErr error) error {
	for _, block := range b.blocks {
		if err := r.deliver(r.file, block); err != nil {
			return err
		}
	}
	return openErr
}
