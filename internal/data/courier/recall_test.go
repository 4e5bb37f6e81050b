package courier

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/destination"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
)

func TestAFileThatAClusterLacksIsNotCalledLost(t *testing.T) {
	for _, cluster := range []bool{false, true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Server", "XrootD/v5.9.2")
			switch {
			case r.URL.Path == "/skim/absent":
				http.NotFound(w, r)
			case cluster && r.URL.RawQuery == "":
				http.Redirect(w, r, r.URL.Path+"?server=a", http.StatusFound)
			default:
				_, _ = io.WriteString(w, "x")
			}
		}))
		t.Cleanup(server.Close)
		d, err := destination.Open(&api.Destination{Url: server.URL}, nil)
		if err != nil {
			t.Fatal(err)
		}
		at := &place{folder: d.In("skim", func() {}), mark: destination.Small("mark", []byte("x")).File}
		for name, lost := range map[string]bool{"absent": !cluster, "shortened": true} {
			if _, err := at.read(t.Context(), name, 0, 2); err == nil || errors.Is(err, ErrMissing) != lost {
				t.Errorf("%s, where cluster is %t: %v", name, cluster, err)
			}
		}
	}
}

// Bug 7006. No place has the whole output, and none is asked for more than the files that are read.
func TestEachFileIsReadFromWhicheverURLHasIt(t *testing.T) {
	files := parceltest.Files{"a": []byte("one"), "b": []byte("two"), "c": []byte("three"), "d": []byte("four")}
	p := files.Parcel(t)
	manifest, err := parcel.ReadManifest(p.Open(), p.Hash)
	if err != nil {
		t.Fatal(err)
	}
	read := func(places ...map[string]string) error {
		at := &recalled{manifest: manifest, patience: time.Minute}
		for _, has := range places {
			top, name := filepath.Split(t.TempDir())
			folder := top + name
			for name, text := range has {
				if err := os.WriteFile(folder+"/"+name, []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			d, _ := destination.Open(&api.Destination{Url: top}, nil)
			at.places = append(at.places, &place{storage: &opened{Destination: d, places: newPlaces(1)}, folder: d.In(name, func() {}), mark: destination.Small("mark", nil).File})
		}
		once := func() error {
			r := &reader{ctx: t.Context(), recalled: at}
			defer r.Close()
			return parcel.Verify(io.NewSectionReader(r, 0, manifest.Size), p.Hash)
		}
		if err := once(); err == nil || errors.Is(err, ErrMissing) {
			return err
		}
		return once()
	}
	present, retired := map[string]string{"mark": "", "a": "ONE", "b": "t", "d": "four"}, map[string]string{}
	if err := read(present, retired, map[string]string{"mark": "", "a": "one", "b": "two", "c": "three"}); err != nil {
		t.Errorf("with each file whole at some url: %v", err)
	}
	if err := read(present, retired); !errors.Is(err, ErrMissing) {
		t.Errorf("with the former url retired: %v", err)
	}
}
