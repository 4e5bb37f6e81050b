package trace

import (
	"io"
	"strings"
)

// A kind is the first byte of a ledger's record. A path follows, in full and as its process knew it, and then a zero byte.
type kind byte

const (
	missing kind = 'M'
	found   kind = 'F'
	written kind = 'W' // made, or opened for writing
	listed  kind = 'L'
	// incomplete is the last record, and has the reason in place of a path.
	incomplete kind = '!'
)

// Missed returns the path of a record that says that it led nowhere. A ledger is written a record at a time.
func Missed(record []byte) (path string, missed bool) {
	return strings.CutPrefix(strings.TrimSuffix(string(record), "\x00"), string(missing))
}

const largestLedger = 64 << 20

// anew is a name whose look-up has each record written once more, so that a program can tell its phases apart.
const anew = "/tess-ledger-anew"

// A ledger writes each record once.
type ledger struct {
	w       io.Writer
	written map[string]bool
	size    int
}

// losesSight says that the program may look up names unseen.
func (t *tracer) losesSight(why string) {
	t.record(incomplete, why)
	t.pass(Way{Unknown: why})
}

// record adds to the ledger, if there is one.
func (t *tracer) record(k kind, path string) {
	l := t.ledger
	if l == nil || k != incomplete && (!strings.HasPrefix(path, "/") || isDevice(path) && !strings.Contains(path, "/..")) {
		return
	}
	if path == anew {
		clear(l.written)
		return
	}
	record := string(k) + path + "\x00"
	if l.written[record] {
		return
	}
	if l.size += len(record); l.size > largestLedger && k != incomplete {
		t.record(incomplete, "the program has looked up more than 64 MiB of names")
		return
	}
	l.written[record] = true
	_, err := io.WriteString(l.w, record)
	if err != nil {
		t.tell(DiskFailed, "%v", err)
	}
	if err != nil || k == incomplete {
		t.ledger = nil
	}
}
