// Package prefetch brings records into the CPU's caches shortly before they are used.
//
// Code that follows pointers through gigabytes waits for memory at each one. Taking the same step for
// a whole batch of records lets those waits overlap. Nothing here changes any result.
package prefetch

import (
	"runtime"
	"unsafe"
)

// Size is the most records in a batch. All that they lead to still fits the caches of one core.
const Size = 32

// few records are not worth it.
const few = 4

const lineBytes = 64

// A Batch is records that have been fetched.
type Batch[T any] struct {
	n  int
	at [Size]*T
}

// Each fetches the record, if any, that each of up to Size keys leads to.
func Each[K, T any](keys []K, to func(K) *T) (b Batch[T]) {
	if len(keys) < few {
		return b
	}
	for _, key := range keys[:min(len(keys), Size)] {
		if b.at[b.n] = to(key); b.at[b.n] != nil {
			b.n++
		}
	}
	read(b.at[:b.n])
	return b
}

// Then fetches the record, if any, that each of a batch leads to.
func Then[K, T any](from Batch[K], to func(*K) *T) Batch[T] { return Each(from.at[:from.n], to) }

// First fetches the first element, if any, of a slice of each of a batch.
func First[K, T any](from Batch[K], of func(*K) []T) Batch[T] {
	return Then(from, func(k *K) *T {
		if s := of(k); len(s) > 0 {
			return &s[0]
		}
		return nil
	})
}

// Follow fetches what a batch of pointers point to.
func Follow[T any](from Batch[*T]) Batch[T] { return Then(from, func(p **T) *T { return *p }) }

// Text fetches the start of a string of each of a batch.
func Text[K any](from Batch[K], of func(*K) string) {
	Then(from, func(k *K) *byte {
		if s := of(k); s != "" {
			return unsafe.StringData(s)
		}
		return nil
	})
}

// read looks at a byte of each line of each record. Nothing uses them, so it does not matter if others are writing.
//
//go:norace
func read[T any](records []*T) {
	var sum byte
	for _, record := range records {
		bytes := unsafe.Slice((*byte)(unsafe.Pointer(record)), unsafe.Sizeof(*record))
		for i := len(bytes) - 1; i >= 0; i -= lineBytes {
			sum += bytes[i] + bytes[0]
		}
	}
	runtime.KeepAlive(sum)
}
