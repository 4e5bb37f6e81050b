package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/platform/pebbleio"
)

// damageMark is a file in the folder of a member that met damage while it ran. Opening
// the database reads little of it, so the next start might not notice.
const damageMark = "DAMAGED"

// unreadableMark is damageMark for a read that failed. The bytes may be whole, and readable again soon.
const unreadableMark = "UNREADABLE"

// asideMark follows the folder's name in that of a damaged one.
const asideMark = ".damaged-"

const stampLayout = "20060102-150405.000"

const sparePath = Path + "v1/spare"

var (
	errFatal = errors.New("the matchmaker's database cannot go on")
	errPanic = errors.New("the matchmaker's log has panicked")
)

// Curable reports whether err, from Start or Err, is a failure that a new process may get past:
// when the disk works again if that is at fault, and otherwise at once.
func Curable(err error) bool {
	return errors.Is(err, errFatal) || errors.Is(err, errPanic) || errors.Is(err, core.ErrOutdated) ||
		pebble.IsCorruptionError(err) || pebbleio.Passing(err)
}

// start opens the member. One whose files fail their checksums starts again with none, which the
// recovery makes safe: left to an operator, damage at different times would add up to a lost majority.
func start(cfg Config, fs vfs.FS) (*Replica, error) {
	cfg = cfg.withDefaults()
	marked := func(name string) bool {
		_, err := fs.Stat(fs.PathJoin(cfg.Dir, name))
		return err == nil
	}
	var damage error
	switch {
	case marked(damageMark):
		damage = errors.New("damage was found while it last ran")
	case marked(unreadableMark) && spared(cfg):
		damage = errors.New("a read failed while it last ran")
	default:
		if err := fs.RemoveAll(fs.PathJoin(cfg.Dir, unreadableMark)); err != nil {
			return nil, err
		}
		r, err := open(cfg, fs)
		if !pebble.IsCorruptionError(err) {
			return r, err
		}
		damage = err
	}
	if errors.Is(damage, syscall.EIO) && !spared(cfg) {
		return nil, fmt.Errorf("%s cannot be read, and is kept, since the other matchmakers cannot do without it: %w", cfg.Dir, damage)
	}
	if !slices.ContainsFunc(cfg.Seeds(), func(address string) bool { return address != cfg.Address }) {
		return nil, fmt.Errorf("%s is damaged, and no other matchmaker is known to have a copy; restore a backup, "+
			"or what `tess admin backup FILE --dir` can save of this folder: %s", cfg.Dir, damage.Error())
	}
	aside := cfg.Dir + asideMark + time.Now().UTC().Format(stampLayout)
	if err := fs.Rename(cfg.Dir, aside); err != nil {
		return nil, fmt.Errorf("set the damaged %s aside: %w", cfg.Dir, err)
	}
	cfg.Logger.Error("this matchmaker's state is damaged, so it copies the others'; check its disk, and delete the old folder once it votes again",
		"old", aside, "damage", damage)
	if errors.Is(damage, errFatal) { // the old database is still open
		return nil, damage
	}
	return open(cfg, fs)
}

// makeRoom removes the damaged states that were set aside, if the disk has too little room beside them and the others can do without them.
func (r *Replica) makeRoom() {
	for r.running.Err() == nil {
		folders, largest := r.setAside()
		// A state is staged and then compacted, and it may have grown.
		if usage, err := r.fs.GetDiskUsage(r.cfg.Dir); err != nil || int64(usage.AvailBytes) >= 3*largest {
			return
		}
		if !spared(r.cfg) {
			continue
		}
		for _, folder := range folders {
			r.cfg.Logger.Warn("removing a damaged state, to make room for its replacement", "old", folder, "error", r.fs.RemoveAll(folder))
		}
	}
}

// setAside lists the damaged states that can be seen, and gives the bytes of the largest.
func (r *Replica) setAside() (folders []string, largest int64) {
	parent := r.fs.PathDir(r.cfg.Dir)
	names, _ := r.fs.List(parent)
	for _, name := range names {
		if !strings.HasPrefix(name, r.fs.PathBase(r.cfg.Dir)+asideMark) {
			continue
		}
		folder, size := r.fs.PathJoin(parent, name), int64(0)
		files, _ := r.fs.List(folder)
		for _, file := range files {
			if info, err := r.fs.Stat(r.fs.PathJoin(folder, file)); err == nil {
				size += roomOf(info)
			}
		}
		folders, largest = append(folders, folder), max(largest, size)
	}
	return folders, largest
}

// roomOf counts what is reserved past a file's end too, which for a small state is most of it.
func roomOf(info vfs.FileInfo) int64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Blocks * 512
	}
	return info.Size()
}

// spared reports whether some member says that a majority has its state without this one.
func spared(cfg Config) bool {
	time.Sleep(2 * cfg.ElectionTimeout) // so that others that have stopped with this one are missed
	return slices.ContainsFunc(cfg.Seeds(), func(address string) bool {
		ctx, cancel := context.WithTimeout(context.Background(), 2*cfg.ElectionTimeout)
		defer cancel()
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+sparePath+"?name="+url.QueryEscape(cfg.Name), nil)
		return err == nil && address != cfg.Address && roundTrip(cfg.Client, req) == nil
	})
}

// serveSpare answers spared. A leader knows who is healthy, and members without one know who answers.
func (r *Replica) serveSpare(w http.ResponseWriter, req *http.Request) {
	s, voters, whole := r.Status(), 0, 0
	for _, m := range s.Members {
		if m.Voter {
			voters++
			if m.Name != req.FormValue("name") && (m.Healthy || s.Leader == "" && !m.Silent && !m.Empty) {
				whole++
			}
		}
	}
	if 2*whole <= voters {
		http.Error(w, "too few others are known to have their state", http.StatusServiceUnavailable)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

// damaged stops the member, and has its next start discard the database.
func (r *Replica) damaged(damage error) {
	name := damageMark
	if errors.Is(damage, syscall.EIO) {
		name = unreadableMark
	}
	mark, err := r.fs.Create(r.fs.PathJoin(r.cfg.Dir, name), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = mark.Close()
	}
	r.stop(fmt.Errorf("the matchmaker's state in %s is damaged: %w", r.cfg.Dir, errors.Join(damage, err)))
}
