package pilot

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/site/autosave"
	"example.org/tess/internal/site/job"
	"example.org/tess/internal/site/sandbox"
)

// inspect finds out what the machine can lend, and whether it can isolate jobs.
func (p *Pilot) inspect() error {
	cfg := &p.cfg
	total := &api.Resources{Cores: cmp.Or(cfg.Lend.GetCores(), uint32(runtime.GOMAXPROCS(0)))}
	var err error
	boxes := sandbox.Config{
		Dir: p.folder.cells(), Mounts: cfg.Mounts, Hide: cfg.Hide, Elsewhere: cfg.Elsewhere, MaxIdle: int(total.Cores), NoNamespaces: cfg.NoNamespaces,
		NoTracing: cfg.NoTracing, NoFuse: cfg.NoFuse, StandIn: cfg.StandIn, Confined: cfg.confinement(),
	}
	if cfg.PinCores {
		if boxes.Cores, err = p.claimCores(int(total.Cores)); err != nil {
			return err
		}
	}
	if boxes.Barred, err = cfg.barred(); err != nil {
		return err
	}
	if !cfg.oneJob {
		boxes.Private = p.folder.dir
	}
	if p.boxes, err = sandbox.New(boxes); err != nil {
		return err
	}
	if !cfg.oneJob {
		if err := p.checkStrangers(); err != nil {
			return err
		}
	}
	if total.MemoryBytes, total.DiskBytes, err = p.toLend(); err != nil {
		return err
	}
	if total.Gpus, err = p.findGPUs(); err != nil {
		return err
	}

	tags := slices.Concat(cfg.Tags, []string{api.ArchTag + runtime.GOARCH}, api.BuildTags())
	if p.cvmfs, err = findRepositories(cfg.CVMFS, p.boxes.Isolation() == nil); err != nil {
		return err
	}
	for repo := range p.cvmfs {
		tags = append(tags, api.CVMFSTag+repo)
	}
	wantsImages := cfg.Apptainer != "" || slices.Contains(cfg.Tags, api.ApptainerTag)
	if cfg.Apptainer, err = findApptainer(cfg.Apptainer, cfg.Mounts); err != nil {
		return err
	}
	if p.boxes.Isolation() != nil {
		cfg.Apptainer = "" // it needs user namespaces too
	} else {
		tags = append(tags, api.SoftwareTag)
	}
	if err := p.boxes.CheckMounts(job.OptionalMounts(p.cvmfs, cfg.Apptainer)); err != nil {
		if wantsImages || p.boxes.CheckMounts(job.OptionalMounts(p.cvmfs, "")) != nil {
			return err
		}
		p.log.Warn("jobs with --image will go elsewhere", "apptainer", cfg.Apptainer, "why", err)
		cfg.Apptainer = ""
	}
	if cfg.Apptainer != "" {
		tags = append(tags, api.ApptainerTag)
	}
	if p.boxes.Fuse() == nil {
		tags = append(tags, api.FuseTag)
	}
	if p.boxes.Tracing() == nil {
		tags = append(tags, api.TraceTag)
	}
	if p.boxes.Saving() == nil {
		tags = append(tags, api.ClassTag+autosave.Class())
	}
	slices.Sort(tags)
	host, err := os.Hostname()
	if err != nil {
		return err
	}
	p.machine = &api.Machine{Host: cmp.Or(cfg.Host, host), Total: total, Tags: slices.Compact(tags), Reclaimable: cfg.Reclaimable, Pieces: true, Version: api.Version(), PerHour: cfg.PerHour}
	if cfg.KeepInputs > 0 && p.boxes.Isolation() == nil {
		p.machine.KeepBytes = cmp.Or(cfg.KeepBytes, int64(total.GetCores())*KeepBytesPerCore)
	}
	if why := p.boxes.Isolation(); why != nil {
		p.machine.Unisolated, p.machine.OneUser = true, cfg.FallbackUser != "" && !cfg.AnyUser
		p.log.Warn("jobs are not isolated on this machine", "why", why)
	} else if why := p.boxes.Fencing(); why != nil {
		p.log.Warn("jobs could reach a cloud's metadata service from this machine", "why", why)
	}
	if why := p.boxes.Tracing(); why != nil {
		p.log.Warn("jobs are not traced on this machine, so a brief fault of the disk or a signal to a program alone may go unseen", "why", why)
	}
	return nil
}

// KeepBytesPerCore is about two hours of what a heavy analysis reads. See journal/kept-inputs.md.
const KeepBytesPerCore = 20e9

// toLend leaves some memory to the system and the pilot, and some of the free disk to the software that it keeps, and to others.
func (p *Pilot) toLend() (memory, disk int64, err error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(p.folder.work(), &fs); err != nil {
		return 0, 0, fmt.Errorf("measure %s: %w", p.folder.work(), err)
	}
	inMemory := fs.Type == unix.TMPFS_MAGIC || fs.Type == unix.RAMFS_MAGIC
	memory, disk = divide(p.cfg.Lend, memoryAllowed()/20*19, int64(fs.Bavail)*fs.Bsize/10*8, inMemory)
	if memory <= 0 {
		return 0, 0, fmt.Errorf("%s is kept in memory, and --disk leaves jobs none: lend less, or give --dir a folder on a disk", p.cfg.Dir)
	}
	return memory, disk, nil
}

// divide decides what to lend of what the machine can spare. Scratch that is kept in memory is
// lent once: by default it gets half at most, and jobs' memory is the rest.
func divide(asked *api.Resources, memory, disk int64, inMemory bool) (int64, int64) {
	if !inMemory {
		return cmp.Or(asked.GetMemoryBytes(), memory), cmp.Or(asked.GetDiskBytes(), disk)
	}
	jobs := cmp.Or(asked.GetMemoryBytes(), memory)
	disk = cmp.Or(asked.GetDiskBytes(), min(disk, max(memory-jobs, min(memory, jobs)/2)))
	return min(jobs, max(memory, jobs)-disk), disk
}

// grow reports whether an empty pilot has more than twice the disk that it lends, as when
// that was full at its start. If so, the machine is changed, and must be offered anew.
func (p *Pilot) grow() bool {
	memory, disk, _ := p.toLend() // what cannot be measured has not grown
	if disk/2 <= p.machine.GetTotal().GetDiskBytes() {
		return false
	}
	p.machine = proto.CloneOf(p.machine) // requests on their way share the old one
	p.machine.Total.MemoryBytes, p.machine.Total.DiskBytes = memory, disk
	return true
}

// findRepositories returns the folder of each offered CVMFS repository.
func findRepositories(offers []string, isolated bool) (map[string]string, error) {
	found := map[string]string{}
	for _, offer := range offers {
		repo, dir, _ := strings.Cut(offer, "=")
		if strings.Contains(repo, "/") || strings.Trim(repo, ".") == "" {
			return nil, fmt.Errorf("--cvmfs: %q is not a repository's name, such as sft.cern.ch", repo)
		}
		dir, err := localpath.Abs(cmp.Or(dir, job.CVMFSRoot+repo))
		if err != nil {
			return nil, err
		}
		if !isolated && dir != job.CVMFSRoot+repo {
			return nil, fmt.Errorf("--cvmfs: without namespaces, jobs cannot be shown %s under %s", dir, job.CVMFSRoot)
		}
		if err := job.CheckRepository(dir); err != nil {
			return nil, err
		}
		found[repo] = dir
	}
	return found, nil
}

// findApptainer returns the full path of the named program or, if none is
// named, of one on the PATH or in a mounted folder's bin, or nothing.
func findApptainer(named string, mounts []string) (string, error) {
	candidates := []string{cmp.Or(named, "apptainer")}
	for _, dir := range mounts {
		candidates = append(candidates, filepath.Join(dir, "bin", "apptainer"))
	}
	for _, name := range candidates {
		path, err := exec.LookPath(name)
		if err != nil && named != "" {
			return "", fmt.Errorf("--apptainer: %w", err)
		}
		if err == nil {
			if path, err = localpath.Abs(path); err != nil {
				return "", err
			}
			return filepath.EvalSymlinks(path)
		}
	}
	return "", nil
}

// memoryAllowed is the machine's memory, or the pilot's control group's if that is less.
func memoryAllowed() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // it fails only on a bad pointer
	least := int64(info.Totalram) * int64(info.Unit)
	groups, _ := os.ReadFile("/proc/self/cgroup") // no groups, no limit
	for line := range strings.Lines(string(groups)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 || fields[1] != "" && fields[1] != "memory" {
			continue
		}
		file := "memory.max"
		if fields[1] == "memory" {
			file = "memory.limit_in_bytes"
		}
		for group := fields[2]; ; group = filepath.Dir(group) {
			text, _ := os.ReadFile(filepath.Join("/sys/fs/cgroup", fields[1], group, file))
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				least = min(least, limit)
			}
			if group == filepath.Dir(group) {
				break
			}
		}
	}
	return least
}
