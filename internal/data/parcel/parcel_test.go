package parcel_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestEveryFlippedOrMissingByteIsNoticed(t *testing.T) {
	p := parceltest.Files{"a": []byte("first"), "empty": nil, "d/b": []byte("second")}.Parcel(t)
	data := must(io.ReadAll(p.Open()))
	if err := parcel.Verify(bytes.NewReader(data), p.Hash); err != nil || int64(len(data)) != p.Size {
		t.Fatalf("a whole parcel of %d bytes, said to have %d: %v", len(data), p.Size, err)
	}
	if !bytes.Equal(p.Proto().Hash(), p.Hash[:]) {
		t.Error("the API hashes the manifest differently")
	}
	for i := range data {
		bad := bytes.Clone(data)
		bad[i] ^= 1
		if parcel.Verify(bytes.NewReader(bad), p.Hash) == nil || parcel.Verify(bytes.NewReader(data[:i]), p.Hash) == nil {
			t.Fatalf("damage at byte %d passed", i)
		}
	}
}

func TestNamesThatCannotBeUnpackedAreRefused(t *testing.T) {
	for _, names := range [][]string{{"../x"}, {"/x"}, {""}, {"."}, {"a//b"}, {"a\x00"}, {"\xff"}, {"a", "a"}, {"a", "a.b", "a/b"}, {".tess-part-1"}} {
		var sources []parcel.Source
		for _, name := range names {
			sources = append(sources, parcel.Bytes(name, nil))
		}
		if _, err := parcel.New(sources, nil); err == nil {
			t.Errorf("%q was accepted", names)
		}
	}
}

func TestOnlyRegularFilesAreTakenAndKeepTheirExecutableBit(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.Mkdir(dir+"/folder", 0o700), os.WriteFile(dir+"/run", []byte("x"), 0o700)); err != nil {
		t.Fatal(err)
	}
	pack := func(name string) (*parcel.Parcel, error) {
		return parcel.New([]parcel.Source{{Name: name, Open: func() (io.ReadCloser, error) { return os.Open(filepath.Join(dir, name)) }}}, nil)
	}
	for _, name := range []string{"folder", "absent"} {
		if _, err := pack(name); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: got %v, want an error that names it", name, err)
		}
	}
	if !must(pack("run")).Files[0].Executable {
		t.Error("the executable bit was lost")
	}
}

func TestUnpackResumesAndNeverNamesAHalfFile(t *testing.T) {
	files := parceltest.Files{"a": parceltest.Noise("a", 1<<20), "sub/b": parceltest.Noise("b", 1<<20), "z": nil}
	p, dir := files.Parcel(t), t.TempDir()
	data, root := must(io.ReadAll(p.Open())), must(os.OpenRoot(dir))
	defer root.Close()
	cut := p.Files[1].Offset + 700_000
	broken := &parcel.Stream{Open: func(offset int64) (io.ReadCloser, error) {
		return io.NopCloser(io.MultiReader(bytes.NewReader(data[offset:cut]), iotest.ErrReader(syscall.ECONNRESET))), nil
	}}
	if err := p.Unpack(root, p.Files, broken.From); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("got %v from a broken transfer", err)
	}
	if _, err := root.Stat("sub/b"); err == nil {
		t.Fatal("half a file has its real name")
	}
	var asked []int64
	whole := &parcel.Stream{Open: func(offset int64) (io.ReadCloser, error) {
		asked = append(asked, offset)
		return io.NopCloser(bytes.NewReader(data[offset:])), nil
	}}
	if err := p.Unpack(root, p.Files, whole.From); err != nil || len(asked) != 1 || asked[0] != cut {
		t.Fatalf("resumed from %v, want %d: %v", asked, cut, err)
	}
	files.MustBeIn(t, dir)
}
