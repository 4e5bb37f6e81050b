// Package simdisk gives real folders the power cuts of real disks, which lose whatever has not been synced.
//
// The servers are not told. The kernel hands each of this process's calls of fsync and fdatasync to Disks, which notes what the call
// has made safe: a file's bytes, or a folder's names. So no file and no library can get round it, and no sync waits for a device.
//
// A kernel writes everything out within half a minute, so a folder is watched only from shortly before its cut. All that it held then is safe.
package simdisk

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Disks are all the folders of this process.
type Disks struct {
	mu      sync.Mutex
	outages []*Outage
}

// An Outage is a power cut that is about to strike some folders at once.
type Outage struct {
	disks  *Disks
	rand   *rand.Rand
	roots  map[string]*inode
	inodes map[[2]uint64]*inode
	syncs  int // that are still to succeed
	onCut  func()
	left   map[string]Image // once it has struck
	err    error
}

type inode struct {
	pin   *os.File // keeps its number from being used again, and reads it once it has no name
	safe  File
	names map[string]*inode // of a folder: those that are safe
}

func fdPath(fd uintptr) string { return fmt.Sprint("/proc/self/fd/", fd) }

// Threaten watches folders in which nothing is changing just now. Their power goes during the sync that follows so many others, or at Strike.
// onCut is called before any process learns of that. It may be called from outside a synctest bubble, so it must wake nothing.
func (d *Disks) Threaten(dirs []string, syncs int, seed uint64, onCut func()) *Outage {
	d.mu.Lock()
	defer d.mu.Unlock()
	o := &Outage{disks: d, rand: rand.New(rand.NewPCG(seed, 0)), roots: map[string]*inode{}, inodes: map[[2]uint64]*inode{}, syncs: syncs, onCut: onCut}
	var flush func(*inode)
	flush = func(n *inode) {
		n.safe, n.names = o.look(n)
		for _, inner := range n.names {
			flush(inner)
		}
	}
	for _, dir := range dirs {
		if o.roots[dir] = o.find(dir); o.roots[dir] == nil {
			o.err = fmt.Errorf("there is no folder %s", dir)
			return o
		}
		flush(o.roots[dir])
	}
	d.outages = append(d.outages, o)
	return o
}

// find returns nil for a file that has just gone. Of one that is new, nothing is safe.
func (o *Outage) find(path string) *inode {
	f, err := os.OpenFile(path, unix.O_PATH, 0)
	if err != nil {
		return nil
	}
	var stat unix.Stat_t
	_ = unix.Fstat(int(f.Fd()), &stat) // it is open
	id := [2]uint64{stat.Dev, stat.Ino}
	if known := o.inodes[id]; known != nil {
		f.Close()
		return known
	}
	info, _ := f.Stat()
	o.inodes[id] = &inode{pin: f, safe: File{Mode: info.Mode(), Written: info.ModTime()}}
	return o.inodes[id]
}

// look returns what a process would read now.
func (o *Outage) look(n *inode) (File, map[string]*inode) {
	path := fdPath(n.pin.Fd())
	f, err := read(path)
	if o.err = errors.Join(o.err, err); !f.Mode.IsDir() {
		return f, nil
	}
	for { // until it has been listed with no rename in between
		entries, _ := os.ReadDir(path) // a folder that has been removed is empty
		names := map[string]*inode{}
		for _, e := range entries {
			if inner := o.find(path + "/" + e.Name()); inner != nil {
				names[e.Name()] = inner
			}
		}
		if len(names) == len(entries) {
			return f, names
		}
	}
}

// synced is told of each sync before it returns.
func (d *Disks) synced(fd uintptr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.outages) == 0 {
		return
	}
	path, _ := os.Readlink(fdPath(fd)) // a bad descriptor is in no folder
	for _, o := range d.outages {
		for dir := range o.roots {
			if o.left != nil || !strings.HasPrefix(path+"/", dir+"/") {
				continue
			}
			if o.syncs--; o.syncs < 0 {
				o.cut()
			} else if n := o.find(fdPath(fd)); n != nil {
				n.safe, n.names = o.look(n)
			}
		}
	}
}

// cut decides what is left. Names reach a disk in order, so one coin is tossed for all of a disk's. Each file has all, some or none of its new bytes.
func (o *Outage) cut() {
	o.onCut()
	o.left = map[string]Image{}
	for _, dir := range slices.Sorted(maps.Keys(o.roots)) {
		image, newNames := Image{}, o.rand.IntN(3) == 0
		var walk func(at string, n *inode)
		walk = func(at string, n *inode) {
			now, names := o.look(n)
			if !newNames {
				names = n.names
			}
			if at != "" {
				image[at] = n.safe.torn(now, o.rand)
			}
			for _, name := range slices.Sorted(maps.Keys(names)) {
				walk(filepath.Join(at, name), names[name])
			}
		}
		walk("", o.roots[dir])
		o.left[dir] = image
	}
}

func (f File) torn(now File, r *rand.Rand) File {
	switch r.IntN(4) {
	case 0:
		return now
	case 1:
		reached := r.IntN(len(now.Data) + 1)
		f.Data = slices.Concat(now.Data[:reached], f.Data[min(reached, len(f.Data)):])
	}
	return f
}

// Struck reports whether the power has gone.
func (o *Outage) Struck() bool {
	o.disks.mu.Lock()
	defer o.disks.mu.Unlock()
	return o.left != nil
}

// Strike cuts the power if that has not happened yet, and returns what is left of each folder. Put that back once its process has stopped.
func (o *Outage) Strike() (map[string]Image, error) {
	o.disks.mu.Lock()
	defer o.disks.mu.Unlock()
	if o.left == nil && o.err == nil {
		o.cut()
	}
	o.disks.outages = slices.DeleteFunc(o.disks.outages, func(other *Outage) bool { return other == o })
	for _, n := range o.inodes {
		n.pin.Close()
	}
	return o.left, o.err
}
