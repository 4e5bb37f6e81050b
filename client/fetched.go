package client

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// fetchedName has a line for each result that Get has begun to write to a job's folder. A job can commit again after a restore.
const fetchedName = ".tess-fetched"

// A fetchRecord is that file. It is safe for concurrent use.
type fetchRecord struct {
	earlier map[uint32]string // by job, the last object that an earlier Get began

	mu   sync.Mutex
	file *os.File
}

func openFetchRecord(dir string) (*fetchRecord, error) {
	file, err := os.OpenFile(filepath.Join(dir, fetchedName), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r := &fetchRecord{earlier: map[uint32]string{}, file: file}
	for line := range strings.Lines(string(text)) {
		var job uint32
		var object string
		if _, err := fmt.Sscan(line, &job, &object); err == nil { // a line may be cut short
			r.earlier[job] = object
		}
	}
	return r, nil
}

// begin notes that object goes into a job's folder. It refuses if files of another result might stay beside it.
// coming lists the files that will be written.
func (r *fetchRecord) begin(job uint32, object, folder string, coming func() ([]string, error)) error {
	switch earlier, known := r.earlier[job]; {
	case earlier == object:
		return nil
	case known:
		names, err := coming()
		if err != nil {
			return err
		}
		if name, err := firstBesides(folder, names); err != nil {
			return err
		} else if name != "" {
			return fmt.Errorf("%s holds an earlier result of job %d, and its present one would not replace %s: remove that folder, or choose another", folder, job, name)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	_, err := fmt.Fprintf(r.file, "\n%d %s", job, object)
	return err
}

// firstBesides returns the first file under folder that is not among names, or "".
func firstBesides(folder string, names []string) (first string, _ error) {
	names = slices.Sorted(slices.Values(names))
	err := fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if _, listed := slices.BinarySearch(names, name); listed {
			return nil
		}
		first = name
		return fs.SkipAll
	})
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return first, err
}
