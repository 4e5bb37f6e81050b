package datasets

import (
	"bytes"
	"slices"

	"example.org/tess/api"
)

// An origin that is asked for its copy of a file has these bytes, surely has no good copy, or cannot tell.
// The last is no answer. Whoever gets it waits, or notes that the origin is still to be asked, and remembers no verdict that rests on it.

// tells reports whether an answer is one of the first two. It is nil if the origin was silent.
// A folder that is gone looks like a disk that is away, so it shows nothing where the file is expected.
func tells(answer *api.HashResponse, expected bool) bool {
	return !silent(answer) && (!expected || !outOfSight(answer))
}

func silent(answer *api.HashResponse) bool {
	return answer == nil || answer.GetPending() || answer.GetFailed()
}

func outOfSight(answer *api.HashResponse) bool { return answer.GetUnproven() || answer.GetNoFolder() }

// differs reports whether an answer shows other bytes than those with a hash.
func differs(answer *api.HashResponse, hash []byte) bool {
	return len(answer.GetHash()) > 0 && !bytes.Equal(answer.GetHash(), hash)
}

// agrees reports whether an answer shows the bytes with a hash.
func agrees(answer *api.HashResponse, hash []byte) bool {
	return len(hash) > 0 && bytes.Equal(answer.GetHash(), hash)
}

// answers are by origin.
type answers map[string]*api.HashResponse

func (all answers) who(fn func(*api.HashResponse) bool) (origins []string) {
	for origin, answer := range all {
		if fn(answer) {
			origins = append(origins, origin)
		}
	}
	return origins
}

func (all answers) any(fn func(*api.HashResponse) bool) bool { return len(all.who(fn)) > 0 }

// unsure returns the first of some origins that cannot tell, or "".
func (all answers) unsure(origins []*api.Node, expected func(origin string) bool) string {
	if i := slices.IndexFunc(origins, func(n *api.Node) bool { return !tells(all[n.GetName()], expected(n.GetName())) }); i >= 0 {
		return origins[i].GetName()
	}
	return ""
}
