package sealed

import (
	"bufio"
	"cmp"
	"fmt"

	"example.org/tess/internal/data/content"
)

// A Batch is adjacent blocks that have been verified against File.
type Batch struct {
	File   content.File
	First  int64
	Data   []byte
	proofs []byte
}

// Each calls use with each block, until it fails.
func (b Batch) Each(use func(content.File, content.Block) error) error {
	proofLen := content.ProofLen(b.File.Size)
	for i := 0; i*content.BlockSize < len(b.Data); i++ {
		index := b.First + int64(i)
		data := b.Data[i*content.BlockSize:][:content.BlockLen(b.File.Size, index)]
		if err := use(b.File, content.Block{Index: index, Proof: b.proofs[i*proofLen:][:proofLen], Data: data}); err != nil {
			return err
		}
	}
	return nil
}

// room is the memory for one request.
type room struct {
	in     *bufio.Reader
	out    *Buffer
	proofs [content.BatchBlocks * content.MaxProofLen]byte
}

func newRoom() *room { return &room{in: bufio.NewReaderSize(nil, len(Buffer{})), out: new(Buffer)} }

// receiver takes the part of a reply that holds blocks [at, end).
type receiver struct {
	*room
	conn     *conn
	verifier content.Verifier
	sealer   *sealer
	at, end  int64
	follows  bool // the last record was of the block before the next, and not wide
	batch    Batch
}

// receive delivers every good block before the first error. No block waits for one that has yet to arrive.
func (r *receiver) receive(deliver func(Batch) error) error {
	for r.at < r.end {
		if message, err := r.conn.next(r.room); err != nil {
			return err
		} else if message != nil {
			return fmt.Errorf("the reply has a message in place of a block: %w", content.ErrCorrupt)
		}
		r.batch = Batch{r.verifier.File, r.at, r.out[:0], r.proofs[:0]}
		err := r.open()
		for err == nil && r.hasArrived() {
			err = r.open()
		}
		if r.at > r.batch.First {
			err = cmp.Or(deliver(r.batch), err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasArrived reports whether a whole record comes next, and fits in the batch.
func (r *receiver) hasArrived() bool {
	if r.at == r.end || r.in.Buffered() == 0 {
		return false
	}
	length, blocks := r.upcoming()
	return blocks > 0 && length <= r.in.Buffered() && r.at+blocks <= r.batch.First+content.BatchBlocks
}

// upcoming looks at a tag that has arrived, and returns the length of its record and the most blocks in it, or zeros if it is not a record's.
func (r *receiver) upcoming() (length int, blocks int64) {
	switch tag, _ := r.in.Peek(1); {
	case tag[0] == wideTag:
		return WideRecordLen(r.verifier.Size, r.at-r.at%content.WideBlocks), content.WideBlocks
	case tag[0] != sealedTag:
		return 0, 0
	case r.follows:
		return headLen(r.verifier.Size, r.at), 1
	}
	return RecordLen(r.verifier.Size, r.at), 1
}

// open adds the next record's blocks to the batch.
func (r *receiver) open() error {
	length, blocks := r.upcoming()
	record, err := r.in.Peek(length)
	if err != nil {
		return err
	}
	_, _ = r.in.Discard(length) // it is in the buffer, and stays there until the next read
	if r.follows = blocks == 1; !r.follows {
		w, err := r.sealer.openWide(record, r.at)
		if err != nil {
			return err
		}
		return r.verifier.Split(w, r.at, r.end, func(b content.Block) error {
			copy(r.out[len(r.batch.Data):], b.Data)
			r.add(b)
			return nil
		})
	}
	b, err := r.sealer.open(r.out[len(r.batch.Data):], record, r.at)
	if err == nil {
		err = r.verifier.Verify(b)
	}
	if err == nil {
		r.add(b)
	}
	return err
}

// add extends the batch over a block whose data is in place.
func (r *receiver) add(b content.Block) {
	r.batch.Data, r.batch.proofs = r.out[:len(r.batch.Data)+len(b.Data)], append(r.batch.proofs, b.Proof...)
	r.at++
}
