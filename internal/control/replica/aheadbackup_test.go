package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/control/replica/disk"
)

// A clock is a machine that answers each command with its time.
type clock struct{}

func (clock) Restore(pebble.Reader) error { return nil }

func (clock) Apply(_ *pebble.Batch, now time.Time, _ []byte) (any, error) { return now, nil }

func TestARestoreGoesByThisMachinesClockThoughTheBackupIsAhead(t *testing.T) {
	cfg := Config{Dir: t.TempDir(), Name: "m", Address: "127.0.0.1:1", Machines: map[byte]Machine{'c': clock{}}}
	ahead := time.Now().Add(9 * time.Hour)
	var backup bytes.Buffer
	check(t, offline(cfg, func(d *disk.Disk) error {
		_, err := d.Found(1, &core.Member{Id: 1, Name: cfg.Name, Address: cfg.Address, Voter: true}, false, &core.Batch{Now: ahead.UnixNano()})
		return err
	}))
	check(t, Salvage(cfg, &backup))

	cfg.Dir = t.TempDir()
	results, err := Restore(cfg, &backup, Command{Tag: 'c'})
	check(t, err)
	if now := results[0].(time.Time); !now.Before(ahead) {
		t.Errorf("the restore was told that it is %v", now)
	}
}
