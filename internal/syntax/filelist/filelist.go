// Package filelist reads the lists from which datasets are made: bare paths, paths with sizes,
// and Rucio replica dumps.
package filelist

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/textfile"
)

// List holds either Paths or Files, each file once.
type List struct {
	Paths       []string    // of files or folders, which the origins must look up
	Files       []*api.File // with sizes, and perhaps checksums
	Unavailable int         // replicas of a dump that were left out for their state
}

// The columns of a Rucio replica dump.
const (
	rucioElement = iota
	rucioScope
	rucioName
	rucioChecksum
	rucioSize
	rucioCreated
	rucioPath
	rucioUpdated
	rucioState
)

// Read reads a list whose lines are all PATH, or all tab-separated: PATH SIZE [ADLER32], or the
// columns of a replica dump. It skips lines that start with #. The list may be compressed with bzip2 or gzip.
func Read(r io.Reader) (*List, error) {
	r, err := uncompressed(r)
	if err != nil {
		return nil, err
	}
	list, seen, replicas := &List{}, map[string]*api.File{}, map[string]string{}
	for line, err := range textfile.Lines(r) {
		if err != nil {
			return nil, err
		}
		if strings.HasPrefix(line.Text, "#") {
			continue
		}
		if err := list.add(line.Text, seen, replicas); err != nil {
			return nil, fmt.Errorf("line %d: %w", line.Number, err)
		}
	}
	if len(list.Paths)+len(list.Files) == 0 {
		return nil, errors.New("it lists no available file, and a dataset cannot be empty")
	}
	if endsInTotal(list.Files) {
		return nil, errors.New("its last line is the total of the others, and no file: remove it")
	}
	return list, nil
}

func endsInTotal(files []*api.File) bool {
	if len(files) < 2 {
		return false
	}
	last, sum := files[len(files)-1], int64(0)
	for _, f := range files[:len(files)-1] {
		sum += f.GetSize()
	}
	return strings.EqualFold(last.GetPath(), "total") && last.GetSize() == sum
}

func uncompressed(r io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(r)
	head, _ := buffered.Peek(10) // the next read meets the same error
	switch {
	case bytes.HasPrefix(head, []byte("BZh")) && bytes.HasSuffix(head, []byte("1AY&SY")):
		return bzip2.NewReader(buffered), nil
	case bytes.HasPrefix(head, []byte("\x1f\x8b")):
		return gzip.NewReader(buffered)
	case bytes.HasPrefix(head, []byte("\xfd7zXZ")), bytes.HasPrefix(head, []byte("\x28\xb5\x2f\xfd")), bytes.HasPrefix(head, []byte("PK\x03\x04")):
		return nil, errors.New("it is compressed, and only bzip2 and gzip are read: unpack it first")
	}
	return buffered, nil
}

func (l *List) add(text string, seen map[string]*api.File, replicas map[string]string) error {
	fields := strings.Split(text, "\t")
	for i := range fields {
		fields[i] = strings.TrimSpace(fields[i])
	}
	var name, size, checksum string
	switch n := len(fields); {
	case n == rucioState || n == rucioUpdated: // with no state; and the last date may be empty
		name, size, checksum = replicaPath(fields), fields[rucioSize], fields[rucioChecksum]
	case n > rucioState:
		switch strings.ToUpper(fields[rucioState]) {
		case "A", "AVAILABLE":
		case "U", "UNAVAILABLE", "C", "COPYING", "B", "BEING_DELETED", "D", "BAD", "S", "SOURCE", "T", "TEMPORARY_UNAVAILABLE":
			l.Unavailable++
			return nil
		default: // the columns may have shifted, and a file must not drop out for that
			return fmt.Errorf("column 9 is %q, which is not a replica's state, such as A", fields[rucioState])
		}
		name, size, checksum = replicaPath(fields), fields[rucioSize], fields[rucioChecksum]
	case n <= 3:
		fields = append(fields, "", "")
		name, size, checksum = fields[0], fields[1], fields[2]
	default:
		return fmt.Errorf("found %d tab-separated columns: expected PATH [SIZE [ADLER32]], or the 8 or 9 of a Rucio replica dump", n)
	}
	if strings.Contains(name, "://") {
		return fmt.Errorf("%s is a URL: give the path from the archive's root", name)
	}
	name = path.Clean(strings.TrimLeft(name, "/"))
	if name == ".." || strings.HasPrefix(name, "../") {
		return fmt.Errorf("%s leaves the archive", name)
	}
	if len(fields) > rucioPath {
		id := fields[rucioScope] + ":" + fields[rucioName]
		if other, found := replicas[id]; found && other != name {
			return fmt.Errorf("%s is at both %s and %s, and would count twice: keep only the replicas that the archive has under one path", id, other, name)
		}
		replicas[id] = strings.Clone(name)
	}
	sized := len(strings.SplitN(text, "\t", 2)) == 2
	if sized && len(l.Paths) > 0 || !sized && len(l.Files) > 0 {
		return errors.New("some lines give a size and others do not")
	}
	if !sized {
		if _, repeated := seen[name]; !repeated {
			l.Paths, seen[name] = append(l.Paths, name), nil
		}
		return nil
	}
	file, err := parseFile(name, size, checksum)
	switch first := seen[name]; {
	case err != nil:
		return err
	case first == nil:
		l.Files, seen[file.Path] = append(l.Files, file), file
	case first.Size != file.Size || first.Adler32 != nil && file.Adler32 != nil && *first.Adler32 != *file.Adler32:
		return fmt.Errorf("%s was listed before with another size or adler32", name)
	case first.Adler32 == nil:
		first.Adler32 = file.Adler32
	}
	return nil
}

func parseFile(name, size, checksum string) (*api.File, error) {
	n, err := strconv.ParseUint(size, 10, 63)
	if err != nil {
		return nil, fmt.Errorf("the size %q is not a whole number of bytes", size)
	}
	file := &api.File{Path: strings.Clone(name), Size: int64(n)} // not a slice of the whole line
	if !absent(checksum) {
		// Dumps drop leading zeros, so the text has no fixed length.
		sum, err := strconv.ParseUint(checksum, 16, 32)
		if err != nil {
			return nil, fmt.Errorf("the adler32 %q is not up to 8 hexadecimal digits", checksum)
		}
		file.Adler32 = new(uint32(sum))
	}
	return file, nil
}

func absent(field string) bool { return field == "" || field == `\N` || field == "None" }

// replicaPath is the dump's path or, where it gives none, the one that Rucio derives from scope and name.
func replicaPath(fields []string) string {
	if !absent(fields[rucioPath]) {
		return fields[rucioPath]
	}
	scope, name := fields[rucioScope], fields[rucioName]
	sum := md5.Sum([]byte(scope + ":" + name))
	if strings.HasPrefix(scope, "user") || strings.HasPrefix(scope, "group") {
		scope = strings.ReplaceAll(scope, ".", "/")
	}
	return fmt.Sprintf("%s/%02x/%02x/%s", scope, sum[0], sum[1], name)
}
