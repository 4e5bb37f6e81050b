package client

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAJobsFolderTakesAnotherResultOnlyIfNothingOfTheEarlierWouldStay(t *testing.T) {
	dir := t.TempDir()
	folder := filepath.Join(dir, "0")
	get := func(object, name string, refused bool) {
		t.Helper()
		record, err := openFetchRecord(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer record.file.Close()
		err = record.begin(0, object, folder, func() ([]string, error) { return []string{name}, nil })
		if (err != nil) != refused {
			t.Fatalf("%s of %s: %v", name, object, err)
		}
		if path := filepath.Join(folder, name); err == nil {
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, nil, 0o666)); err != nil {
				t.Fatal(err)
			}
		}
	}
	get("first", "step-0/a", false)
	get("second", "step-0/a", false)
	get("second", "b", false) // as with another --glob
	get("third", "b", true)
	get("third", "b", true)
	if err := os.RemoveAll(folder); err != nil {
		t.Fatal(err)
	}
	get("third", "b", false)
	get("third", "c", false)
}
