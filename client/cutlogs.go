package client

import (
	"bytes"
	"os"
	"path/filepath"

	"example.org/tess/api"
)

// cutLogs names the logs, among a job's files in dir, that passed the grid's limit. A program's result may be what it prints.
func cutLogs(dir string, files []Output) (cut []string, err error) {
	for _, f := range files {
		if f.Name != "stdout" && f.Name != "stderr" || f.Size < int64(len(api.LogCut)) {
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

// resumedLogs names the logs, among an attempt's files, that may repeat or lack lines where it went on from a save.
func resumedLogs(attempt *api.Attempt, files []Output) (resumed []string) {
	for _, f := range files {
		if attempt.GetUsage().GetResumedLog() && (f.Name == "stdout" || f.Name == "stderr") {
			resumed = append(resumed, f.Name)
		}
	}
	return resumed
}
