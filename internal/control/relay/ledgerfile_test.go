package relay

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

func TestADamagedLedgerGivesOnlyWhatCameBeforeTheDamage(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, ledgerFile)
	all := []*api.LedgerEntry{{Opened: true}, {Ticket: &api.Ticket{User: "ann", Binding: []byte("inputs")}}, {Dropped: &api.AttemptID{Task: 9}}}
	err := errors.Join(replaceLedger(dir, all[:1]), appendLedger(dir, all[1:]))
	sound, _ := os.ReadFile(path)
	if got := readLedger(dir); err != nil || len(got) != len(all) {
		t.Fatalf("read %v: %v", got, err)
	}
	for at := range sound {
		flipped := slices.Clone(sound)
		flipped[at] ^= 1
		for _, data := range [][]byte{sound[:at], flipped} {
			err := os.WriteFile(path, data, 0o600)
			got := readLedger(dir)
			if err != nil || len(got) >= len(all) || !slices.EqualFunc(got, all[:len(got)], func(a, b *api.LedgerEntry) bool { return proto.Equal(a, b) }) {
				t.Fatalf("with damage at byte %d, read %v: %v", at, got, err)
			}
		}
	}
}
