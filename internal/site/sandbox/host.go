// Package sandbox runs users' programs apart from the machine, the pilot and
// each other.
//
// A program runs in a sandbox: user, mount, process and IPC namespaces whose first
// process, the supervisor, is a copy of the running binary that holds no secret.
// Building a sandbox costs several times more than starting a small program, so a
// sandbox is emptied and used again, but only for the user it was built for.
//
// The supervisor ends when its socket to the pilot closes, and the kernel then
// kills the rest of the sandbox, so no program outlives its pilot.
//
// Where a machine forbids namespaces, sandboxes are plain directories and
// Host.Isolation says why. The caller must then serve one user only.
package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/site/fence"
)

// Config describes what jobs on this machine may see.
type Config struct {
	// Dir holds the sandboxes. New empties it.
	Dir string
	// Mounts are shown read-only at their own paths, beside the system's programs.
	Mounts []string
	// Private, if set, is a folder at or above Dir that holds several users' files. New refuses a mount that would show it.
	Private string
	// Hide lists more paths for which it does that. A folder that holds Private is covered instead.
	Hide []string
	// Elsewhere has those of Hide that are another machine's, unless they are here.
	Elsewhere []string
	// MaxIdle bounds the empty sandboxes kept for reuse.
	MaxIdle int
	// NoNamespaces behaves as if the machine forbade namespaces.
	NoNamespaces bool
	// NoTracing behaves as if the machine forbade ptrace.
	NoTracing bool
	// NoFuse behaves as if it had no FUSE.
	NoFuse bool
	// Barred is what isolated programs cannot connect to.
	Barred fence.Barred
	// Confined is what the site keeps them from besides.
	Confined fence.Confinement
	// Cores, if set, are the processors among which each program is held to as many as its Command says.
	Cores []int
	// StandIn, if set, makes what each sandbox has in place of processes. It is for internal/simgrid.
	StandIn func(*Sandbox) Runner
}

// Host hands out sandboxes. It is safe for concurrent use.
type Host struct {
	dir       string
	system    []mount
	shared    []string // Config.Mounts, in full
	mounts    []mount  // the plan of both at the start
	secrets   secrets
	who       identity
	maxIdle   int
	dated     bool // see DatesEveryWrite
	isolation error
	guards    guards
	cores     *corePool // nil unless programs are pinned
	fuse      error
	layout    *os.File // see meetOthers
	cgroups   string   // the parent of the sandboxes' control groups, if they have any
	standIn   func(*Sandbox) Runner
	watching  error // why they have none

	mu         sync.Mutex
	idle       []*Sandbox  // oldest first
	spare      *Sandbox    // has never had a tenant, so any user may be its first
	refill     *time.Timer // builds the next spare
	inUse      int
	serial     int
	closed     bool
	background sync.WaitGroup
}

// New prepares cfg.Dir and finds out, by building a sandbox, whether this machine
// allows isolation. That sandbox is kept for the first job. If a fault keeps it from
// finding out, it fails.
func New(cfg Config) (*Host, error) {
	EndStrays(cfg.Dir)
	if err := RemoveAll(cfg.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	dir, err := resolve(cfg.Dir)
	if err != nil {
		return nil, err
	}
	h := &Host{dir: dir, system: systemMounts(), maxIdle: cfg.MaxIdle, dated: datesEveryWrite(dir), standIn: cfg.StandIn, cores: newCorePool(cfg.Cores)}
	if h.who, err = currentIdentity(); err != nil {
		return nil, err
	}
	if cfg.Confined.GridOnly {
		if err := h.showOwnName(); err != nil {
			return nil, err
		}
	}
	for _, path := range cfg.Mounts {
		if path, err = localpath.Abs(path); err != nil {
			return nil, err
		}
		h.shared = append(h.shared, path)
	}
	if h.mounts, err = planMounts(h.system, h.shared); err != nil {
		return nil, err
	}
	if h.secrets, err = newSecrets(cfg, h.who); err != nil {
		return nil, err
	}
	if cfg.StandIn != nil { // so there is nothing to find out about the machine
		none := errors.New("its programs are not real")
		h.isolation, h.fuse, h.watching, h.guards.tracing = none, none, none, none
		return h, nil
	}
	if dir, err := claimCgroup(); err == nil {
		h.cgroups = dir
	} else {
		h.watching = err
	}
	if cfg.NoNamespaces {
		h.isolation = errors.New("namespaces are turned off")
	} else if err = h.CheckMounts(nil); err == nil {
		err = h.probe()
	}
	if err == nil {
		err = h.meetOthers()
	}
	if err == nil {
		err = h.tryGuards(cfg)
	}
	if err != nil {
		h.Close()
		return nil, err
	}
	h.fuse = h.tryFuse(cfg)
	return h, nil
}

// EndStrays ends the processes that a killed Host's sandboxes left running without namespaces. dir is its Config.Dir.
func EndStrays(dir string) {
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		if dir, err := resolve(dir); err == nil {
			killStrays(dir)
		}
	}
}

// Isolation returns nil if sandboxes are isolated, and otherwise why they are not.
func (h *Host) Isolation() error { return h.isolation }

// Cgroups returns nil if the kernel holds programs to their memory, and otherwise why they are only watched.
func (h *Host) Cgroups() error { return h.watching }

// Close ends the idle sandboxes. Every other sandbox must have been released.
func (h *Host) Close() {
	h.mu.Lock()
	h.closed = true
	for _, c := range h.waiting() {
		h.retire(c)
	}
	h.mu.Unlock()
	h.background.Wait()
	_ = h.layout.Close() // it may have none
}

func (h *Host) nextDir() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.serial++
	return filepath.Join(h.dir, strconv.Itoa(h.serial))
}
