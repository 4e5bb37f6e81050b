package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

// mostHashings is how often a file is hashed before an archive that keeps giving other bytes is left for later.
const mostHashings = 2

// trees keeps a file's tree only once the log has confirmed its hash.
type trees struct {
	life    context.Context // of the server
	node    *node.Node
	archive archive.Archive
	tape    *archive.Tape
	custody api.CustodyClient
	copies  api.ReplicasClient
	peers   *peers
	dir     string
	trouble trouble

	spool      *spool
	preparing  preparations
	hashings   hashings
	breaks     breaks
	unsaved    unsaved
	wholeBytes prometheus.Counter
}

func openTrees(life context.Context, n *node.Node, cfg Config) (_ *trees, err error) {
	t := &trees{life: life, node: n, archive: cfg.Archive, tape: archive.TapeOf(cfg.Archive), dir: filepath.Join(n.Dir, "trees"), custody: api.NewCustodyClient(n.Control, dial.MatchmakerURL)}
	t.copies, t.hashings.byRound = api.NewReplicasClient(n.Control, dial.MatchmakerURL), map[string]hashing{}
	t.trouble = trouble{node: n, aside: map[string]verdict{}}
	t.preparing = preparations{byFile: map[string]*preparation{}}
	t.peers, t.breaks.places = newPeers(n), map[copyOf]breakPlace{}
	if t.spool, err = openSpool(filepath.Join(n.Dir, "spool"), cfg.SpoolSize); err != nil {
		return nil, err
	}
	metrics := promauto.With(n.Metrics)
	t.wholeBytes = metrics.NewCounter(prometheus.CounterOpts{Name: "tess_origin_hashed_bytes_total", Help: "Bytes read to hash files, or to spool slow ones."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "tess_origin_bad_replicas", Help: "Files that are not what the catalogue says."},
		func() float64 { return float64(t.trouble.count()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "tess_origin_recalling_files", Help: "Files that have been asked of the tape API, and have yet to come."},
		func() float64 { return float64(t.tape.Recalling()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "tess_origin_pass_turns", Help: "Files that it would read through at once, by what the archive gives."},
		func() float64 { return float64(t.preparing.turns.limit()) })
	return t, clearTemporary(filepath.Join(t.dir, "new"))
}

// isNamedBy reports whether an entry's path is meant for this origin.
func (t *trees) isNamedBy(file *api.File) bool {
	return content.Holds(t.node.Name, file)
}

// suspect follows a block that did not match its tree. The tree, the replica or only that transfer may be the bad one.
// The tree can be checked by itself, and hashing again tells the other two apart.
func (t *trees) suspect(file *api.File, tree *content.Tree) {
	t.spool.drop(key(file))
	if tree.Check() != nil {
		_ = os.Remove(t.path(file)) // or the next read finds the damage again
		t.unsaved.drop(key(file))
	} else if t.trouble.standing(file).err == nil {
		t.preparing.start(key(file), func(p *preparation) (*content.Tree, error) { return t.make(p, file) })
	}
}

// open returns the file's tree, once the file is prepared.
func (t *trees) open(ctx context.Context, file *api.File, req content.Request, out *content.Sender) (*content.Tree, io.Closer, error) {
	for p := t.preparing.find(key(file)); ; {
		if p != nil {
			if err := t.preparing.await(ctx, p, req, out); err != nil {
				return nil, nil, err
			} else if p.tree != nil {
				return p.tree, io.NopCloser(nil), nil
			}
		}
		if v := t.trouble.standing(file); v.err != nil && !t.changedSince(ctx, file, v.of) {
			return nil, nil, v.err
		}
		prepare := t.make // a replica that has been set aside must be read whole to be cleared
		if !t.trouble.doubts(file) {
			if tree, closer := t.stored(file); tree != nil {
				return tree, closer, nil
			}
			prepare = t.borrowOrMake
		}
		p = t.preparing.start(key(file), func(p *preparation) (*content.Tree, error) { return prepare(p, file) })
	}
}

// changedSince reports whether the archive shows another replica than the one that was set aside.
func (t *trees) changedSince(ctx context.Context, file *api.File, was archive.Entry) bool {
	now, err := t.look(ctx, file.GetPath())
	return err == nil && (now.Size != was.Size || was.Stamp != 0 && !now.Same(was))
}

func (t *trees) borrowOrMake(p *preparation, file *api.File) (*content.Tree, error) {
	p.watchdog.Pause()
	tree, _ := t.peers.borrow(t.life, file, false)
	p.watchdog.Resume()
	if tree == nil {
		return t.make(p, file)
	}
	p.borrowed = true
	t.keep(file, tree)
	return tree, nil
}

// make believes a reading that has the logged hash, the catalogue's or the archive's adler32, or another copy's hash, and any other
// only once a second one agrees. So one bad transfer neither condemns a replica nor gives a file its hash.
func (t *trees) make(p *preparation, file *api.File) (_ *content.Tree, err error) {
	ctx, cancel := context.WithCancel(t.life)
	defer cancel()
	t.tape.Await(ctx, file.GetPath()) // before it takes a turn
	adler32, unchecked := file.Adler32, file.Adler32 == nil && len(file.GetHash()) == 0
	if unchecked { // before the stamps, which XRootD changes when it stores a checksum
		if adler32, err = t.keptAdler32(file); err != nil {
			return nil, err
		}
	}
	// Taken first: if the file is replaced meanwhile, the next listing must not pass for these bytes.
	listed, err := t.list(file)
	if err != nil {
		return nil, err
	}
	if err := t.checkBreak(ctx, t.archive, file); err != nil {
		return nil, t.trouble.note(err)
	}
	t.settle(p, listed)
	var earlier []uint32
	var dissent string
	for range mostHashings {
		others := func() (comparison, error) { return comparison{}, nil }
		if unchecked {
			if others, err = t.startPoll(ctx, p, file, listed, file.GetSize() > 0 && listed.Size == file.GetSize()); err != nil {
				return nil, err
			}
		}
		pass := t.life
		if adler32 != nil || len(file.GetHash()) > 0 {
			pass = archive.Verified(pass)
		}
		r, err := t.hash(pass, p, file, adler32 != nil || unchecked)
		if err != nil {
			return nil, err
		}
		copies, err := others()
		if err == nil && unchecked && adler32 == nil { // the archive may have been refusing the file, and not the question
			adler32, err = t.keptAdler32(file)
		}
		repeated := slices.Contains(earlier, r.crc)
		believed := repeated || adler32 != nil && *adler32 == r.adler32 || content.HashFrom(file.GetHash()) == r.tree.Hash || copies.has(r.tree.Hash)
		earlier = append(earlier, r.crc)
		if err == nil && !believed {
			var again uint32
			again, err = t.checksum(p, file)
			repeated, earlier = again == r.crc, append(earlier, again)
		}
		var fault string
		switch before := dissent; {
		case err != nil || !believed && !repeated:
		case unchecked && adler32 != nil && *adler32 != r.adler32:
			fault, err = t.blameOnChecksum(file, r.adler32, *adler32)
		case copies.dissent(r.tree.Hash) != "": // the other's reading may be the bad one
			dissent = copies.dissent(r.tree.Hash)
			fault, repeated = dissent, dissent == before
		case file.GetPinned() && listed.Stamp != 0 && !t.current(file, listed): // the stamps would vouch for the bytes of another file
			err = fmt.Errorf("%q changed while it was read", file.GetPath())
		default:
			fault, err = t.judge(p, file, listed, r, copies.told, repeated)
		}
		good := err == nil && fault == "" && (believed || repeated)
		r.copy.finish(good && r.copy != nil && t.current(file, listed))
		switch {
		case err != nil:
			return nil, err
		case good:
			t.trouble.acquit(file)
			t.keep(file, r.tree)
			go t.peers.offer(t.life, file)
			return r.tree, nil
		case repeated && p.unwanted.Load() && len(file.GetHash()) == 0: // a mirror may yet catch up before the file is needed
			return nil, fmt.Errorf("%q %s", file.GetPath(), fault)
		case repeated:
			return nil, t.trouble.setAside(file, listed, fault, file.Adler32 == nil || t.vouched(file))
		}
	}
	return nil, t.trouble.note(fmt.Errorf("the archive gave different bytes in %d readings of %q", len(earlier), file.GetPath()))
}

// vouched reports whether a replica that is not as an entry says is the archive's fault, and not that of one user's list.
func (t *trees) vouched(file *api.File) bool { return t.vouch(file).GetVouched() }

// vouch asks what the catalogue knows of an entry. If the matchmakers do not tell, the archive may have had it.
func (t *trees) vouch(file *api.File) *api.VouchResponse {
	ctx, cancel := context.WithTimeout(t.life, t.logPatience())
	defer cancel()
	resp, err := t.copies.Vouch(ctx, &api.VouchRequest{File: file.GetId()})
	if err != nil {
		return &api.VouchResponse{Vouched: true, Seen: true}
	}
	return resp
}

func (t *trees) keptAdler32(file *api.File) (*uint32, error) {
	defer t.trouble.asking()(true)
	sum, err := t.archive.Adler32(t.life, file.GetPath())
	if err != nil {
		return nil, t.trouble.note(fmt.Errorf("cannot ask the archive for a checksum: %w", err))
	}
	return sum, nil
}

// blameOnChecksum returns the fault of a reading that lacks the archive's own adler32, unless the file was replaced meanwhile.
func (t *trees) blameOnChecksum(file *api.File, read, kept uint32) (fault string, err error) {
	now, err := t.keptAdler32(file)
	if err == nil && (now == nil || *now != kept) {
		err = fmt.Errorf("%q changed while it was read", file.GetPath())
	}
	return fmt.Sprintf("has adler32 %08x, and its archive says %08x", read, kept), err
}

// settle waits until a write to the file would change its stamps, so that they stand for the bytes that are read next.
func (t *trees) settle(p *preparation, listed archive.Entry) {
	if listed.Settle > 0 {
		p.watchdog.Pause()
		defer p.watchdog.Resume()
		time.Sleep(listed.Settle)
	}
}

// current reports, once a hash is logged, whether the bytes that it was made from may be sent without another look at the archive.
// Until then, a list of files could not be told from this entry, though the file had been replaced.
func (t *trees) current(file *api.File, listed archive.Entry) bool {
	if file.Adler32 != nil || len(file.GetHash()) > 0 {
		return true
	}
	now, err := t.list(file)
	return err == nil && now.Same(listed) && now.Stamp != 0
}

// list leaves it to the reading to report a file that is missing or cannot be served.
func (t *trees) list(file *api.File) (archive.Entry, error) {
	defer t.trouble.asking()(true)
	listed, err := t.look(t.life, file.GetPath())
	if err != nil && !errors.Is(err, archive.ErrMissing) && !errors.Is(err, archive.ErrInvalid) && !errors.Is(err, archive.ErrUnproven) {
		return listed, t.trouble.note(fmt.Errorf("cannot list the archive: %w", err))
	}
	return listed, nil
}

var errFolder = fmt.Errorf("a folder %w", archive.ErrInvalid)

func (t *trees) look(ctx context.Context, name string) (listed archive.Entry, err error) {
	err = t.archive.List(ctx, name, func(e archive.Entry) error {
		if e.Path != name || e.EmptyFolder {
			return errFolder
		}
		listed = e
		return nil
	})
	return listed, err
}

func (t *trees) logPatience() time.Duration { return max(t.node.Directory().Lease(), 10*time.Second) }

// ask calls the leader for a preparation, whose archive is not to blame for the wait.
func ask[Req, Resp any](t *trees, p *preparation, call func(context.Context, *Req) (*Resp, error), req *Req) (*Resp, error) {
	p.watchdog.Pause()
	defer p.watchdog.Resume()
	ctx, cancel := context.WithTimeout(t.life, t.logPatience())
	defer cancel()
	return dial.Retry(ctx, 250*time.Millisecond, call, req)
}

// refusal returns why the leader takes no hash from a replica, or "".
func refusal(err error) string {
	if refused, ok := errors.AsType[*connect.Error](err); ok && refused.Code() == connect.CodeFailedPrecondition && connect.IsWireError(err) {
		return refused.Message()
	}
	return ""
}

// judge says what is wrong with a replica, if anything. Only the log's hash counts:
// the one in a request is not covered by the reader's capability.
func (t *trees) judge(p *preparation, file *api.File, listed archive.Entry, r reading, compared *api.Comparison, repeated bool) (fault string, err error) {
	tree, sum := r.tree, r.adler32
	if file.Adler32 != nil && sum != file.GetAdler32() {
		return fmt.Sprintf("has adler32 %08x, and the catalogue says %08x", sum, file.GetAdler32()), nil
	}
	req := &api.SetHashRequest{File: file.GetId(), Hash: tree.Hash[:], Stamps: stamps(t.node.Name, listed), Compared: compared}
	logged, err := ask(t, p, t.custody.SetHash, req)
	if refusal(err) != "" {
		agree, failure := t.namesAgree(p, file, listed, tree.Hash)
		if failure != nil {
			return "", failure
		} else if agree {
			req.NamesAgree = true
			logged, err = ask(t, p, t.custody.SetHash, req)
		}
	}
	if fault = refusal(err); fault != "" {
		return fault, nil
	} else if err != nil {
		return "", fmt.Errorf("log the hash of %q: %w", file.GetPath(), err)
	}
	if missed := logged.GetAwaited(); len(missed) > 0 {
		return "", t.trouble.mention(fmt.Errorf("%q is to be read again, since its copy at %s must be compared too", file.GetPath(), strings.Join(missed, " and ")))
	} else if bytes.Equal(logged.GetHash(), tree.Hash[:]) {
		return "", nil
	}
	fault = fmt.Sprintf("has BLAKE3 hash %s, and had %x when it was first read", tree.Hash, logged.GetHash())
	if !repeated {
		return fault, nil
	} else if only, err := t.hasOnlyCopy(p, file); !only {
		return fault, err
	}
	// Nothing is left that has the logged hash. With another stamp beside it, the next listing gets an entry of its own.
	listed.Stamp = ^listed.Stamp
	_, err = ask(t, p, t.custody.SetHash, &api.SetHashRequest{File: file.GetId(), Hash: logged.GetHash(), Stamps: stamps(t.node.Name, listed)})
	return fault + " (to take it as it is now, add it to a dataset again)", err
}

func (t *trees) hasOnlyCopy(p *preparation, file *api.File) (bool, error) {
	if slices.Equal(file.GetOrigins(), []string{t.node.Name}) {
		return true, nil
	}
	p.watchdog.Pause()
	defer p.watchdog.Resume()
	ctx, cancel := context.WithTimeout(t.life, t.logPatience())
	defer cancel()
	d, err := t.node.FreshDirectory(ctx)
	return err == nil && len(d.Servers(api.Role_ROLE_ORIGIN, "")) == 1, err
}
