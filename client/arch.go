package client

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"runtime"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
)

// ArchTag starts the tag that names a machine's CPU architecture as Go does: "arch=amd64".
const ArchTag = api.ArchTag

// AnyArch among a submission's tags lets its jobs run on every architecture, whatever it sends.
const AnyArch = ArchTag + "any"

// arch returns the architecture that the tree's programs and libraries were built for, and one of them.
// It is "" if there are none, or if they differ, as when a script picks among several builds.
func (t *tree) arch() (arch, file string) {
	const enough = 64
	found, looked := map[string]string{}, 0
	for _, e := range t.sorted() {
		if !e.IsFile() || e.GetKind() != filetree.Entry_KIND_EXECUTABLE && path.Ext(e.Path()) != ".so" && e.Path() != "." {
			continue
		}
		var head [64]byte
		copy(head[:], e.head(len(head)))
		if arch := archOf(head); arch != "" {
			found[arch] = cmp.Or(found[arch], e.Local)
			looked++
			if looked == enough {
				break
			}
		}
	}
	if len(found) != 1 {
		return "", ""
	}
	arch = slices.Collect(maps.Keys(found))[0]
	return arch, found[arch]
}

// archOf reads the start of an ELF file or an Apptainer image.
func archOf(head [64]byte) string {
	switch {
	case bytes.HasPrefix(head[:], []byte(elf.ELFMAG)):
		return map[elf.Machine]string{
			elf.EM_X86_64: "amd64", elf.EM_AARCH64: "arm64", elf.EM_PPC64: "ppc64le", elf.EM_RISCV: "riscv64",
		}[elf.Machine(binary.LittleEndian.Uint16(head[18:]))]
	case bytes.HasPrefix(head[32:], []byte("SIF_MAGIC")):
		return map[string]string{"02": "amd64", "04": "arm64", "06": "ppc64le", "12": "riscv64"}[string(head[45:47])]
	}
	return ""
}

// withArch returns needs that also ask for the architecture of a file, unless they already name one.
// It warns if that is not this machine's, since the file may be a stray.
func withArch(needs *api.Needs, arch, file string) (_ *api.Needs, warnings []string) {
	if slices.Contains(needs.GetTags(), AnyArch) {
		needs = proto.CloneOf(needs)
		needs.Tags = slices.DeleteFunc(needs.Tags, func(tag string) bool { return tag == AnyArch })
		return needs, nil
	}
	if arch == "" || namesArch(needs) {
		return needs, nil
	}
	with := &api.Needs{Tags: []string{ArchTag + arch}}
	proto.Merge(with, needs)
	if arch != runtime.GOARCH && runtime.GOOS == "linux" {
		warnings = append(warnings, fmt.Sprintf("%s was built for %s, so the jobs wait for such machines; if they do not use it, add --arch any", file, arch))
	}
	return with, warnings
}

func namesArch(needs *api.Needs) bool {
	return slices.ContainsFunc(needs.GetTags(), func(tag string) bool { return strings.HasPrefix(tag, ArchTag) })
}

// freeJobs lets the listed jobs that have AnyArch run on every architecture. A job can add a tag but not take one away,
// so the task's architecture moves to its other jobs.
func freeJobs(spec *api.TaskSpec) {
	if !slices.ContainsFunc(spec.GetJobs(), func(job *api.JobSpec) bool { return slices.Contains(job.GetNeeds().GetTags(), AnyArch) }) {
		return
	}
	shared := spec.GetNeeds().GetTags()
	for _, job := range spec.GetJobs() {
		own := job.GetNeeds().GetTags()
		tags := slices.DeleteFunc(slices.Clone(shared), func(tag string) bool { return len(own) > 0 && !api.TagOutlasts(tag, own) })
		if tags = slices.DeleteFunc(append(tags, own...), func(tag string) bool { return tag == AnyArch }); len(tags)+len(own) > 0 {
			job.Needs = cmp.Or(job.GetNeeds(), &api.Needs{})
			job.Needs.Tags = tags
		}
	}
	if spec.GetNeeds() != nil {
		spec.Needs.Tags = slices.DeleteFunc(shared, func(tag string) bool { return strings.HasPrefix(tag, ArchTag) })
	}
}
