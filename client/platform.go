package client

import (
	"bytes"
	"debug/elf"
	"debug/macho"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"

	"example.org/tess/internal/data/filetree"
)

const (
	linux   = "Linux"
	macOS   = "macOS"
	windows = "Windows"
)

// systemOf names the system of a program or library from its first four bytes, or returns "".
func systemOf(head []byte) string {
	switch {
	case len(head) < 4:
		return ""
	case bytes.HasPrefix(head, []byte(elf.ELFMAG)):
		return linux
	case binary.LittleEndian.Uint32(head) == macho.Magic64, binary.BigEndian.Uint32(head) == macho.MagicFat:
		return macOS
	case bytes.HasPrefix(head, []byte("MZ")):
		return windows
	}
	return ""
}

// checkSystem refuses software whose compiled code no machine of the grid can run. An environment is for the system of its Python.
// Any other folder passes if it has something for Linux, since packages often bring builds for several systems, or nothing compiled at all.
func (t *tree) checkSystem(dir string) error {
	system, file := pythonsSystem(dir)
	if system == "" {
		system, file = t.system()
	}
	if system == "" || system == linux {
		return nil
	}
	return fmt.Errorf("%s was built for %s, and jobs run on Linux: make the environment on a Linux machine and add it from there, "+
		"after which you can use it by its name from anywhere; or submit with --image or --cvmfs", file, system)
}

func pythonsSystem(dir string) (system, file string) {
	for _, name := range []string{"bin/python", "python.exe", "Scripts/python.exe"} {
		file = filepath.Join(dir, name)
		if info, err := os.Stat(file); err != nil || !info.Mode().IsRegular() {
			continue
		}
		if f, err := os.Open(file); err == nil {
			head, _ := io.ReadAll(io.LimitReader(f, 4))
			f.Close()
			return systemOf(head), file
		}
	}
	return "", ""
}

// system returns Linux if any of the tree's programs or libraries is for it, and otherwise that of one of them.
// It passes over .exe files, which packages of plain Python bring for their launchers.
func (t *tree) system() (system, file string) {
	for _, e := range t.sorted() {
		ext := path.Ext(e.Path())
		isCode := e.GetKind() == filetree.Entry_KIND_EXECUTABLE && ext != ".exe" && ext != ".class" || slices.Contains([]string{".so", ".dylib", ".pyd"}, ext)
		if !e.IsFile() || !isCode {
			continue
		}
		switch found := systemOf(e.head(4)); {
		case found == linux:
			return linux, e.Local
		case system == "" && (found == macOS || found == windows && ext == ".pyd"):
			system, file = found, e.Local
		}
	}
	return system, file
}
