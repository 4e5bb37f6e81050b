package queue

import (
	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/record"
)

// keptRefusals is how many of each user's refusals are remembered.
const keptRefusals = 2000

// Refused returns the final refusal of the request with that digest, or nil.
func Refused(r pebble.Reader, request []byte) (*Refusal, error) {
	refusal := &Refusal{}
	if found, err := record.Get(r, refusalKey(request), refusal); !found || err != nil {
		return nil, err
	}
	return refusal, nil
}

func (s *step) keepRefusal(c *Refusal) {
	list := refusedKeys(c.GetUser())
	var serial uint64
	s.Check(record.Scan(s.Batch, list, list.End(), func(newest record.Key, _ []byte) (bool, error) {
		serial = ^newest.LastU64() + 1
		return false, nil
	}))
	if serial >= keptRefusals {
		oldest := list.U64(^(serial - keptRefusals))
		request, err := record.Bytes(s.Batch, oldest)
		s.Check(err)
		s.Delete(refusalKey(request))
		s.Delete(oldest)
	}
	s.Set(list.U64(^serial), c.GetRequest())
	s.Put(refusalKey(c.GetRequest()), &Refusal{Code: c.GetCode(), Message: clip(c.GetMessage())})
}
