package content

import (
	"encoding/json"
	"log/slog"
	"os"
	"time"
)

// AccessLog appends a JSON line to a file for each run of blocks sent to a region. A nil log records nothing.
type AccessLog struct {
	file *os.File
	log  *slog.Logger
}

// OpenAccessLog returns nil for an empty path. Failed writes are reported to log.
func OpenAccessLog(path string, log *slog.Logger) (*AccessLog, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	return &AccessLog{file, log}, nil
}

// Record notes that length bytes from offset of a file went to a region.
func (a *AccessLog) Record(region, path string, offset, length int64) {
	if a == nil || length == 0 {
		return
	}
	// An Encoder makes one write, which O_APPEND keeps apart from others.
	err := json.NewEncoder(a.file).Encode(struct {
		Time   int64  `json:"time_ns"`
		Region string `json:"region"`
		Path   string `json:"path"`
		Offset int64  `json:"offset"`
		Length int64  `json:"length"`
	}{time.Now().UnixNano(), region, path, offset, length})
	if err != nil {
		a.log.Warn("cannot write the access log", "error", err)
	}
}

// Close closes the file.
func (a *AccessLog) Close() {
	if a != nil {
		_ = a.file.Close() // every write has been checked
	}
}
