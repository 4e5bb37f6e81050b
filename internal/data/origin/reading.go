package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/adler32"
	"hash/crc32"
	"io"
	"path"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/origin/archive"
)

// read opens a range of a file that has the catalogue's size.
func (t *trees) read(ctx context.Context, file *api.File, offset, length int64) (io.ReadCloser, error) {
	t.tape.Await(ctx, file.GetPath())
	began, answered := time.Now(), t.trouble.asking()
	data, size, err := t.archive.Read(ctx, file.GetPath(), offset, length)
	answered(ctx.Err() == nil)
	switch err = t.weighAbsence(file, err); {
	case errors.Is(err, archive.ErrMissing), errors.Is(err, archive.ErrInvalid):
		return nil, fmt.Errorf("origin %s: %w: %w", t.node.Name, err, content.ErrUnavailable)
	case err != nil && ctx.Err() != nil:
		return nil, err
	case errors.Is(err, errOnlyListed):
		return nil, t.trouble.mention(err)
	case err != nil:
		return nil, t.trouble.note(fmt.Errorf("cannot read the archive: %w", err))
	case size != file.GetSize():
		_ = data.Close()
		if !t.hasSize(ctx, file.GetPath(), offset, length, size) {
			return nil, t.trouble.note(fmt.Errorf("cannot read the archive: it said once that %q has %d bytes", file.GetPath(), size))
		}
		t.spool.drop(key(file))
		return nil, t.trouble.setAside(file, archive.Entry{Size: size}, fmt.Sprintf("has %d bytes, and the catalogue says %d", size, file.GetSize()), t.vouched(file))
	}
	// Some servers send their headers at once, and then look for the file.
	first := make([]byte, min(length, 1))
	answered = t.trouble.asking()
	_, err = io.ReadFull(data, first)
	answered(ctx.Err() == nil)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read %q: %w", file.GetPath(), err), data.Close())
	}
	t.preparing.answered(time.Since(began))
	return readCloser{io.MultiReader(bytes.NewReader(first), data), data}, nil
}

// hasSize asks again, since a front end that restarts may give one wrong answer.
func (t *trees) hasSize(ctx context.Context, name string, offset, length, size int64) bool {
	data, again, err := t.archive.Read(ctx, name, offset, length)
	if err == nil {
		_ = data.Close() // none of it is wanted
	}
	return err == nil && again == size
}

// errOnlyListed is no fault of the archive's: one user's list may be what is wrong.
var errOnlyListed = errors.New("cannot find a file of a user's list")

// weighAbsence adds what the catalogue knows to what the archive says of a file. A folder that has had it exists until an admin says otherwise.
func (t *trees) weighAbsence(file *api.File, err error) error {
	lacks, noFolder := errors.AsType[archive.NoFolder](err)
	if !noFolder && !errors.Is(err, archive.ErrUnproven) {
		return err
	}
	switch known := t.vouch(file); {
	case known.GetGone():
		return fmt.Errorf("%q is %w", file.GetPath(), archive.ErrMissing)
	case noFolder && known.GetSeen():
		return fmt.Errorf("%q %w: the folder %q has had it, and is not there. %s", file.GetPath(), archive.ErrUnproven, lacks.Folder, content.ForgetAdvice(t.node.Name, lacks.Folder))
	case noFolder:
		return err
	case !known.GetVouched():
		return fmt.Errorf("%w: %w", errOnlyListed, err)
	}
	return fmt.Errorf("%w %s", err, content.ForgetAdvice(t.node.Name, path.Dir(file.GetPath())))
}

// readWhole passes a whole file to use.
func (t *trees) readWhole(ctx context.Context, p *preparation, file *api.File, use func(io.Reader) error) error {
	defer p.reading()()
	data, err := t.read(ctx, file, 0, file.GetSize())
	if err != nil {
		return err
	}
	defer data.Close()
	noting := t.notingBreak(t.life, t.archive, file, data)
	err = use(readerFunc(func(b []byte) (int, error) {
		if err := t.life.Err(); err != nil {
			return 0, err
		}
		answered := t.trouble.asking()
		n, err := noting.Read(b)
		answered(true)
		p.heard(n, file.GetSize())
		t.wholeBytes.Add(float64(n))
		return n, err
	}))
	if err != nil {
		return t.trouble.note(fmt.Errorf("read %q: %w", file.GetPath(), err))
	}
	return nil
}

// reading is what one pass over a file found.
type reading struct {
	tree         *content.Tree
	adler32, crc uint32
	copy         *spooled // nil if the spool had no room
}

// hash leaves out the adler32, which takes longer than all else, if there is none to compare it with.
func (t *trees) hash(ctx context.Context, p *preparation, file *api.File, withAdler32 bool) (r reading, err error) {
	p.takeTurn(file.GetSize())
	defer p.endTurn()
	adler, crc := adler32.New(), crc32.New(crc32.MakeTable(crc32.Castagnoli))
	err = t.readWhole(ctx, p, file, func(data io.Reader) (err error) {
		also := []io.Writer{crc}
		if withAdler32 {
			also = append(also, adler)
		}
		if !p.unwanted.Load() {
			r.copy = t.spool.create(key(file), file.GetSize())
		}
		if r.copy != nil {
			also = append(also, r.copy)
		}
		r.tree, err = content.BuildTree(io.TeeReader(data, io.MultiWriter(also...)), file.GetSize())
		return err
	})
	if err != nil {
		r.copy.finish(false)
	}
	r.adler32, r.crc = adler.Sum32(), crc.Sum32()
	return r, err
}

// checksum is a reading that serves only to confirm another.
func (t *trees) checksum(p *preparation, file *api.File) (uint32, error) {
	p.takeTurn(file.GetSize())
	defer p.endTurn()
	crc := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	err := t.readWhole(t.life, p, file, func(data io.Reader) error {
		_, err := io.CopyN(crc, data, file.GetSize())
		return err
	})
	return crc.Sum32(), err
}

// recall waits for the first byte of a file that was slow to answer. If it is slow again, every range might be, so it is spooled whole.
func (t *trees) recall(p *preparation, file *api.File) error {
	began := time.Now()
	return t.readWhole(archive.Verified(t.life), p, file, func(data io.Reader) error {
		if time.Since(began) < stallAfter || t.checkBreak(t.life, t.archive, file) != nil {
			return nil //nolint:nilerr // the ranges before the break can still be sent
		}
		spooled := t.spool.create(key(file), file.GetSize())
		if spooled == nil {
			return nil
		}
		_, err := io.CopyN(spooled, data, file.GetSize())
		spooled.finish(err == nil)
		return err
	})
}

// openRange returns the bytes that a request asks for, of a file whose tree is made.
func (t *trees) openRange(ctx context.Context, file *api.File, req content.Request, tree *content.Tree) (io.ReadCloser, error) {
	ctx = archive.Verified(ctx) // by the tree
	offset, length := req.Range(tree)
	if data := t.spool.open(key(file), offset, length); data != nil {
		return data, nil
	}
	if !req.MayDelay {
		return t.read(ctx, file, offset, length)
	}
	type result struct {
		data io.ReadCloser
		err  error
	}
	// A file system cannot be interrupted, so the read is left to end by itself.
	opened := make(chan result)
	go func() {
		data, err := t.read(ctx, file, offset, length)
		select {
		case opened <- result{data, err}:
		case <-ctx.Done():
			if err == nil {
				_ = data.Close()
			}
		}
	}()
	select {
	case r := <-opened:
		return r.data, r.err
	case <-time.After(t.preparing.rangePatience()):
		t.preparing.start(key(file), func(p *preparation) (*content.Tree, error) { return nil, t.recall(p, file) })
		return nil, content.ErrDelayed
	}
}
