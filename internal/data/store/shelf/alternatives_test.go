package shelf

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/data/parcel"
)

type quiet struct{}

func (quiet) Infof(string, ...any)  {}
func (quiet) Errorf(string, ...any) {}
func (quiet) Fatalf(string, ...any) {}

// BenchmarkLayout compares the shelf with the two layouts that it was chosen over.
func BenchmarkLayout(b *testing.B) {
	type putter func(key int64, p *parcel.Parcel) error
	layouts := map[string]func(b *testing.B, dir string) putter{
		"packs": func(b *testing.B, dir string) putter {
			s := open(b, Config{Dir: dir})
			return func(key int64, p *parcel.Parcel) error {
				_, err := put(s, fmt.Sprintf("task/1/%d/1/", key), p)
				return err
			}
		},
		"files": func(b *testing.B, dir string) putter {
			s := &Shelf{cfg: Config{Sync: (*os.File).Sync}}
			for i := range 256 {
				check(b, os.Mkdir(fmt.Sprint(dir, "/", i), 0o700))
			}
			return func(key int64, p *parcel.Parcel) error {
				path := fmt.Sprint(dir, "/", key%256, "/", key)
				f, err := os.Create(path + ".new")
				if err != nil {
					return err
				}
				data, _ := io.ReadAll(p.Open())
				_, err = f.Write(data)
				return errors.Join(err, f.Sync(), f.Close(), os.Rename(f.Name(), path), s.syncPath(filepath.Dir(path)))
			}
		},
		"pebble": func(b *testing.B, dir string) putter {
			db, err := pebble.Open(dir, &pebble.Options{MemTableSize: 64 << 20, Logger: quiet{}})
			check(b, err)
			b.Cleanup(func() { _ = db.Close() })
			return func(key int64, p *parcel.Parcel) error {
				data, _ := io.ReadAll(p.Open())
				return db.Set(fmt.Appendf(nil, "task/1/%d/1/", key), data, pebble.Sync)
			}
		},
	}
	for _, size := range []int{200, 32 << 10} {
		for _, name := range []string{"packs", "files", "pebble"} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				var keys atomic.Int64
				store, p := layouts[name](b, b.TempDir()), object(b, "b", size)
				b.SetParallelism(4)
				b.ResetTimer()
				b.RunParallel(func(pb *testing.PB) {
					for pb.Next() {
						if err := store(keys.Add(1), p); err != nil {
							b.Error(err)
						}
					}
				})
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "objects/s")
			})
		}
	}
}
