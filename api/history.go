package api

import (
	"encoding/base64"
	"net/http"

	"google.golang.org/protobuf/proto"
)

// historyHeader carries a History on a server's calls to the matchmakers, and on the leader's answers to them.
const historyHeader = "Tess-History"

// SetHistory puts h in a header.
func SetHistory(header http.Header, h *History) {
	raw, _ := proto.Marshal(h) // only an address that is not UTF-8 could fail, and none such can join
	header.Set(historyHeader, "1"+base64.RawURLEncoding.EncodeToString(raw))
}

// HistoryOf returns what SetHistory put in a header, or nil.
func HistoryOf(header http.Header) *History {
	text := header.Get(historyHeader)
	if text == "" || text[0] != '1' {
		return nil
	}
	h := new(History)
	if raw, err := base64.RawURLEncoding.DecodeString(text[1:]); err != nil || proto.Unmarshal(raw, h) != nil {
		return nil
	}
	return h
}
