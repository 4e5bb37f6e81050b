package replay

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"example.org/tess/internal/bench/scenario"
)

// writeArchives makes the files of this machine's origins. One that nothing reads is left as a hole, and so are all if a server makes their contents.
func (m *machine) writeArchives(ctx context.Context) error {
	if !m.hosts(scenario.KindOrigin) {
		return nil
	}
	archive, read := m.files, m.scenario.FilesRead()
	for _, o := range m.scenario.Origins {
		if err := os.MkdirAll(m.work.archive(o.Name), 0o755); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(8, runtime.GOMAXPROCS(0)))
	for _, f := range m.scenario.Files {
		group.Go(func() error {
			var first string
			for _, origin := range m.scenario.Holders(f.Origin) {
				if m.processes[origin] == nil {
					continue
				}
				path := filepath.Join(m.work.archive(origin), f.Path())
				made := m.archives[origin] != nil
				if err := errors.Join(ctx.Err(), writeArchived(archive, &f, path, first, read[f.Name] && !made)); err != nil {
					return err
				}
				if !made {
					first = path
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// writeArchived makes a file, or a link to its copy if there is one.
func writeArchived(archive *scenario.Archive, f *scenario.File, path, copy string, read bool) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	switch info, err := os.Stat(path); {
	case err == nil && info.Size() == archive.StoredSize(f): // from before a restart
		return nil
	case copy != "":
		return os.Link(copy, path)
	case read:
		return os.WriteFile(path, archive.Stored(f), 0o644)
	}
	return errors.Join(os.WriteFile(path, nil, 0o644), os.Truncate(path, archive.StoredSize(f)))
}

// discard empties a node's folder at once, and frees the space in the background.
func (m *machine) discard(dir string) error {
	trash, err := os.MkdirTemp(string(m.work), "trash")
	if err != nil {
		return err
	}
	err = os.Rename(dir, filepath.Join(trash, "disk"))
	m.background.Go(func() { _ = os.RemoveAll(trash) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// eachFile visits the regular files under dir, which may be changing.
func eachFile(dir string, visit func(path string, size, allocated int64)) {
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		var st syscall.Stat_t
		if err == nil && e.Type().IsRegular() && syscall.Lstat(path, &st) == nil {
			visit(path, st.Size, st.Blocks*512)
		}
		return nil
	})
}

// extents visits the parts of a file that are not holes.
func extents(f *os.File, visit func(from, to int64) error) error {
	for to := int64(0); ; {
		from, err := f.Seek(to, unix.SEEK_DATA)
		if errors.Is(err, syscall.ENXIO) {
			return nil
		}
		if err == nil {
			to, err = f.Seek(from, unix.SEEK_HOLE)
		}
		if err == nil {
			err = visit(from, to)
		}
		if err != nil {
			return err
		}
	}
}

// copyDisk copies a folder that is not changing, keeping its files' holes and modes.
func copyDisk(from, to string) error {
	return filepath.WalkDir(from, func(path string, e fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		target := filepath.Join(to, path[len(from):])
		if e.IsDir() {
			return os.MkdirAll(target, 0o700)
		} else if !e.Type().IsRegular() {
			return nil
		}
		return copyFile(path, target)
	})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, info.Mode())
	if err != nil {
		return err
	}
	err = extents(source, func(from, to int64) error {
		_, err := io.Copy(io.NewOffsetWriter(target, from), io.NewSectionReader(source, from, to-from))
		return err
	})
	return errors.Join(err, target.Truncate(info.Size()), target.Close())
}

const (
	// Corruption flips a byte in about every corruptStride of data.
	corruptStride = 1 << 20
	// Smaller files hold a node's identity and settings, which are not its data.
	smallestData = 4 << 10
)

// corrupt flips bytes all over a node's data.
func corrupt(dir string, rng *rand.Rand) error {
	flipped := 0
	flip := func(f *os.File, from, to int64) error {
		for ; from < to; from += corruptStride {
			length := min(corruptStride, to-from)
			if flipped >= 16 && rng.Int64N(corruptStride) >= length {
				continue
			}
			b, at := []byte{0}, from+rng.Int64N(length)
			if _, err := f.ReadAt(b, at); err != nil {
				return err
			}
			if _, err := f.WriteAt([]byte{^b[0]}, at); err != nil {
				return err
			}
			flipped++
		}
		return nil
	}
	eachFile(dir, func(path string, size, _ int64) {
		if size <= smallestData || filepath.Dir(path) == dir && size < 16*smallestData {
			return
		}
		if f, err := os.OpenFile(path, os.O_RDWR, 0); err == nil { // the node may remove or shorten it meanwhile
			_ = extents(f, func(from, to int64) error { return flip(f, from, to) })
			_ = f.Close()
		}
	})
	if flipped == 0 {
		return errors.New("it has no data to corrupt")
	}
	return nil
}

// snapshot keeps the disks, as they are now, of the nodes that will be rolled back.
func (m *machine) snapshot() error {
	var all errgroup.Group
	for _, p := range m.processes {
		wanted := false
		for _, move := range m.moves {
			wanted = wanted || move.Action == scenario.Rollback && p.hitBy(move)
		}
		if wanted && p.Kind != scenario.KindPilot {
			all.Go(func() error {
				return p.do(func() error {
					p.pause()
					defer p.resume()
					if err := copyDisk(p.dir(), m.work.snapshot(p.Name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
						return err
					}
					return nil
				})
			})
		}
	}
	return all.Wait()
}
