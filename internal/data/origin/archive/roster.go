package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"

	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/syntax/textfile"
)

// A roster is the data servers that a cluster has been seen to have. A manager forgets one that stays down, and a
// roster does not, until the operator deletes its line. Each line is an address, and any paths that it exports.
type roster struct {
	file string // if empty, nothing is remembered
	mu   sync.Mutex
}

// join adds some servers, and returns the exports that are declared for each one ever added.
func (r *roster) join(addresses []string) (map[string][]string, error) {
	exports := map[string][]string{}
	if r.file == "" {
		return exports, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	text, err := textfile.Read(r.file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) > 0 && !strings.HasPrefix(words[0], "#") {
			exports[words[0]] = append(exports[words[0]], words[1:]...)
		}
	}
	var added string
	for _, address := range addresses {
		if _, known := exports[address]; !known {
			exports[address], added = nil, added+address+"\n"
		}
	}
	if added == "" {
		return exports, nil
	}
	if err := durable.WriteFile(r.file, []byte(strings.TrimLeft(strings.TrimSpace(string(text))+"\n"+added, "\n")), 0o666); err != nil {
		return nil, fmt.Errorf("remember the cluster's data servers: %w", err)
	}
	return exports, nil
}
