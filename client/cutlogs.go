package client

import (
	"bytes"
	"os"
	"path/filepath"

	"example.org/tess/api"
	"example.org/tess/internal/results"
)

// cutLogs names the logs, among a job's files in dir, that passed the grid's limit. A program's result may be what it prints.
func cutLogs(dir string, files []Output) (cut []string, err error) {
	for _, f := range files {
		if !results.MayBeCut(f.Name, f.Size) {
			continue
		}
		text, err := os.ReadFile(filepath.Join(dir, f.Name))
		if err != nil {
			return nil, err
		}
		if bytes.Contains(text, []byte(api.LogCut)) {
			cut = append(cut, f.Name)
		}
	}
	return cut, nil
}
