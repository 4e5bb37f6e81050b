package origin

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/adler32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/dial"
	"example.org/tess/internal/node"
)

const (
	hashers      = 64
	mostReadings = 3
)

// trees keeps a file's tree only once the log has confirmed its hash. Trees are
// not synced: a torn one fails its proofs, and is made again.
type trees struct {
	life    context.Context // of the server
	node    *node.Node
	archive archive.Archive
	custody api.CustodyClient
	dir     string
	trouble trouble

	making      singleflight.Group
	turns       chan struct{}
	hashedBytes prometheus.Counter
}

func openTrees(life context.Context, n *node.Node, a archive.Archive) (*trees, error) {
	t := &trees{life: life, node: n, archive: a, dir: filepath.Join(n.Dir, "trees"), turns: make(chan struct{}, hashers),
		custody: api.NewCustodyClient(n.Control, dial.MatchmakerURL)}
	t.trouble = trouble{node: n, aside: map[string]verdict{}}
	metrics := promauto.With(n.Metrics)
	t.hashedBytes = metrics.NewCounter(prometheus.CounterOpts{Name: "tess_origin_hashed_bytes_total", Help: "Bytes read to hash files."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "tess_origin_bad_replicas", Help: "Files that are not what the catalogue says."},
		func() float64 { return float64(t.trouble.count()) })
	unfinished := filepath.Join(t.dir, "new")
	return t, errors.Join(os.RemoveAll(unfinished), os.MkdirAll(unfinished, 0o700))
}

// path depends on the whole entry, so that no tree can be taken for another file's.
func (t *trees) path(file *api.File) string {
	name := hex.EncodeToString(file.Digest())
	return filepath.Join(t.dir, name[:3], name[3:])
}

func (t *trees) forget(file *api.File) { _ = os.Remove(t.path(file)) }

// open returns the file's tree, which it makes if need be.
func (t *trees) open(file *api.File) (*content.Tree, io.Closer, error) {
	path := t.path(file)
	if f, err := os.Open(path); err == nil {
		tree, err := content.OpenTree(f)
		// With no hash in the entry, nothing would notice a damaged one here but the proofs.
		if hash := content.HashFrom(file.GetHash()); err == nil && tree.Size == file.GetSize() && (hash.IsZero() || hash == tree.Hash) {
			return tree, f, nil
		}
		_ = f.Close()
	}
	if err := t.trouble.standing(file); err != nil {
		return nil, nil, err
	}
	tree, err, _ := t.making.Do(path, func() (any, error) { return t.make(file) })
	if err != nil {
		return nil, nil, err
	}
	return tree.(*content.Tree), io.NopCloser(nil), nil
}

// make believes a reading that has the catalogue's adler32 or the logged hash, and any other only once a second one agrees.
// So one bad transfer neither condemns a replica nor gives a file its hash.
func (t *trees) make(file *api.File) (*content.Tree, error) {
	// Taken first: if the file is replaced meanwhile, the next listing must not pass for these bytes.
	listed, err := t.list(file)
	if err != nil {
		return nil, err
	}
	var earlier []content.Hash
	for range mostReadings {
		tree, sum, err := t.hash(file)
		if err != nil {
			return nil, err
		}
		repeated := slices.Contains(earlier, tree.Hash)
		earlier = append(earlier, tree.Hash)
		if !repeated && file.Adler32 == nil && content.HashFrom(file.GetHash()) != tree.Hash {
			continue
		}
		fault, err := t.judge(file, listed, tree, sum, repeated)
		switch {
		case err != nil:
			return nil, err
		case fault == "":
			t.trouble.acquit(file)
			if err := t.save(file, tree); err != nil {
				_ = t.trouble.note(fmt.Errorf("cannot keep trees, so it hashes a file for every read: %w", err))
			}
			return tree, nil
		case repeated:
			return nil, t.trouble.setAside(file, fault)
		}
	}
	return nil, t.trouble.note(fmt.Errorf("the archive gave different bytes in %d readings of %q", mostReadings, file.GetPath()))
}

// list leaves it to the reading to report a file that is missing or cannot be served.
func (t *trees) list(file *api.File) (listed archive.Entry, err error) {
	err = t.archive.List(t.life, file.GetPath(), func(e archive.Entry) error {
		if e.Path != file.GetPath() {
			return archive.ErrInvalid // a folder
		}
		listed = e
		return nil
	})
	if err != nil && !errors.Is(err, archive.ErrMissing) && !errors.Is(err, archive.ErrInvalid) {
		return listed, t.trouble.note(fmt.Errorf("cannot list the archive: %w", err))
	}
	return listed, nil
}

func (t *trees) hash(file *api.File) (*content.Tree, uint32, error) {
	t.turns <- struct{}{}
	defer func() { <-t.turns }()
	data, err := t.read(t.life, file, 0, file.GetSize())
	if err != nil {
		return nil, 0, err
	}
	defer data.Close()
	sum := adler32.New()
	tree, err := content.BuildTree(bufio.NewReaderSize(readerFunc(func(p []byte) (int, error) {
		if err := t.life.Err(); err != nil {
			return 0, err
		}
		n, err := data.Read(p)
		t.hashedBytes.Add(float64(n))
		if file.Adler32 != nil {
			_, _ = sum.Write(p[:n])
		}
		return n, err
	}), int(min(file.GetSize(), 1<<20))), file.GetSize())
	if err != nil {
		return nil, 0, t.trouble.note(fmt.Errorf("hash %q: %w", file.GetPath(), err))
	}
	return tree, sum.Sum32(), nil
}

// judge says what is wrong with a replica, if anything. Only the log's hash counts:
// the one in a request is not covered by the reader's capability.
func (t *trees) judge(file *api.File, listed archive.Entry, tree *content.Tree, sum uint32, repeated bool) (fault string, err error) {
	if file.Adler32 != nil && sum != file.GetAdler32() {
		return fmt.Sprintf("has adler32 %08x, and the catalogue says %08x", sum, file.GetAdler32()), nil
	}
	ctx, cancel := context.WithTimeout(t.life, max(t.node.Directory().Lease(), 10*time.Second))
	defer cancel()
	logged, err := dial.Retry(ctx, 250*time.Millisecond, t.custody.SetHash, &api.SetHashRequest{File: file.GetId(), Hash: tree.Hash[:], Stamps: stamps(t.node.Name, listed)})
	if err != nil {
		return "", fmt.Errorf("log the hash of %q: %w", file.GetPath(), err)
	}
	if bytes.Equal(logged.GetHash(), tree.Hash[:]) {
		return "", nil
	}
	fault = fmt.Sprintf("has BLAKE3 hash %s, and had %x when it was first read", tree.Hash, logged.GetHash())
	onlyCopy := len(file.GetOrigins()) == 1 || len(t.node.Directory().Servers(api.Role_ROLE_ORIGIN, "")) == 1
	if !repeated || !onlyCopy {
		return fault, nil
	}
	// Nothing is left that has the logged hash. With another stamp beside it, the next listing gets an entry of its own.
	listed.Stamp = ^listed.Stamp
	_, err = dial.Retry(ctx, 250*time.Millisecond, t.custody.SetHash, &api.SetHashRequest{File: file.GetId(), Hash: logged.GetHash(), Stamps: stamps(t.node.Name, listed)})
	return fault + " (to take it as it is now, add it to a dataset again)", err
}

func (t *trees) save(file *api.File, tree *content.Tree) error {
	f, err := os.CreateTemp(filepath.Join(t.dir, "new"), "")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = tree.WriteTo(f)
	if err := errors.Join(err, f.Close(), os.MkdirAll(filepath.Dir(t.path(file)), 0o700)); err != nil {
		return err
	}
	return os.Rename(f.Name(), t.path(file))
}

// read opens a range of a file that has the catalogue's size.
func (t *trees) read(ctx context.Context, file *api.File, offset, length int64) (io.ReadCloser, error) {
	data, size, err := t.archive.Read(ctx, file.GetPath(), offset, length)
	switch {
	case errors.Is(err, archive.ErrMissing), errors.Is(err, archive.ErrInvalid):
		return nil, fmt.Errorf("origin %s: %w: %w", t.node.Name, err, content.ErrUnavailable)
	case err != nil && ctx.Err() != nil:
		return nil, err
	case err != nil:
		return nil, t.trouble.note(fmt.Errorf("cannot read the archive: %w", err))
	case size != file.GetSize():
		_ = data.Close()
		t.forget(file)
		return nil, t.trouble.setAside(file, fmt.Sprintf("has %d bytes, and the catalogue says %d", size, file.GetSize()))
	}
	return data, nil
}
