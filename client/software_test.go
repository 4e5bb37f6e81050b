package client

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// lay makes files in a new folder, which it returns and which $ stands for. Contents that start with "->" make a link.
func lay(t *testing.T, files map[string]string) string {
	t.Helper()
	root, err := filepath.EvalSymlinks(t.TempDir())
	for name, text := range files {
		name, text = filepath.Join(root, name), strings.ReplaceAll(text, "$/", root+"/")
		err = errors.Join(err, os.MkdirAll(filepath.Dir(name), 0o755))
		if target, isLink := strings.CutPrefix(text, "->"); isLink {
			err = errors.Join(err, os.Symlink(target, name))
		} else {
			err = errors.Join(err, os.WriteFile(name, []byte(text), 0o644))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return root
}

func TestAnEmptyPathIsNotTheWorkingDirectory(t *testing.T) {
	t.Chdir(lay(t, map[string]string{".ssh/id": "secret"}))
	if _, info, err := readSoftware(t.Context(), "", SoftwareOptions{}); err == nil {
		t.Errorf("it is added as %v", info)
	}
	if _, err := gather([]File{{}}, ""); err == nil {
		t.Error("it is sent")
	}
}

func TestDotDotLeavesTheFolderThatALinkLeadsTo(t *testing.T) {
	root := lay(t, map[string]string{"far/run/x": "", "far/lib/cuts": "new", "home/lib/cuts": "old", "home/run": "->$/far/run"})
	t.Chdir(root + "/home/run")
	software, _, softwareErr := readSoftware(t.Context(), "../lib", SoftwareOptions{})
	sent, sentErr := gather([]File{{Path: root + "/home/run/../lib"}}, "")
	if err := errors.Join(softwareErr, sentErr); err != nil {
		t.Fatal(err)
	}
	for _, e := range []entry{software.entries["cuts"], sent.bundle.entries["lib/cuts"]} {
		if string(e.head(9)) != "new" {
			t.Errorf("%s comes from %s", e.Path(), e.Local)
		}
	}
}

func TestCondaVariablesAreThoseOfActivation(t *testing.T) {
	root := lay(t, map[string]string{
		"env":                                  "->env-2024",
		"env-2024/conda-meta/state":            `{"env_vars": {"BLIND": "***unset***", "PDF": "/mine", "THREADS": 4, "GONE": "1"}}`,
		"env-2024/etc/conda/env_vars.d/a.json": `{"BLIND": "1", "PRECISION": "single", "PDF": "/theirs"}`,
		"env-2024/etc/conda/env_vars.d/b.json": `{"PRECISION": "double"}`,
		"env-2024/etc/conda/activate.d/a.sh": `unset GONE; export PATH=$CONDA_PREFIX/patched:$PATH:/last PDF=/package:$PDF REAL=$/env-2024/share ` +
			`FLAGS="-I$CONDA_PREFIX/include $CONDA_PREFIX:$CONDA_PREFIX" OTHER=$/env-data:/mnt$/env CALIB=$HOME/env/calib TMPDIR=/tmp/$USER XDG_CACHE_HOME=$HOME/.cache TEMP=/scratch`,
	})
	t.Setenv("HOME", root)
	t.Setenv("USER", "alice")
	_, info, err := readSoftware(t.Context(), root+"/env", SoftwareOptions{At: "/opt/e"})
	if err != nil {
		t.Fatal(err)
	}
	want := map[string]string{
		"PATH": "/opt/e/patched:/opt/e/bin:/last", "CONDA_PREFIX": "/opt/e", "PDF": "/package:/mine", "THREADS": "4", "PRECISION": "double", "REAL": "/opt/e/share",
		"FLAGS": "-I/opt/e/include /opt/e:/opt/e", "OTHER": root + "/env-data:/mnt" + root + "/env", "CALIB": "/opt/e/calib", "TEMP": "/scratch",
	}
	for name, value := range want {
		if got := info.GetEnv()[name]; got != value {
			t.Errorf("%s is %q, not %q", name, got, value)
		}
	}
	if len(info.GetEnv()) != len(want) {
		t.Errorf("the variables are %v", info.GetEnv())
	}
}

func TestSoftwareLinksLeadToTheSameFilesInAJob(t *testing.T) {
	root := lay(t, map[string]string{
		"build/sort": "mine", "pkg/share/table": "1", "pkg/share/up": "->../lib", "pkg/lib/again": "->../share", "pkg/share/same": "->table",
		"env/lib/a.1": "a", "env/lib/a": "->a.1", "env/bin/inner": "->../lib/a", "env/bin/absolute": "->$/env/lib/a.1",
		"env/bin/sort": "->$/build/sort", "env/share": "->../pkg/share", "env/bin/sh": "->/bin/sh", "env/bin/theirs": "->/no/such",
		"loop/up": "->..",
	})
	all, _, err := readSoftware(t.Context(), root+"/env", SoftwareOptions{At: "/opt/e", Links: CopyLinks})
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		"lib/a": "->a.1", "bin/inner": "->../lib/a", "bin/absolute": "->/opt/e/lib/a.1", "bin/sh": "->/bin/sh", "bin/theirs": "->/no/such",
		"bin/sort": "mine", "share/table": "1", "share/same": "->table", "share/up/again": "->/opt/e/share",
	} {
		got := "nothing"
		if e := all.entries[name]; len(e.GetTarget()) > 0 {
			got = "->" + string(e.GetTarget())
		} else if all.has(name) {
			got = string(e.head(9))
		}
		if got != want {
			t.Errorf("%s is %q, not %q", name, got, want)
		}
	}
	if _, _, err := readSoftware(t.Context(), root+"/loop", SoftwareOptions{Links: CopyLinks}); err == nil {
		t.Error("a link brings the folder around the software")
	}
}

func TestALinkOutOfSoftwareBringsNothingUnasked(t *testing.T) {
	root := lay(t, map[string]string{"globus/key": "secret", "ana/globus": "->../globus"})
	if err := os.Chmod(root+"/globus/key", 0o600); err != nil {
		t.Fatal(err)
	}
	for _, links := range []string{"", CopyLinks} {
		if _, _, err := readSoftware(t.Context(), root+"/ana", SoftwareOptions{Links: links}); err == nil || !strings.Contains(err.Error(), "ana/globus") {
			t.Errorf("--links %q: %v", links, err)
		}
	}
	if all, _, err := readSoftware(t.Context(), root+"/ana", SoftwareOptions{Links: CopyLinks, Private: true}); err != nil || !all.has("globus/key") {
		t.Errorf("a private copy: %v", err)
	}
	all, _, err := readSoftware(t.Context(), root+"/ana", SoftwareOptions{Links: KeepLinks})
	if err != nil || len(all.entries) != 1 || string(all.entries["globus"].GetTarget()) != root+"/globus" {
		t.Errorf("kept: %v, %v", all, err)
	}
}

func TestAPathMovesWhateverLeadsUpToIt(t *testing.T) {
	for _, lead := range []string{"sqlite:///", "file://", "!!", "+", "a>", "x?", "*", "-I", "${X:-", "/usr:"} {
		if got := moved(lead+"/my/env/x", "/opt", "/my/env"); got != lead+"/opt/x" {
			t.Errorf("after %s: %s", lead, got)
		}
	}
	for _, other := range []string{"/mnt/my/env", "/c++/my/env", "../my/env", "~/my/env", "é/my/env", "a-/my/env", "/my/env+2"} {
		if got := moved(other, "/opt", "/my/env"); got != other {
			t.Errorf("%s becomes %s", other, got)
		}
	}
}

func TestAnImageWithAnOverlayIsRefused(t *testing.T) {
	const first, size = 4096, 585
	for partitionType, refused := range map[uint32]bool{2: false, 4: true} {
		image := make([]byte, first+2*size)
		copy(image[32:], "SIF_MAGIC")
		binary.LittleEndian.PutUint64(image[88:], 2)
		binary.LittleEndian.PutUint64(image[96:], first)
		copy(image[first+size:], "\x04\x40\x00\x00\x01")
		binary.LittleEndian.PutUint32(image[first+size+205:], partitionType)
		if _, err := gather(nil, lay(t, map[string]string{"a.sif": string(image)})+"/a.sif"); (err != nil) != refused {
			t.Errorf("with a partition of type %d: %v", partitionType, err)
		}
	}
}

func TestAHardLinkInABundleKeepsItsBytes(t *testing.T) {
	read := func(last *tar.Header) (map[string]entry, error) {
		var out bytes.Buffer
		w := tar.NewWriter(&out)
		err := errors.Join(w.WriteHeader(&tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{"comment": "c"}}), w.WriteHeader(&tar.Header{Name: "./a", Size: 2}))
		_, writeErr := w.Write([]byte("17"))
		if err := errors.Join(err, writeErr, w.WriteHeader(last), w.Close()); err != nil {
			t.Fatal(err)
		}
		return fromTar(out.Bytes())
	}
	if entries, err := read(&tar.Header{Name: "b", Typeflag: tar.TypeLink, Linkname: "./a"}); err != nil || len(entries) != 2 || string(entries["b"].Data) != "17" {
		t.Errorf("got %v, %v", entries, err)
	}
	if _, err := read(&tar.Header{Name: "b", Typeflag: tar.TypeFifo}); err == nil {
		t.Error("a pipe is taken for a file")
	}
}

func TestOnlyAnAccountsOwnScratchIsLeftOutOfItsVariables(t *testing.T) {
	root := lay(t, map[string]string{"site/ed/cond/table": "1", "home/cond/table": "1", "home/.cache/old": "1"})
	t.Setenv("HOME", root+"/home")
	t.Setenv("USER", "ed")
	if !isOwnScratch("TMPDIR", "/scratch/ed.123") {
		t.Error("a temporary folder with a number is kept")
	}
	for value, want := range map[string]bool{
		"/x/shared/cond": false, "/x/ed.example.org/cond": false, root + "/site/ed/cond": false, root + "/home/cond": false,
		root + "/home/.cache": true, "/x/scratch/ed": true, "/x/numba-ed": true,
	} {
		if isOwnScratch("SOME_CACHE_DIR", value) != want {
			t.Errorf("%s must give %t", value, want)
		}
	}
}
