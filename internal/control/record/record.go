// Package record keeps protobuf messages under ordered keys in Pebble, for the control plane's machines.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
)

// A Key sorts by its parts in turn. Its methods return copies.
type Key []byte

// U64 appends a number.
func (k Key) U64(n uint64) Key { return binary.BigEndian.AppendUint64(k.grow(8), n) }

// U32 appends a number.
func (k Key) U32(n uint32) Key { return binary.BigEndian.AppendUint32(k.grow(4), n) }

// Text appends s and an end mark. A zero byte in s is escaped, so no text is a prefix of another.
func (k Key) Text(s string) Key {
	out := k.grow(len(s) + 2)
	for i := range len(s) {
		out = append(out, s[i])
		if s[i] == 0 {
			out = append(out, 1)
		}
	}
	return append(out, 0, 0)
}

// End is the first key after all those that start with k.
func (k Key) End() Key {
	end := slices.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// LastU64 reads the number that a key ends with.
func (k Key) LastU64() uint64 { return binary.BigEndian.Uint64(k[len(k)-8:]) }

// LastU32 reads the number that a key ends with.
func (k Key) LastU32() uint32 { return binary.BigEndian.Uint32(k[len(k)-4:]) }

func (k Key) grow(n int) Key { return append(make(Key, 0, len(k)+n), k...) }

// Bytes returns a copy of the value under key, or nil if there is none.
func Bytes(r pebble.Reader, key Key) ([]byte, error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read record %q: %w", key, err)
	}
	return append([]byte{}, value...), closer.Close()
}

// Get fills m from the value under key, and reports whether there is one.
func Get(r pebble.Reader, key Key, m proto.Message) (bool, error) {
	value, err := Bytes(r, key)
	if value == nil || err != nil {
		return false, err
	}
	if err := proto.Unmarshal(value, m); err != nil {
		return false, fmt.Errorf("decode record %q: %w", key, err)
	}
	return true, nil
}

// Encode marshals m to the same bytes on every member.
func Encode(m proto.Message) ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.Marshal(m)
}

// Scan calls fn with each key in [from, to) until it returns false. Its arguments last only for the call.
func Scan(r pebble.Reader, from, to Key, fn func(key Key, value []byte) (bool, error)) (err error) {
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for ok := it.First(); ok; ok = it.Next() {
		if more, err := fn(it.Key(), it.Value()); !more || err != nil {
			return err
		}
	}
	return nil
}

// Each is Scan with every value decoded into a new message.
func Each[T any, M interface {
	*T
	proto.Message
}](r pebble.Reader, from, to Key, fn func(key Key, m M) (bool, error)) error {
	return Scan(r, from, to, func(key Key, value []byte) (bool, error) {
		m := M(new(T))
		if err := proto.Unmarshal(value, m); err != nil {
			return false, fmt.Errorf("decode record %q: %w", key, err)
		}
		return fn(key, m)
	})
}

// A Txn reads and writes through an indexed batch and keeps the first error. Any error is a broken disk,
// which stops the member before the batch is committed, so a machine checks once, at the end of a command.
type Txn struct {
	Batch *pebble.Batch
	err   error
}

// Err is the first failure.
func (t *Txn) Err() error { return t.err }

// Check notes err unless it is nil.
func (t *Txn) Check(err error) {
	if t.err == nil {
		t.err = err
	}
}

// Get fills m from the value under key, and reports whether there is one.
func (t *Txn) Get(key Key, m proto.Message) bool {
	found, err := Get(t.Batch, key, m)
	t.Check(err)
	return found
}

// Put stores m under key.
func (t *Txn) Put(key Key, m proto.Message) {
	value, err := Encode(m)
	t.Check(err)
	t.Set(key, value)
}

// Set stores value under key.
func (t *Txn) Set(key Key, value []byte) { t.Check(t.Batch.Set(key, value, nil)) }

// Delete removes one key.
func (t *Txn) Delete(key Key) { t.Check(t.Batch.Delete(key, nil)) }

// DeleteAll removes every key that starts with prefix.
func (t *Txn) DeleteAll(prefix Key) { t.DeleteBetween(prefix, prefix.End()) }

// DeleteBetween removes the keys in [from, to). Range deletions slow every later read until they
// are compacted, so a short run of keys is deleted one by one.
func (t *Txn) DeleteBetween(from, to Key) {
	const short = 256
	var keys []Key
	t.Check(Scan(t.Batch, from, to, func(key Key, _ []byte) (bool, error) {
		keys = append(keys, slices.Clone(key))
		return len(keys) < short, nil
	}))
	if len(keys) == short {
		t.Check(t.Batch.DeleteRange(from, to, nil))
		return
	}
	for _, key := range keys {
		t.Delete(key)
	}
}
