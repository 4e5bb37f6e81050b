package disk

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// With no write-ahead log to count from, such a database would look empty, and its old keys would come back one by one.
func TestKeysThatADamagedManifestHidesNeverComeBack(t *testing.T) {
	p := newPast(t, 0)
	p.install()
	p.log(false)
	p.apply()
	whole, manifest := image(p.fs), ""
	for range 2 { // the second begins a manifest that lists the first's table
		db, err := pebble.Open("db", &pebble.Options{FS: whole, DisableAutomaticCompactions: true, Logger: p.opts.Logger})
		check(t, err)
		check(t, errors.Join(db.Set([]byte("f"), nil, nil), db.Flush(), db.Close()))
	}
	names, err := whole.List("db")
	check(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") {
			manifest = max(manifest, "db/"+name)
		}
	}
	f, err := whole.Open(manifest)
	check(t, err)
	data, err := io.ReadAll(f)
	check(t, errors.Join(err, f.Close()))
	for at := 0; at < len(data); at += 7 {
		fs := image(whole)
		for _, name := range names {
			if strings.HasSuffix(name, ".log") {
				check(t, fs.Remove("db/"+name))
			}
		}
		f, err := fs.Create(manifest, vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = f.Write(slices.Clone(data[:at]))
		check(t, errors.Join(err, f.Close()))
		_, _ = useIn(fs, func(d *Disk) error { // a refusal will do
			before, _, _ := digests(d)
			for range 200 {
				_ = d.db.Set([]byte(formatKey), []byte(format), nil)
			}
			if after, _, _ := digests(d); after != before {
				t.Errorf("with its manifest cut at %d, its state changes by itself", at)
			}
			return d.Close()
		})
	}
}
