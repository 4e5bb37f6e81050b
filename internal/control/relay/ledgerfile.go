package relay

import (
	"bufio"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/durable"
)

// The ledger's file is a run of its changes, each with a length and a checksum. No pilot waits for it: pilots keep their reports while
// they stay, and so does the other relay, and one that is lost all the same only has its job run again.
const ledgerFile = "ledger.v1"

// readLedger returns the changes up to the first that is torn or damaged.
func readLedger(dir string) (changes []*api.LedgerEntry) {
	data, _ := os.ReadFile(filepath.Join(dir, ledgerFile)) // what cannot be read is done without
	for {
		body, n := protowire.ConsumeBytes(data)
		sum, m := protowire.ConsumeFixed32(data[max(n, 0):])
		e := &api.LedgerEntry{}
		if n < 0 || m < 0 || sum != crc32.ChecksumIEEE(body) || proto.Unmarshal(body, e) != nil {
			return changes
		}
		changes, data = append(changes, e), data[n+m:]
	}
}

func writeChanges(w io.Writer, changes []*api.LedgerEntry) error {
	out := bufio.NewWriter(w)
	for _, e := range changes {
		body, err := proto.Marshal(e)
		if err != nil {
			return err
		}
		_, _ = out.Write(protowire.AppendFixed32(protowire.AppendBytes(out.AvailableBuffer(), body), crc32.ChecksumIEEE(body))) // Flush has the error
	}
	return out.Flush()
}

func appendLedger(dir string, changes []*api.LedgerEntry) error {
	f, err := os.OpenFile(filepath.Join(dir, ledgerFile), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(writeChanges(f, changes), f.Sync(), f.Close())
}

func replaceLedger(dir string, whole []*api.LedgerEntry) error {
	f, err := durable.Create(filepath.Join(dir, ledgerFile), 0o600)
	if err != nil {
		return err
	}
	defer f.Discard()
	if err := writeChanges(f, whole); err != nil {
		return err
	}
	return f.Commit()
}

// writeLedger keeps the file up to date. It writes it afresh at the start, after a failure, and when most of it is out of date.
func (r *relay) writeLedger(ctx context.Context) error {
	const slack = 10_000
	for sound, written := false, 0; ctx.Err() == nil; {
		select {
		case <-r.changed:
		case <-ctx.Done():
		}
		r.mu.Lock()
		changes, write := r.ledger.Changes(), appendLedger
		if tickets, sightings := r.ledger.Size(); len(changes) > 0 && (!sound || written > 4*(tickets+sightings)+slack) {
			changes, write, written = r.ledger.Whole(), replaceLedger, 0
		}
		r.mu.Unlock()
		if len(changes) == 0 {
			continue
		}
		err := write(r.node.Dir, changes)
		if sound, written = err == nil, written+len(changes); err != nil {
			r.node.Log.Warn("cannot write down the region's stock and reports; a restart with no leader would lose them", "err", err)
			sleep(ctx, r.node.Directory().Lease(), nil)
		}
	}
	return ctx.Err()
}
