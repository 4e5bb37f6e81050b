package origin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/adler32"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/platform/dial"
)

// With no checksum in the catalogue, nothing says which of two copies that differ is the file. So before a copy
// gives a file its hash, every other copy that can be read must agree, and those that are known of are waited for.
// An archive's own checksum can condemn its copy, but excuses no other: it may be made from that copy, and of an old version.

const (
	hashHold = time.Second // for which a call waits for its reading
	// A reading that is not asked about for so long is dropped.
	hashAbandoned = 15 * time.Second
)

var (
	errBadCopy      = errors.New("it is not a good copy")
	errFits         = errors.New("its archive has the checksum that was asked for, so it was not read")
	errCopiesDiffer = errors.New("its data servers have different bytes")
)

// A hashing is one reading of a file for another's sake.
type hashing struct {
	*preparation
	abandon *time.Timer
}

type hashings struct {
	mu      sync.Mutex
	byRound map[string]hashing
}

// Hash implements api.ArchiveHandler.
func (s *server) Hash(ctx context.Context, req *api.HashRequest) (*api.HashResponse, error) {
	checksum := req.GetFile() != nil && req.GetFile().Adler32 != nil
	p := s.trees.hashing(req)
	select {
	case <-p.done:
		if errors.Is(p.err, errFits) {
			return &api.HashResponse{Fits: true}, nil
		} else if errors.Is(p.err, errCopiesDiffer) {
			return &api.HashResponse{Hash: []byte(api.CopiesDiffer)}, nil
		} else if p.err != nil {
			s.Log.Debug("a copy has no say in its file's hash", "path", req.GetFile().GetPath(), "error", p.err)
			unproven := errors.Is(p.err, archive.ErrUnproven)
			return &api.HashResponse{Failed: !noGoodCopy(p.err) && !unproven, Unproven: unproven, NoFolder: errors.As(p.err, new(archive.NoFolder))}, nil
		}
		return &api.HashResponse{Hash: p.tree.Hash[:], Fits: checksum}, nil
	case <-ctx.Done():
	case <-time.After(hashHold):
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return &api.HashResponse{Pending: true, Stalled: p.stalled}, nil
}

// hashing returns the reading that a request is about, which the first of a round begins.
func (t *trees) hashing(req *api.HashRequest) *preparation {
	round := req.GetRound() + " " + key(req.GetFile())
	t.hashings.mu.Lock()
	defer t.hashings.mu.Unlock()
	if h, ok := t.hashings.byRound[round]; ok {
		h.abandon.Reset(hashAbandoned)
		return h.preparation
	}
	ctx, cancel := context.WithCancel(t.life)
	p := t.preparing.start(round, func(p *preparation) (*content.Tree, error) { return t.hashAsItIs(ctx, p, req.GetFile()) })
	t.hashings.byRound[round] = hashing{p, time.AfterFunc(hashAbandoned, func() {
		cancel()
		t.hashings.mu.Lock()
		defer t.hashings.mu.Unlock()
		delete(t.hashings.byRound, round)
	})}
	return p
}

// hashAsItIs fails for a copy that lacks the checksum that its archive keeps, or differs from another data server's.
// It keeps nothing, and reports nothing.
func (t *trees) hashAsItIs(ctx context.Context, p *preparation, file *api.File) (*content.Tree, error) {
	name, err := archive.Clean(file.GetPath())
	if err != nil {
		return nil, err
	}
	if file.Adler32 != nil {
		if kept, err := t.archive.Adler32(ctx, name); err == nil && kept != nil && *kept == file.GetAdler32() {
			return nil, errFits
		}
	}
	t.tape.Await(ctx, name)
	kept, err := t.archive.Adler32(ctx, name)
	if err != nil {
		return nil, err
	}
	listed, err := t.look(ctx, name)
	if errors.Is(err, archive.ErrUnproven) { // a server without listings can show only to a read that a file is missing
		if data, _, readErr := t.archive.Read(ctx, name, 0, 0); errors.Is(readErr, archive.ErrMissing) {
			err = readErr
		} else if readErr == nil {
			_ = data.Close()
		}
	}
	if leftToTheRead := errors.Is(err, archive.ErrInvalid) && !errors.Is(err, errFolder); err != nil && !leftToTheRead { // a server may refuse to list a sound file
		return nil, err
	}
	t.settle(p, listed)
	tree, sum, err := t.hashCopy(ctx, p, t.archive, file)
	if err == nil && kept == nil {
		kept, err = t.archive.Adler32(ctx, name)
	}
	if err == nil && t.hashServers(ctx, p, listed, file).dissent(tree.Hash) != "" {
		err = errCopiesDiffer
	} else if err == nil && kept != nil && *kept != sum {
		err = fmt.Errorf("%w: it has adler32 %08x, and its archive says %08x", errBadCopy, sum, *kept)
	} else if err == nil && file.Adler32 != nil && file.GetAdler32() != sum {
		err = fmt.Errorf("%w: it has adler32 %08x, and the catalogue says %08x", errBadCopy, sum, file.GetAdler32())
	}
	return tree, cmp.Or(err, ctx.Err())
}

// namesAgree reports whether a pinned file has the same bytes under all the names that it stands for.
// It then makes no difference which of them the dataset chose, and its inode need not be the one that was listed.
func (t *trees) namesAgree(p *preparation, file *api.File, listed archive.Entry, hash content.Hash) (bool, error) {
	resp, err := ask(t, p, t.copies.Vouch, &api.VouchRequest{File: file.GetId()})
	if err != nil {
		return false, fmt.Errorf("ask for the other names of %q: %w", file.GetPath(), err)
	}
	for _, name := range resp.GetOtherNames() {
		if other, err := t.look(t.life, name); err == nil && other.Inode != 0 && other.Inode == listed.Inode {
			continue
		}
		tree, err := t.hashAsItIs(t.life, p, &api.File{Path: name, Size: file.GetSize()})
		if noGoodCopy(err) || errors.Is(err, errCopiesDiffer) || err == nil && tree.Hash != hash {
			return false, nil
		} else if err != nil {
			return false, t.trouble.note(fmt.Errorf("cannot compare %q with its other name: %w", file.GetPath(), err))
		}
	}
	return len(resp.GetOtherNames()) > 0, nil
}

// noGoodCopy reports whether an error of hashAsItIs will not pass.
func noGoodCopy(err error) bool {
	return errors.Is(err, errBadCopy) || errors.Is(err, archive.ErrMissing) || errors.Is(err, archive.ErrInvalid)
}

// hashServers hashes the copies that can be read, if the archive has several.
func (t *trees) hashServers(ctx context.Context, p *preparation, listed archive.Entry, file *api.File) poll {
	hashes := poll{}
	for i := 0; len(listed.Copies) > 1 && i < len(listed.Copies); i++ {
		if tree, _, err := t.hashCopy(ctx, p, listed.Copies[i], file); err == nil {
			hashes[fmt.Sprint(listed.Copies[i])] = tree.Hash[:]
		}
	}
	return hashes
}

func (t *trees) hashCopy(ctx context.Context, p *preparation, source archive.Source, file *api.File) (_ *content.Tree, sum uint32, _ error) {
	if err := t.checkBreak(ctx, source, file); err != nil {
		return nil, 0, err
	}
	data, size, err := source.Read(ctx, file.GetPath(), 0, file.GetSize())
	if err != nil {
		return nil, 0, err
	}
	defer data.Close()
	if size != file.GetSize() {
		return nil, 0, fmt.Errorf("%w: it has %d bytes", errBadCopy, size)
	}
	p.takeTurn(size)
	defer p.endTurn()
	defer p.reading()()
	adler, noting := adler32.New(), t.notingBreak(ctx, source, file, data)
	tree, err := content.BuildTree(io.TeeReader(readerFunc(func(b []byte) (int, error) {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		n, err := noting.Read(b)
		p.heard(n, size)
		return n, err
	}), adler), size)
	return tree, adler.Sum32(), err
}

// A poll is the hashes of a file's copies, by where they lie.
type poll map[string][]byte

func (p poll) has(hash content.Hash) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(p)), func(other []byte) bool { return bytes.Equal(other, hash[:]) })
}

// dissent describes a copy that has another hash, if there is one.
func (p poll) dissent(hash content.Hash) string {
	for _, where := range slices.Sorted(maps.Keys(p)) {
		if string(p[where]) == api.CopiesDiffer {
			return fmt.Sprintf("has copies that differ on the data servers of %s, and nothing says which is right (mend or remove the wrong one)", where)
		} else if !bytes.Equal(p[where], hash[:]) {
			return fmt.Sprintf("has BLAKE3 hash %s, the copy at %s has %x, and nothing says which is right (mend or remove the wrong one)", hash, where, p[where])
		}
	}
	return ""
}

// A comparison is what the other copies have shown.
type comparison struct {
	poll
	told *api.Comparison // by the origins, for the leader to judge whether they were all that it awaits
}

// startPoll has the other origins read their copies. Its result waits for them, and adds this archive's own if it has several.
// With strict, it fails at once if one that must be heard is away, so that this copy is not read in vain.
func (t *trees) startPoll(ctx context.Context, p *preparation, file *api.File, listed archive.Entry, strict bool) (func() (comparison, error), error) {
	var copies comparison
	var err error
	var asking sync.WaitGroup
	first := make(chan error, 2)
	asking.Go(func() {
		copies, err = t.askOrigins(ctx, p, file, strict, sync.OnceFunc(func() { first <- nil }))
		first <- err
	})
	if strict {
		p.watchdog.Pause()
		defer p.watchdog.Resume()
		if err := <-first; err != nil {
			return nil, err
		}
	}
	return func() (comparison, error) {
		p.watchdog.Pause()
		asking.Wait()
		p.watchdog.Resume()
		if err == nil {
			maps.Copy(copies.poll, t.hashServers(ctx, p, listed, file))
		}
		return copies, err
	}, nil
}

// askOrigins calls begun once the others are reading. It does without one that is away or stays silent, unless with strict the leader awaits it.
func (t *trees) askOrigins(ctx context.Context, p *preparation, file *api.File, strict bool, begun func()) (comparison, error) {
	hashes, told, d := poll{}, map[string]*api.HashResponse{}, t.node.Directory()
	copies := comparison{hashes, &api.Comparison{Answers: told}}
	if !slices.ContainsFunc(d.Servers(api.Role_ROLE_ORIGIN, ""), func(n *api.Node) bool { return n.GetName() != t.node.Name }) {
		return copies, nil // the leader refuses the hash if it knows better
	}
	req := &api.CompareRequest{File: file.GetId(), Round: rand.Text()}
	for moved, failures := time.Now(), 0; ; {
		resp, err := t.copies.Compare(ctx, req)
		if err != nil {
			failures++
			if dial.Final(err) || time.Since(moved) > t.logPatience() || dial.Pause(ctx, failures, 250*time.Millisecond) != nil {
				return copies, fmt.Errorf("compare the copies of %q: %w", file.GetPath(), err)
			}
			continue
		}
		pending := false
		for origin, answer := range resp.GetAnswers() {
			pending = pending || answer.GetPending()
			if len(told[origin].GetHash()) == 0 {
				told[origin] = answer
			}
			if answer.GetPending() && !answer.GetStalled() {
				moved = time.Now()
				p.steps.Add(1)
			} else if len(answer.GetHash()) > 0 {
				hashes["origin "+origin] = answer.GetHash()
			}
		}
		awaited := slices.DeleteFunc(resp.GetAwaited(), func(origin string) bool { return !strict || hashes["origin "+origin] != nil })
		if away := slices.DeleteFunc(slices.Clone(awaited), func(origin string) bool { return resp.GetAnswers()[origin].GetPending() }); len(away) > 0 {
			advice := "Bring that origin back, or drain it"
			if answer := resp.GetAnswers()[away[0]]; answer.GetUnproven() || answer.GetNoFolder() {
				advice = content.ForgetAdvice(away[0], path.Dir(file.GetPath()))
			}
			return copies, t.trouble.note(fmt.Errorf("%q has no checksum, so its first read waits until its copy at %s can be compared. %s",
				file.GetPath(), strings.Join(away, " and "), advice))
		}
		begun()
		if !pending || len(awaited) == 0 && time.Since(moved) > max(d.Lease()/4, 3*hashHold) {
			return copies, nil
		}
	}
}
