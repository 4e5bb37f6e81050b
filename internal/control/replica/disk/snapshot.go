package disk

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/replica/core"
)

// A snapshot, which is also a backup, is the line below and then the state's keys
// and values in order, each preceded by its length as a varint. An empty key ends
// it, and its value is the CRC-32 of the keys and values before.
const (
	magic = "tess state 1\n"

	maxField  = 256 << 20
	tableSize = 64 << 20
)

// ErrDamaged marks a snapshot that is cut short or altered.
var ErrDamaged = errors.New("the copy of the matchmakers' state is incomplete or damaged")

// Export streams r's state to w, in constant memory.
func Export(r pebble.Reader, w io.Writer) error {
	out, sum := bufio.NewWriterSize(w, 64<<10), uint32(0)
	_, _ = out.WriteString(magic) // a bufio.Writer's errors stick, so the last one is enough
	record := func(key, value []byte) (err error) {
		if applies.holds(key) {
			return nil
		}
		for _, field := range [][]byte{key, value} {
			_, _ = out.Write(binary.AppendUvarint(out.AvailableBuffer(), uint64(len(field))))
			_, err = out.Write(field)
			sum = crc32.Update(sum, crc32.IEEETable, field)
		}
		return err
	}
	if err := each(r, []byte(stateStart), []byte(stateEnd), record); err != nil {
		return err
	}
	return errors.Join(record(nil, binary.BigEndian.AppendUint32(nil, sum)), out.Flush())
}

// Scan checks a snapshot, shows visit each key and value, and returns what the
// state reflects. The records are to be trusted only if it returns no error.
func Scan(r io.Reader, visit func(key, value []byte) error) (*core.Applied, error) {
	in := bufio.NewReaderSize(r, 64<<10)
	head := make([]byte, len(magic))
	if _, err := io.ReadFull(in, head); err != nil || string(head) != magic {
		return nil, errors.Join(fmt.Errorf("not a copy of the matchmakers' state that this tess can read: it does not begin with %q", magic), err)
	}
	var key, value bytes.Buffer
	var previous []byte
	state, sum := &core.Applied{}, uint32(0)
	for {
		if err := errors.Join(readField(in, &key), readField(in, &value)); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		k, v := key.Bytes(), value.Bytes()
		switch {
		case len(k) == 0 && state.Position != nil && bytes.Equal(v, binary.BigEndian.AppendUint32(nil, sum)):
			return state, nil
		case bytes.Compare(k, previous) <= 0, string(k) < stateStart, string(k) >= stateEnd:
			return nil, ErrDamaged
		case string(k) == appliedKey && proto.Unmarshal(v, state) != nil:
			return nil, ErrDamaged
		}
		sum = crc32.Update(crc32.Update(sum, crc32.IEEETable, k), crc32.IEEETable, v)
		previous = append(previous[:0], k...)
		if err := visit(k, v); err != nil {
			return nil, err
		}
	}
}

func readField(in *bufio.Reader, field *bytes.Buffer) error {
	field.Reset()
	n, err := binary.ReadUvarint(in)
	if err != nil {
		return err
	}
	if n > maxField {
		return fmt.Errorf("a record of %d bytes", n)
	}
	for left := int(n); left > 0; {
		chunk, err := in.Peek(min(left, in.Size()))
		if err != nil {
			return err
		}
		field.Write(chunk)
		left -= len(chunk)
		_, _ = in.Discard(len(chunk)) // cannot fail after Peek
	}
	return nil
}

func (d *Disk) stagingDir() string { return d.cfg.FS.PathJoin(d.cfg.Dir, "incoming") }

// Stage receives a snapshot into files beside the database, from which a Write
// can install it in one step. There is room for one; Discard frees it.
func (d *Disk) Stage(r io.Reader) (*core.Applied, error) {
	if err := errors.Join(d.Discard(), d.cfg.FS.MkdirAll(d.stagingDir(), 0o700)); err != nil {
		return nil, err
	}
	var table *sstable.Writer
	tables, size := 0, 0
	finish := func() (err error) {
		if table != nil {
			err, table, size = table.Close(), nil, 0
		}
		return err
	}
	set := func(key, value []byte) error {
		if table == nil {
			tables++
			f, err := d.cfg.FS.Create(d.cfg.FS.PathJoin(d.stagingDir(), fmt.Sprintf("%06d.sst", tables)), vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			table = sstable.NewWriter(objstorageprovider.NewFileWritable(f), d.opts.MakeWriterOptions(0, d.db.TableFormat()))
		}
		size += len(key) + len(value)
		if size < tableSize {
			return table.Set(key, value)
		}
		return errors.Join(table.Set(key, value), finish())
	}
	state, err := Scan(r, func(key, value []byte) error {
		switch {
		case applies.holds(key): // an earlier release passes on a link that it found
			return nil
		case string(key) == appliedKey:
			state := &core.Applied{}
			return errors.Join(proto.Unmarshal(value, state), set(key, value), set(applies.key(state.GetPosition().GetIndex()), nil))
		}
		return set(key, value)
	})
	return state, errors.Join(err, finish())
}

// Discard deletes the staged snapshot, if any.
func (d *Disk) Discard() error { return d.cfg.FS.RemoveAll(d.stagingDir()) }

// install atomically replaces the state with the staged one.
func (d *Disk) install() error {
	paths, err := d.cfg.FS.List(d.stagingDir())
	if err != nil {
		return err
	}
	slices.Sort(paths)
	for i, name := range paths {
		paths[i] = d.cfg.FS.PathJoin(d.stagingDir(), name)
	}
	_, err = d.db.IngestAndExcise(context.Background(), paths, nil, nil, pebble.KeyRange{Start: []byte(stateStart), End: []byte(stateEnd)})
	return err
}
