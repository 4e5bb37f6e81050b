package sealed

import (
	"runtime"
	"sync/atomic"
)

// A reply of longReply blocks or more is worth coresPerReply cores, at either end.
const (
	longReply     = 128
	coresPerReply = 3
)

// LongReplies says when a reply may use more than one core. Handing blocks from core to core
// costs processor time and memory, which a process that is busy with many replies cannot spare.
type LongReplies struct{ count atomic.Int64 }

// Join counts a reply of so many blocks until leave is called. spare reports whether it may use more cores now.
func (l *LongReplies) Join(blocks int64) (spare func() bool, leave func()) {
	if blocks < longReply {
		return func() bool { return false }, func() {}
	}
	l.count.Add(1)
	most := int64(runtime.GOMAXPROCS(0)+1) / coresPerReply
	return func() bool { return l.count.Load() <= most }, func() { l.count.Add(-1) }
}
