package client

import (
	"archive/tar"
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// ArchTag starts the tag that names a machine's CPU architecture as Go does: "arch=amd64".
const ArchTag = "arch="

// arch returns the architecture that the tree's programs and libraries were built for. It is ""
// if there are none, or if they differ, as when a script picks among several builds.
func (t *tree) arch() string {
	const enough = 64
	found, looked := map[string]bool{}, 0
	for _, name := range slices.Sorted(maps.Keys(t.entries)) {
		e := t.entries[name]
		if e.header.Typeflag != tar.TypeReg || e.header.Mode&0o100 == 0 && path.Ext(name) != ".so" && name != "." {
			continue
		}
		r, err := e.open()
		if err != nil {
			continue // sending it will report that
		}
		var head [64]byte
		_, _ = io.ReadFull(r, head[:])
		r.Close()
		if arch := archOf(head); arch != "" {
			if found[arch], looked = true, looked+1; looked == enough {
				break
			}
		}
	}
	if len(found) != 1 {
		return ""
	}
	return slices.Collect(maps.Keys(found))[0]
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

// withArch returns needs that also ask for an architecture, unless they already do.
func withArch(needs *api.Needs, arch string) *api.Needs {
	if arch == "" || namesArch(needs) {
		return needs
	}
	with := &api.Needs{Tags: []string{ArchTag + arch}}
	proto.Merge(with, needs)
	return with
}

func namesArch(needs *api.Needs) bool {
	return slices.ContainsFunc(needs.GetTags(), func(tag string) bool { return strings.HasPrefix(tag, ArchTag) })
}
