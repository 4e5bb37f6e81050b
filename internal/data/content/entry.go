package content

import (
	"encoding/base64"
	"fmt"
	"net/http"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// entryHeader carries the catalogue entry, so that no server has to look it up.
const entryHeader = "Tess-File"

// NewFetch starts a Fetch of a catalogue entry. An empty token leaves authorisation to the HTTP client.
func NewFetch(entry *api.File, token string) (Fetch, error) {
	encoded, err := proto.Marshal(entry)
	if err != nil {
		return Fetch{}, fmt.Errorf("file %d: %w: %w", entry.GetId(), err, ErrBadRequest)
	}
	header := http.Header{entryHeader: {base64.RawURLEncoding.EncodeToString(encoded)}}
	if token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	return Fetch{Header: header, ID: entry.GetId(), File: FileOf(entry)}, nil
}

// FileOf is the size and hash of a catalogue entry.
func FileOf(entry *api.File) File { return File{entry.GetSize(), HashFrom(entry.GetHash())} }

// Entry returns the catalogue entry that came with a request. It is the caller's word:
// check that the caller is a cache, or that its capability has the entry's digest.
func Entry(r Request) (*api.File, error) {
	entry := &api.File{}
	encoded, err := base64.RawURLEncoding.DecodeString(r.HTTP.Header.Get(entryHeader))
	if err != nil || len(encoded) == 0 || proto.Unmarshal(encoded, entry) != nil || entry.GetId() != r.File {
		return nil, fmt.Errorf("header %s does not describe file %d: %w", entryHeader, r.File, ErrBadRequest)
	}
	return entry, nil
}
